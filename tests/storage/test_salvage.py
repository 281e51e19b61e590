"""One bad byte costs its own session, and taking back the others revives nothing."""

import asyncio
import errno
import sqlite3
from contextlib import closing

import pytest
from folders import RECORD, everything, fill, no_restart, opened, piece, reopened, synced, take

from draftcell.errors import UserError
from draftcell.net.clock import RealClock
from draftcell.ports import Stored
from draftcell.replication.session_log import SessionLog
from draftcell.sessions import lines
from draftcell.sessions.table import owner
from draftcell.storage import salvage
from draftcell.storage.contents import Contents
from draftcell.storage.damaged import last_set_aside, set_aside
from draftcell.storage.entries import FILE_NAME, CorruptError
from draftcell.storage.folder import DataFolder
from draftcell.storage.full_folder import FullFolder

PIECES = [piece(n, touched=n // 100 * 60, phone=f"rider {n % 2}", prompt=f"<{n}>".ljust(3000)) for n in range(300)]
SOUND = {each.session: each for each in PIECES[1:]}


@pytest.fixture
def path(tmp_path):
    fill(tmp_path, PIECES)
    return tmp_path


def spoil(path):
    (segment,) = path.glob("sessions-0-0-*")
    segment.write_bytes(segment.read_bytes().replace(b"<0>", b"<O>"))


def change(path, act):
    async def run():
        async with opened(path) as (_, copy):
            act(copy)
            copy.save([])
            return copy

    return asyncio.run(run())


def test_a_bad_byte_costs_one_session_and_keeps_the_copys_fence(path):
    spoil(path)
    assert reopened(path) == SOUND
    copy = change(path, lambda copy: None)
    assert (copy.record, copy.whole) == (RECORD, False)


def test_a_bad_byte_costs_another_cell_nothing(path):
    async def other_cell(*pieces):
        with closing(DataFolder(path, 900, no_restart)) as folder:
            copy = SessionLog(1, folder, RealClock(), folder.load().get(1, Stored([])), 900)
            take(copy, *pieces)
            await synced(copy)
            return everything(copy)

    saved = asyncio.run(other_cell(*PIECES))
    spoil(path)
    assert asyncio.run(other_cell()) == saved
    assert last_set_aside(path)


def test_sessions_that_had_moved_keep_their_new_seconds(path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("draftcell.sessions.table.Table.lift_moved", lambda table, most: [])
        patch.setattr(SessionLog, "_compaction_due", lambda copy: False)
        assert change(path, lambda copy: copy.table.move(60, 1000)).table.archive.moves
    spoil(path)
    assert {each.touched for each in reopened(path).values()} == {0, 1060, 1120}


def found_while_running(path, act):
    """Memory has changed since the files were last written."""

    async def run():
        async with opened(path, restart=lambda: None) as (folder, copy):
            folder.in_memory = lambda: {0: copy.remnant()}
            with pytest.MonkeyPatch.context() as patch:
                patch.setattr(copy, "_compact", lambda *args, **keys: None)
                act(copy)
            spoil(path)
            folder._damaged(CorruptError("a bad byte"))

    asyncio.run(run())


@pytest.mark.parametrize(
    ("act", "left"),
    [
        (lambda copy: copy.erase({owner("rider 1"): 200}), 149),
        (lambda copy: copy.table.expire(120), 100),
        (lambda copy: copy.discard(), 0),
        (lambda copy: lines.begin(copy.table, 8, 1), 299),
    ],
    ids=["erased", "expired", "emptied", "a later line"],
)
def test_what_memory_last_held_decides_what_is_taken_back(path, act, left):
    change(path, lambda copy: copy.in_step(RECORD.epoch, 1))
    found_while_running(path, act)
    assert len(reopened(path)) == left


@pytest.mark.parametrize("writes", [0, 1])
def test_a_start_that_runs_out_of_room_gives_no_copy_and_the_next_takes_back_the_rest(path, monkeypatch, writes):
    commit, room = Contents.commit, iter(range(writes))

    def until_full(contents, changes):
        if next(room, None) is None:
            raise OSError(errno.ENOSPC, "No space left on device")
        commit(contents, changes)

    spoil(path)
    with monkeypatch.context() as patch:
        patch.setattr(salvage, "SAVED_AT_ONCE", 50)
        patch.setattr(Contents, "commit", until_full)
        with pytest.raises(UserError, match="No space left"):
            reopened(path)
    with pytest.raises(UserError, match="sound sessions are still in corrupt-"):
        FullFolder(path, 900, no_restart)
    assert reopened(path) == SOUND


def test_a_copy_that_lost_the_entry_of_a_line_does_not_seem_to_have_run_on(path):
    known = change(path, lambda copy: lines.begin(copy.table, RECORD.epoch, 123456789)).table
    known.clock = change(path, lambda copy: setattr(copy.table, "clock", 150)).table.clock
    main = path / FILE_NAME
    with closing(sqlite3.connect(main)) as db:
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    main.write_bytes(main.read_bytes().replace(b"123456789", b"123456780"))
    left = change(path, lambda copy: None).table
    assert left.clock == 150 and not left.lines.keys() & known.lines.keys()
    assert lines.behind(known, left, serving=known) is None


def test_a_move_that_only_memory_knew_of_is_made_as_the_sessions_are_taken_back(path):
    change(path, lambda copy: lines.join(copy.table, {"7.1": 60}))
    found_while_running(path, lambda copy: lines.carry(copy.table, lines.Summary({"7.1": 1060}, 0, {}), copy.erase))
    assert {each.touched for each in reopened(path).values()} == {0, 1060, 1120}


def test_a_crash_while_the_files_are_set_aside_loses_nothing(path):
    spoil(path)
    set_aside(path, [path / FILE_NAME])
    assert reopened(path) == SOUND


def test_sessions_that_are_later_than_what_is_left_of_the_log_keep_their_age(path, monkeypatch):
    spoil(path)
    read = salvage.sound_entries
    monkeypatch.setattr(salvage, "sound_entries", lambda db: {0: read(db)[0][:1]})
    left = reopened(path).values()
    assert all(each in PIECES for each in left) and max(each.touched for each in left) == 60
    later_line = lines.Summary({"9.1": 30}, 62, {})
    assert lines.behind(later_line, change(path, lambda copy: None).table, serving=later_line) is None
    gave_it_up = lines.Summary({"1008.1": 30}, 62, {})
    assert lines.behind(gave_it_up, change(path, lambda copy: None).table, serving=gave_it_up)


def test_a_cell_with_as_many_lines_as_are_kept_takes_its_sessions_back(path):
    change(path, lambda copy: [lines.begin(copy.table, epoch, 1) for epoch in range(lines.MOST_LINES + 2)])
    spoil(path)
    assert reopened(path) == SOUND


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a server answers nobody until it has taken all back")
def test_a_start_does_not_wait_for_every_sound_session_to_be_written(path):
    spoil(path)

    async def written():
        with closing(DataFolder(path, 900, no_restart)):
            return sum(each.stat().st_size for each in path.glob("sessions-*"))

    assert asyncio.run(written()) < sum(each.stat().st_size for each in last_set_aside(path).glob("sessions-*")) / 2
