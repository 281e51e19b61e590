"""Engines with one fingerprint, each of which agrees with itself, and which do not agree with each other."""

from functools import partial

import pytest
from msgspec.structs import replace
from simulated import LONG, MODEL_SEED, Probe, events, flowing, running, stored, target
from simulated import fleet as fleet_on

from draftcell.cell.agreement import Agreement
from draftcell.cell.node import Node
from draftcell.models.standin.hashed import HashVerifier
from draftcell.protocol.greeting import Replies

ODD, ODDER = MODEL_SEED + 1, MODEL_SEED + 2
LONG_REPLIES = {"count": 6, "reply_tokens": [2000, 3000]}


class Engines:
    """Each server's engine is the stand-in with some seed, which stands for the hash of its trial replies too."""

    def __init__(self, monkeypatch):
        self.seeds, self.kept, self.hashing = {}, {}, True
        monkeypatch.setattr("draftcell.lab.sim.machine.Node", self._node)

    def _node(self, name, *ports, **keys):
        node, seed = Node(name, *ports, **keys), self.seeds.get(name, MODEL_SEED)
        node.resources.verifier._settings = replace(node.resources.verifier._settings, seed=seed)
        if self.hashing:
            node.compare_engines(Agreement(seed, self.kept.get(name, 0), partial(self.kept.__setitem__, name)))
        return node

    def change(self, sim, name, seed, new_disk=False):
        start = (sim.faults.wipe if new_disk else sim.faults.kill)(sim.machines[name])
        self.seeds[name] = seed
        if new_disk:
            self.kept.pop(name, None)
        start()
        sim.run_for(6)

    def upgrade(self, sim, odd=(), dead=(), wiped=()):
        """One restart of the fleet, on folders whose text has no hash."""
        stop = {name: sim.faults.wipe if name in wiped else sim.faults.kill for name in sim.machines}
        starts = {name: stop[name](machine) for name, machine in sim.machines.items()}
        self.hashing, self.seeds = True, dict.fromkeys(odd, ODD)
        for name, start in starts.items():
            if name not in dead:
                start()
        sim.run_for(6)


@pytest.fixture
def unhashed(engines):
    engines.hashing = False
    return engines


@pytest.fixture
def engines(monkeypatch):
    return Engines(monkeypatch)


def barred(sim):
    alive = [machine for machine in sim.machines.values() if machine.process.alive]
    return [machine.name for machine in alive if "other trial replies" in machine.node.status().problem]


@pytest.mark.parametrize("odd", ["s0", "s1", "s2"])
def test_one_odd_server_makes_no_token_and_stops_no_founding_recovery_or_failover(engines, odd):
    engines.seeds[odd] = ODD
    sim = running(LONG_REPLIES, for_s=10)
    assert barred(sim) == [odd]
    assert len(flowing(sim)) == 6
    sim.faults.power_cut()()
    sim.run_for(8)
    assert len(flowing(sim)) == 6
    start = sim.faults.kill(sim.primary())
    sim.run_for(5)
    assert len(flowing(sim)) == 6
    start()
    sim.run_for(5)
    sim.conclude(waits_from_s=sim.now_s)


def test_an_odd_standby_slows_no_failover(engines):
    sim = running(LONG_REPLIES)
    engines.change(sim, "s1", ODD)
    sim.faults.inject("kill")
    sim.run_for(5)
    assert sim.primary().name == "s2"
    sim.conclude()


def test_an_odd_neighbour_checks_no_turn_for_a_packed_cell(engines):
    engines.seeds["s1"] = ODD
    sim = running(LONG_REPLIES | {"count": 40}, servers=4, lend=True, for_s=10)
    assert sim.machines["s1"].node.lender.sequences == 0 < sum(m.node.lender.sequences for m in sim.machines.values())
    sim.conclude()


@pytest.mark.parametrize("new_disk", [False, True])
def test_engines_that_change_one_at_a_time_never_go_on_with_the_saved_replies(engines, new_disk):
    sim = running(LONG_REPLIES)
    for name in ("s2", "s1"):
        engines.change(sim, name, ODD, new_disk)
        assert len(flowing(sim)) == 6
    engines.change(sim, "s0", ODD, new_disk)
    assert barred(sim) == ["s0", "s1", "s2"]
    assert not flowing(sim)
    engines.change(sim, "s1", MODEL_SEED)
    sim.run_for(10)
    assert len(flowing(sim)) == 6
    sim.conclude(waits_from_s=sim.now_s)


