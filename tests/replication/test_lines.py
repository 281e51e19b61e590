"""The rules of expiry, as tables."""

import gc
import random

import pytest
from folders import piece

from draftcell.sessions import lines
from draftcell.sessions.lines import CLOSED, stamp_of
from draftcell.sessions.table import Table

EARLIER, OWN, OTHER = 9, 5, 2
NOW = stamp_of(OWN, 40)


@pytest.mark.parametrize(
    ("one", "other", "kept"),
    [
        ((EARLIER, 3), (EARLIER, 7), (EARLIER, 7)),
        ((OWN, 3), (OWN, 7), (OWN, 7)),
        ((OWN, 3), (EARLIER, 700), (OWN, 3)),
        ((OWN, 3), (OTHER, 700), (OWN, 3)),
        ((OTHER, 3), (EARLIER, 700), (OWN, 40)),
    ],
)
def test_the_stamp_of_two_copies_that_meet(one, other, kept):
    one, other = stamp_of(*one), stamp_of(*other)
    assert lines.later(one, other, NOW) == lines.later(other, one, NOW) == stamp_of(*kept)


@pytest.mark.parametrize(
    ("stamp", "gone"), [((OWN, 9), True), ((OWN, 10), False), ((OTHER, 0), False), ((EARLIER, CLOSED - 1), True)]
)
def test_a_mark_expires_only_its_own_line(stamp, gone):
    assert lines.expired(stamp_of(*stamp), {OWN: 10, EARLIER: CLOSED}) == gone


@pytest.mark.parametrize(
    ("rival", "closable"),
    [
        ({EARLIER: (3, 0), OTHER: (0, 0)}, [EARLIER, OTHER]),
        ({OWN: (40, 24), OTHER: (0, 0)}, [OWN]),
        ({OWN: (41, 25), OTHER: (1, 0)}, [OWN, OTHER]),
        ({}, []),
    ],
)
def test_a_rivals_line_at_0_is_spared_only_if_it_may_be_a_successors(rival, closable):
    assert lines.closable(rival, OWN) == closable


def test_clocks_and_marks_merge_by_maximum():
    ours, theirs = {1: (9, 2), 2: (5, 0), 3: (7, 7)}, {1: (4, 3), 2: (5, 0), 4: (0, 0)}
    assert lines.news(ours, theirs) == {1: (9, 3), 4: (0, 0)}


@pytest.mark.parametrize("own", [1, 5, 2**33 - 1])
def test_the_present_line_comes_last(own):
    stamps = [stamp_of(line, second) for line in (1, 5, 2**33 - 1) for second in (0, CLOSED)]
    ordered = sorted(stamps, key=lambda stamp: lines.place(stamp, stamp_of(own, 7)))
    assert ordered[-2:] == [stamp_of(own, 0), stamp_of(own, CLOSED)]


@pytest.mark.parametrize(("second", "closed"), [(30, {}), (31, {OTHER: (3, CLOSED)})])
def test_a_line_closes_the_others_once_it_has_served_the_whole_retention(second, closed):
    known = {OWN: (second, 0), OTHER: (3, 0), EARLIER: (99, CLOSED)}
    assert lines.closing(known, stamp_of(OWN, second), 30) == closed


@pytest.mark.parametrize("seed", range(20))
def test_through_any_recoveries_sessions_expire_in_order_and_within_a_span_of_their_retention(seed):
    rng = random.Random(seed)
    retention_s, known, own, stamps = rng.choice((15, 50, 90)), {1: (0, 0)}, 1, []
    for served_s in range(1, 300):
        if rng.random() < 0.1:
            known[own := rng.randrange(2, 2**33)] = (0, 0)
        stamps.append(stamp_of(own, known[own][0]))
        known |= lines.news(known, lines.ticked(known, own, retention_s))
        marks = lines.marks_of(known)
        gone = [lines.expired(stamp, marks) for stamp in stamps]
        assert gone == sorted(gone, reverse=True)
        assert served_s - retention_s - lines.span_s(retention_s) <= sum(gone) <= max(served_s - retention_s - 1, 0)


def test_the_collector_may_free_an_archived_session_in_the_middle_of_an_expiry():
    class Collecting(bytes):
        def __hash__(self):
            if armed:
                seats.clear()
                gc.collect()
            return super().__hash__()

    table, armed = Table(), False
    seats = [table.open(Collecting(b"id"), piece(1).head)]
    seats[0].archived = seats[0].version
    table.release(seats[0], seats[0].archived)
    armed = True
    table.meet({table.line: (9, 5)})
    assert table.get(b"id") is None
