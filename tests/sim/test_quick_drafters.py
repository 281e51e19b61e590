"""A drafter that is far quicker than the verifier, as a table of n-grams is, in a cell with nobody else."""

from itertools import pairwise

from simulated import events, fleet

from draftcell.lab.phones.ranked_drafter import RankedHashDrafter
from draftcell.models.ngrams.drafter import NgramDrafter


def acks(**keys):
    sim = fleet({"max_batch": 64, "fixed_ms": 30}, {"count": 1, "ranked": 4, "draft_tokens_s": 5000} | keys)
    sim.run_for(30)
    return [row for row in events(sim, "ack", 5) if row["tokens"]]


def test_a_short_reply_on_a_new_seat_gains_from_drafts():
    turns = acks(agreement=0.8, reply_tokens=20, think_s=2, round_trip_ms=10)
    assert sum(len(row["tokens"]) for row in turns) > 1.4 * len(turns)


def test_a_run_of_bad_luck_does_not_put_it_to_rest(monkeypatch):
    monkeypatch.setattr(RankedHashDrafter, "cheap", NgramDrafter.cheap, raising=False)
    wins = [row["t"] for row in acks(agreement=0.4, reply_tokens=4000, round_trip_ms=80) if len(row["tokens"]) > 1]
    assert wins[-1] - wins[0] > 20
    assert max(later - earlier for earlier, later in pairwise(wins)) < 8