def test_engines_that_all_differ_make_no_token(engines):
    engines.seeds = {"s1": ODD, "s2": ODDER}
    sim = running(LONG_REPLIES, for_s=10)
    assert barred(sim) == ["s0", "s1", "s2"]
    assert not [row for row in events(sim, "ack") if row["tokens"]]


CACHES = pytest.mark.parametrize("model", [{}, {"prefill_token_ms": 0.05}], ids=["no cache", "cache"])


@pytest.mark.parametrize("wiped", [False, True])
@pytest.mark.parametrize("odd", [["s0"], ["s2"], ["s0", "s1"], ["s1", "s2"]], ids=" ".join)
def test_an_upgrade_in_which_some_servers_come_back_odd_keeps_the_engine_that_made_the_text(unhashed, odd, wiped):
    sim = running(LONG_REPLIES)
    unhashed.upgrade(sim, odd, wiped=odd * wiped)
    sim.run_for(4)
    assert (barred(sim), len(flowing(sim))) == (odd, 6)
    sim.conclude(waits_from_s=sim.now_s)


@CACHES
@pytest.mark.parametrize("wiped", [[], ["s0"], ["s1", "s2"]], ids=" ".join)
def test_no_engine_that_changed_in_an_upgrade_goes_on_with_a_saved_reply(unhashed, model, wiped):
    sim = fleet_on({"max_batch": 8, "fixed_ms": 60} | model, LONG_REPLIES)
    sim.run_for(6)
    unhashed.upgrade(sim, sim.machines, wiped=wiped)
    assert all("saved replies" in machine.node.status().problem for machine in sim.machines.values())
    assert not flowing(sim)
    assert not any(unhashed.kept.values())
    unhashed.change(sim, "s1", MODEL_SEED)
    sim.run_for(10)
    assert (barred(sim), len(flowing(sim))) == (["s0", "s2"], 6)
    sim.conclude(waits_from_s=sim.now_s)


@CACHES
def test_an_upgrade_that_changes_no_engine_settles_on_its_hash_with_no_late_token(unhashed, model):
    sim = fleet_on({"max_batch": 8, "fixed_ms": 60} | model, LONG_REPLIES)
    sim.run_for(6)
    unhashed.upgrade(sim)
    assert unhashed.kept == dict.fromkeys(sim.machines, MODEL_SEED)
    sim.conclude()


@pytest.mark.parametrize("reply_tokens", [[5, 10], [2000, 3000]])
def test_the_first_crowd_after_a_quiet_upgrade_waits_for_no_long_check(unhashed, reply_tokens):
    crowd = {"count": 60, "join_s": 25, "reply_tokens": reply_tokens}
    early = {"count": 1, "reply_tokens": 10, "think_s": 500}
    sim = fleet_on({"max_batch": 64, "fixed_ms": 60, "prefill_token_ms": 0.05}, crowd, early)
    sim.run_for(3)
    unhashed.upgrade(sim)
    sim.run_for(35)
    assert set(unhashed.kept.values()) == {MODEL_SEED}
    sim.conclude()


def test_odd_servers_with_no_text_lend_nothing_after_an_upgrade(unhashed):
    sim = running(LONG_REPLIES | {"count": 200}, servers=6, lend=True)
    unhashed.upgrade(sim, ["s4", "s5"])
    assert sim.machines["s4"].node.lender.sequences == sim.machines["s5"].node.lender.sequences == 0
    assert sim.machines["s1"].node.lender.sequences
    sim.conclude(waits_from_s=sim.now_s)


@pytest.mark.parametrize("lend", [True, False])
@pytest.mark.parametrize("saved_tokens", [0, 10, 2000])
def test_an_upgrade_waits_for_no_dead_servers_engine(unhashed, saved_tokens, lend):
    early = [{"count": 1, "reply_tokens": saved_tokens, "think_s": 500}] * bool(saved_tokens)
    sim = running(LONG_REPLIES | {"join_s": 12}, *early, lend=lend, servers=10)
    assert "s9" not in sim.fleet.candidates(sim.fleet.cells[0])
    unhashed.upgrade(sim, dead=["s9"])
    sim.run_for(16 - sim.now_s)
    assert len(flowing(sim)) >= 6
    sim.conclude()


