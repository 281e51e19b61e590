"""Cells in several workers, on one verifier."""

import msgspec
import pytest
from msgspec.structs import replace

from draftcell.lab.report.report import assess
from draftcell.lab.scenario.spec import Scenario, fleet_for
from draftcell.lab.sim.cluster import Cluster, as_events
from draftcell.lab.sim.faults import Faults
from draftcell.lab.sim.lasting import Lasting
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.run import simulate
from draftcell.lab.sim.trial import Trial
from draftcell.lab.sim.world import LateError
from draftcell.settings import ControlSettings
from draftcell.verifier.messages import WorkerDemand
from draftcell.verifier.shares import time_shares

PHONES = {
    "join_s": [0, 1], "draft_tokens_s": [5, 30], "agreement": [0.4, 0.9], "channel": [0.3, 1],
    "round_trip_ms": [10, 40], "prompt_bytes": [30, 300], "reply_tokens": [20, 80],
}  # fmt: skip
CACHE = {"per_token_ms": 0.02, "prefill_token_ms": 0.02, "cache_tokens": 60_000}


def hub(counts, seconds, verifier=(), group=(), **more):
    spec = {
        "seed": 3,
        "duration_s": seconds,
        "warmup_s": 2,
        "verifier": {"max_batch": 128, "fixed_ms": 80, **dict(verifier)},
        "uplink": {"capacity_mbit_s": 40},
        "stations": [{"server": 0, "cells": list(range(len(counts)))}],
        "phones": [PHONES | {"cell": cell, "count": count, **dict(group)} for cell, count in enumerate(counts)],
    }
    return msgspec.convert(spec | more, Scenario)


def test_uneven_cells_get_as_much_from_workers_as_from_one_process():
    scenario = hub([450, 150, 20, 5], 6)
    alone, shared = (simulate(scenario, ControlSettings(), hardware=Hardware(cores=cores)) for cores in (1, 4))
    assert shared.held and shared.goodput_tokens_s > 0.93 * alone.goodput_tokens_s
    assert shared.cells[0].goodput_tokens_s > 0.9 * alone.cells[0].goodput_tokens_s


@pytest.mark.parametrize("kind", ["kill", "partition", "drain", "power_cut"])
def test_a_hub_with_a_cache_trees_lending_and_moving_riders_rides_out_a_fault(kind):
    group, faults = {"prefix": "trips", "ranked": 3, "move_s": [6, 20]}, [{"at_s": 4, "kind": kind, "for_s": 2}]
    scenario = hub([30, 15, 5], 13, CACHE, group, lend=True, prefix_bytes={"trips": 2000}, faults=faults)
    report = simulate(scenario, ControlSettings(), hardware=Hardware(cores=4))
    assert report.held, report.promises


def test_a_lost_hubs_cells_are_dealt_out_to_its_heirs():
    scenario = hub([5] * 4, 6, faults=[{"at_s": 3, "kind": "kill", "servers": [0], "for_s": 100}])
    cluster = Cluster(scenario, fleet_for(scenario, ControlSettings()), Hardware(cores=4), 1)
    cluster.begin()
    Faults(cluster).plan(scenario.faults[0])
    cluster.run_to(6)
    assert sorted(cluster.primary(cell).name for cell in range(4)) == ["s1", "s1", "s2", "s2"]
    cluster.end()
    assert assess(as_events(cluster.history()), scenario, "flow").held


def test_workers_that_are_short_of_cpu_in_a_rush_keep_their_cells_and_the_2_s():
    scenario = hub([150, 150], 7, {"fixed_ms": 10}, {"reply_tokens": 1000})
    report = simulate(scenario, ControlSettings(), hardware=Hardware(cores=1, workers=2, call_s=40e-6))
    assert report.held and not report.handovers


TINY_CACHE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="workers-with-long-prompts.md")
SLOW_PREFILL = {"prefill_token_ms": 0.15, "cache_tokens": 200_000}


def test_a_quiet_cells_long_prompts_start_nearly_as_soon_as_in_one_process():
    scenario = hub([40, 3], 12, CACHE | SLOW_PREFILL | {"fixed_ms": 30})
    scenario = replace(scenario, phones=(scenario.phones[0], replace(scenario.phones[1], prompt_bytes=(8000, 12_000))))
    alone, shared = (simulate(scenario, ControlSettings(), hardware=Hardware(cores=cores)) for cores in (1, 4))
    assert shared.held and not shared.refusals and shared.first_token_s.max < 2 * alone.first_token_s.max


@pytest.mark.parametrize("scarce", [SLOW_PREFILL, pytest.param({"cache_tokens": 20_000}, marks=TINY_CACHE)])
def test_long_prompts_get_as_much_from_workers_as_from_one_process(scarce):
    scenario = hub([60, 15, 3, 15], 10, CACHE | scarce, {"prompt_bytes": [500, 4000]})
    alone, shared = (simulate(scenario, ControlSettings(), hardware=Hardware(cores=cores)) for cores in (1, 4))
    assert shared.goodput_tokens_s > 0.93 * alone.goodput_tokens_s


