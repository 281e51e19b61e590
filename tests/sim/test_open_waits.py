"""Waits that are still too long. Each has its file in journal/bugs, and its mark goes when it is mended."""

import json
from pathlib import Path

import pytest
from msgspec.structs import replace
from sim.test_two_losses import ROOMS
from simulated import fleet, running, scenario

from draftcell.lab.scenario.spec import VerifierSpec, load_scenario
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.run import simulate
from draftcell.lab.sim.trial import Trial
from draftcell.lab.sim.world import ViolationError
from draftcell.settings import ControlSettings

CACHED = {"max_batch": 8, "fixed_ms": 40, "prefill_token_ms": 1, "cache_tokens": 100_000}


def late_fleet(name):
    return load_scenario(Path(__file__).with_name("late_fleets") / f"{name}.toml")


def known(reason):
    return pytest.mark.xfail(strict=True, raises=ViolationError, reason=reason)


@known("cold-caches-after-a-power-cut.md")
def test_replies_resume_after_a_power_cut_that_empties_every_cache():
    sim = fleet(CACHED, {"count": 40, "prompt_bytes": 1200, "reply_tokens": 1000}, lend=True)
    sim.run_for(20)
    repair = sim.faults.inject("power_cut")
    sim.run_for(2)
    repair()
    sim.conclude()


def test_a_cell_returns_to_its_hub_only_once_the_cache_has_room_for_its_rider():
    newcomer = {"cell": 0, "count": 1, "join_s": [3.5, 3.6], "prompt_bytes": 5000, "reply_tokens": 600}
    neighbours = {"cell": 6, "count": 6, "prompt_bytes": 1200, "reply_tokens": 300}
    groups = [group | {"draft_tokens_s": 3} for group in (newcomer, neighbours)]
    plan = scenario(*groups, servers=6, stations=[{"server": 0, "cells": [0, 6]}])
    verifier = VerifierSpec(max_batch=1, fixed_ms=60, prefill_token_ms=0.1, cache_tokens=4000)
    sim = Trial(replace(plan, verifier=verifier), ControlSettings(), Hardware(workers=2), seed=1)
    sim.run_for(2)
    wake = sim.faults.inject("hang_worker")
    sim.run_for(3)
    wake()
    sim.run_for(12)
    sim.conclude()


def test_turns_go_on_through_a_move_home():
    verifier = {"max_batch": 8, "fixed_ms": 300, "prefill_token_ms": 2.5, "cache_tokens": 4875}
    groups = [{"cell": cell, "count": 15, "prompt_bytes": [30, 300]} for cell in range(4)]
    sim = fleet(verifier, *groups, servers=4, lend=False, seed=18)
    sim.run_for(16)
    repair = sim.faults.inject("pause")
    sim.run_for(8)
    repair()
    sim.conclude(waits_from_s=sim.now_s)


@pytest.mark.parametrize("losses", ROOMS)
def test_turns_go_on_when_a_slow_helper_is_lost_just_after_a_failover(losses):
    verifier = {"max_batch": 8, "fixed_ms": 300, "jitter": 0.1, "prefill_token_ms": 2.5, "cache_tokens": 40_000}
    groups = [{"cell": cell, "count": count, "prompt_bytes": [100, 300]} for cell, count in enumerate((24, 15, 15, 15))]
    for seed in range(5, 11):
        sim = fleet(verifier, *groups, servers=4, lend=True, seed=seed, losses=losses)
        sim.run_for(8)
        sim.faults.inject("kill")
        sim.run_for(5)
        sim.faults.inject("pause", cell=3)
        sim.conclude()


@pytest.mark.parametrize("name", ["drain", "paused-standby"])
def test_a_random_fleet_of_four_slots_keeps_the_2_s(name, tmp_path):
    assert simulate(late_fleet(name), ControlSettings(), tmp_path).held


def test_replies_resume_in_time_after_a_hang_among_slow_verifiers_with_prompts_waiting():
    assert simulate(late_fleet("hung-verifier"), ControlSettings()).held


def test_turns_go_on_when_a_full_helpers_guests_go_to_its_heir():
    plan = late_fleet("paused-standby")
    faults = [replace(fault, at_s=11.44) for fault in plan.faults]
    assert simulate(replace(plan, seed=844334, duration_s=15.5, faults=faults), ControlSettings()).held


def test_a_slow_stations_session_does_not_bounce_between_helpers_that_lack_too_much_of_it():
    assert simulate(late_fleet("unlike-verifiers"), ControlSettings()).held


def test_turns_go_on_after_a_drain_among_nearly_full_caches():
    assert simulate(late_fleet("full-caches"), ControlSettings()).held


def test_a_primary_with_long_prompts_hands_over_within_25_s(tmp_path):
    simulate(late_fleet("long-prompts"), ControlSettings(), tmp_path)  # it ends 25 s after the drain begins
    rows = map(json.loads, (tmp_path / "history.jsonl").read_text().splitlines())
    assert any(row["event"] == "shares" and row["cell"] == 0 and row["epoch"] > 1 and row["t"] < 45 for row in rows)


def test_a_drain_draws_no_session_whose_prefill_would_cost_it_a_long_batch():
    assert simulate(late_fleet("drawn-cold"), ControlSettings()).held


def test_a_moves_budget_counts_the_jitter_between_servers():
    sim = running(station_round_trip_ms=60, hardware=Hardware(jitter_s=0.08))  # 140 ms on average
    successors = sim.primary().node.cells[0].service.handover.successors.listed
    assert min(each.round_trip_s for each in successors) > 0.12
