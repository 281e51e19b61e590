"""An erased session stays erased, whichever disk comes back and whoever leads next."""

import pytest
from simulated import Probe, flowing, running, stored, target

from draftcell.cell.erasure import Erasing
from draftcell.protocol import phone as wire
from draftcell.protocol.admin import Erasure

FINISHED = wire.Request("private and finished", seed=1, max_tokens=3)
RUNNING = wire.Request("private and running", seed=2, max_tokens=3000)
KEPT = wire.Request("another rider's", seed=3, max_tokens=3)


def with_sessions(*groups, **keys):
    """The finished sessions are in the archive, and the running one is in the log."""
    sim = running(*groups, **keys)
    for name, request in (("other", KEPT), ("probe", FINISHED)):
        probe = Probe(sim, name=name)
        probe.ask(request)
        probe.finish()
    archived = sim.primary().folder.contents[0]
    sim.run_until(lambda: wire.session_id("probe", FINISHED) in archived.archived, 60, "a compaction", step_s=0.5)
    probe = Probe(sim)
    probe.ask(RUNNING)
    sim.run_for(1)
    assert set(holders(sim)) >= {machine.name for machine in sim.members()}
    return sim, probe


def erase(sim, *machines):
    """What the first round of the command does."""
    begun = [Erasing(machine.node, Erasure("probe")) for machine in machines]
    sim.run_for(0.2)
    for request in (FINISHED, RUNNING):
        sim.watch.excuse(wire.session_id("probe", request))
    return begun[0]


def holders(sim):
    return [name for name, machine in sim.machines.items() if b"private" in machine.folder.dump()]


def assert_erased(sim):
    sim.run_for(3)
    sim.settle()
    assert holders(sim) == []
    for request in (FINISHED, RUNNING):
        late = Probe(sim)
        late.resume(request, 0)
        assert late.wait_for(wire.Error).code == "unknown_session"
    other = Probe(sim, name="other")
    other.resume(KEPT, 0)
    assert other.wait_for(wire.Ack).tokens == target(KEPT)
    sim.conclude()


def test_a_reply_in_progress_ends_and_other_riders_go_on():
    sim, probe = with_sessions(servers=4)
    erasing = erase(sim, sim.primary())
    assert (erasing.sessions, erasing.unconfirmed, holders(sim)) == (2, set(), [])
    assert "erased" in probe.wait_for(wire.Error).message
    assert flowing(sim) == set(range(6))
    assert_erased(sim)


def test_the_rider_can_ask_again_and_that_session_is_kept():
    sim, _ = with_sessions()
    erase(sim, sim.primary())
    probe = Probe(sim)
    probe.send(wire.Ask(1, FINISHED))
    assert probe.wait_for(wire.Refuse).reason == "this phone's sessions are being erased"
    sim.run_for(2)
    probe.ask(FINISHED)
    probe.finish()
    sim.faults.inject("power_cut")()
    sim.run_for(1)
    sim.settle()
    assert (stored(sim, FINISHED), stored(sim, RUNNING)) == (target(FINISHED), None)
    sim.conclude()


@pytest.mark.parametrize("fault", ["kill", "power_cut"])
@pytest.mark.parametrize("stale", ["s0", "s1"])
def test_an_old_disk_cannot_bring_the_sessions_back(stale, fault):
    sim, _ = with_sessions()
    backup = sim.machines[stale].folder.copy()
    erase(sim, sim.primary())
    repair = sim.faults.inject(fault, sim.machines[stale])
    sim.machines[stale].folder.contents = backup
    assert holders(sim) == [stale]
    repair()
    assert_erased(sim)


def test_an_erasure_that_only_one_standby_heard_of_spreads_from_it():
    sim, _ = with_sessions()
    old = sim.primary()
    heal = sim.faults.cut([("s0", "s1")])
    erase(sim, old)
    repair = sim.faults.inject("wipe", old)
    assert holders(sim) == ["s1"]
    heal()
    repair()
    assert_erased(sim)


def test_a_deposed_primary_is_never_confirmed():
    sim, _ = with_sessions()
    old = sim.primary()
    heal = sim.faults.inject("partition", old)
    erasing = erase(sim, old)
    sim.run_for(3)
    heal()
    sim.run_for(3)
    assert erasing.unconfirmed == {0}


@pytest.mark.parametrize("primary_answers", [True, False])
def test_a_rider_who_moves_cannot_fetch_them_from_a_spare_servers_old_disk(primary_answers):
    sim, _ = with_sessions(2, 2, servers=6)
    backup, spare = sim.primary().folder.copy()[0], sim.machines["s5"]
    erase(sim, sim.primary(0), sim.primary(1))
    sim.faults.cut([("s0", "s5"), ("s5", "s0")])  # or the primary would tell it of the erasure
    repair = sim.faults.inject("kill", spare)
    spare.folder.contents[0] = backup
    repair()
    sim.run_for(3)
    if not primary_answers:
        sim.faults.cut([("s0", "s1")])
    moved = Probe(sim, cell=1)
    moved.resume(FINISHED, 0, from_cell=0)
    moved.wait_for(wire.Error if primary_answers else wire.Refuse)
    assert (moved.tokens(), holders(sim)) == ([], ["s5"])
