"""Seeded properties of the merge."""

import random
from array import array

import pytest
from msgspec.structs import replace

from draftcell.protocol.peer import Head, Piece
from draftcell.protocol.phone import Finish, Request
from draftcell.sessions.running_hash import hash_of
from draftcell.sessions.table import Table

LENGTH = 20
HEAD = Head("phone", Request("Which platform?", 1, LENGTH))
SEEDS = range(20)


def piece(number, start, stop, touched):
    """Part of the one true reply of this session."""
    tokens = array("I", range(100 * number + start, 100 * number + stop)).tobytes()
    finish = Finish.LENGTH if stop == LENGTH else Finish.NOT_YET
    before = hash_of(array("I", range(100 * number, 100 * number + start)))
    return Piece(bytes([number + 1]) * 12, touched, start, tokens, finish, None if start else HEAD, before)


def prefixes(rng):
    return [piece(rng.randrange(5), 0, rng.randint(0, LENGTH), rng.randrange(9)) for _ in range(12)]


def table_of(pieces):
    table = Table()
    for each in pieces:
        assert table.merge(each)
    return table


@pytest.mark.parametrize("seed", SEEDS)
def test_copies_may_meet_in_any_order_and_any_number_of_times(seed):
    rng = random.Random(seed)
    pieces = prefixes(rng)
    merged = table_of(pieces)
    again = table_of(rng.sample(pieces * 2, 2 * len(pieces)))
    assert (merged.sessions, merged.sums()) == (again.sessions, again.sums())
    for session in merged.sessions.values():
        own = [each for each in pieces if each.session == session.id]
        assert session.tokens.tobytes() == max((each.tokens for each in own), key=len)
        assert session.touched == max(each.touched for each in own)
        assert bool(session.finish) == (len(session.tokens) == LENGTH)


@pytest.mark.parametrize(("start", "stop", "length"), [(0, 3, 5), (2, 4, 5), (3, 9, 9), (5, 9, 9), (6, 9, None)])
def test_a_piece_joins_on_unless_it_leaves_a_gap(start, stop, length):
    table = table_of([piece(0, 0, 5, 1)])
    assert table.merge(piece(0, start, stop, 1)) == (length is not None)
    assert [session.piece(0) for session in table.sessions.values()] == [piece(0, 0, length or 5, 1)]


def test_a_piece_of_an_unknown_session_needs_its_head():
    table = Table()
    assert not table.merge(piece(0, 2, 5, 1))
    assert not table.sessions


@pytest.mark.parametrize("differ", [False, True])
@pytest.mark.parametrize(("rank", "length"), [((5, 2), 9), ((5, 3), 2), ((6, 1), 2), ((6, 1), 5), ((6, 1), LENGTH)])
def test_the_later_request_wins_and_then_the_longer_text(rank, length, differ):
    loser = replace(piece(0, 0, 5, 1), rank=(5, 2))
    winner = replace(piece(differ, 0, length, 1), session=loser.session, rank=rank, named=b"an erase")
    with_tail = replace(winner, tokens=loser.tokens, rank=(rank[0], rank[1] - 1, length))
    for pieces in ([loser, winner], [winner, loser]):
        assert table_of(pieces).get(loser.session).piece(0) == (winner if differ or length >= 5 else with_tail)


def test_a_finished_winner_takes_no_tail():
    loser, winner = piece(0, 0, 5, 1), replace(piece(0, 0, 2, 1), rank=(1, 1), finish=Finish.END_TOKEN)
    for pieces in ([loser, winner], [winner, loser]):
        assert table_of(pieces).get(loser.session).piece(0) == winner


def met_in_pairs(copies, rng):
    """The text that is left of (rank, text)s."""
    pieces = [replace(piece(0, 0, 0, 1), rank=rank, tokens=array("I", text).tobytes()) for rank, text in copies]
    while len(pieces) > 1:
        [session] = table_of(pieces.pop(rng.randrange(len(pieces))) for _ in range(2)).sessions.values()
        pieces.append(session.piece(0))
    return array("I", pieces[0].tokens).tolist()


@pytest.mark.parametrize("seed", SEEDS)
def test_no_tail_beats_what_an_engine_that_wavers_has_shown(seed):
    rng = random.Random(seed)
    for _ in range(500):
        shown, copies = [], []
        for order in range(1, 5):
            text = shown + rng.choices([0, 0, 0, 1], k=rng.randrange(7))
            lengths = rng.choices(range(len(shown), len(text) + 1), k=3)
            copies += [((1, order), text[:length]) for length in lengths]
            shown = text[: rng.choice([len(shown), len(shown), *lengths])]
        assert met_in_pairs(copies, rng)[: len(shown)] == shown


@pytest.mark.parametrize("seed", SEEDS)
def test_of_one_text_the_longest_copy_is_kept_whatever_the_ranks(seed):
    rng = random.Random(seed)
    copies = [((rng.randrange(4), rng.randint(1, 3)), list(range(rng.randrange(9)))) for _ in range(8)]
    assert met_in_pairs(copies, rng) == max(text for _, text in copies)


@pytest.mark.parametrize("seed", SEEDS)
def test_sums_agree_exactly_on_the_seconds_whose_sessions_do(seed):
    rng = random.Random(seed)
    pieces = prefixes(rng)
    tables = table_of(pieces), table_of(pieces[:-2])
    for second in range(9):
        ours, theirs = ({s.id: len(s.tokens) for s in t.sessions.values() if s.touched == second} for t in tables)
        assert (tables[0].sums().get(second) == tables[1].sums().get(second)) == (ours == theirs)


def test_the_mark_expires_what_was_touched_before_it_and_never_falls():
    table = table_of([piece(number, 0, 5, number) for number in range(5)])
    table.meet({0: (9, 3)})
    table.meet({0: (9, 1)})
    assert (table.marks[0], [session.touched for session in table.sessions.values()]) == (3, [3, 4])
