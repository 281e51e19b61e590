"""A lender on the stand-in verifier, driven by a scripted primary. A verdict counts only for its own text."""

from array import array
from zlib import crc32

import pytest

from draftcell.control.estimates.cost import VerifierCost
from draftcell.engine.lending import borrower
from draftcell.engine.lending.lender import Lender
from draftcell.engine.lending.offers import Offers
from draftcell.engine.prefill.cache import Space
from draftcell.engine.prefill.state import Prefill
from draftcell.lab.check.target import target_reply
from draftcell.lab.sim.world import World
from draftcell.models.standin.hashed import HashVerifier
from draftcell.protocol.lending import Borrow, Excerpt, Lent, Loan, Rank, Warm
from draftcell.protocol.phone import Finish, Request
from draftcell.settings import ModelSettings

REQUEST = Request("Next train to Harrow?", 2, 40)
REPLY = list(target_reply(1, REQUEST))
OTHER = [*REPLY[:4], 9, *REPLY[5:]]  # as from an engine that is not deterministic


class Desk:
    def __init__(self):
        self.world, self.sent, cost = World(0), [], VerifierCost(8)
        self.verifier = HashVerifier(ModelSettings(prefill_token_ms=0.01, cache_tokens=1000), self.world)
        self.prefill = Prefill(self.verifier, cost)
        offers = Offers(cost, 1000, self.world, None)
        self.lender = Lender(self.prefill, offers, cost, self.world, lambda _, message: self.sent.append(message))

    def begin(self, excerpt, draft=(), cell=0):
        """Start a batch with one loan. Returns the call that ends it, and gives the answer."""
        self.lender.borrowed("s0", Borrow(cell, 1, None, [Loan(excerpt, list(draft), range(-1, len(draft)))]))
        space, done = Space(self.world.now, 8, 1000), []
        guests = self.lender.take_due(8, space)
        if jobs := [guest.job for group in guests for guest in group.in_batch]:
            self.verifier.submit(jobs, done.append)

        def end():
            self.world.run_to(self.world.now + 1)
            for verified in done:
                self.prefill.cache.verified(jobs, verified.verdicts, space.reserved)
                self.lender.answer(guests, iter(verified.verdicts))
            self.jobs = jobs
            return self.sent[-1]

        return end


def excerpt(reply, start, end):
    tokens = array("I", reply[:end])
    return Excerpt(b"a", None if start else REQUEST, start, tokens[start:].tobytes(), crc32(tokens))


def test_a_text_that_is_reopened_shorter_during_a_batch_takes_nothing_from_that_batch():
    desk = Desk()
    end = desk.begin(excerpt(REPLY, 0, 10), REPLY[10:12])
    desk.lender.texts.warm(Warm(0, 1, [(excerpt(REPLY, 0, 8), 2, 0.0)], [b"a"], 0, False), 0.0)
    end()
    assert desk.begin(excerpt(REPLY, 8, 10))().verdicts == [(REPLY[10:11], Finish.NOT_YET)]


def test_a_check_needs_none_of_the_tokens_that_only_the_last_primary_had(monkeypatch):
    desk = Desk()
    desk.begin(excerpt(REPLY, 0, 20))()
    monkeypatch.setattr("draftcell.engine.lending.lender.TOP_UPS", 0)  # so a check may prefill nothing
    for position in 10, 11, 12:  # the first cuts the cached text back
        assert desk.begin(excerpt(REPLY, position, position))().verdicts[0][0] == [REPLY[position]]


def test_a_lender_forgets_a_text_that_is_not_the_primarys_and_checks_the_one_that_it_is_then_sent():
    desk = Desk()
    desk.begin(excerpt(OTHER, 0, 6))()
    assert desk.begin(excerpt(REPLY, 6, 10))().verdicts == [([], Finish.NOT_YET)]
    lent = desk.begin(excerpt(REPLY, 0, 10))()
    assert (lent.verdicts[0][0], lent.hashes) == (REPLY[10:11], [crc32(array("I", REPLY[:10]))])


@pytest.mark.parametrize(("first", "cached"), [(REPLY, True), (OTHER, False)])
def test_two_cells_share_a_sessions_cache_only_if_their_replies_agree(first, cached):
    desk = Desk()
    desk.begin(excerpt(first, 0, 6), cell=0)()
    assert desk.begin(excerpt(REPLY, 0, 10), cell=1)().verdicts[0][0] == REPLY[10:11]
    assert bool(desk.jobs[0].cached) == cached


@pytest.mark.parametrize(
    ("text", "engine", "tokens"),
    [(REPLY, 1, [[7]]), (OTHER, 1, [[]]), (REPLY, 2, [[]]), (None, 1, [])],
    ids=["the same text", "another text", "another engine", "no hash"],
)
def test_a_primary_believes_only_a_verdict_on_its_own_text(text, engine, tokens):
    lent = Lent(0, 1, [([7], Finish.NOT_YET)], [crc32(array("I", text[:6]))] if text else [], engine=engine)
    verdicts = borrower.believed([crc32(array("I", REPLY[:6]))], 1, lent)
    assert [verdict.tokens for verdict in verdicts] == tokens


def test_a_text_that_lacks_only_a_short_prefix_is_prefilled_at_once_though_nobody_ordered_it():
    desk = Desk()
    lent = Excerpt(b"a", Request("Next train?", 2, 40, prefix=("Be brief.",)), 0, b"")
    assert desk.begin(lent)().verdicts == [([], Finish.NOT_YET)]
    assert desk.prefill.queue.take(Rank.URGENT, 100, 8, Space(desk.world.now, 8, 1000))
    assert not desk.lender.texts.cells[0].texts[b"a"].missing()


@pytest.mark.parametrize("planned", [False, True])
def test_what_a_cell_counts_on_stands_until_its_new_primary_has_a_plan(planned):
    desk = Desk()
    desk.lender.stock(Warm(0, 1, [], [], 300, False, 1), 0, True, False)
    desk.begin(excerpt(REPLY, 0, 10))()
    desk.lender.stock(Warm(0, 2, [], [], 0, False, planned=planned), 0, True, False)
    kept = desk.lender.texts.live(desk.world.now), desk.lender.hosted, desk.prefill.budget.owed(1, desk.world.now)
    assert kept == ((0, 0, 0) if planned else (1, 1, 300))


def test_a_deposed_primary_keeps_room_for_what_it_was_checking():
    desk = Desk()
    text = desk.prefill.cache.open(b"a", REQUEST)
    text.live_until = 1000
    desk.lender.texts.keep(0, text, 0.0, hosted=False)
    assert (desk.lender.texts.live(1.0), desk.lender.texts.live(4.0)) == (1, 0)
