"""Which copy carries its seconds forward, and how far."""

import random

import pytest

from draftcell.protocol.peer import Head
from draftcell.protocol.phone import Request
from draftcell.sessions import lines
from draftcell.sessions.lines import MIXED, MOST_LINES, Shift, Summary, behind
from draftcell.sessions.table import Table, owner

A, B, C = "1.7", "2.7", "3.7"
FULL = {f"{number}.9": 100 + number for number in range(MOST_LINES)}


@pytest.mark.parametrize(
    ("ours", "theirs", "their_clock", "shift"),
    [
        ({A: 0}, {A: 0, B: 500}, 1000, None),  # merely stale
        ({A: 0, B: 50}, {A: 0}, 1000, Shift({B: 50}, 951)),  # the whole line goes after the other's clock
        ({A: 0, B: 50}, {A: 0}, 60, Shift({B: 50}, 11)),  # even if it has since overtaken that
        ({A: 0, B: 50}, {A: 0}, 50, Shift({B: 50}, 1)),  # or only reached its first second
        ({A: 0, B: 50}, {A: 0}, 49, None),
        ({A: 0, B: 50}, {A: 0}, 20, None),  # it is the other that is behind
        ({B: 50}, {B: 350}, 1000, Shift({B: 50}, 300)),  # as far as the line was carried, however long ago
        ({B: 50}, {B: 350}, 355, Shift({B: 50}, 300)),  # and however stale the copy that says so
        (
            {A: 0, B: 50},
            {A: 0, C: 9},
            1000,
            Shift({B: 50}, 920, evens=True),
        ),  # in an unknown order, only the clocks are evened
        ({A: 0, B: 50}, {A: 0, C: 9}, 83, None),
        ({B: 50}, None, 1000, None),  # the last release
        ({B + MIXED: 50}, {"2.0": 70}, 1000, None),  # a folder of that release, which followed the line
        ({B: 50}, {"2.0": 70}, 1000, Shift({B: 50}, 920, evens=True)),  # one that cannot be known to have
        ({B: 50}, {"1.0": 1000}, 1000, Shift({B: 50}, 951)),  # and one which had left before it
        ({B: 50}, FULL, 1000, None),  # a line so old that the other may have forgotten it
    ],
)
def test_behind(ours, theirs, their_clock, shift):
    assert behind(Summary(ours, 80, {}), Summary(theirs, their_clock, {})) == shift


def test_a_line_stays_if_all_that_the_other_copy_holds_has_expired():
    assert behind(Summary({A: 0, B: 50}, 1000, {}, mark=100), Summary({A: 0}, 90, {})) is None


def test_an_erasure_moves_with_its_line_although_the_other_copy_has_one_at_the_same_second():
    stale, moved = Summary({B: 50}, 80, {b"rider": 70}), Summary({B: 90}, 100, {b"rider": 70})
    assert behind(stale, moved) == Shift({B: 50}, 40, frozenset([b"rider"]))


def test_an_erasure_stays_if_its_line_was_only_evened():
    table = Table()
    table.lines, table.clock, table.erasures = {B: 50}, 80, {b"rider": 70}
    stale = Summary(table.lines, table.clock, table.erasures)
    lines.carry(table, Summary({C: 9}, 120, {}), table.erase)
    assert behind(stale, table) == Shift({B: 50}, 40)


def test_the_clock_pays_back_each_second_that_a_line_took():
    table, lengths = Table(), []
    for epoch in (1, 2, 3):
        lines.begin(table, epoch, 7)
        lengths.append(lines.second_s(table))
    table.clock += 1
    assert (table.clock, lengths, lines.second_s(table)) == (3, [2, 3, 4], 1)


def copy_of(table):
    meet(copy := Table(), table)
    return copy


def meet(one, other):
    for ours, theirs in [(one, other), (other, one)] * 2:
        lines.carry(ours, theirs, ours.erase)
    assert not (behind(one, other) or behind(other, one))
    for ours, theirs in [(one, other), (other, one)]:
        lines.join(ours, theirs.lines)
        ours.erase(theirs.erasures)
        ours.clock = max(ours.clock, theirs.clock)
        for session in theirs.in_memory():
            ours.merge(session.piece(0))


@pytest.mark.parametrize("seed", range(100))
def test_an_erasure_takes_what_was_asked_before_it_and_nothing_else_in_whatever_order_copies_meet(seed):
    rng, table, wanted, copies = random.Random(seed), Table(), {}, []

    def serve(epoch):
        lines.begin(table, epoch, 7)
        for _ in range(rng.randrange(1, 30)):
            copies.append(copy_of(table))
            table.clock += rng.randrange(seed % 4, 3 + seed % 4)
            if rng.random() < 0.2:
                table.erase({owner(phone := rng.choice("ab")): lines.erasure_second(table)})
                wanted[phone] = set()
            elif not table.erased(phone := rng.choice("ab"), table.clock):
                session = table.open(rng.randbytes(8), Head(phone, Request("Which platform?", seed=5, max_tokens=8)))
                session.touched = table.clock
                wanted.setdefault(phone, set()).add(session.id)
        copies.append(copy_of(table))

    serve(1)
    table = copy_of(rng.choice(copies))
    serve(2)
    for _ in range(30):
        meet(*rng.sample(copies, 2))
    for each in rng.sample(copies, len(copies)):
        meet(table, each)
    assert set(table.sessions) == set().union(*wanted.values())


@pytest.mark.parametrize(
    ("clock", "ours", "theirs", "same"),
    [
        (80, {A: 0, B: 50}, {A: 0, B: 50}, True),
        (80, {A: 0, B: 50}, {A: 0, B: 70}, False),  # the line has moved since
        (80, {A: 0, B: 50}, {A: 0}, False),
        (49, {A: 0}, {A: 0, B: 50}, True),  # merely stale
        (50, {A: 0}, {A: 0, B: 50}, False),  # it ran on
        (80, {}, {B: 50}, False),  # and so did this folder of the last release
        (80, {}, {}, True),
    ],
)
def test_where_an_erasure_means_the_same(clock, ours, theirs, same):
    assert lines.means_the_same(lines.erasure_second(Summary(ours, clock, {})), ours, theirs) == same
