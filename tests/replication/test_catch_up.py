"""Two random copies are brought into agreement, in steps of bounded size."""

import random
from array import array

import pytest

from draftcell.protocol.peer import Compare, Filled, Head, Holdings, Piece, encode
from draftcell.protocol.phone import Finish, Request
from draftcell.replication import catch_up
from draftcell.replication.catch_up import CatchUp
from draftcell.sessions.disputes import Disputes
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
    return table.listing(table.sums())


def begun(gives=True, disputes=None):
    return CatchUp((0, 1, 1), gives, "s1", disputes or Disputes((0, 0), lambda *found: pytest.fail(str(found))))


def exchange(ours, theirs, gives=True, steps=10_000, bytes_s=1e9, disputes=None, their_epoch=0):
    """Returns the size of each message."""
    attempt, sizes, now = begun(gives, disputes), [], 0.0
    step = attempt.compare(0, ours)
    while step is not None and len(sizes) < steps:
        if isinstance(step, Compare):
            answer = catch_up.holdings(theirs, True, their_epoch, step)
            sizes += [len(encode(step)), len(encode(answer))]
            attempt.compared(answer, ours)
        else:
            refused = [each for each in step.pieces if not theirs.merge(each)]
            assert all(map(theirs.contradicts, refused))
            answer = catch_up.wanted_pieces(theirs, step)
            assert attempt.take(Filled(0, 1, 1, answer, [each.session for each in refused]), ours)[1]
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
    table, attempt = table_of([piece(1, 5, touched=1)]), begun()
    differing = list(attempt.compare(0, table).sums)
    table.merge(news := piece(1, 8, touched, start=5))
    attempt.adopted([news] if touched < CLOCK else [])
    attempt.compared(Holdings(0, 1, 1, False, 0, 0, differing, {}, False, {}), table)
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
@pytest.mark.parametrize(
    ("inherited", "their_epoch", "kept"),
    [(True, 1, "ours"), (True, 9, "ours"), (False, 9, "theirs"), (False, 5, "theirs"), (False, 1, "both")],
)
def test_replies_that_differ_are_never_joined(
    inherited, their_epoch, kept, our_text, their_text, our_second, their_second, page_sessions, monkeypatch
):
    monkeypatch.setattr(catch_up, "PAGE_SESSIONS", page_sessions)
    ours, theirs, told = table_of([reply(our_text, our_second)]), table_of([reply(their_text, their_second)]), []
    disputes = Disputes((5, 0), lambda session, other: told.append(other))
    if inherited:
        disputes.inherit()
    sizes = exchange(ours, theirs, steps=100, disputes=disputes, their_epoch=their_epoch)
    texts = [table.get((1).to_bytes(12)).tokens.tolist() for table in (ours, theirs)]
    assert texts == {"ours": [our_text] * 2, "theirs": [their_text] * 2, "both": [our_text, their_text]}[kept]
    assert "s1" in told[0]
    assert len(sizes) < 100
    assert disputes.inherit() == (not inherited)
