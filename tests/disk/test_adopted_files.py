"""A start reads the kernel's cache, so it may adopt bytes that the last process never got onto the disk."""

import asyncio
import errno
import os
import shutil
from collections import defaultdict
from pathlib import Path

import pytest
from folders import RECORD, by_id, everything, fill, flip, opened, piece, synced, take, used

from draftcell.disk.waiting_disk import WaitingDisk
from draftcell.lab.sim.world import World
from draftcell.ports import Stored
from draftcell.replication.session_log import SessionLog


class Cache:
    """Keeps what a power cut would leave of each file. As on Linux, a sync that fails forgets what was dirty."""

    def __init__(self, monkeypatch):
        self.failing = None  # "write" or "sync": what then fails for the archive's files
        self.synced = set()
        self._on_disk, self._dirty = defaultdict(bytearray), defaultdict(list)
        self._pwrite = os.pwrite
        monkeypatch.setattr(os, "pwrite", self._write)
        monkeypatch.setattr(os, "fsync", self._sync)
        monkeypatch.setattr(os, "fdatasync", self._sync)

    def _write(self, descriptor, data, place):
        path = Path(f"/proc/self/fd/{descriptor}").readlink()
        if self.failing == "write" and path.name.startswith("index-"):
            raise OSError(errno.ENOSPC, "No space left on device")
        self._dirty[path].append((place, bytes(data)))
        return self._pwrite(descriptor, data, place)

    def _sync(self, descriptor):
        path = Path(f"/proc/self/fd/{descriptor}").readlink()
        dirty, on_disk = self._dirty.pop(path, []), self._on_disk[path]
        if self.failing == "sync" and path.name.startswith("sessions-"):
            raise OSError(errno.EIO, "Input/output error")
        for place, data in dirty:
            on_disk.extend(bytes(max(place - len(on_disk), 0)))
            on_disk[place : place + len(data)] = data
        self.synced.add(path)

    def cut_power(self, folder):
        for path in folder.glob("cell-0/*.cell-0"):
            path.write_bytes(self._on_disk[path][: path.stat().st_size])


@pytest.fixture
def cache(monkeypatch):
    return Cache(monkeypatch)


def start(path):
    disk = WaitingDisk(path)
    return disk, SessionLog(0, disk, World(0), disk.load().get(0, Stored([])), 900)


@pytest.mark.parametrize("failing", ["write", "sync"])
def test_what_a_failed_compaction_left_is_synced_before_the_log_is_deleted(tmp_path, cache, failing):
    replies = [piece(number) for number in range(5)]
    disk, copy = start(tmp_path)
    copy.record, copy.whole = RECORD, True
    take(copy, *replies[:2])
    copy.erase(set())  # a compaction, which archives them
    disk.finish()
    take(copy, *replies[2:])
    disk.finish()
    cache.failing = failing
    copy.erase(set())
    with pytest.raises(OSError, match=r"No space|Input/output"):
        disk.finish()
    cache.failing = None
    log = max(tmp_path.glob("cell-0/log-*"), key=lambda path: len(used(path)))
    flip(log, 10)  # so the start takes every frame of every file, as after an erasure on a full disk

    disk, copy = start(tmp_path)
    copy.erase(set())
    disk.finish()
    assert not log.exists()
    cache.cut_power(tmp_path)
    assert everything(start(tmp_path)[1]) == by_id(replies)


def test_a_folder_that_was_put_back_from_a_backup_is_synced_before_its_first_write_counts(tmp_path, cache):
    async def first_write(path):
        async with opened(path) as (_, copy):
            take(copy, piece(100))
            await synced(copy)

    fill(tmp_path / "old", [piece(number) for number in range(3)])
    disk, copy = start(tmp_path / "old")
    copy.erase(set())
    disk.finish()
    (tmp_path / "old" / "erasures").write_bytes(b"saved")
    cache.synced.clear()
    restored = shutil.copytree(tmp_path / "old", tmp_path / "restored")
    found = {path for path in restored.rglob("*") if path.name != "last-write"}
    assert any(path.name.startswith("sessions-") for path in found)
    asyncio.run(first_write(restored))
    assert {path for path in (*found, restored, tmp_path) if path.exists()} <= cache.synced
