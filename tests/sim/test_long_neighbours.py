"""Long replies with one standby or crowded caches, and what they leave for the riders of their heir."""

import pytest
from simulated import epochs, events, fleet, longest_admission_s

from draftcell.engine.lending import guard
from draftcell.engine.prefill.budget import CacheBudget
from draftcell.lab.check.darkness import DARK_S
from draftcell.pool.snapshot import NOWHERE

LONG = {"join_s": [0, 3], "draft_tokens_s": [5, 60], "prompt_bytes": [60, 100], "reply_tokens": [800, 1000]}
FEW = {"count": 2, "prompt_bytes": [100, 300], "reply_tokens": [10, 20]}


def test_long_replies_resume_in_time_with_one_standby():
    verifier = {"max_batch": 16, "fixed_ms": 40, "prefill_token_ms": 3, "cache_tokens": 200_000}
    sim = fleet(verifier, LONG | {"count": 40}, standbys=1)
    sim.run_for(20)
    sim.faults.inject("kill")
    sim.conclude()


def test_a_crowd_leaves_a_single_standby_the_time_to_prefill():
    verifier = {"max_batch": 8, "fixed_ms": 100, "prefill_token_ms": 5, "cache_tokens": 200_000}
    crowd = {"cell": 1, "count": 50, "join_s": [8, 8.2], "prompt_bytes": 8, "reply_tokens": 100}
    sim = fleet(verifier, LONG | {"count": 30}, crowd, standbys=1)
    sim.run_for(9)
    estimate, parts = sim.primary().node.cells[0].service.guard, []
    for _ in range(20):  # the forecast swings by a third as copies fall behind and catch up
        sim.run_for(0.1)
        parts.append(estimate.recovery_s / estimate.most_s)
    assert sum(parts) / len(parts) <= 1.1 and parts[-1] <= 1.1
    sim.faults.inject("kill")
    sim.conclude()


def after_a_failover_to_a_busy_heir():
    verifier = {"max_batch": 64, "fixed_ms": 35, "per_token_ms": 4, "prefill_token_ms": 3, "cache_tokens": 200_000}
    few = [FEW | {"cell": cell, "prompt_bytes": [60, 100], "think_s": 2} for cell in (1, 2, 3)]
    sim = fleet(verifier, LONG | {"count": 110}, *few, servers=4)
    sim.run_for(25)
    sim.faults.inject("kill")
    sim.run_for(35)
    return sim


def test_an_heir_admits_its_own_riders_after_a_failover():
    sim = after_a_failover_to_a_busy_heir()
    assert {row["phone"] for row in events(sim, "admit", 35)} >= set(range(110, 116))
    assert longest_admission_s(sim, 30, phones=range(110, 116)) < DARK_S
    assert not {row["phone"] for row in events(sim, "refuse", 30)} & set(range(112, 116))  # who are not the heir's


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="full-cell-shuts-its-heir.md")
def test_an_heir_refuses_none_of_its_own_riders_once_the_failover_is_over():
    assert not {row["phone"] for row in events(after_a_failover_to_a_busy_heir(), "refuse", 30)} & set(range(110, 116))


def test_riders_of_an_heir_are_admitted_beside_hurried_copies():
    verifier = {"max_batch": 16, "fixed_ms": 70, "prefill_token_ms": 5, "cache_tokens": 200_000}
    few = [FEW | {"cell": cell, "join_s": [15, 17]} for cell in (1, 2)]
    sim = fleet(verifier, LONG | {"count": 40}, *few)
    sim.run_for(40)
    assert {row["phone"] for row in events(sim, "admit")} >= set(range(40, 44))


def test_a_newcomer_that_gets_no_nearer_to_admission_is_refused_whatever_holds_it(monkeypatch):
    monkeypatch.setattr(guard.Guard, "admit", lambda *_: False)
    sim = fleet({"max_batch": 16, "fixed_ms": 70, "prefill_token_ms": 1, "cache_tokens": 20_000}, FEW)
    sim.run_for(25)
    assert {row["phone"] for row in events(sim, "refuse")} == {0, 1}


def test_long_replies_in_crowded_caches_resume_in_time():
    verifier = {"max_batch": 16, "fixed_ms": 40, "prefill_token_ms": 2, "cache_tokens": 40_000}
    riders = LONG | {"prompt_bytes": [100, 300]}
    sim = fleet(verifier, riders | {"count": 80}, riders | {"cell": 1, "count": 32}, lend=True, seed=2019)
    sim.run_for(26)
    sim.faults.inject("kill")
    sim.conclude()


def test_helpers_start_no_more_replies_than_the_survivors_of_a_crash_could_hold():
    verifier = {"max_batch": 4, "fixed_ms": 40, "prefill_token_ms": 0.5, "cache_tokens": 10_000}
    sim = fleet(verifier, LONG | {"count": 30, "reply_tokens": 1000}, lend=True)
    sim.run_for(6)
    assert 10_000 < sum(each.node.resources.prefill.budget.peak for each in sim.machines.values()) < 20_000


def test_a_few_long_replies_are_handed_over_within_25_s_of_a_drain():
    verifier = {"max_batch": 16, "fixed_ms": 40, "prefill_token_ms": 3, "cache_tokens": 200_000}
    sim = fleet(verifier, LONG | {"count": 20})
    sim.run_for(20)
    sim.faults.inject("drain")
    sim.run_for(25)
    assert epochs(sim) > 1


def test_two_cells_of_one_server_do_not_both_take_its_last_turns(monkeypatch):
    monkeypatch.setattr(CacheBudget, "most_sessions", lambda *_: 3)
    riders = {"count": 3, "join_s": [6, 6.01], "reply_tokens": 600}
    verifier = {"max_batch": 16, "fixed_ms": 20, "prefill_token_ms": 0.1, "cache_tokens": 100_000}
    sim = fleet(verifier, *(riders | {"cell": cell} for cell in range(3)))
    sim.run_for(2)
    sim.faults.inject("kill")
    sim.run_for(6)
    assert sim.primary().node.resources.loop.running() == 3


def test_an_heir_shares_out_texts_by_the_room_that_it_really_has(monkeypatch):
    verifier = {"max_batch": 4, "fixed_ms": 40, "prefill_token_ms": 0.5, "cache_tokens": 10_000}
    sim = fleet(verifier, LONG | {"count": 16}, lend=True)
    sim.run_for(6)
    stale, survey = [], guard.Survey

    def compare(placement, *others):
        if (placement.host == NOWHERE).any():
            placement.prefill.budget.refresh(others[-1])
            stale.append(placement.prefill.budget.peak - placement.own.peak)
        return survey(placement, *others)

    monkeypatch.setattr(guard, "Survey", compare)
    sim.faults.inject("kill")
    sim.run_for(1.5)
    assert max(map(abs, stale)) < 1000, stale  # less than one reply
