"""With no fault, every admitted session has its turns, whatever the verifier's limits and the estimates are."""

import msgspec
import pytest
from simulated import Probe, events, fleet

from draftcell.protocol import phone as wire
from draftcell.settings import ModelSettings


@pytest.mark.parametrize(("max_batch", "max_batch_tokens"), [(4, 512), (1, 2), (4, 3), (64, 8)])
def test_a_prompt_longer_than_a_batch_is_prefilled_in_pieces(max_batch, max_batch_tokens):
    verifier = {"max_batch": max_batch, "fixed_ms": 60, "prefill_token_ms": 0.02, "max_batch_tokens": max_batch_tokens}
    sim = fleet(verifier, {"count": 4, "prompt_bytes": 5 * max_batch_tokens, "reply_tokens": 5})
    sim.run_for(10)
    assert len({row["phone"] for row in events(sim, "ack") if row["tokens"]}) == 4
    sim.conclude()


def test_a_long_prompt_is_cut_into_chunks_however_cheap_prefill_is_thought(monkeypatch):
    sim = fleet({"max_batch": 64, "fixed_ms": 30, "prefill_token_ms": 0.1}, 2)
    sim.run_for(3)
    cost = sim.primary().node.resources.cost
    cost.prefill_token_s = 1e-7
    monkeypatch.setattr(cost, "_refit", lambda: None)
    probe = Probe(sim)
    probe.send(wire.Ask(1, wire.Request("A long page. " * 9000, 1, 20)))
    sim.run_for(5)
    assert 0.2 < max(row["end"] - row["t"] for row in events(sim, "batch")) < 0.7
    sim.conclude(outsiders=True)


def test_seats_follow_the_sequences_that_the_token_limit_allows():
    sim = fleet({"max_batch": 64, "fixed_ms": 100, "max_batch_tokens": 4}, 60)
    sim.run_for(6)
    assert sim.primary().node.resources.cost.max_batch == 4
    sim.conclude()


def test_a_batch_of_one_token_is_refused_by_name():
    with pytest.raises(msgspec.ValidationError, match="max_batch_tokens"):
        msgspec.convert({"max_batch_tokens": 1}, ModelSettings)


def test_with_one_slot_prefill_and_due_guests_both_have_batches():
    verifier = {"max_batch": 1, "fixed_ms": 40, "prefill_token_ms": 0.5, "cache_tokens": 250_000}
    readers = {"count": 6, "prompt_bytes": [100, 300], "reply_tokens": [300, 600], "draft_tokens_s": [3, 10]}
    askers = {"cell": 1, "count": 3, "join_s": [8, 10], "prompt_bytes": [6000, 12000], "reply_tokens": [1, 5]}
    sim = fleet(verifier, readers, askers, lend=True)
    sim.run_for(16)
    sim.conclude()
    assert len({row["phone"] for row in events(sim, "ack") if row["tokens"]}) == 9


def test_whole_loans_leave_slots_for_a_helpers_own_due_turns():
    verifier = {"max_batch": 4, "fixed_ms": 60, "per_token_ms": 10, "prefill_token_ms": 0.5, "cache_tokens": 30_000}
    counts = 23, 56, 1, 56, 7, 37, 1, 37
    groups = [{"cell": n, "count": count, "prefix": "trips", "join_s": [0, 5]} for n, count in enumerate(counts)]
    keys = {"prefix_bytes": {"trips": 936}, "uplink": {"capacity_mbit_s": 40, "bytes_per_draft_token": 4000}}
    sim = fleet(verifier, *groups, policy="lockstep", servers=8, lend=True, seed=5, **keys)
    sim.run_for(6)
    sim.conclude()
