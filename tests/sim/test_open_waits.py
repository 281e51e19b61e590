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
