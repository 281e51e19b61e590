"""A verifier that has more turns than time. The story is in journal/bugs/late-turns-on-a-busy-helper.md."""

import pytest
from core.test_lending import REQUEST, Desk
from msgspec.structs import replace

from draftcell.engine.planner import BatchPlanner
from draftcell.engine.prefill.cache import Space
from draftcell.protocol.lending import Borrow, Excerpt, Lent, Loan, Rank, Warm
from draftcell.protocol.phone import Request


def borrow(cell, epoch, session, waited_s=0.0):
    loan = Loan(Excerpt(session, REQUEST, 0, b""), [], [])
    return Borrow(cell, (epoch << 32) + 1, None, [loan], waited_s)


@pytest.mark.parametrize(
    ("waited_s", "rank", "prefills"), [(1.0, Rank.NEW, 1), (1.7, Rank.NEW, 0), (1.7, Rank.URGENT, 1)]
)
def test_turns_that_are_using_up_the_reserve_take_the_slot_of_prefill_that_can_wait(waited_s, rank, prefills):
    desk = Desk()
    desk.prefill.queue.add(desk.prefill.cache.open(b"queued", Request("x" * 400, 2, 10)), rank, 0.0)
    for number in range(8):
        desk.lender.borrowed("s0", borrow(0, 1, bytes([number]), waited_s))
    planner = BatchPlanner(desk.verifier, desk.lender._cost, desk.prefill, desk.lender)
    batch = planner.plan(desk.world.now, desk.world.now, [], queued=False)
    assert (batch.prefills, len(batch.guests)) == (prefills, 8 - prefills)


def test_a_loan_is_split_between_batches_and_leaves_prefill_its_slot():
    desk = Desk()
    desk.prefill.queue.add(desk.prefill.cache.open(b"queued", Request("x" * 400, 2, 10)), Rank.URGENT, 0.0)
    for serial in 1, 2:
        loans = [Loan(Excerpt(bytes([serial, number]), REQUEST, 0, b""), [], []) for number in range(4)]
        desk.lender.borrowed("s0", Borrow(0, serial, None, loans, bidding=True))
    planner = BatchPlanner(desk.verifier, desk.lender._cost, desk.prefill, desk.lender)
    first, second = (planner.plan(desk.world.now, desk.world.now, [], queued=False) for _ in range(2))
    assert (first.prefills, len(first.jobs)) == (1, 8)
    parts = [(each.serial, each.first, len(each.loans), each.more) for each in (*first.guests, *second.guests)]
    assert parts == [(1, 0, 4, False), (2, 0, 3, True), (2, 3, 1, False)]


def test_a_new_primarys_turns_do_not_wait_behind_the_last_ones():
    desk = Desk()
    for server, cell, epoch in ("s0", 0, 1), ("s0", 1, 1), ("s1", 0, 2), ("s1", 0, 2):
        desk.lender.borrowed(server, borrow(cell, epoch, bytes([cell, epoch, desk.lender.due, len(desk.sent)])))
    taken = desk.lender.take_due(8, Space(desk.world.now, 8, 1000))
    assert [(each.server, each.cell) for each in taken] == [("s0", 1), ("s1", 0), ("s1", 0)]
    assert desk.sent == [Lent(0, (1 << 32) + 1, [], [])]


def test_a_due_turn_goes_ahead_of_earlier_bids():
    desk, bid = Desk(), borrow(0, 1, b"a")
    desk.lender.borrowed("s0", replace(bid, bidding=True))
    desk.lender.borrowed("s1", borrow(1, 1, b"b"))
    assert [each.server for each in desk.lender.take_due(8, Space(desk.world.now, 8, 1000))] == ["s1", "s0"]


def test_but_not_of_a_bid_that_has_waited_longer():
    desk = Desk()
    desk.lender.borrowed("s0", replace(borrow(0, 1, b"a", waited_s=1.1), bidding=True))
    desk.lender.borrowed("s1", borrow(1, 1, b"b", waited_s=0.9))
    assert [each.server for each in desk.lender.take_due(8, Space(desk.world.now, 8, 1000))] == ["s0", "s1"]


def test_a_late_loan_of_the_last_primary_sends_back_none_of_the_new_ones():
    desk = Desk()
    desk.lender.borrowed("s1", borrow(0, 2, b"a"))
    desk.lender.borrowed("s0", borrow(0, 1, b"a"))
    assert (desk.lender.due, desk.sent) == (2, [])


@pytest.mark.parametrize(("epoch", "silent_s", "checked"), [(7, 0, False), (7, 2, False), (7, 3, True), (8, 0, True)])
def test_a_loan_that_a_cut_held_up_is_sent_back_while_a_later_primary_polls(epoch, silent_s, checked):
    desk, loan = Desk(), borrow(0, epoch, b"a")
    desk.lender.stock(Warm(0, (8 << 32) + 5, [], [], 0, False), 0, working=True, leaving=False)
    for second in range(silent_s):
        desk.lender.texts.tick(desk.world.now + second)
    desk.lender.borrowed("s0", loan)
    assert (desk.lender.due, desk.sent) == ((1, []) if checked else (0, [Lent(0, loan.serial, [], [])]))
