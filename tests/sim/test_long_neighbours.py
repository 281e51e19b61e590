"""Long replies with one standby or crowded caches, and what they leave for the riders of their heir."""

import pytest
from simulated import epochs, events, fleet

from draftcell.lab.sim.world import ViolationError

LONG = {"join_s": [0, 3], "draft_tokens_s": [5, 60], "prompt_bytes": [60, 100], "reply_tokens": [800, 1000]}
FEW = {"count": 2, "prompt_bytes": [100, 300], "reply_tokens": [10, 20]}


def test_long_replies_resume_in_time_with_one_standby():
    verifier = {"max_batch": 16, "fixed_ms": 40, "prefill_token_ms": 3, "cache_tokens": 200_000}
    sim = fleet(verifier, LONG | {"count": 40}, standbys=1)
    sim.run_for(20)
    sim.faults.inject("kill")
    sim.conclude()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the inherited cell takes the whole budget")
def test_an_heir_admits_its_own_riders_after_a_failover():
    verifier = {"max_batch": 64, "fixed_ms": 35, "per_token_ms": 4, "prefill_token_ms": 3, "cache_tokens": 200_000}
    few = [FEW | {"cell": cell, "prompt_bytes": [60, 100], "think_s": 2} for cell in (1, 2, 3)]
    sim = fleet(verifier, LONG | {"count": 110}, *few, servers=4)
    sim.run_for(25)
    sim.faults.inject("kill")
    sim.run_for(35)
    assert {row["phone"] for row in events(sim, "admit", 35)} >= set(range(110, 116))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a neighbour's copies take all of the heir's prefill")
def test_riders_of_an_heir_are_admitted_or_refused():
    verifier = {"max_batch": 16, "fixed_ms": 70, "prefill_token_ms": 5, "cache_tokens": 200_000}
    few = [FEW | {"cell": cell, "join_s": [15, 17]} for cell in (1, 2)]
    sim = fleet(verifier, LONG | {"count": 40}, *few)
    sim.run_for(40)
    assert {row["phone"] for kind in ("admit", "refuse") for row in events(sim, kind)} >= set(range(40, 44))


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="replies that helpers check are not slowed")
def test_long_replies_in_crowded_caches_resume_in_time():
    verifier = {"max_batch": 16, "fixed_ms": 40, "prefill_token_ms": 2, "cache_tokens": 40_000}
    riders = LONG | {"prompt_bytes": [100, 300]}
    sim = fleet(verifier, riders | {"count": 80}, riders | {"cell": 1, "count": 32}, lend=True, seed=2019)
    sim.run_for(26)
    sim.faults.inject("kill")
    sim.conclude()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="replies are slowed for a failover, but not for a move")
def test_a_few_long_replies_are_handed_over_within_25_s_of_a_drain():
    verifier = {"max_batch": 16, "fixed_ms": 40, "prefill_token_ms": 3, "cache_tokens": 200_000}
    sim = fleet(verifier, LONG | {"count": 20})
    sim.run_for(20)
    sim.faults.inject("drain")
    sim.run_for(25)
    assert epochs(sim) > 1
