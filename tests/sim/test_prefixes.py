"""Named prefixes and conversations: what is uploaded, what servers send each other, and what one rider can learn."""

import zlib
from functools import partial

import pytest
from msgspec.structs import replace
from simulated import Probe, by_two_ways, events, running, target

from draftcell.client.phone import NoDrafter, Phone
from draftcell.client.session import Listener
from draftcell.lab.scenario.spec import draw_phones
from draftcell.lab.sim.radio import Handset
from draftcell.models.chats import chat_blocks
from draftcell.models.standin.words import Words
from draftcell.models.text import ChatMessage, reply_text
from draftcell.protocol import phone as wire
from draftcell.protocol.packed import read_phone
from draftcell.settings import cell_urls

SYSTEM = "You help riders of Harrow Transit. " * 460  # 4,000 tokens


class App(Listener):
    """A real phone with a tokenizer, whose uploads are counted."""

    def __init__(self, sim, name="app"):
        self.sim, self.uploads, self.error = sim, [], None
        self.handset = Handset(replace(draw_phones(sim.scenario)[0], phone=name, channel=1.0), sim.stations[0])
        self.phone = Phone(sim.world, self, NoDrafter(), cell_urls(sim.fleet, 0), 0, name, Words())

    def dial(self, url, receiver):
        app, link = self, self.handset.dial(url, receiver)

        class Counted:
            close, reached = link.close, True

            def send(self, data):
                if isinstance(read_phone(data), wire.Ask):
                    app.uploads.append(len(data))
                link.send(data)

        return Counted()

    def ended(self, error):
        self.error = error

    def begin(self, request):
        self.uploads.clear()
        self.session = self.phone.ask(request, self)
        self.sim.run_until(lambda: self.session.tokens, 10, "a first token")

    def finish(self):
        self.sim.run_until(lambda: self.session.over, 60, "the reply's end")
        request = self.session.request
        assert self.error is None
        assert self.session.tokens == target(wire.Request(request.text, request.seed, request.max_tokens))
        return reply_text(Words(), self.session.tokens)

    def chat(self, turns, question, max_tokens=40):
        turns.append(ChatMessage("user", question))
        prefix, prompt = chat_blocks(Words(), turns)
        self.begin(wire.Request(prompt, len(turns), max_tokens, prefix=prefix))
        turns.append(ChatMessage("assistant", self.finish().strip()))


def named(**keys):
    sim = running(1, **keys)
    sim.reload(replace(sim.fleet, prefixes={"help": SYSTEM}))
    return sim


def test_a_scenarios_phones_name_their_prefix_through_a_kill():
    sim = running({"count": 6, "prefix": "help", "reply_tokens": 20}, prefix_bytes={"help": 100_000})
    sim.faults.inject("kill")
    sim.run_for(6)
    sim.conclude()
    asks = events(sim, "ask")
    assert len({row["prompt"] for row in asks}) == len(asks) > 20 and {row["prefix"] for row in asks} == {"help"}
    assert sum(sim.backhaul.bytes.values()) < 100_000 * len(asks) / 2


def test_a_long_conversation_uploads_and_replicates_only_its_new_turns():
    sim = named(fixed_ms=10)
    app, turns, sent = App(sim), [ChatMessage("system", SYSTEM)], []
    for turn in range(25):
        before = sim.backhaul.bytes["s0"]
        app.chat(turns, f"{turn}: " + "Wohin fährt der Zug? 🚆 " * 80)
        sent.append(sim.backhaul.bytes["s0"] - before)
        assert len(app.uploads) == 1 and app.uploads[0] < len(turns[-2].content.encode()) + 160
    assert len(app.session.request.text.encode()) > 70_000
    assert max(sent[-5:]) < 1.2 * min(sent[2:5])


@pytest.mark.parametrize("meanwhile", ["kill", "expiry", "move"])
def test_a_conversation_goes_on_wherever_its_text_is(meanwhile):
    sim = running(1, {"cell": 4, "count": 1}, servers=8, retention_s=15)
    sim.reload(replace(sim.fleet, prefixes={"help": SYSTEM}))
    app, turns = App(sim), [ChatMessage("system", SYSTEM)]
    app.chat(turns, "first " * 200)
    if meanwhile == "kill":
        sim.faults.inject("kill")
    elif meanwhile == "move":
        app.handset.station = sim.stations[4]
        app.phone.move(cell_urls(sim.fleet, 4), 4)
    sim.run_for(20 if meanwhile == "expiry" else 3)
    app.chat(turns, "second")
    assert (sum(app.uploads) < 200) if meanwhile == "kill" else (1200 < sum(app.uploads) < 2000)
    app.chat(turns, "third")
    assert sum(app.uploads) < 200


