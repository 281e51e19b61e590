"""Seeded properties of the merge and of the log on disk."""

import random
from array import array

import msgspec
import pytest
from msgspec.structs import replace

from draftcell.errors import BrokenPromiseError
from draftcell.lab.sim.disk import Folder
from draftcell.lab.sim.world import World
from draftcell.protocol.peer import Head, Member, Piece, Record
from draftcell.protocol.phone import Finish, Request
from draftcell.replication import session_log as copies
from draftcell.replication.session_log import SessionLog
from draftcell.sessions.table import Table

LENGTH = 20
HEAD = Head("phone", Request("Which platform?", 1, LENGTH))
SEEDS = range(20)


def piece(number, start, stop, touched):
    """Part of the one true reply of this session."""
    tokens = array("I", range(100 * number + start, 100 * number + stop)).tobytes()
    finish = Finish.LENGTH if stop == LENGTH else Finish.NOT_YET
    return Piece(bytes([number + 1]) * 12, touched, start, tokens, finish, None if start else HEAD)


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
    assert table.sessions == table_of([piece(0, 0, length or 5, 1)]).sessions


def test_a_piece_of_an_unknown_session_needs_its_head():
    table = Table()
    assert not table.merge(piece(0, 2, 5, 1))
    assert not table.sessions


def test_copies_that_contradict_each_other_are_an_error():
    other = piece(1, 0, 9, 1)
    other.session = piece(0, 0, 0, 0).session
    with pytest.raises(BrokenPromiseError):
        table_of([piece(0, 0, 5, 1), other])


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
    table.expire(3)
    table.expire(1)
    assert (table.mark, [session.touched for session in table.sessions.values()]) == (3, [3, 4])


@pytest.mark.parametrize("seed", SEEDS)
def test_a_copy_reads_back_as_it_was_synced_through_folds_and_expiry(seed, monkeypatch):
    monkeypatch.setattr(copies, "FOLD_EVERY_ENTRIES", 7)
    monkeypatch.setattr(copies, "FOLD_AT_BYTES", 400)
    rng, world = random.Random(seed), World(seed)
    folder = Folder(world, 0.001)
    copy, opened = SessionLog(0, folder, world, []), set()
    for step in range(200):
        table, number = copy.table, step // 10 + rng.randrange(8)
        table.clock += rng.random() < 0.3
        table.expire(table.clock - 10)
        copy.record, copy.whole = Record(step // 50, step, Member("a", 1), ()), step > 20
        session = table.sessions.get(piece(number, 0, 0, 0).session)
        if session is None and number in opened:
            continue  # it has expired
        opened.add(number)
        start = len(session.tokens) if session else 0
        table.merge(news := piece(number, start, min(start + rng.randrange(5), LENGTH), table.clock))
        written = copy.save([news])
        assert copy.synced < written
        world.run_to(world.now + 1)
        assert copy.synced == written
        loaded = SessionLog(0, folder, world, folder.load()[0])
        assert (vars(loaded.table), loaded.record, loaded.whole) == (vars(table), copy.record, copy.whole)
        copy = rng.choice([loaded, copy, copy])


def test_a_discarded_copy_keeps_its_epoch_and_is_no_longer_whole():
    world = World(1)
    folder = Folder(world, 0.001)
    copy = SessionLog(0, folder, world, [])
    copy.record, copy.whole = Record(7, 9, Member("a", 1), ()), True
    copy.table.merge(news := piece(0, 0, 5, 0))
    copy.save([news])
    copy.discard()
    world.run_to(world.now + 1)
    loaded = SessionLog(0, folder, world, folder.load()[0])
    assert (loaded.table.sessions, loaded.whole, loaded.record.epoch) == ({}, False, 7)


def test_a_busy_sessions_prompt_is_not_written_again_at_every_fold(monkeypatch):
    monkeypatch.setattr(copies, "FOLD_EVERY_ENTRIES", 2)
    world, written = World(1), []
    folder = Folder(world, 0.001)
    fold = folder.fold
    folder.fold = lambda cell, cold, hot, *rest: (written.append(cold + hot), fold(cell, cold, hot, *rest))
    copy = SessionLog(0, folder, world, [])
    copy.record = Record(1, 1, Member("a", 1), ())
    for start in range(8):
        copy.table.merge(news := piece(0, start, start + 1, 0))
        copy.save([news])
    world.run_to(world.now + 1)
    head = msgspec.msgpack.encode(piece(0, 0, 1, 0).head)
    assert [head in entry for entry in written] == [True, False, False, False]
    assert vars(SessionLog(0, folder, world, folder.load()[0]).table) == vars(copy.table)


def test_long_prompts_are_folded_a_little_at_a_time():
    world, sizes = World(1), []
    folder = Folder(world, 0.001)
    fold = folder.fold
    folder.fold = lambda cell, cold, hot, *rest: (sizes.append(len(cold + hot)), fold(cell, cold, hot, *rest))
    copy = SessionLog(0, folder, world, [])
    copy.record = Record(1, 1, Member("a", 1), ())
    for number in range(copies.FOLD_EVERY_ENTRIES):
        news = piece(number, 0, 1, 0)
        news.head = replace(news.head, request=replace(news.head.request, prompt="x" * 16_000))
        copy.table.merge(news)
        copy.save([news])
    assert sizes and max(sizes) < 1.1 * copies.FOLD_AT_BYTES
