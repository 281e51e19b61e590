"""A fleet of three has lost one standby, so its record lists only the other."""

import pytest
from simulated import flowing, running


def without_s1():
    sim = running(2, servers=3)
    start = sim.faults.inject("kill", sim.machines["s1"])
    sim.run_for(2)
    return sim, start


@pytest.mark.xfail(strict=True, reason="only-listed-standby-fails-without-the-store.md")
def test_one_that_returns_while_the_store_is_down_stands_in_for_the_other():
    sim, start = without_s1()
    sim.store.stop()
    start()
    sim.run_for(8)
    sim.faults.inject("kill", sim.machines["s2"])
    assert len(flowing(sim)) == 2


def test_the_other_takes_over_with_no_doubt():
    sim, start = without_s1()
    sim.faults.inject("kill", sim.machines["s0"])
    start()
    sim.run_for(4)
    assert len(flowing(sim, 0.9)) == 2 and not sim.record(0).unmerged
