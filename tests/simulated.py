"""Small simulated fleets for tests that read as scripts. Every one is watched, and `conclude` judges its history."""

import msgspec

from draftcell.lab.check.target import target_reply
from draftcell.lab.scenario.spec import Scenario, VerifierSpec, draw_phones
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.radio import SimShaper
from draftcell.lab.sim.trial import Trial
from draftcell.protocol import phone as wire
from draftcell.settings import ControlSettings

MODEL_SEED = 1
LONG = wire.Request("When is the last train?", seed=2**40, max_tokens=3000)
RIDERS = {
    "join_s": [0, 0.5],
    "draft_tokens_s": [5, 30],
    "agreement": [0.4, 0.9],
    "channel": [0.35, 1],
    "round_trip_ms": [10, 40],
    "prompt_bytes": [30, 100],
    "reply_tokens": [20, 400],
}


def scenario(*groups, max_batch=8, fixed_ms=60, **keys):
    """Each group is a count of riders, whose cell is its place in the list, or a table of keys."""
    tables = [{"cell": n, "count": group} if isinstance(group, int) else group for n, group in enumerate(groups or [6])]
    plan = {"seed": MODEL_SEED, "duration_s": 1000, "uplink": {"capacity_mbit_s": 40}, **keys}
    plan |= {"verifier": {"max_batch": max_batch, "fixed_ms": fixed_ms}, "phones": [RIDERS | table for table in tables]}
    return msgspec.convert(plan, Scenario)


def fleet(verifier, *groups, policy="flow", seed=1, **keys):
    """A fleet that has not begun to run, on verifiers with this table of keys."""
    plan = msgspec.structs.replace(scenario(*groups, **keys), verifier=VerifierSpec(**verifier), seed=seed)
    return Trial(plan, ControlSettings(policy=policy), Hardware(), seed)


def running(*groups, control=None, hardware=None, for_s=6, **keys):
    """A fleet whose riders have had time to open their spare links."""
    sim = Trial(scenario(*groups, **keys), control or ControlSettings(), hardware or Hardware(), seed=1)
    sim.run_for(for_s)
    return sim


def without_relays(monkeypatch):
    """Phones never ask for a relay, and do not say that they would, like those of 0.1.0."""
    monkeypatch.setattr("draftcell.client.phone.Hello", lambda *fields: wire.Hello(*fields[:-1]))
    monkeypatch.setattr("draftcell.client.links.Links._ask_for_relay", lambda links, now: None)


def by_two_ways(monkeypatch, elsewhere):
    """The phones that pass that test are on the air as "another way", and the rest as "phones0"."""
    dial = SimShaper.dial

    def dial_by_two_ways(station, spec, url, receiver):
        station._air.name = "another way" if elsewhere(spec.phone) else "phones0"
        return dial(station, spec, url, receiver)

    monkeypatch.setattr(SimShaper, "dial", dial_by_two_ways)


def read_at_once(monkeypatch):
    """No reader has text in hand, so no ack is gathered for long."""
    monkeypatch.setattr("draftcell.engine.acks.TOKEN_S", 0.0)


def longest_gap_s(sim, since_s):
    last, longest = {}, 0.0
    for row in events(sim, "ack", since_s):
        longest = max(longest, row["t"] - last.get(row["phone"], sim.start_s + since_s))
        last[row["phone"]] = row["t"]
    return longest


def longest_admission_s(sim, since_s, phones):
    """Of the requests first made since then. A rider who is refused asks again, and one still waiting counts too."""
    admitted_at = {row["session"]: row["t"] for row in reversed(events(sim, "admit", since_s))}
    now = sim.start_s + sim.now_s
    asks = [row for row in events(sim, "ask", since_s) if row["phone"] in phones]
    return max(admitted_at.get(row["session"], now) - row["t"] for row in asks)


def epochs(sim):
    return len({row["epoch"] for row in events(sim, "shares")})


def events(sim, kind, since_s=0.0):
    return [row for row in sim.rows if row["event"] == kind and row["t"] >= sim.start_s + since_s]


def flowing(sim, for_s=2.0):
    """The phones that get tokens in the next moments, once any acks that are on their way have arrived."""
    sim.run_for(0.1)
    since_s = sim.now_s
    sim.run_for(for_s)
    return {row["phone"] for row in events(sim, "ack", since_s)}


