"""A rider whose drafter stops working gets about what one with no drafter gets."""

import pytest
from control.test_cells import FLOW, small
from msgspec.structs import replace
from simulated import fleet, tokens_s

from draftcell.control.estimates.phones import Estimates
from draftcell.lab.phones.ranked_drafter import PacedRankedDrafter
from draftcell.lab.sim.run import simulate

MARK = 0.651  # the agreement of the four phones whose drafters fail
guess = PacedRankedDrafter.guess


def hangs(drafter, request, tokens, path, done):
    drafter.abandon()


def raises(drafter, request, tokens, path, done):
    raise RuntimeError


def is_often_empty(drafter, request, tokens, path, done):
    guess(drafter, request, tokens, path, done if (len(tokens) + len(path)) % 2 else lambda _: done([]))


def rate(monkeypatch, fault, from_s):
    def faulty(drafter, *arguments):
        (fault if drafter.agreement == MARK and sim.now_s >= from_s else guess)(drafter, *arguments)

    monkeypatch.setattr(PacedRankedDrafter, "guess", faulty)
    quick = {"count": 4, "ranked": 4, "agreement": MARK, "draft_tokens_s": 500, "reply_tokens": 150}
    sim = fleet({"max_batch": 8, "fixed_ms": 30}, quick, {"cell": 0, "count": 6, "ranked": 4})
    sim.run_for(8)
    return tokens_s(sim, range(4), 20)


@pytest.mark.parametrize("fault", [hangs, raises, is_often_empty])
def test_a_cell_does_not_keep_waiting_for_drafts(monkeypatch, fault):
    assert rate(monkeypatch, fault, from_s=8) > 0.9 * rate(monkeypatch, hangs, from_s=0)


def test_a_drafter_whose_drafts_found_no_room_in_a_batch_is_not_taken_for_stopped(monkeypatch):
    forget, timed = Estimates.forget_drafter, []

    def noting(estimates, seat):
        timed.append(estimates.timed[seat])
        forget(estimates, seat)

    monkeypatch.setattr(Estimates, "forget_drafter", noting)
    assert simulate(small("token-cost"), replace(FLOW, floor_tokens_s=0)).held
    assert timed and not any(timed)
