"""Something else deletes, moves, replaces or cuts a data folder's files. What is confirmed, a restart reads."""

import asyncio
import os
import shutil
import signal
import time

import pytest
from folders import (
    RECORD,
    as_a_kill_leaves,
    by_id,
    everything,
    expire,
    file_of,
    flip,
    opened,
    pause,
    piece,
    reopened,
    started,
    swept,
    synced,
    take,
    used,
)

from draftcell.disk.aside import delete_set_aside, set_aside
from draftcell.disk.files import lock
from draftcell.disk.open_file import CorruptError, OpenFile
from draftcell.errors import UserError
from draftcell.sessions.erasures import Erasures, owner

FINISHED = [piece(number, prompt=f"<prompt {number}>".ljust(10_000)) for number in range(60)]
RUNNING = [piece(number, stop=5) for number in range(100, 130)]
LATER = [piece(number, prompt=f"<prompt {number}>".ljust(10_000)) for number in range(200, 260)]


async def write(copy, pieces):
    for each in pieces:
        take(copy, each)
        await synced(copy)


async def begin(folder, copy):
    copy.record, copy.whole = RECORD, True
    await write(copy, FINISHED + RUNNING)
    assert list(folder.path.glob("*/sessions-*"))


def deleting(*patterns):
    return lambda path: [file.unlink() for pattern in patterns for file in list(path.rglob(pattern)) if file.is_file()]


def swap_for_an_old_copy(path):
    path.rename(path.with_name("moved"))
    path.with_name("backup").rename(path)


def restoring(move):
    def restore(path):
        for file in list(filter(os.path.isfile, path.with_name("backup").rglob("*"))):
            move(file, path / file.relative_to(path.with_name("backup")))

    return restore