def waits_for(sim, *names, for_s=3.0):
    """Cell 0 acknowledges nothing, and some server says that it needs these, and how to go on without them."""
    assert not flowing(sim, for_s)
    reports = [machine.status(0) for machine in sim.machines.values() if machine.process.alive]
    way_on = f"`draftcell recover --without {' '.join(names)}`"
    assert any(each and each.awaited == list(names) and way_on in each.waiting_for for each in reports), sim.describe()


def doubts(sim, name, for_s=3.0):
    """Cell 0 goes on without that server and says so. A request with no vouch gets neither a token nor an error."""
    sim.run_until(lambda: sim.record(0).unmerged == (name,) and sim.serving(), 5, "the cell to be served in doubt")
    probe, until_s = Probe(sim), sim.now_s + for_s
    probe.send(wire.Ask(1, LONG))
    while sim.now_s < until_s:
        sim.run_for(0.5)
        probe.resume(LONG, LONG.max_tokens)
    assert probe.all(wire.Refuse) and not probe.all(wire.Admit | wire.Ack | wire.Error)
    probe.link.close()
    assert sim.primary().status(0).awaited == [name]
    assert any(f"`draftcell recover --without {name}`" in each.text for each in sim.primary().node.concerns())


def tokens_s(sim, phones, for_s=5):
    since_s = sim.now_s
    sim.run_for(for_s)
    return sum(len(row["tokens"]) for row in events(sim, "ack", since_s) if row["phone"] in phones) / for_s


def read_and_leave(sim, request, name="probe"):
    probe = Probe(sim, name=name)
    probe.ask(request)
    probe.finish()
    probe.send(wire.Leave())
    sim.run_for(0.1)
    return probe


def stored(sim, request):
    """What cell 0's primary holds of a probe's reply, or None."""
    sessions = {row.session: row.tokens for row in sim.primary().node.stored(0)}
    return sessions.get(wire.session_id("probe", request).hex())


def acks_sent(sim, machine):
    """A list that grows by each ack with tokens that the machine sends from now on."""
    sent = []

    def overhear(sender, message):
        if sender is machine and isinstance(message, wire.Ack) and message.tokens:
            sent.append(message)

    sim.watch.listeners.append(overhear)
    return sent


def target(request, past_the_end=False):
    return target_reply(MODEL_SEED, request, past_the_end)


class Probe:
    """One link of a phone that says only what the script tells it to. It stays out of the history."""

    def __init__(self, sim, machine=None, name="probe", cell=0, channel=1.0, prefixes=None, tokenizer=0, relays=False):
        self.heard = []
        self.reason = ""
        self._sim = sim
        self._name = name
        spec = msgspec.structs.replace(draw_phones(sim.scenario)[0], phone=name, channel=channel, round_trip_ms=10)
        server = sim.fleet.server((machine or sim.primary(cell)).name)
        self.link = sim.stations[cell].dial(spec, sim.fleet.phone_url(server), self)
        self.send(wire.Hello(wire.VERSION, cell, name, tokenizer, prefixes, relays=relays))

    def send(self, message):
        self.link.send(wire.encode(message))

    def received(self, data):
        self.heard.append(wire.to_phone.decode(data))

    def closed(self, reason):
        self.reason = reason

    def all(self, kind):
        return [message for message in self.heard if isinstance(message, kind)]

    def wait_for(self, kind, within_s=3):
        self._sim.run_until(lambda: self.all(kind), within_s, f"the probe to be sent {kind}", step_s=0.002)
        return self.all(kind)[0]

    def ask(self, request):
        self.send(wire.Ask(1, request))
        return self.wait_for(wire.Admit).session

    def resume(self, request, position, from_cell=None):
        self.send(wire.Resume(1, wire.session_id(self._name, request), position, from_cell=from_cell))

    def draft(self, position, tokens):
        stamp = self.all(wire.Ack)[-1].stamp if self.all(wire.Ack) else 0
        self.send(wire.Draft(position, tokens, follows=False, stamp=stamp, held_ms=0, pace_us=1000))

    def tokens(self):
        """All that it was sent, end to end, so that a repeat or a gap shows."""
        return [token for ack in self.all(wire.Ack) for token in ack.tokens]

    def finish(self, within_s=30):
        for _ in range(within_s * 10):
            if finishes := [ack.finish for ack in self.all(wire.Ack) if ack.finish]:
                return finishes[0]
            self.send(wire.Alive())
            self._sim.run_for(0.1)
        raise AssertionError("the probe's reply never ended")
