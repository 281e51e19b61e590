"""The cases that other tests of the same faults step around."""

import pytest
from sim.test_differing import LONG_REPLIES, wavering
from sim.test_doubt import EVERYONE
from sim.test_engines import new, started
from sim.test_expiry_by_line import ask_and_leave, holders, resumable
from sim.test_removed_cells import without_the_cell
from simulated import LONG, Probe, fleet, flowing, running, target

from draftcell.lab.sim import switching
from draftcell.lab.sim.custody import Custody
from draftcell.lab.sim.world import LateError
from draftcell.protocol import phone as wire


def killed_as_new_standbys_are_listed(after_s, store_is_late=False):
    """One standby died while the store was down. Returns the fleet, and how to start that standby."""
    sim = wavering(LONG_REPLIES, servers=4)
    Custody(sim, sound=False)
    sim.store.swap_late = lambda *swap: None
    mend, start = sim.faults.inject("etcd_down"), sim.faults.inject("kill", sim.machines["s1"])
    sim.run_for(3)
    late = [sim.faults.cut_from_records(sim.machines[name]) for name in ("s2", "s3") if store_is_late]
    mend()
    sim.run_until(lambda: sim.whole() and "s1" not in sim.record(0).names, 3, "new standbys", step_s=0.001)
    sim.run_for(after_s)
    sim.faults.inject("kill")
    for reach_the_store in late:
        reach_the_store()
    return sim, start


@pytest.mark.parametrize("after_s", [0, 0.05, 0.1, 0.2, 0.4, 0.6])
def test_a_primary_that_dies_before_new_standbys_trust_the_store_loses_nothing(after_s):
    sim, start = killed_as_new_standbys_are_listed(after_s)
    sim.run_for(5)
    start()
    sim.conclude(waits_from_s=sim.now_s + 3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="primary-lost-just-after-a-break.md")
def test_its_riders_resume_though_neither_dead_server_returns():
    sim, _ = killed_as_new_standbys_are_listed(after_s=0, store_is_late=True)
    assert flowing(sim, 5) == EVERYONE


@pytest.mark.parametrize("damage", ["lose", "roll back"])
@pytest.mark.parametrize("overtakes", [True, False])
def test_a_deposed_primarys_last_swap_may_race_the_takeover(overtakes, damage):
    sim = wavering(LONG_REPLIES, servers=6)
    Custody(sim, sound=False)
    old, first, others = sim.primary(), sim.store.values[0], ("s1", "s2", "s3", "s4")
    slower = [sim.machines[name] for name in others] if overtakes else [old]
    delays = [sim.faults.pause(machine) for machine in slower]
    heal = sim.faults.cut([path for name in others for path in (("s0", name), (name, "s0"))])
    sim.run_until(lambda: "s5" in sim.record(0).names or sim.record(0).epoch > 1, 5, "a swap", step_s=0.001)
    assert (sim.primary() is old) == overtakes
    reconnect = sim.faults.cut_from_records(old)
    for wake in delays:
        wake()
    sim.run_for(4)
    sim.faults.lose_record(0)
    if damage == "roll back":
        sim.store.values[0] = first
    reconnect()
    for _ in range(60):
        sim.run_for(0.1)
        assert sum(machine.status(0).serving for machine in sim.machines.values()) <= 1
    heal()
    sim.conclude(waits_from_s=sim.now_s + 3)


def test_wiping_a_removed_cells_other_holders_costs_their_other_cell_only_what_they_alone_had():
    sim = running(*({"cell": cell, "count": 1, "join_s": 900} for cell in (0, 1)), servers=6, retention_s=15)
    settings, probe = sim.fleet, Probe(sim, name="neighbour", cell=1)
    ask_and_leave(sim)
    probe.ask(LONG)
    sim.reload(without_the_cell(settings))
    sim.run_for(2)
    wiped = {name for name in holders(sim) if name != "s0"}
    assert wiped >= set(sim.record(1).names)
    acks = len(probe.all(wire.Ack))
    sim.run_until(lambda: len(probe.all(wire.Ack)) > acks, 2, "an ack", step_s=0.001)
    sim.watch.give_up()
    for start in [sim.faults.inject("wipe", sim.machines[name]) for name in sorted(wiped)]:
        start()
    sim.reload(settings)
    sim.run_for(6)
    assert resumable(sim)
    (kept,) = (row.tokens for row in sim.primary(1).node.stored(1))
    assert kept and kept == target(LONG)[: len(kept)]
    again = Probe(sim, name="neighbour", cell=1)
    again.resume(LONG, len(kept) + 1)
    assert again.wait_for(wire.Error).code == "position_not_saved"


@pytest.mark.xfail(strict=True, raises=LateError, reason="more-servers-lost-than-planned-for.md")
def test_replies_resume_when_a_primary_and_most_of_a_small_pool_are_lost():
    verifier = {"max_batch": 8, "fixed_ms": 16, "prefill_token_ms": 1, "cache_tokens": 100_000}
    riders = {"count": 24, "prompt_bytes": 2400, "reply_tokens": 3000, "draft_tokens_s": 5}
    sim = fleet(verifier, riders, 2, 2, servers=8, lend=True, losses=2)
    sim.run_for(20)
    for name in ("s0", "s3", "s4", "s5", "s6", "s7"):
        sim.faults.inject("kill", sim.machines[name])
    sim.conclude()


def test_a_change_of_model_that_refuses_newcomers_keeps_every_promise_to_the_rest():
    groups = [{"cell": cell, "count": 12, "reply_tokens": [10, 60]} for cell in range(4)]
    sim = started({"max_batch": 2, "fixed_ms": 100}, groups, servers=4)
    switching.switch(sim, new(sim))
    sim.conclude()
