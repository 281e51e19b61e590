"""Something else deletes, moves, replaces or cuts a data folder's files. What is confirmed, a restart reads."""

import asyncio
import os
import shutil
import sqlite3
import tarfile
import time
from contextlib import closing

import pytest
from folders import RECORD, everything, files_bytes, opened, piece, reopened, swept, synced, take

from draftcell.errors import UserError
from draftcell.storage import format1
from draftcell.storage.damaged import delete_set_aside, set_aside
from draftcell.storage.entries import FILE_NAME, EntryFile
from draftcell.storage.files import lock
from draftcell.storage.watch import SHM, WAL

FINISHED = [piece(number, prompt=f"<prompt {number}>".ljust(10_000)) for number in range(60)]
RUNNING = [piece(number, stop=5) for number in range(100, 130)]
LATER = [piece(number, prompt=f"<prompt {number}>".ljust(10_000)) for number in range(200, 260)]


def by_id(*groups):
    return {each.session: each for group in groups for each in group}


async def write(copy, pieces):
    for each in pieces:
        take(copy, each)
        await synced(copy)


async def begin(folder, copy):
    copy.record, copy.whole = RECORD, True
    await write(copy, FINISHED + RUNNING)
    assert list(folder.path.glob("sessions-*"))


def as_a_kill_leaves(path, name="killed"):
    return shutil.copytree(path, path.with_name(name))


def started(path):
    async def start():
        async with opened(path) as (folder, copy):
            return everything(copy), copy.whole, folder.damage

    return asyncio.run(start())


def deleting(*patterns):
    return lambda path: [file.unlink() for pattern in patterns for file in list(path.glob(pattern))]


def swap_for_an_old_copy(path):
    path.rename(path.with_name("moved"))
    path.with_name("backup").rename(path)


def restore_each_file(path):
    for file in list(path.with_name("backup").iterdir()):
        file.replace(path / file.name)


DISTURBANCES = {
    "every file": deleting("*"),
    "the main file": deleting(FILE_NAME),
    "the log": deleting(WAL),
    "the log and its index": deleting(WAL, SHM),
    "the segments": deleting("sessions-*"),
    "the folder": shutil.rmtree,
    "an old folder": swap_for_an_old_copy,
    "old files": restore_each_file,
    "only touched": lambda path: [os.utime(file, (1, 1)) for file in path.iterdir()],
}


@pytest.mark.parametrize("disturb", DISTURBANCES.values(), ids=DISTURBANCES)
@pytest.mark.parametrize("then", ["a write", "nothing"])
def test_files_that_are_gone_are_written_again_whole(tmp_path, disturb, then):
    path, first = tmp_path / "data", [piece(150, stop=1)] if then == "a write" else []

    async def run():
        async with opened(path) as (folder, copy):
            await write(copy, RUNNING[:1])
            as_a_kill_leaves(path, "backup")
            await begin(folder, copy)
            disturb(path)
            await write(copy, first)
            if not first:
                await swept(folder)
                async with asyncio.timeout(20):
                    while folder.written_again_at < 0:
                        await asyncio.sleep(0.01)
            as_a_kill_leaves(path, "at once")
            with pytest.raises(UserError, match="another server is using"):
                lock(path)
            await write(copy, LATER)
            assert everything(copy) == by_id(FINISHED, RUNNING, first, LATER)
            as_a_kill_leaves(path)

    asyncio.run(run())
    assert started(tmp_path / "at once") == (by_id(FINISHED, RUNNING, first), True, "")
    for each in (tmp_path / "killed", path):
        assert started(each) == (by_id(FINISHED, RUNNING, first, LATER), True, "")


def test_files_that_are_deleted_again_and_again_lose_no_write(tmp_path):
    path = tmp_path / "data"

    def keep_deleting():
        for number in range(150):
            shutil.rmtree(path, ignore_errors=True)
            time.sleep(number % 15 / 1000)

    async def run():
        async with opened(path) as (folder, copy):
            await begin(folder, copy)
            await asyncio.gather(asyncio.to_thread(keep_deleting), write(copy, LATER[1:]))
            await write(copy, LATER[:1])
            as_a_kill_leaves(path)

    asyncio.run(run())
    assert started(tmp_path / "killed") == (by_id(FINISHED, RUNNING, LATER), True, "")


def test_a_copy_that_is_deleted_before_it_is_checked_is_made_again(tmp_path, monkeypatch):
    path, copy_to = tmp_path / "data", EntryFile.copy

    def copy_and_lose_it(file, to, last):
        monkeypatch.undo()
        copy_to(file, to, last)
        to.unlink()

    async def run():
        restarted = asyncio.Event()
        async with opened(path, restart=restarted.set) as (folder, copy):
            await begin(folder, copy)
            monkeypatch.setattr(EntryFile, "copy", copy_and_lose_it)
            shutil.rmtree(path)
            take(copy, LATER[0])
            while not restarted.is_set() and copy.synced < copy.written:
                await asyncio.sleep(0.01)
            copy.synced = copy.written

    asyncio.run(run())
    assert started(path) == (by_id(FINISHED, RUNNING, LATER[:1]), True, "")


