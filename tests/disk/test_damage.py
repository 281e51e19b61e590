"""A start takes every sound frame. Damage costs only the sessions that it hit, and the copy is then an old disk."""

import asyncio
import errno
import logging
import os
import shutil
from contextlib import closing

import pytest
from folders import (
    RECORD,
    as_a_kill_leaves,
    by_id,
    everything,
    file_of,
    files_bytes,
    fill,
    flip,
    no_restart,
    opened,
    piece,
    reopened,
    started,
    swept,
    synced,
    take,
    used,
)
from msgspec.structs import replace

from draftcell.disk import cell_files, frames
from draftcell.disk.folder import DataFolder
from draftcell.disk.open_file import CorruptError
from draftcell.net.clock import RealClock
from draftcell.ports import Stored
from draftcell.replication.session_log import SessionLog

RESTING = [piece(n, touched=n // 100 * 60, prompt=f"<{n}>".ljust(3000)) for n in range(300)]
RUNNING = [piece(n, stop=5, touched=120) for n in range(300, 320)]
ALL, BUT_THE_FIRST = by_id(RESTING, RUNNING), by_id(RESTING[1:], RUNNING)


@pytest.fixture
def path(tmp_path):
    fill(tmp_path / "data", RESTING + RUNNING)
    once(tmp_path / "data", lambda copy: copy.erase([]))  # this begins a new log, so each session is in one file
    return tmp_path / "data"


def spoil(path, text=b"<0>"):
    """As a disk would, with no trace in the file's time."""
    was = (file := file_of(path, "sessions-0-")).stat()
    flip(file, file.read_bytes().index(text))
    os.utime(file, ns=(was.st_atime_ns, was.st_mtime_ns))


def once(path, act):
    async def run():
        async with opened(path) as (folder, copy):
            act(copy)
            copy.save([])
            await synced(copy)
            await swept(folder)
            return copy

    return asyncio.run(run())


def test_a_bad_bit_costs_one_session_whose_text_goes_and_the_copy_can_be_made_whole_again(path, caplog):
    spoil(path)
    sessions, whole, damage = started(path)
    assert (sessions, whole) == (BUT_THE_FIRST, False) and file_of(path, "sessions-0-").name in damage
    assert [record.levelno for record in caplog.records if damage in record.message] == [logging.ERROR]
    assert once(path, lambda copy: None).record == RECORD
    assert b"=0>" not in files_bytes(path)
    fill(path, RESTING[:1])
    assert started(path) == (ALL, True, "")


def test_a_session_that_the_log_still_has_is_not_lost_with_its_frame_in_the_archive(tmp_path):
    fill(tmp_path, pieces := [replace(each, touched=0) for each in RESTING + RUNNING])  # a log lasts one span
    spoil(tmp_path)
    assert started(tmp_path)[:2] == started(tmp_path)[:2] == (by_id(pieces), False)


def test_a_start_writes_nothing_to_take_the_sound_sessions(path):
    spoil(path)
    before = files_bytes(path)

    async def start():
        with closing(DataFolder(path, 900, no_restart)) as folder:
            assert folder.archive(0).find(RESTING[1].session) == RESTING[1]

    asyncio.run(start())
    assert files_bytes(path) == before


def test_a_bad_bit_costs_another_cell_nothing(path):
    async def other_cell(*pieces):
        with closing(DataFolder(path, 900, no_restart)) as folder:
            copy = SessionLog(1, folder, RealClock(), folder.load().get(1, Stored([])), 900)
            copy.whole |= bool(pieces)
            take(copy, *pieces)
            await synced(copy)
            return everything(copy), copy.whole, bool(folder.damage)

    asyncio.run(other_cell(*RESTING))
    spoil(path)
    assert asyncio.run(other_cell()) == (by_id(RESTING), True, True)


def test_a_bad_bit_in_a_shared_block_costs_the_sessions_of_that_file_that_have_it(tmp_path):
    pieces = [piece(n, touched=n // 100 * 60, prompt=f"{n:3000}", prefix=(f"<block {n % 3}>",)) for n in range(400)]
    fill(tmp_path, pieces)
    spoil(tmp_path, b"<block 1>")
    assert reopened(tmp_path) == by_id(each for each in pieces if each not in pieces[1:100:3])


def test_a_block_that_the_disk_cannot_read_costs_the_sessions_in_it(path, monkeypatch):
    file, read = file_of(path, "sessions-0-"), os.pread

    def failing(descriptor, size, place):
        if os.path.samestat(os.fstat(descriptor), file.stat()) and place < 8192 and place + size > 4096:
            raise OSError(errno.EIO, "Input/output error")
        return read(descriptor, size, place)

    monkeypatch.setattr(os, "pread", failing)
    assert started(path)[:2] == (by_id(RESTING[:1], RESTING[3:], RUNNING), False)


@pytest.mark.parametrize("found_by", ["a search", "a catch-up", "the check"])
def test_damage_that_the_start_did_not_reach_restarts_the_server_without_that_session(path, monkeypatch, found_by):
    monkeypatch.setattr(cell_files, "CHECKED_AT_START_BYTES", 0)
    monkeypatch.setattr("draftcell.disk.folder.CHECK_AFTER_S", 0 if found_by == "the check" else 3600)
    spoil(path)
    os.utime(file_of(path, "sessions-0-"), (1, 1))

    async def run():
        restarted = asyncio.Event()
        async with opened(path, restart=restarted.set) as (_, copy):
            if found_by != "the check":
                with pytest.raises(CorruptError):
                    copy.table.get(RESTING[0].session) if found_by == "a search" else copy.table.touched_in([0])
            await asyncio.wait_for(restarted.wait(), 20)

    asyncio.run(run())
    sessions, whole, damage = started(path)
    assert (sessions, whole) == (BUT_THE_FIRST, False) and "is damaged" in damage


def cut_last_write(path):
    log = file_of(path, "log")
    os.truncate(log, used(log).rindex(frames.EDGE * 2) + 1)


def deleting(*kinds):
    return lambda path: [file.unlink() for kind in kinds for file in list(path.glob(f"cell-0/{kind}*"))]


LOSSES = {
    "no log": deleting("log"),
    "an empty log": lambda path: os.truncate(file_of(path, "log"), 0),
    "a log that ends at a frame": cut_last_write,
    "only segments": deleting("log", "index", "last-write"),
    "only the last write's name": deleting("log", "index", "sessions"),
    "a segment and its index": deleting("sessions-0-", "index-0-"),
}


@pytest.mark.parametrize("lose", LOSSES.values(), ids=LOSSES)
def test_a_start_reports_what_is_missing_and_keeps_all_that_is_left(path, lose):
    lose(path)
    left = files_bytes(path)
    sessions, whole, damage = started(path)
    assert damage and not whole
    assert sessions == {name: each for name, each in ALL.items() if each.head.request.prompt.encode() in left}
    once(path, lambda copy: None)
    assert started(path)[:2] == (sessions, False)


@pytest.mark.parametrize("kind", ["last-write", "index"])
@pytest.mark.parametrize("content", [None, b"", b"damaged" * 4])
def test_files_that_hold_no_session_are_not_needed(path, kind, content):
    file_of(path, kind).unlink() if content is None else file_of(path, kind).write_bytes(content)
    assert started(path) == (ALL, True, "")
    once(path, lambda copy: None)
    assert started(path) == (ALL, True, "")


def test_a_kill_is_not_reported_and_a_torn_last_write_gets_only_a_warning(path, caplog):
    note = file_of(path, "last-write").read_bytes()
    fill(path, [last := piece(999, stop=1, touched=120)])
    torn = as_a_kill_leaves(path)
    assert started(path) == (ALL | by_id([last]), True, "")
    flip(file_of(torn, "log"), used(file_of(torn, "log")).index(b"<prompt 999>"))
    file_of(torn, "last-write").write_bytes(note)  # a write that is torn was never finished
    assert started(torn) == (ALL, False, "")
    assert [record.levelno for record in caplog.records if "took" not in record.message] == [logging.WARNING]


@pytest.mark.parametrize("old", [["sessions"], ["index"], ["sessions", "index"], ["log"]], ids=" and ".join)
def test_a_backup_that_was_copied_slowly_is_whole_only_if_it_has_every_session(path, old):
    backup, later = as_a_kill_leaves(path), [piece(n, touched=120, prompt=f"{n:3000}") for n in range(400, 800)]
    fill(path, later)
    deleting(*old)(path)
    for file in (file for kind in old for file in backup.glob(f"cell-0/{kind}*")):
        shutil.copy(file, path / "cell-0")
    sessions, whole, _ = started(path)
    assert by_id(RESTING[:100], RUNNING).items() <= sessions.items() <= (ALL | by_id(later)).items()
    assert whole == (old == ["index"]) and (sessions == ALL | by_id(later) or not whole)
