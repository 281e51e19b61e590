"""A folder of format 3 is marked as of format 4 before anything that an older release cannot read is written."""

import asyncio
import errno
from pathlib import Path

from disk.test_full_disk import full
from folders import opened, piece, reopened, synced, take

from draftcell.disk import folder, layout


def markers(path):
    return sorted(each.name for each in path.glob("format-*"))


def of_format_3(path):
    async def write():
        async with opened(path) as (_, copy):
            take(copy, piece(1))
            await synced(copy)

    asyncio.run(write())
    (path / layout.MARKER).rename(path / "format-3")


def test_it_is_marked_at_the_first_start_even_on_a_full_disk_and_keeps_its_sessions(tmp_path):
    of_format_3(tmp_path)
    with full():
        assert list(reopened(tmp_path)) == [piece(1).session]
    assert markers(tmp_path) == ["format-4"]


def test_a_disk_that_is_too_full_for_that_is_marked_before_its_first_write(tmp_path, monkeypatch):
    def no_room(path, target):
        raise OSError(errno.ENOSPC, "No space left on device")

    async def run():
        monkeypatch.setattr(Path, "rename", no_room)
        monkeypatch.setattr(folder, "is_full", lambda path: True)
        async with opened(tmp_path) as (_, copy):
            take(copy, piece(2))
            assert markers(tmp_path) == ["format-3"]
            monkeypatch.undo()
            await synced(copy)
            assert "format-4" in markers(tmp_path)

    of_format_3(tmp_path)
    asyncio.run(run())
    assert len(reopened(tmp_path)) == 2
