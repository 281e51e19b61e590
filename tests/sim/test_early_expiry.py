"""A session is kept for `retention_s` of the time in which its cell is served."""

import pytest
from simulated import Probe, running, stored

from draftcell.lab.sim.world import ViolationError
from draftcell.protocol import phone as wire

SHORT = wire.Request("And the first train?", 1, 3)


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="each recovery moves the cell's clock on by a second")
def test_recoveries_take_no_time_from_a_sessions_retention():
    sim = running(1, retention_s=15)
    probe = Probe(sim)
    probe.ask(SHORT)
    probe.finish()
    probe.send(wire.Leave())
    sim.run_for(0.5)
    for _ in range(10):
        sim.faults.inject("power_cut")()
        sim.run_until(sim.serving, 5, "a recovery")
    sim.run_for(9)
    assert stored(sim, SHORT) is not None
