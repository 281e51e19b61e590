"""Waits that are still too long. Each has its file in journal/bugs, and its mark goes when it is mended."""

import pytest
from simulated import fleet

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


@known("admission counts on more prefill than heirs with riders of their own achieve")
def test_replies_resume_among_busy_heirs():
    verifier = {"max_batch": 16, "fixed_ms": 120, "per_token_ms": 1.5, "jitter": 0.5, "prefill_token_ms": 0.855}
    riders = {"prompt_bytes": [100, 900], "prefix": "trips", "join_s": [0, 5]}
    groups = [riders | {"cell": cell, "count": count} for cell, count in enumerate((93, 112, 37))]
    sim = fleet(verifier | {"cache_tokens": 58_500}, *groups, lend=True, prefix_bytes={"trips": 1872})
    sim.run_for(15)
    sim.faults.inject("pause")
    sim.run_for(3)
    sim.conclude()


@known("a failover leaves one helper more text than the others could prefill in time")
def test_turns_go_on_when_a_helper_is_lost_3_s_after_a_failover():
    verifier = {"max_batch": 16, "fixed_ms": 20, "per_token_ms": 0.4, "prefill_token_ms": 0.4, "cache_tokens": 62_500}
    replies = [[0, 16], [50, 129], [90, 424], [100, 1000]]
    riders = {"prompt_bytes": [100, 900], "join_s": [0, 8], "reply_tokens": replies}
    groups = [riders | {"cell": cell, "count": count} for cell, count in enumerate((200, 37, 37, 75))]
    sim = fleet(verifier | {"jitter": 0.1}, *groups, lend=True, servers=4, seed=2)
    sim.run_for(22)
    sim.faults.inject("kill")
    sim.run_for(3)
    sim.faults.inject("pause", cell=3)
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
