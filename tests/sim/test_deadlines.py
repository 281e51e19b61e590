"""Trains, slow verifiers and long prompts, on whole cells."""

from collections import Counter

import pytest
from msgspec.structs import replace
from simulated import events, scenario

from draftcell.lab.scenario.spec import load_scenario
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.run import simulate
from draftcell.lab.sim.trial import Trial
from draftcell.settings import ControlSettings


@pytest.mark.parametrize(("name", "seats", "seconds"), [("train-arrives", 600, 20), ("slow-verifier", 100, 60)])
def test_newcomers_cannot_lengthen_the_waits_of_those_who_are_seated(name, seats, seconds):
    report = simulate(replace(load_scenario(name), duration_s=seconds), ControlSettings())
    assert report.held and report.longest_wait_s < 1.5
    assert report.seats_mean > seats and not report.handovers


def test_long_prompts_start_in_their_turn_in_a_nearly_full_cache():
    short = {"cell": 0, "count": 150, "prompt_bytes": [100, 300], "reply_tokens": [20, 60], "join_s": [0, 2]}
    long = {"cell": 0, "count": 4, "prompt_bytes": 8000, "reply_tokens": 20, "join_s": [4, 6], "think_s": 100}
    plan = scenario(short, long, max_batch=16, fixed_ms=30)
    plan = replace(plan, verifier=replace(plan.verifier, prefill_token_ms=0.05, cache_tokens=10_000))
    sim = Trial(plan, ControlSettings(), Hardware(), seed=1)
    sim.run_for(30)
    admitted = Counter(row["phone"] >= 150 for row in events(sim, "admit"))
    assert events(sim, "refuse") and admitted[True] == 4 and admitted[False] > 300
    sim.conclude()


def test_an_heir_spends_no_slot_on_a_text_that_lacks_only_a_token_or_two():
    riders = {"cell": 0, "count": 100, "prompt_bytes": 8, "reply_tokens": 900, "join_s": [0, 1], "agreement": 0.1}
    plan = scenario(riders, max_batch=8, fixed_ms=16)
    plan = replace(plan, verifier=replace(plan.verifier, prefill_token_ms=0.5, cache_tokens=400_000))
    sim = Trial(plan, ControlSettings(), Hardware(), seed=1)
    sim.run_for(4)
    sim.faults.inject("kill")
    sim.run_for(2)
    batches = [row for row in events(sim, "batch") if row["server"]]
    heir = next(row for row in batches if any(job[2] is not None for job in row["jobs"]))
    jobs = [job for row in batches if row["server"] == heir["server"] and row["t"] >= heir["t"] for job in row["jobs"]]
    assert sum(job[1] > 0 for job in jobs) > 70
    assert not [job for job in jobs if job[2] is None and job[1] < 4]
    sim.conclude()
