"""Copies of one session that two engines began."""

from array import array
from itertools import permutations

import pytest

from draftcell.protocol.peer import Head
from draftcell.protocol.phone import Request
from draftcell.sessions.table import Table

ID = b"twelve bytes"


def holding(engine, tokens, order):
    session = (table := Table()).open(ID, Head("ada", Request("Hi", 1, 9)))
    session.engine, session.tokens, session.rank = engine, array("I", tokens), (1, order)
    return table


@pytest.mark.parametrize("whole", [True, False])
@pytest.mark.parametrize(("won", "lost"), [*permutations([[], [7], [7, 8]], 2)])
def test_the_later_is_taken_whole_with_its_engine_although_one_begins_with_the_other(won, lost, whole):
    for ours, theirs in permutations([(1, won, 2), (2, lost, 1)]):
        table, piece = holding(*ours), holding(*theirs).get(ID).piece(0 if whole else min(len(won), len(lost)))
        assert table.contradicts(piece) and table.merge(piece)
        assert (table.get(ID).engine, table.get(ID).tokens.tolist()) == (1, won)


def test_a_catch_up_sees_that_they_differ_when_nothing_else_does():
    one, other = holding(1, [7], 1), holding(2, [7], 1)
    assert one.sums() != other.sums() and not one.has(other.get(ID).piece(0))
