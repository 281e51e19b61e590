"""Stations that are far apart."""

import pytest
from simulated import running


@pytest.mark.parametrize("round_trip_ms", [2, 30, 200])
def test_the_round_trip_is_measured_and_a_pause_does_not_stretch_it(round_trip_ms):
    sim = running(station_round_trip_ms=round_trip_ms)
    wake = sim.faults.pause(sim.machines["s1"])
    sim.run_for(1)
    wake()
    sim.run_for(0.3)
    measured_s = sim.primary().node.cells[0].context.round_trip_s("s1")
    assert measured_s == pytest.approx(round_trip_ms / 1000, abs=0.002)
