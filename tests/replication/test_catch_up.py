"""Two random copies are brought into agreement, in steps of bounded size."""

import random
from array import array

import pytest
from msgspec.structs import replace

from draftcell.protocol.peer import Compare, Filled, Head, Holdings, Piece, encode
from draftcell.protocol.phone import Finish, Request
from draftcell.replication import catch_up
from draftcell.replication.catch_up import CatchUp
from draftcell.sessions.lines import later, stamp_of
from draftcell.sessions.running_hash import hash_of
from draftcell.sessions.table import Table

CLOCK = 50


def piece(number, length, touched, prompt_bytes=10, start=0):
    head = None if start else Head("phone", Request("x" * prompt_bytes, number, 100))
    tokens = array("I", range(number + start, number + length)).tobytes()
    return Piece(
        number.to_bytes(12),
        touched,
        start,
        tokens,
        Finish.NOT_YET,
        head,
        hash_of(array("I", range(number, number + start))),
    )


def table_of(pieces, clock=CLOCK):
    table = Table()
    table.follow(clock)
    assert all(table.merge(each) for each in pieces)
    return table


def scattered(rng, prompt_bytes=10):
    numbers = rng.sample(range(1, 200), 150)
    return table_of(piece(number, rng.randrange(9), rng.randrange(CLOCK), prompt_bytes) for number in numbers)


def of_many_histories(rng):
    """Stamps of three lines, and three ranks, of which one has another text."""
    pieces = []
    for number in rng.sample(range(1, 200), 150):
        each = piece(number, rng.randrange(9), stamp_of(rng.randint(1, 3), rng.randrange(CLOCK)))
        each.rank = (rng.randrange(3), 1)
        pieces.append(replace(each, tokens=bytes(len(each.tokens))) if each.rank[0] == number % 3 else each)
    return table_of(pieces, stamp_of(2, CLOCK))


def contents(table):
    return {session.id: session.piece(0) for session in table.touched_in(table.stamps())}


def begun(gives=True, told=None):
    return CatchUp((0, 1, 1), gives, told or (lambda *found: pytest.fail(str(found))))


def exchange(ours, theirs, gives=True, steps=10_000, bytes_s=1e9, told=None, meanwhile=bool):
    """Returns the size of each message."""
    attempt, sizes, now = begun(gives, told), [], 0.0
    step = attempt.compare(0, ours)
    while step is not None and len(sizes) < steps:
        if isinstance(step, Compare):
            answer = catch_up.holdings(theirs, True, step)
            sizes += [len(encode(step)), len(encode(answer))]
            attempt.compared(answer, ours)
        else:
            differing = [each.session for each in step.pieces if theirs.contradicts(each)]
            assert all(map(theirs.merge, step.pieces))
            answer = catch_up.wanted_pieces(theirs, step)
            for each in attempt.take(Filled(0, 1, 1, answer, differing), ours).pieces * gives:
                theirs.merge(each)  # as the next write would make it
            sizes += [len(encode(step)), len(encode(answer))]
            now += sum(sizes[-2:]) / bytes_s
            assert attempt.filled(answer, now, 0.0)
        meanwhile()
        step = attempt.next_step(0, ours, now)
    assert attempt.taken or step is not None
    return sizes