def test_nothing_is_confirmed_while_another_server_has_the_folders_name(tmp_path):
    path = tmp_path / "data"

    async def run():
        async with opened(path) as (folder, copy):
            await begin(folder, copy)
            path.rename(tmp_path / "moved")
            theirs, write_number = lock(path), take(copy, LATER[0])
            async with asyncio.timeout(20):
                while not folder.problem:
                    assert copy.synced < write_number
                    await asyncio.sleep(0.01)
            assert not list(path.iterdir())
            os.close(theirs)

    asyncio.run(run())
    assert reopened(path) == by_id(FINISHED, RUNNING, LATER[:1])


def overwrite_with_old_files(path):
    for name in (FILE_NAME, WAL):
        shutil.copyfile(path.with_name("backup") / name, path / name)


CUTS = {
    "the log": lambda path: os.truncate(path / WAL, 60_000),
    "the log emptied": lambda path: os.truncate(path / WAL, 0),
    "a segment": lambda path: os.truncate(next(path.glob("sessions-*")), 100),
    "overwritten": overwrite_with_old_files,
}


@pytest.mark.parametrize("cut", CUTS.values(), ids=CUTS)
def test_files_that_lose_their_contents_confirm_nothing_and_what_memory_holds_is_kept(tmp_path, cut):
    path = tmp_path / "data"

    async def run():
        restarted = asyncio.Event()
        async with opened(path, restart=restarted.set) as (folder, copy):
            folder.in_memory = lambda: {0: copy.remnant()}
            await write(copy, RUNNING[:1])
            as_a_kill_leaves(path, "backup")
            await begin(folder, copy)
            cut(path)
            write_number = take(copy, piece(150, stop=1))
            await asyncio.wait_for(restarted.wait(), 20)
            assert copy.synced < write_number
            copy.synced = copy.written

    asyncio.run(run())
    sessions, whole, damage = started(path)
    assert sessions.items() >= by_id(RUNNING).items()
    assert not whole and "its files were moved to corrupt-" in damage


@pytest.fixture
def killed(tmp_path):
    async def run():
        async with opened(tmp_path / "data") as (folder, copy):
            await begin(folder, copy)
            return as_a_kill_leaves(folder.path)

    return asyncio.run(run())


LOSSES = {
    "no log": deleting(WAL),
    "no log or index": deleting(WAL, SHM),
    "a short log": lambda path: os.truncate(path / WAL, 60_000),
    "a log without its last write": lambda path: os.truncate(path / WAL, (path / WAL).stat().st_size - 100),
    "no main file": deleting(FILE_NAME),
    "an empty main file": lambda path: os.truncate(path / FILE_NAME, 0),
    "only segments": deleting(f"{FILE_NAME}*", "last-write"),
    "only the last write's name": deleting(f"{FILE_NAME}*", "sessions-*"),
}


@pytest.mark.parametrize("lose", LOSSES.values(), ids=LOSSES)
def test_a_start_reports_lost_writes_and_deletes_what_is_left_of_none(killed, lose):
    lose(killed)
    left = [file.read_bytes() for pattern in ("sessions-*", WAL) for file in killed.glob(pattern)]
    _, whole, damage = started(killed)
    assert damage and not whole
    kept = files_bytes(killed)
    assert all(content in kept for content in left)


@pytest.mark.parametrize("content", [None, b"", b"damaged" * 4])
def test_the_name_of_the_last_write_is_not_needed(killed, content):
    (killed / "last-write").unlink() if content is None else (killed / "last-write").write_bytes(content)
    assert started(killed) == (by_id(FINISHED, RUNNING), True, "")


def test_an_upgrade_that_the_disk_has_no_room_to_finish_keeps_the_old_file(tmp_path, monkeypatch, request):
    with tarfile.open(request.path.parent.parent / "released/format1.tar.gz") as archive:
        archive.extractall(tmp_path / "old", filter="data")
    folder = min((tmp_path / "old").rglob(FILE_NAME)).parent
    expected, convert = reopened(as_a_kill_leaves(folder)), format1._convert
    readers = []

    def no_room(file):
        raise sqlite3.OperationalError("database or disk is full")

    def convert_and_fill_the_disk(*arguments):
        convert(*arguments)
        monkeypatch.setattr(EntryFile, "checkpoint", no_room)
        readers.append(sqlite3.connect(folder / "corrupt-upgrade" / FILE_NAME))  # so closing cannot empty the log
        readers[0].execute("SELECT * FROM segments").fetchall()

    with monkeypatch.context() as monkeypatch, pytest.raises(UserError, match="disk is full"):
        monkeypatch.setattr(format1, "_convert", convert_and_fill_the_disk)
        reopened(folder)
    with closing(readers[0]):
        assert expected and reopened(folder) == expected


def test_a_date_that_is_put_back_deletes_nothing_that_was_set_aside(tmp_path):
    aside = set_aside(tmp_path, [])
    os.utime(aside, (time.time() + 86_400,) * 2)
    delete_set_aside(tmp_path, 900)
    assert aside.stat().st_mtime <= time.time()
    os.utime(aside, (time.time() + 86_400,) * 2)
    delete_set_aside(tmp_path, 0)
    assert not aside.exists()
