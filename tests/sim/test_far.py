"""Stations that are far apart."""

import re

import pytest
from simulated import flowing, running
from warm import shared


@pytest.mark.parametrize("round_trip_ms", [2, 30, 200])
def test_the_round_trip_is_measured_and_a_pause_does_not_stretch_it(round_trip_ms):
    sim = running(station_round_trip_ms=round_trip_ms)
    wake = sim.faults.pause(sim.machines["s1"])
    sim.run_for(1)
    wake()
    sim.run_for(0.3)
    measured_s = sim.primary().node.cells[0].context.round_trip_s("s1")
    assert measured_s == pytest.approx(round_trip_ms / 1000, abs=0.002)


def far(round_trip_ms, phones=800):
    crowd = {"count": phones, "join_s": [0, 3], "reply_tokens": [50, 250]}
    return running(crowd, max_batch=64, fixed_ms=30, station_round_trip_ms=round_trip_ms, for_s=8)


def test_a_cell_goes_home_over_200_ms_within_the_usual_wait():
    sim = far(200)
    repair = sim.faults.inject("kill")
    sim.run_for(2)
    repair()
    sim.settle()
    assert sim.conclude().waits.longest_without_fault_s < 2


def test_over_500_ms_a_cell_fails_over_in_time_and_stays_away_and_both_limits_are_named():
    sim = shared(far, 500, phones=100)
    repair = sim.faults.inject("kill")
    sim.run_for(3)
    repair()
    sim.run_for(25)
    assert sim.primary().name != "s0"
    said = {concern.cause: concern.text for concern in sim.primary().node.concerns()}
    assert "a failover keeps its 5 s only up to 450 ms" in said["round_trip"]
    assert re.search("with a round trip of 50[01] ms to s0, and the limit is 2 s", said["handover"])  # with jitter
    sim.conclude()


def test_a_drain_over_500_ms_lets_the_replies_run_out_and_breaks_no_promise():
    sim = shared(far, 500, phones=100)
    old = sim.primary()
    old.node.drain()
    sim.run_until(lambda: sim.primary() is not old, 30, "the drain")
    assert sim.conclude().waits.longest_s[0] < 2


def test_so_does_sigterm_however_long_they_take():
    crowd = {"count": 100, "join_s": [0, 3], "reply_tokens": [600, 900]}
    sim = running(crowd, max_batch=64, fixed_ms=100, station_round_trip_ms=500, for_s=8)
    old = sim.primary()
    sim.faults.inject("drain")
    assert sim.run_until(lambda: not old.process.alive, 200, "the server to stop") > 30
    assert sim.conclude().waits.longest_s[0] < 2


def test_but_not_for_ever(monkeypatch):
    monkeypatch.setattr("draftcell.server.stopping.RUN_OUT_WITHIN_S", 30)
    sim = running({"count": 3, "reply_tokens": 8000}, station_round_trip_ms=500, for_s=8)
    old = sim.primary()
    sim.faults.inject("drain")
    assert sim.run_until(lambda: not old.process.alive, 42, "the server to stop") > 30
    assert len(flowing(sim)) == 3