@pytest.mark.parametrize("gives", [True, False])
@pytest.mark.parametrize("seed", range(20))
def test_copies_end_as_their_merge(seed, gives, monkeypatch):
    rng = random.Random(seed)
    monkeypatch.setattr(catch_up, "PAGE_SESSIONS", rng.choice((1, 10, 1000)))
    monkeypatch.setattr(catch_up, "FIRST_BYTES", rng.choice((1, 500, 64_000)))
    ours, theirs = of_many_histories(rng), of_many_histories(rng)
    mine, other = contents(ours), contents(theirs)
    merged = mine | other
    for name in mine.keys() & other:
        pair = mine[name], other[name]
        winner = max(pair, key=lambda each: (each.rank, len(each.tokens)))
        longer = max(pair, key=lambda each: len(each.tokens))
        if longer.tokens != winner.tokens and longer.tokens.startswith(winner.tokens):
            winner = replace(longer, rank=(winner.rank[0], 0, len(winner.tokens) // 4))
        merged[name] = replace(winner, touched=later(pair[0].touched, pair[1].touched, ours.clock))
    exchange(ours, theirs, gives, told=lambda *found: None)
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
    table, attempt = table_of([piece(1, 5, touched=1)]), begun()
    differing = list(attempt.compare(0, table).sums)
    table.merge(news := piece(1, 8, touched, start=5))
    attempt.adopted([news] if touched < CLOCK else [])
    attempt.compared(Holdings(0, 1, 1, False, {}, differing, {}, False), table)
    assert attempt.next_step(0, table, 0.0).pieces == [piece(1, 8, touched)]


def reply(tokens, touched):
    whole = piece(1, 0, touched)
    whole.tokens = array("I", tokens).tobytes()
    return whole


@pytest.mark.parametrize("page_sessions", [1, 1000])
@pytest.mark.parametrize(("our_second", "their_second"), [(9, 9), (5, 9), (9, 5), (CLOCK, CLOCK)])
@pytest.mark.parametrize(
    ("our_text", "their_text"), [([1, 2, 3, 4, 5], [1, 2, 9]), ([1, 2, 9], [1, 2, 3, 4, 5]), ([1, 2, 3], [1, 2, 9])]
)
@pytest.mark.parametrize("their_term", [4, 6])
def test_replies_that_differ_are_never_joined(
    their_term, our_text, their_text, our_second, their_second, page_sessions, monkeypatch
):
    monkeypatch.setattr(catch_up, "PAGE_SESSIONS", page_sessions)
    ours, told = table_of([replace(reply(our_text, our_second), rank=(5, 1))]), []
    theirs = table_of([replace(reply(their_text, their_second), rank=(their_term, 1))])
    sizes = exchange(ours, theirs, steps=100, told=lambda session, kept: told.append(kept))
    assert contents(ours) == contents(theirs)
    assert ours.get((1).to_bytes(12)).tokens.tolist() == (our_text if their_term < 5 else their_text)
    assert told[0] == ("this server's text is kept" if their_term < 5 else "the other text is kept")
    assert len(sizes) < 100


@pytest.mark.parametrize("seed", range(5))
def test_a_session_that_moves_to_the_present_line_between_two_pages_is_still_taken(seed, monkeypatch):
    monkeypatch.setattr(catch_up, "PAGE_SESSIONS", 10)
    rng, now = random.Random(seed), stamp_of(2, CLOCK)
    stamps = {number: stamp_of(rng.randint(1, 3), rng.randrange(CLOCK)) for number in range(1, 200)}
    ours, theirs = (table_of([piece(number, length, stamps[number]) for number in stamps], now) for length in (3, 8))

    def restamp():
        theirs.merge(ours.touch(ours.get(rng.choice(list(stamps)).to_bytes(12))))

    exchange(ours, theirs, gives=False, meanwhile=restamp)
    assert {len(session.tokens) for session in ours.sessions.values()} == {8}


def test_a_stamp_that_the_other_copy_has_joined_since_its_holdings_keeps_its_age():
    now, first, second = stamp_of(3, 0), piece(1, 2, stamp_of(1, 5)), piece(1, 4, stamp_of(2, 5))
    ours, theirs, attempt = table_of([first], now), table_of([second], now), begun()
    for table in ours, theirs:
        table.meet({1: (40, 0), 2: (20, 0)})
    attempt.compared(catch_up.holdings(theirs, True, attempt.compare(0, ours)), ours)
    theirs.merge(first)  # from a write
    attempt.take(catch_up.filled(theirs, attempt.next_step(0, ours, 0.0)), ours)
    assert ours.age_s(ours.get(first.session).touched) == 15
