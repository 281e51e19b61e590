"""A session is kept for `retention_s` of the time in which its cell is served."""

import pytest
from msgspec.structs import replace
from simulated import read_and_leave, running, stored

from draftcell.protocol import phone as wire

SHORT = wire.Request("And the first train?", 1, 3)


def with_a_finished_reply():
    sim = running(1, retention_s=15)
    read_and_leave(sim, SHORT)
    sim.run_for(0.4)
    return sim


def test_recoveries_take_no_time_from_a_sessions_retention():
    sim = with_a_finished_reply()
    for _ in range(10):
        sim.faults.inject("power_cut")()
        sim.run_until(sim.serving, 5, "a recovery")
    sim.run_for(9)
    assert stored(sim, SHORT) is not None


def test_the_seconds_that_recoveries_took_are_not_paid_back_while_nobody_is_served():
    sim = with_a_finished_reply()
    for _ in range(8):
        restart = sim.faults.inject("power_cut")
        sim.run_for(1)
        restart()
        sim.run_until(sim.serving, 5, "a recovery")
    repairs = [sim.faults.inject("pause", each) for each in sim.machines.values() if each is not sim.primary()]
    sim.run_for(12)
    for repair in repairs:
        repair()
    sim.run_until(sim.serving, 5, "the cell to be served")
    sim.run_for(10)
    assert stored(sim, SHORT) is not None
    sim.run_for(10)
    assert stored(sim, SHORT) is None


@pytest.mark.parametrize("together", [False, True])
def test_servers_that_have_missed_a_longer_retention_keep_to_it_until_a_later_edition(together):
    sim = with_a_finished_reply()
    first = replace(sim.fleet, edition="9-a")
    sim.reload(replace(first, edition="10-b", retention_s=900))
    sim.run_for(1)
    sim.fleet, machines = first, list(sim.machines.values())
    for group in [machines] if together else [[each] for each in machines]:
        sim.faults.inject_into("kill", group)()
        sim.run_for(4)
    sim.run_for(20)
    assert {each.node.resources.fleet.retention_s for each in machines} == {15}
    assert stored(sim, SHORT) is not None
    sim.reload(replace(first, edition="11-c"))
    sim.run_for(4)
    assert stored(sim, SHORT) is None


def test_a_successor_that_has_missed_a_longer_retention_closes_no_line_before_it_hears_its_standby():
    sim = with_a_finished_reply()
    sim.reload(replace(short := sim.fleet, retention_s=900))
    sim.faults.inject("power_cut")()
    sim.run_for(20)
    sim.machines["s1"].node.reload(short)
    sim.faults.inject("kill")
    sim.run_for(5)
    assert sim.primary().name == "s1" and stored(sim, SHORT) is not None
