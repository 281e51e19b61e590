"""Stations that are far apart, or joined by a thin link."""

import logging
from itertools import pairwise

import pytest
from simulated import events, flowing, running
from warm import shared

from draftcell.lab.sim import network

EVERYONE = set(range(6))


def test_a_standby_that_is_4_mb_behind_catches_up_over_10_mbit_s(monkeypatch, caplog):
    writers = {"count": 25, "prompt_bytes": 16_000, "reply_tokens": 2, "think_s": 0.5, "channel": 1}
    writers |= {"cell": 0, "prefix": "short"}  # with a prefix, no two prompts are alike
    sim = running({"count": 1, "reply_tokens": 3000}, writers, prefix_bytes={"short": 4}, max_batch=64, for_s=1)
    behind, standby = sim.machines["s2"], sim.machines["s1"]
    repair, held = sim.faults.inject("kill", behind), standby.status(0).sessions
    sim.run_until(lambda: standby.status(0).sessions >= held + 250, 60, "4 MB of prompts")
    for phone in range(1, 26):
        sim.riders[phone].leave()
    sim.run_for(1)
    monkeypatch.setattr(network, "BYTES_PER_S", 10e6 / 8)
    caplog.set_level(logging.INFO, "draftcell")
    repair()
    sim.run_until(lambda: behind.process.alive, 1, "a restart")
    since_s, sent = sim.now_s, sim.backhaul.bytes["s0"]
    took_s = sim.run_until(sim.whole, 30, "the catch-up")
    assert took_s < 4.5
    assert 4e6 < sim.backhaul.bytes["s0"] - sent < 4.6e6
    assert "s2 is catching up" in caplog.text
    times = [row["t"] for row in events(sim, "ack", since_s) if row["phone"] == 0]
    assert max(later - earlier for earlier, later in pairwise(times)) < 0.3


@pytest.mark.parametrize("kind", ["kill", "power_loss", "pause", "partition"])
@pytest.mark.parametrize("role", ["primary", "standby"])
@pytest.mark.parametrize("round_trip_ms", [200, 500])
def test_a_cell_of_far_stations_starts_and_rides_out_a_fault(round_trip_ms, role, kind):
    sim = shared(running, station_round_trip_ms=round_trip_ms, for_s=8)
    assert sim.record(0).epoch == 1
    sim.faults.inject(kind, sim.members()[role == "standby"])
    sim.run_for(6)
    epoch = sim.record(0).epoch
    assert flowing(sim) == EVERYONE
    sim.conclude()
    assert sim.record(0).epoch == epoch


@pytest.mark.parametrize("round_trip_ms", [200, 500])
def test_far_stations_recover_from_a_power_cut(round_trip_ms):
    sim = shared(running, station_round_trip_ms=round_trip_ms, for_s=8)
    sim.faults.inject("power_cut")()
    sim.run_for(0.1)
    sim.conclude()
