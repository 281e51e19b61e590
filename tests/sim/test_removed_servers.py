"""A server that was taken out of the fleet while it was down, and then runs again. No primary can dial it."""

from msgspec.structs import replace
from sim.test_expiry_by_line import QUIET, ask_and_leave
from simulated import running

RETENTION_S = 15


def returns_after_its_removal(in_doubt=False):
    sim = running(QUIET, servers=4, retention_s=RETENTION_S)
    ask_and_leave(sim)
    removed, whole = sim.machines["s2"], sim.fleet
    start = sim.faults.inject("kill", removed)
    if in_doubt:
        sim.faults.inject("power_cut")()
    sim.run_for(3)
    sim.reload(replace(whole, servers=tuple(each for each in whole.servers if each.name != "s2"), removed=("s2",)))
    start()
    return sim, removed


def test_it_drops_its_copy_a_retention_after_the_record_has_done_without_it():
    sim, removed = returns_after_its_removal()
    sim.run_for(RETENTION_S - 1)
    assert removed.node.copies[0].table
    sim.run_for(12)
    assert not removed.node.copies[0].table


def test_it_keeps_its_copy_while_the_cell_is_in_doubt_of_it():
    sim, removed = returns_after_its_removal(in_doubt=True)
    sim.faults.inject_into("pause", [each for each in sim.machines.values() if each is not removed])
    sim.run_for(3 * RETENTION_S)
    assert sim.record(0).unmerged == ("s2",) and removed.node.copies[0].table
