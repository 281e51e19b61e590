"""A cell leaves a slow server only for one that has shown itself quicker, and returns only to a home that stays up."""

from collections import Counter

import pytest
from msgspec import json
from msgspec.structs import replace
from simulated import fleet, longest_gap_s, running

from draftcell.protocol.peer import Record

LONG_REPLIES = {"count": 40, "reply_tokens": 3000}
CACHED = {"max_batch": 16, "fixed_ms": 50, "prefill_token_ms": 0.1, "cache_tokens": 400_000}


def primaries(sim, cell=0):
    """In the order of their epochs."""
    records = (json.decode(value, type=Record) for value in sim.store.versions[cell])
    return list({record.epoch: record.primary.name for record in records}.values())


def test_no_cell_moves_when_every_verifier_of_a_pool_becomes_three_times_slower():
    riders = LONG_REPLIES | {"prompt_bytes": [100, 1000]}
    groups = [riders | {"cell": cell, "count": count} for cell, count in enumerate((120, 25, 25, 25, 25))]
    sim = fleet(CACHED, *groups, servers=5, lend=True)
    sim.run_for(12)
    since_s = sim.now_s
    for machine in sim.machines.values():
        machine.verifier._settings = replace(machine.verifier._settings, fixed_ms=150, prefill_token_ms=0.3)
    sim.run_for(12)
    assert [primaries(sim, cell) for cell in range(5)] == [[f"s{cell}"] for cell in range(5)]
    assert longest_gap_s(sim, since_s) < 3


@pytest.mark.parametrize(("slowed", "leaders"), [(["s0", "s1", "s2"], ["s0"]), (["s0", "s1"], ["s0", "s2"])])
@pytest.mark.parametrize("fixed_ms", [300, 600])
def test_idle_standbys_are_measured_before_a_cell_leaves_a_slow_verifier(slowed, leaders, fixed_ms):
    sim = running(LONG_REPLIES)
    for name in slowed:
        sim.machines[name].verifier.slow_to(fixed_ms)
    sim.run_for(15)
    assert primaries(sim) == leaders


def with_slow_disks():
    sim = running(LONG_REPLIES, max_batch=64)
    for machine in sim.machines.values():
        machine.folder.sync_s = 0.3
    sim.run_for(5)
    return sim


def test_no_cell_moves_for_a_write_of_many_syncs_when_every_disk_is_as_slow():
    sim = with_slow_disks()
    for _ in range(3):
        folder = sim.primary().folder
        folder.stick()
        sim.run_for(1.8)
        folder.unstick()
        sim.run_for(5)
    assert primaries(sim) == ["s0"]


def test_a_disk_that_is_stuck_is_left_in_time_although_every_disk_is_slow():
    sim = with_slow_disks()
    since_s = sim.now_s
    sim.faults.inject("full_disk")
    sim.run_for(8)
    assert len(primaries(sim)) == 2
    assert longest_gap_s(sim, since_s) < 5


def test_a_disk_with_slower_syncs_than_the_others_is_left():
    sim = with_slow_disks()
    sim.primary().folder.sync_s = 1.5
    sim.run_for(10)
    assert len(primaries(sim)) == 2


@pytest.mark.parametrize(("kind", "one_at_a_time"), [("slow_verifier", True), ("kill", False), ("full_disk", False)])
def test_a_server_takes_one_slow_cell_at_a_time_but_others_at_once(kind, one_at_a_time):
    cells = 0, 3, 4
    groups = [LONG_REPLIES | {"cell": cell, "count": 6} for cell in cells]
    sim = running(*groups, stations=[{"server": 0, "cells": cells}])
    sim.faults.inject(kind)
    sim.run_until(lambda: any(sim.primary(cell).name != "s0" for cell in cells), 3, "the first move")
    sim.run_for(1.5)
    taken = Counter(sim.primary(cell).name for cell in cells)
    assert taken == {"s0": 1, "s1": 1, "s2": 1} if one_at_a_time else "s0" not in taken
    sim.run_until(lambda: all(sim.primary(cell).name != "s0" for cell in cells), 3, "the last")


def test_a_cell_stops_returning_to_a_home_whose_link_flaps_until_that_has_ended():
    sim = running(6)
    home = sim.primary()
    for _ in range(6):
        repair = sim.faults.inject("isolate", home)
        sim.run_for(3)
        repair()
        sim.run_for(6)
    assert primaries(sim).count("s0") == 2
    assert sim.settle() < 10
    sim.conclude()
