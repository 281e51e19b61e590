"""Two random copies are brought into agreement, in steps of bounded size."""

import random
from array import array

import pytest

from draftcell.protocol.peer import Compare, Head, Holdings, Piece, encode
from draftcell.protocol.phone import Finish, Request
from draftcell.replication import catch_up
from draftcell.replication.catch_up import CatchUp
from draftcell.sessions.table import Table

CLOCK = 50


def piece(number, length, touched, prompt_bytes=10, start=0):
    head = None if start else Head("phone", Request("x" * prompt_bytes, number, 100))
    tokens = array("I", range(number + start, number + length)).tobytes()
    return Piece(number.to_bytes(12), touched, start, tokens, Finish.NOT_YET, head)


def table_of(pieces):
    table = Table()
    table.clock = CLOCK
    assert all(table.merge(each) for each in pieces)
    return table


def scattered(rng, prompt_bytes=10):
    numbers = rng.sample(range(1, 200), 150)
    return table_of(piece(number, rng.randrange(9), rng.randrange(CLOCK), prompt_bytes) for number in numbers)


def contents(table):
    return {name: (length, second) for second in table.sums() for name, length in table.listing(second).items()}


def exchange(ours, theirs, gives=True, steps=10_000, bytes_s=1e9):
    """Returns the size of each message."""
    attempt, sizes, now = CatchUp((0, 1, 1), gives), [], 0.0
    step = attempt.compare(0, ours)
    while step is not None and len(sizes) < steps:
        if isinstance(step, Compare):
            answer = catch_up.holdings(theirs, True, step)
            sizes += [len(encode(step)), len(encode(answer))]
            attempt.compared(answer, ours)
        else:
            assert all(theirs.merge(each) for each in step.pieces)
            answer = catch_up.wanted_pieces(theirs, step)
            assert all(ours.merge(each) for each in answer)
            sizes += [len(encode(step)), len(encode(answer))]
            now += sum(sizes[-2:]) / bytes_s
            assert attempt.filled(answer, now, 0.0)
        step = attempt.next_step(0, ours, now)
    assert attempt.taken or step is not None
    return sizes


@pytest.mark.parametrize("gives", [True, False])
@pytest.mark.parametrize("seed", range(20))
def test_copies_end_as_their_merge(seed, gives, monkeypatch):
    rng = random.Random(seed)
    monkeypatch.setattr(catch_up, "PAGE_SESSIONS", rng.choice((1, 10, 1000)))
    monkeypatch.setattr(catch_up, "FIRST_BYTES", rng.choice((1, 500, 64_000)))
    ours, theirs = scattered(rng), scattered(rng)
    mine, other, absent = contents(ours), contents(theirs), (0, 0)
    merged = {name: tuple(map(max, mine.get(name, absent), other.get(name, absent))) for name in mine | other}
    exchange(ours, theirs, gives)
    assert contents(ours) == merged
    assert contents(theirs) == (merged if gives else other)


@pytest.mark.parametrize("empty", ["ours", "theirs"])
def test_messages_shrink_to_fit_a_slow_link_in_either_direction(empty):
    tables = {"ours": scattered(random.Random(1), 16_000), "theirs": scattered(random.Random(1), 16_000)}
    sizes = exchange(**tables | {empty: Table()}, bytes_s=125_000)
    assert max(sizes) < catch_up.FIRST_BYTES + 17_000
    assert max(sizes[10:]) < 17_000


def test_an_interrupted_catch_up_sends_nothing_twice():
    whole = sum(exchange(scattered(random.Random(1), 16_000), Table()))
    ours, theirs = scattered(random.Random(1), 16_000), Table()
    first = sum(exchange(ours, theirs, steps=8))
    assert whole / 10 < first < whole / 2
    assert first + sum(exchange(ours, theirs)) < 1.01 * whole


def test_copies_that_agree_exchange_only_checksums():
    assert len(exchange(scattered(random.Random(1)), scattered(random.Random(1)))) == 2


@pytest.mark.parametrize("touched", [4, CLOCK])
def test_a_session_that_leaves_its_second_during_the_comparison_is_filled_in(touched):
    table, attempt = table_of([piece(1, 5, touched=1)]), CatchUp((0, 1, 1), gives=True)
    differing = list(attempt.compare(0, table).sums)
    table.merge(news := piece(1, 8, touched, start=5))
    attempt.adopted([news] if touched < CLOCK else [])
    attempt.compared(Holdings(0, 1, 1, False, 0, 0, differing, {}), table)
    assert attempt.next_step(0, table, 0.0).pieces == [piece(1, 8, touched)]
