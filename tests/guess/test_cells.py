"""What a whole simulated cell gains from guesses, and that they survive its faults."""

import pytest
from msgspec.structs import replace
from recorded import recorded_scenario
from simulated import scenario

from draftcell.lab.sim.run import simulate
from draftcell.settings import ControlSettings


def goodput(plan, policy="flow"):
    report = simulate(plan, ControlSettings(policy=policy))
    assert report.held
    return report.goodput_tokens_s


@pytest.mark.parametrize(("ranked", "policy"), [(4, "flow"), (0, "flow"), (0, "fifo"), (0, "verifier-only")])
def test_phones_gain_whatever_they_draft(tmp_path, ranked, policy):
    plan = recorded_scenario(tmp_path, ranked=ranked)
    assert goodput(plan, policy) > 1.3 * goodput(replace(plan, corpus=None), policy)


def test_a_corpus_costs_the_hash_no_tokens(tmp_path):
    plan = scenario({"count": 40, "ranked": 4}, duration_s=16, warmup_s=6)
    assert goodput(replace(plan, corpus=recorded_scenario(tmp_path).corpus)) > 0.97 * goodput(plan)


def test_a_new_primary_with_a_cache_goes_on_guessing(tmp_path):
    plan = recorded_scenario(tmp_path, duration_s=12, warmup_s=7, faults=[{"at_s": 3, "kind": "kill", "for_s": 20}])
    plan = replace(plan, verifier=replace(plan.verifier, prefill_token_ms=0.02))
    assert goodput(plan) > 1.3 * goodput(replace(plan, corpus=None))