def test_a_new_disk_in_an_idle_fleet_does_not_wait_for_a_dead_server(engines):
    sim = running(LONG_REPLIES | {"join_s": 20}, servers=5)
    sim.faults.kill(sim.machines["s4"])
    engines.change(sim, "s0", MODEL_SEED, new_disk=True)
    assert (engines.kept["s0"], sim.machines["s0"].node.status().problem) == (MODEL_SEED, "")


def upgraded_with_a_reply_that_both_engines_begin_alike(engines, monkeypatch, lend):
    """Its rider has left after a few tokens. The home server comes back odd."""
    engines.hashing = False
    sim, check = running({"count": 1, "join_s": 900}, lend=lend), HashVerifier._check
    (probe := Probe(sim)).ask(LONG)
    sim.run_for(0.3)
    probe.link.close()
    sim.run_for(1)
    saved = stored(sim, LONG)
    assert 0 < len(saved) < 20
    sound = sim.primary().verifier

    def alike(verifier, job):
        return check(sound if job.request == LONG and job.position < len(saved) else verifier, job)

    monkeypatch.setattr(HashVerifier, "_check", alike)
    engines.upgrade(sim, ["s0"])
    return sim, len(saved)


def goes_on_rightly(sim, held):
    """The number of new tokens that its rider gets."""
    (probe := Probe(sim)).resume(LONG, held)
    sim.run_for(4)
    probe.link.close()
    saved = stored(sim, LONG)
    assert saved == target(LONG)[: len(saved)]
    return len(saved) - held


@pytest.mark.parametrize("cure", ["put right", "removed"])
@pytest.mark.parametrize("lend", [True, False])
def test_engines_that_differ_with_nothing_to_judge_them_by_wait_for_the_operator(engines, monkeypatch, lend, cure):
    sim, held = upgraded_with_a_reply_that_both_engines_begin_alike(engines, monkeypatch, lend)
    assert not goes_on_rightly(sim, held)
    assert barred(sim) == ["s0", "s1", "s2"]
    if cure == "put right":
        engines.change(sim, "s0", MODEL_SEED)
    else:
        sim.faults.kill(sim.machines["s0"])
        fleet = replace(sim.fleet, servers=sim.fleet.servers[1:], cells=[replace(sim.fleet.cells[0], home="s1")])
        for name in ("s1", "s2"):
            sim.machines[name].node.reload(fleet)
        sim.run_for(6)
    assert goes_on_rightly(sim, held)


def test_a_difference_bars_an_engine_only_until_that_session_expires(engines):
    engines.hashing = False
    sim = running(LONG_REPLIES | {"count": 1, "think_s": 500, "reply_tokens": [50, 50]}, retention_s=60, for_s=10)
    engines.upgrade(sim, sim.machines)
    assert all(machine.node.status().problem for machine in sim.machines.values())
    sim.run_for(60)
    assert not any(machine.node.status().problem for machine in sim.machines.values())


def test_a_waiting_riders_reply_outlasts_its_retention_and_goes_on_when_its_engine_is_back(engines):
    engines.hashing = False
    sim = running(LONG_REPLIES | {"count": 1}, retention_s=60, for_s=10)
    engines.upgrade(sim, sim.machines)
    sim.run_for(100)
    assert all(machine.node.status().problem for machine in sim.machines.values())
    for name in ("s0", "s1", "s2"):
        engines.change(sim, name, MODEL_SEED)
    assert len(flowing(sim)) == 1
    sim.conclude(waits_from_s=sim.now_s)


def test_two_pairs_that_settled_apart_pass_no_text(engines):
    sim = running(LONG_REPLIES, servers=5)
    for name in ("s2", "s3"):
        engines.kept[name] = ODD
        engines.change(sim, name, ODD)
    sim.run_for(10)
    assert not {"s2", "s3"} & {machine.name for machine in sim.members()}
    assert len(flowing(sim)) == 6
    sim.conclude()