@pytest.mark.parametrize("kind", ["kill_worker", "hang_worker"])
def test_the_other_workers_cells_keep_their_primary_and_their_2_s_when_one_is_lost(kind):
    scenario = hub([12, 8, 4], 60, CACHE, lend=True)
    sim = Trial(scenario, ControlSettings(), Hardware(workers=3), 1)
    sim.run_for(4)
    before = [sim.record(cell).primary for cell in range(3)]
    sim.faults.inject(kind, cell=1)
    sim.run_for(7)
    sim.settle()
    assert [sim.record(cell).primary == before[cell] for cell in range(3)] == [True, False, True]
    assert sim.conclude().waits.takeovers == {1: 1}


@pytest.mark.parametrize(
    ("strong", "heirs"), [((), ["s1", "s3", "s5"]), ((3,), ["s3", "s3", "s3"])], ids=["alike", "one is strong"]
)
def test_a_hubs_cells_have_different_standbys_and_go_to_the_heirs_that_can_carry_them(strong, heirs):
    stations = [
        {"server": 0, "cells": [0, 1, 2]},
        *({"server": each, "verifier": {"max_batch": 512}} for each in strong),
    ]
    sim = Trial(hub([6] * 3, 60, servers=8, stations=stations), ControlSettings(), Hardware(cores=4), 1)
    sim.run_for(3)
    standbys = [machine.name for cell in range(3) for machine in sim.members(cell)[1:]]
    assert len(set(standbys)) == (4 if strong else 6)
    sim.faults.inject("kill")
    sim.run_for(2)
    assert [sim.primary(cell).name for cell in range(3)] == heirs
    sim.conclude()


def test_a_hub_whose_verifier_hangs_as_it_starts_still_gives_its_copies_to_a_recovery():
    sim = Trial(hub([3, 3], 60), ControlSettings(), Hardware(workers=2), 1)
    sim.run_for(2)
    restart = sim.faults.inject("power_cut")
    Lasting(sim, "hang_verifier", sim.machines["s0"], print).hold()
    restart()
    sim.run_for(7)
    assert not sim.machines["s0"].parent.owner.runner.measured
    assert all(sim.serving(cell) and not sim.record(cell).unmerged for cell in range(2))


def test_an_idle_worker_counts_on_the_part_of_a_cell_that_waits_to_move_to_it_and_takes_nothing_yet():
    busy = WorkerDemand(sessions=10, wants=(0, 9000, 0))
    assert time_shares([busy, WorkerDemand(coming=30)]) == [1.0, 0.75]


STILL_LATE = pytest.mark.xfail(strict=True, raises=LateError, reason="late-waits-after-a-hubs-crash.md")
SLOWEST_HEIRS = [(40e-6, 60), pytest.param(60e-6, 60, marks=STILL_LATE)]


@pytest.mark.parametrize(("call_s", "count"), [(20e-6, 150), (30e-6, 100), *SLOWEST_HEIRS])
def test_replies_resume_in_time_on_heirs_of_one_core_that_must_each_take_two_full_cells(call_s, count):
    stations = [{"server": 0, "cells": [0, 1, 2, 3], "verifier": {"max_batch": 128}}]
    scenario = hub([count] * 4, 60, {"max_batch": 64, "fixed_ms": 40}, {"reply_tokens": 1000}, stations=stations)
    sim = Trial(scenario, ControlSettings(), Hardware(cores=4, call_s=1e-6), 3)
    for name in "s1", "s2":
        sim.machines[name].process._call_s = call_s
    sim.run_for(5)
    assert all(node.resources.seats() > count / 3 for node in sim.machines["s0"].nodes)
    sim.faults.inject("kill", sim.machines["s0"])
    sim.run_for(2)
    sim.conclude()


def test_a_hubs_workers_leave_no_more_cold_text_together_than_its_heirs_can_prefill_in_time():
    """Each of them used to count on all of the heirs' time."""
    quick = {"max_batch": 128, "fixed_ms": 10, "prefill_token_ms": 0.01}
    stations = [{"server": 0, "cells": [0, 1, 2, 3], "verifier": quick}]
    slow = {"max_batch": 32, "fixed_ms": 30, "prefill_token_ms": 0.4, "cache_tokens": 500_000}
    riders = {"prompt_bytes": 1000, "reply_tokens": 60, "join_s": [0, 2], "draft_tokens_s": 5}
    scenario = hub([40] * 4, 60, slow, riders, stations=stations, lend=True)
    sim = Trial(scenario, ControlSettings(), Hardware(cores=4), 3)
    assert [len(machine.nodes) for machine in sim.machines.values()] == [4, 1, 1]
    sim.run_for(6)
    sim.faults.inject("kill", sim.machines["s0"])
    sim.run_for(6)
    sim.conclude()
