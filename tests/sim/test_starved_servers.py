"""One server's host takes its CPU away. To keep the crowds small, each call of the core costs far more than in life."""

import pytest
from sim.test_shedding import in_bursts
from simulated import epochs, events, running

from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.world import ViolationError

SOUND = Hardware(call_s=2e-6)
STARVED_CALL_S = 2e-4
LATE = pytest.RaisesExc(ViolationError, match="fair was broken")


def starve(machine, call_s=STARVED_CALL_S):
    machine.process._call_s = call_s


def test_riders_keep_their_turns_when_their_primary_is_starved_beside_sound_standbys():
    sim = running({"count": 120, "reply_tokens": 3000}, fixed_ms=30, hardware=SOUND, for_s=3)
    starve(sim.primary())
    sim.run_for(10)
    sim.conclude()


@pytest.mark.parametrize("stop_s", [0.0, 0.04, 0.16])
def test_a_server_that_has_seated_all_it_would_rides_out_the_loss_of_two_thirds_of_its_cpu(stop_s):
    """So do its standbys, which therefore cannot help. They are either slowed, or stopped for that long at a time."""
    crowd = {"count": 200, "reply_tokens": 3000, "join_s": [0, 4]}
    sim = running(crowd, max_batch=64, fixed_ms=30, hardware=Hardware(call_s=20e-6))
    assert 100 < sim.primary().node.resources.seats() < 200
    if stop_s:
        in_bursts(sim, sim.machines.values(), stop_s, stop_s / 2, for_s=10)
    else:
        for machine in sim.machines.values():
            starve(machine, 60e-6)
        sim.run_for(4)
    sim.conclude()
    assert epochs(sim) == 1


def test_a_drain_allows_for_the_cpu_that_its_successor_needs_to_resume_the_riders():
    sim = running({"count": 120, "reply_tokens": 3000}, fixed_ms=30, hardware=SOUND, for_s=3)
    for machine in sim.members()[1:]:
        starve(machine, 4e-5)
    sim.run_for(2)
    sim.faults.inject("drain")
    sim.conclude()


def test_they_do_so_when_it_loses_still_more_at_once():
    for call_s in 3e-4, 3.5e-4, 4e-4, 4.5e-4:  # one that is slow enough falls silent, and is replaced in time
        sim = running({"count": 120, "reply_tokens": 3000}, fixed_ms=30, hardware=SOUND, for_s=2)
        starve(sim.primary(), call_s)
        sim.run_for(4.5)
        sim.conclude()


EVERY_SERVER = ["s0", "s1", "s2"]
STILL_LATE = pytest.mark.xfail(strict=True, raises=LATE, reason="starved-servers-in-a-metro.md")


def starve_a_hub(names, call_s):
    riders, hub = {"count": 60, "cells": 2, "reply_tokens": 3000}, {"server": 0, "cells": [0, 1]}
    sim = running(riders, stations=[hub], fixed_ms=30, hardware=SOUND, for_s=2)
    for name in names:
        starve(sim.machines[name], call_s)
    sim.run_for(6)
    sim.conclude()


@pytest.mark.parametrize(("names", "call_s"), [(["s0"], STARVED_CALL_S), (EVERY_SERVER, STARVED_CALL_S / 3.5)])
def test_riders_keep_their_turns_when_a_hub_loses_the_cpu_with_which_it_admitted_them(names, call_s):
    starve_a_hub(names, call_s)


@STILL_LATE
def test_they_do_so_when_every_server_loses_still_more():
    for part in 3, 2.7, 2.4:  # the first is late or not as its run shifts
        starve_a_hub(EVERY_SERVER, STARVED_CALL_S / part)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="late-resumes-after-a-district-loses-power.md")
def test_replies_resume_after_a_power_cut_beside_one_dead_server_and_one_starved_one():
    sim = running({"count": 8, "reply_tokens": 3000}, servers=5, hardware=SOUND, for_s=3)
    for machine in sim.machines.values():
        sim.faults.kill(machine)
    sim.run_for(2)
    repaired_s = sim.now_s
    sim.run_for(1)
    for name in "s1", "s2", "s3":
        sim.machines[name].start(sim.fleet)
    sim.run_for(2.5)
    sim.machines["s0"].start(sim.fleet)
    starve(sim.machines["s0"])
    sim.run_for(repaired_s + 5 - sim.now_s)
    assert len({row["phone"] for row in events(sim, "ack", repaired_s) if row["tokens"]}) == 8
