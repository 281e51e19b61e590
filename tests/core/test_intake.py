"""A verifier decides for itself which newcomers it takes, whichever cells offer them."""

import pytest
from core.test_lending import Desk

from draftcell.engine.prefill.text import AT_ONCE
from draftcell.pool.line import HELD_S, MOST_LINE_S
from draftcell.protocol.lending import Excerpt, Rank, Warm
from draftcell.protocol.phone import Request

PROMPT_TOKENS = 20


def offer(desk, cell, *names, budget=5 * PROMPT_TOKENS, copied=0):
    requests = {name: Request(name.decode().ljust(4 * PROMPT_TOKENS), 1, 5) for name in names}
    orders = [(Excerpt(name, request, 0, b""), Rank.NEW, 0.0) for name, request in requests.items()]
    warm = Warm(cell, 1, orders, [], 0, False, 1, newcomers=list(names), budget=budget, copied=copied)
    desk.world.run_to(desk.world.now + 0.05)
    return desk.lender.stock(warm, 0, True, False)


def queued(desk):
    return {text.entry.key for text in desk.prefill.queue.waiting[Rank.NEW]}


def full_desk():
    desk = Desk()
    for cell in range(5):
        offer(desk, cell, b"%d" % cell)
    return desk


def test_the_budget_is_for_all_cells_together():
    desk = full_desk()
    stock = offer(desk, 5, b"held")
    assert len(queued(desk)) == 5 and stock.texts[b"held"][2] == Rank.NEW and not stock.declined
    assert stock.uncopied == 5 * PROMPT_TOKENS and stock.line.room_s > 0


def test_a_prompt_that_waits_starts_when_another_text_ends_or_is_copied():
    desk = full_desk()
    offer(desk, 5, b"first", b"second")
    desk.lender.texts.forget(0, b"0", desk.world.now)
    offer(desk, 5)
    assert b"first" in queued(desk) and b"second" not in queued(desk)
    offer(desk, 1, copied=PROMPT_TOKENS)
    assert b"second" in queued(desk)


def test_one_who_would_wait_too_long_is_declined_at_once_and_nothing_of_hers_is_kept():
    desk = full_desk()
    stock = offer(desk, 5, *(b"late %d" % number for number in range(8)))
    assert 0 < len(stock.declined) < 8 and not set(stock.declined) & set(stock.texts)
    assert not offer(desk, 5).declined


def test_so_is_one_whose_room_does_not_come():
    desk = full_desk()
    offer(desk, 5, b"held")
    desk.world.run_to(desk.world.now + HELD_S)
    assert offer(desk, 5).declined == [b"held"]


@pytest.mark.parametrize(("moving", "hurried"), [(True, True), (True, False), (False, True)])
def test_so_is_one_whom_hurried_copies_keep_waiting_while_a_cell_is_to_move_here(moving, hurried):
    desk = Desk()
    offer(desk, 0, b"new")
    copy = Excerpt(b"copy", Request("Next train?", 1, 5), 0, b""), Rank.NEW, AT_ONCE if hurried else 5.0
    desk.lender.stock(Warm(1, 1, [copy], [], 0, False), 0, True, False)
    desk.prefill.queue.moving_until = desk.world.now + 60 * moving
    assert not offer(desk, 0).declined
    desk.world.run_to(desk.world.now + MOST_LINE_S)
    assert offer(desk, 0).declined == ([b"new"] if moving and hurried else [])
    assert b"copy" in queued(desk)


def test_guests_get_no_more_than_the_servers_own_failover_leaves():
    desk = Desk()
    desk.lender.texts.intake.leave_room(9, 2 * PROMPT_TOKENS, desk.world.now)
    offer(desk, 0, b"a", b"b", b"c", budget=None)
    assert queued(desk) == {b"a", b"b"}