def test_servers_with_no_text_that_settled_apart_take_the_hash_of_the_text_and_stop_no_recovery(engines):
    sim = running(LONG_REPLIES, servers=6)
    spares = [name for name, machine in sim.machines.items() if not any(c.table for c in machine.node.copies.values())]
    assert len(spares) == 2
    start = sim.faults.power_cut()
    for name in spares:
        engines.seeds[name] = engines.kept[name] = ODD
    start()
    sim.run_for(10)
    assert len(flowing(sim)) == 6
    assert barred(sim) == spares
    assert set(engines.kept.values()) == {MODEL_SEED}
    sim.conclude(waits_from_s=sim.now_s)


@pytest.mark.parametrize("theirs_firm", [False, True])
@pytest.mark.parametrize("holds_text", [False, True])
def test_a_hash_is_given_up_only_by_a_server_with_no_text_and_only_for_one_that_goes_with_text(holds_text, theirs_firm):
    agreement = Agreement(1, 1)
    agreement.holds_text = lambda: holds_text
    given_up = theirs_firm and not holds_text
    assert agreement.heard("b", Replies(2, 2, theirs_firm)) == bool(agreement.objection) == given_up
    assert agreement.replies == Replies(1, 1 + given_up, holds_text or theirs_firm)


@pytest.mark.parametrize(
    ("heard", "fleet", "works"),
    [
        ([], 0, True),
        ([("b", Replies(1, 0))], 1, True),
        ([("b", Replies(2, 0))], 0, False),
        ([("b", Replies(2, 0)), ("b", Replies(2, 0))], 0, False),
        ([("b", Replies(2, 0)), ("c", Replies(1, 0))], 1, True),
        ([("b", Replies(2, 0)), ("c", Replies(2, 0))], 2, False),
        ([("b", Replies(1, 2))], 2, False),
        ([("b", Replies(2, 1))], 1, True),
        ([("b", Replies(1, 0)), ("c", Replies(2, 0)), ("d", Replies(2, 0)), ("e", Replies(2, 0))], 1, True),
    ],
)
def test_the_fleets_hash_is_the_first_that_two_servers_share(heard, fleet, works):
    kept = []
    agreement = Agreement(1, 0, kept.append)
    assert all(agreement.heard(*each) for each in heard)
    assert (kept, not agreement.objection) == ([fleet] if fleet else [], works)
    assert agreement.heard("z", Replies(3, 3)) == (not fleet)


def test_a_server_that_has_lost_its_hash_and_first_meets_two_odd_ones_with_no_text_stops_no_recovery(engines):
    sim = running(LONG_REPLIES, servers=6)
    spares = [name for name, machine in sim.machines.items() if not any(c.table for c in machine.node.copies.values())]
    starts = {name: sim.faults.kill(machine) for name, machine in sim.machines.items()}
    del engines.kept["s0"]
    for name in spares:
        engines.seeds[name] = engines.kept[name] = ODD
    for name in [*spares, "s0"]:
        starts.pop(name)()
    sim.run_for(5)
    for start in starts.values():
        start()
    sim.run_for(10)
    assert set(engines.kept.values()) == {MODEL_SEED}
    assert barred(sim) == spares
    assert len(flowing(sim)) == 6
    sim.conclude(waits_from_s=sim.now_s)


@pytest.mark.parametrize(
    ("heard", "fleet", "works"),
    [
        ([Replies(2, 2)], 0, False),
        ([Replies(2, 0), Replies(2, 0)], 0, False),
        ([Replies(2, 2), Replies(1, 0)], 1, False),
        ([Replies(2, 1)], 1, False),
        ([Replies(2, 2, True)], 2, False),
        ([Replies(1, 0)], 1, True),
        ([Replies(2, 1, True)], 1, True),
        ([Replies(2, 2), Replies(1, 1, True)], 1, True),
    ],
)
def test_a_server_with_text_and_no_hash_takes_only_its_own_or_one_that_goes_with_text(heard, fleet, works):
    agreement = Agreement(1)
    agreement.holds_text = lambda: True
    for name, theirs in zip("bc", heard, strict=False):
        agreement.heard(name, theirs)
    assert (agreement.replies.fleet, not agreement.objection) == (fleet, works)