DISTURBANCES = {
    "every file": deleting("*"),
    "the log": deleting("log-*"),
    "the segments": deleting("sessions-*"),
    "the folder": shutil.rmtree,
    "the cell's folder": lambda path: shutil.rmtree(path / "cell-0"),
    "an old folder": swap_for_an_old_copy,
    "old files": restoring(os.replace),
    "only touched": lambda path: [os.utime(file, (1, 1)) for file in path.rglob("*")],
    "the indexes": deleting("index-*"),
    "an index cut": lambda path: os.truncate(file_of(path, "index"), 100),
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


def test_a_copy_that_is_deleted_while_it_is_made_is_made_again(tmp_path, monkeypatch):
    path, read = tmp_path / "data", OpenFile.read

    def lose_the_copy(*asked):
        monkeypatch.undo()
        shutil.rmtree(path)
        return read(*asked)

    async def run():
        async with opened(path) as (folder, copy):
            await begin(folder, copy)
            shutil.rmtree(path)
            monkeypatch.setattr(OpenFile, "read", lose_the_copy)
            await write(copy, LATER[:1])
            assert folder.written_again_at > 0 and OpenFile.read is read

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


CUTS = {
    "emptied": lambda file: os.truncate(file, 0),
    "halved": lambda file: os.truncate(file, len(used(file)) // 2),
    "zeroed": lambda file: file.write_bytes(bytes(file.stat().st_size)),
    "its front": lambda file: flip(file, 0),
    "its middle": lambda file: flip(file, len(used(file)) // 2),
    "its end": lambda file: flip(file, len(used(file)) - 1),
}


def restarts(path, disturb):
    """The disturbance ends this life of the server, with no later write confirmed and its memory saved."""

    async def run():
        restarted = asyncio.Event()
        async with opened(path, restart=restarted.set) as (folder, copy):
            folder.in_memory = lambda cell: copy.remnant()
            await write(copy, RUNNING[:1])
            as_a_kill_leaves(path, "backup")
            await begin(folder, copy)
            await asyncio.sleep(0.02)  # a file's time may be that coarse
            confirmed = copy.synced
            disturb(folder, copy)
            await asyncio.wait_for(restarted.wait(), 20)
            assert copy.synced == confirmed
            copy.synced = copy.written

    asyncio.run(run())
    sessions, whole, damage = started(path)
    assert by_id(RUNNING).items() <= sessions.items() <= by_id(RUNNING, FINISHED, LATER).items()
    assert damage and not whole


@pytest.mark.parametrize("cut", CUTS.values(), ids=CUTS)
@pytest.mark.parametrize("kind", ["log", "sessions"])
@pytest.mark.parametrize("writer", [signal.SIGCONT, signal.SIGKILL], ids=["goes on", "dies"])
def test_a_file_that_loses_its_contents_confirms_nothing_and_what_memory_holds_is_kept(tmp_path, cut, kind, writer):
    def during_a_write(folder, copy):
        pause(folder._writer.process)
        take(copy, LATER[0])
        cut(file_of(folder.path, kind))
        folder._writer.process.send_signal(writer)

    restarts(tmp_path / "data", during_a_write)


@pytest.mark.parametrize("how", ["erased", "expired", "emptied"])
def test_what_only_memory_knew_to_be_gone_does_not_come_back_from_the_damaged_files(tmp_path, how):
    path, erasures = tmp_path / "data", Erasures(owner(FINISHED[0].head.phone) + bytes(8) if how == "erased" else b"")

    async def run():
        restarted = asyncio.Event()
        async with opened(path, restart=restarted.set) as (folder, copy):
            folder.in_memory = lambda cell: copy.remnant()
            await begin(folder, copy)
            os.truncate(file_of(path, "log"), 0)
            copy.table.erasures = erasures
            if how == "erased":
                copy.erase({owner(FINISHED[0].head.phone)})
            else:
                expire(copy, 1000) if how == "expired" else copy.discard()
            folder.sweep(900, lambda: None)
            await asyncio.wait_for(restarted.wait(), 20)
            copy.synced = copy.written
        async with opened(path, erasures=erasures) as (_, copy):
            assert not everything(copy)

    asyncio.run(run())


def test_so_it_is_while_a_backup_is_copied_over_the_files(tmp_path):
    def overwrite(folder, copy):
        def and_again(cell):
            restoring(shutil.copyfile)(folder.path)
            (folder.path / "cell-0/log-99-00000000").write_bytes(b"of another backup")
            folder.in_memory = lambda cell: copy.remnant()
            return folder.in_memory(cell)

        folder.in_memory = and_again
        restoring(shutil.copyfile)(folder.path)
        take(copy, LATER[0])

    restarts(tmp_path / "data", overwrite)


def test_so_it_is_if_every_file_is_cut_inside_a_read(tmp_path, monkeypatch):
    def search(folder, copy):
        def cut_and_read(*asked):
            monkeypatch.undo()
            for file in folder.path.glob("cell-0/*"):
                os.truncate(file, 0)
            return OpenFile.read(*asked)

        monkeypatch.setattr(OpenFile, "read", cut_and_read)
        with pytest.raises(CorruptError):
            folder.archive(0).find(FINISHED[0].session)

    restarts(tmp_path / "data", search)


def test_so_it_is_after_a_sweep_if_the_time_of_the_log_shows_no_change(tmp_path):
    def hide(folder, copy):
        before = (log := file_of(folder.path, "log")).stat()
        flip(log, 100)
        os.utime(log, ns=(before.st_atime_ns, before.st_mtime_ns))
        folder.sweep(900, lambda: None)

    restarts(tmp_path / "data", hide)


def test_a_date_that_is_put_back_deletes_nothing_that_was_set_aside(tmp_path):
    aside = set_aside(tmp_path, [], "replaced")
    os.utime(aside, (time.time() + 86_400,) * 2)
    delete_set_aside(tmp_path, 900)
    assert aside.stat().st_mtime <= time.time()
    os.utime(aside, (time.time() + 86_400,) * 2)
    delete_set_aside(tmp_path, 0)
    assert not aside.exists()
