"""Waits that are still too long. Each has its file in journal/bugs, and its mark goes when it is mended."""

import pytest
from simulated import events, fleet

from draftcell.lab.sim.world import ViolationError

CACHED = {"max_batch": 8, "fixed_ms": 40, "prefill_token_ms": 1, "cache_tokens": 100_000}


def known(reason):
    return pytest.mark.xfail(strict=True, raises=ViolationError, reason=reason)


@known("after a power cut the pool has more text to prefill than fits in 5 s")
def test_replies_resume_after_a_power_cut_that_empties_every_cache():
    sim = fleet(CACHED, {"count": 40, "prompt_bytes": 1200, "reply_tokens": 1000}, lend=True)
    sim.run_for(20)
    repair = sim.faults.inject("power_cut")
    sim.run_for(2)
    repair()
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


@known("without lending, a hung verifier's cell goes to a cold standby with turns, not to the warm one without")
def test_replies_resume_when_a_crowd_has_just_come_to_the_only_warm_standby():
    verifier = {"max_batch": 4, "fixed_ms": 150, "jitter": 0.3, "per_token_ms": 1.875, "prefill_token_ms": 1.25}
    riders = {"prompt_bytes": [100, 900], "reply_tokens": [100, 600]}
    cells = {"count": 42, "join_s": [0, 1], "reply_tokens": [20, 200]}, {"count": 5}, {"count": 11, "join_s": [7, 9]}
    groups = [riders | keys | {"cell": cell} for cell, keys in enumerate(cells)]
    sim = fleet(verifier | {"cache_tokens": 56_000}, *groups, seed=7107)
    sim.run_for(8.59)
    sim.faults.inject("hang_verifier")
    sim.conclude()


def outgrown():
    verifier = {"max_batch": 16, "fixed_ms": 120, "prefill_token_ms": 1.0, "cache_tokens": 100_000}
    full = {"count": 200, "join_s": [0, 5], "prompt_bytes": [100, 300], "reply_tokens": [800, 1000]}
    others = [{"cell": cell, "count": 40, "join_s": [20, 22], "reply_tokens": [20, 60]} for cell in (1, 2)]
    sim = fleet(verifier, full | {"draft_tokens_s": [5, 60]}, *others, seed=6)
    sim.run_for(50)
    return sim


@known("replies grow faster than their heir can copy them")
def test_a_full_cell_of_long_replies_resumes_in_time():
    sim = outgrown()
    sim.faults.inject("kill")
    sim.conclude()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cell that is over its budget leaves its heir no turns")
def test_a_full_cell_of_long_replies_does_not_shut_the_cell_of_its_heir():
    admitted = {row["phone"] for row in events(outgrown(), "admit", 25)}
    assert admitted & set(range(200, 240)) and admitted & set(range(240, 280))
