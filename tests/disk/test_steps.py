"""A kill or an error at any call to the system, in a write or in the conversion of an old folder, loses nothing."""

import asyncio
import errno
import os
import shutil
import sqlite3
import tarfile
import threading
from contextlib import closing, contextmanager, suppress
from itertools import count
from pathlib import Path

import pytest
from folders import everything, expire, files_bytes, flip, opened, piece, swept, synced, take

from draftcell.disk import conversion, layout
from draftcell.disk.waiting_disk import WaitingDisk
from draftcell.errors import UserError
from draftcell.lab.sim.world import World
from draftcell.ports import Stored
from draftcell.replication.session_log import SessionLog


@contextmanager
def before_each_step(act):
    def hooked(call):
        def run(*arguments, **keys):
            with one_at_a_time:  # a write syncs in several threads, and a kill stops them all
                if not acting:
                    acting.append(True)
                    try:
                        act()
                    finally:
                        acting.clear()
                return call(*arguments, **keys)

        return run

    acting, one_at_a_time = [], threading.RLock()
    with pytest.MonkeyPatch.context() as patch:
        for name in {"pwrite", "write", "ftruncate", "fsync", "fdatasync", "unlink", "replace"} & set(dir(os)):
            patch.setattr(os, name, hooked(getattr(os, name)))
        yield


def copy_in(disk):
    return SessionLog(0, disk, World(0), disk.load().get(0, Stored([])), 150)


def convert(path):
    async def run():
        conversion.convert(path, 900)

    asyncio.run(run())


def held(path):
    return everything(copy := copy_in(WaitingDisk(path))), copy.whole


def change(copy, step):
    """Sessions are archived, archived again in another file, and expired."""
    expire(copy, 7 * step - 20)
    take(copy, *(piece(2 * step + n, stop=20 - n % 2, touched=7 * step, prefix=("<block>",)) for n in range(5)))


def test_a_kill_leaves_a_whole_copy_with_all_of_a_write_or_none(tmp_path):
    (path := tmp_path / "data").mkdir()
    copy, numbers, kills = copy_in(disk := WaitingDisk(path)), count(), []
    copy.whole = True
    copy.save([])
    disk.finish()
    for step in range(8):
        before = everything(copy)
        change(copy, step)
        with before_each_step(lambda: kills.append(shutil.copytree(path, tmp_path / str(next(numbers))))):
            disk.finish()
        while kills:
            assert held(kills.pop()) in [(before, True), (everything(copy), True)]
    assert next(numbers) > 50


def test_a_write_that_archives_syncs_its_segment_its_index_and_the_folder_side_by_side(tmp_path, monkeypatch):
    """The log's sync makes them count, so it must come after all three, and not at all if one fails."""
    copy = copy_in(disk := WaitingDisk(tmp_path))
    copy.whole = True
    copy.save([])
    disk.finish()
    together, synced_names = threading.Barrier(3, timeout=20), []

    def sync(descriptor):
        name = Path(f"/proc/self/fd/{descriptor}").readlink().name.split("-")[0]
        if name != "log":
            together.wait()
        synced_names.append(name)
        if name == "index":
            raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(os, "fsync", sync)
    monkeypatch.setattr(os, "fdatasync", sync)
    copy.archive_unseen([piece(1)])
    with pytest.raises(OSError, match="Input/output error"):
        disk.finish()
    assert sorted(synced_names) == ["cell", "index", "sessions"]


def test_a_write_that_fails_at_each_step_in_turn_is_finished_in_the_end(tmp_path, monkeypatch):
    monkeypatch.setattr("draftcell.disk.cell_queue.RETRY_EVERY_S", 0)

    async def run():
        async with opened(tmp_path, 150) as (folder, copy):
            copy.whole = True
            for step in range(8):
                fails = (not left for steps in count() for left in reversed(range(steps)))

                def fail(fails=fails):
                    if next(fails):
                        raise OSError(errno.EIO, "Input/output error")

                with before_each_step(fail):
                    change(copy, step)
                    await synced(copy)
            await swept(folder)
            return everything(copy)

    assert (asyncio.run(run()), True) == held(tmp_path)
    assert b"<prompt 0>" not in files_bytes(tmp_path)


@pytest.fixture(params=["format1", "format2"])
def old(tmp_path, request):
    with tarfile.open(request.path.parent.parent / f"released/{request.param}.tar.gz") as archive:
        archive.extractall(tmp_path / "old", filter="data")
    folder = min((tmp_path / "old").rglob(layout.SQLITE)).parent
    convert(converted := shutil.copytree(folder, tmp_path / "converted"))
    assert all(held(converted))
    return folder, held(converted)


def test_a_conversion_that_runs_out_of_room_at_any_step_is_finished_by_the_next_start(tmp_path, old):
    for room in count():
        path, steps = shutil.copytree(old[0], tmp_path / str(room)), count(-room)

        def fill_up(steps=steps):
            if next(steps) >= 0:
                raise OSError(errno.ENOSPC, "No space left on device")

        with before_each_step(fill_up), suppress(OSError, UserError):
            convert(path)
            break
        convert(path)
        assert (held(path), layout.old_files(path), list(path.glob("corrupt-*"))) == (old[1], [], [])
    assert room > 10


def test_a_bad_bit_in_the_header_of_an_old_folder_costs_no_session(tmp_path, old):
    with closing(sqlite3.connect(old[0] / layout.SQLITE)) as db:  # or else SQLite's log has another copy of it
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    for place in range(100):
        flip((path := shutil.copytree(old[0], tmp_path / str(place))) / layout.SQLITE, place, place % 8)
        convert(path)
        assert held(path)[0] == old[1][0], place