def test_a_session_keeps_its_text_through_a_reload_a_kill_and_a_move():
    sim = running(1, {"cell": 4, "count": 1}, servers=8)
    sim.reload(replace(sim.fleet, prefixes={"help": SYSTEM}))
    app = App(sim)
    app.begin(wire.Request("Hello", 1, 200, prefix=(SYSTEM,)))
    sim.reload(replace(sim.fleet, prefixes={"help": SYSTEM.upper()}))
    sim.run_for(1)
    sim.faults.inject("kill")
    sim.run_for(3)
    app.handset.station = sim.stations[4]
    app.phone.move(cell_urls(sim.fleet, 4), 4)
    assert not app.session.over
    app.finish()
    assert app.phone.quoter.prefixes.texts == {"help": SYSTEM.upper()}
    app.begin(wire.Request("Hello", 1, 20, prefix=(SYSTEM.upper(),)))
    app.finish()
    assert sum(app.uploads) < 60


def test_a_name_whose_text_has_just_changed_never_gives_the_other_text():
    sim = named()
    app = App(sim)
    app.begin(wire.Request("Hello", 1, 1))
    app.finish()
    sim.reload(replace(sim.fleet, prefixes={"help": SYSTEM.upper()}))
    app.begin(wire.Request("Hello", 1, 20, prefix=(SYSTEM,)))
    app.finish()
    assert app.uploads[0] < 60 and app.uploads[1] > len(SYSTEM)


def answer(sim, name, *passages):
    probe = Probe(sim, name=name)
    probe.send(wire.Compose(1, wire.Request("?", 1, 5), 0, list(passages)))
    sim.run_for(1.5)
    probe.link.close()
    return probe.all(wire.Error | wire.Admit)[0]


def test_another_riders_session_is_answered_as_one_that_never_was():
    sim = running(1)
    app = App(sim)
    app.begin(wire.Request("My address is private", 1, 20))
    said = app.finish().encode()
    for quote in (lambda s: wire.Blocks(s, 0, 1), lambda s: wire.Said(s, 0, len(said), zlib.crc32(said))):
        assert isinstance(answer(sim, "app", quote(app.session.id)), wire.Admit)
        assert answer(sim, "spy", quote(app.session.id)) == answer(sim, "spy", quote(bytes(12)))
    assert answer(sim, "app", wire.Said(app.session.id, 0, len(said), 0)).code == "missing_text"
    assert answer(sim, "app", wire.Blocks(app.session.id, 0, 2)).code == "missing_text"


def test_quotes_cannot_build_a_text_beyond_the_limit():
    sim = running(1)
    first = answer(sim, "app", "x" * 60_000)
    assert "over 131072 bytes" in answer(sim, "app", *[wire.Blocks(first.session, 0, 1)] * 3).message
    assert answer(sim, "app", None, "an empty block").code == "bad_request"


def test_a_verifier_shares_only_named_first_blocks_among_riders():
    sim = named()
    verifier, table = sim.primary().verifier, sim.primary().node.cells[0].context.copy.table

    def keys(name, *prefix):
        probe = Probe(sim, name=name)
        session = probe.ask(wire.Request("?", 1, 1, prefix=prefix, owner="a", public=9))
        return [part.key for part in verifier.parts(session, table.get(session).head.request.laid_out())[:-1]]

    (a_first, a_second), (b_first, b_second) = (keys(name, SYSTEM, "private " * 40) for name in "ab")
    assert a_first == b_first and a_second != b_second
    firsts = [keys(name, "An app's own system prompt. " * 10)[0] for name in "abcde"]
    assert len(set(firsts)) == 5


def test_loans_carry_no_prefix_twice():
    packed = {"count": 60, "prefix": "help", "reply_tokens": 3000}
    sim = running(packed, prefix_bytes={"help": 50_000}, lend=True)
    lent = sum(machine.node.lender.sequences for machine in sim.machines.values())
    sent = sim.backhaul.bytes["s0"]
    sim.run_for(3)
    loans = sum(machine.node.lender.sequences for machine in sim.machines.values()) - lent
    assert loans > 100 and (sim.backhaul.bytes["s0"] - sent) / loans < 1000
    sim.conclude()


@pytest.mark.parametrize("relayed", [False, True])
def test_standbys_that_are_behind_give_a_phone_no_old_prefix(monkeypatch, relayed):
    by_two_ways(monkeypatch, lambda phone: phone != "app")
    sim = running(5)
    sim.reload(replace(sim.fleet, prefixes={"help": "new"}))
    app = App(sim)
    app.begin(wire.Request("Hello", 1, 2000))
    sim.run_for(5)
    if relayed:
        sim.faults.inject("cut_from_phones")
    for standby in sim.members()[1:]:
        node = standby.node
        sim.call(standby, partial(node.resources.listener.rename, {"help": "old"}, node.cells[0].links()))
    sim.run_for(5)
    assert app.phone.links.primary.relayed == relayed
    assert app.phone.quoter.prefixes.texts == {"help": "new"}
    assert app.phone.prefixes().texts == {"help": "new"}
