"""Erased text that stays on a failing disk, since its file may hold the last copy of another reply."""

import asyncio

from disk.test_overwriting import disk, erase, prepare  # noqa: F401
from disk.test_sound_files_stay import fail_reads
from folders import files_bytes, fill, opened, piece, swept, synced
from open_bugs import open_bug, promised

from draftcell.sessions.erasures import owner


@open_bug("erasure-takes-unread-files")
def test_an_erasure_leaves_no_text_in_an_unread_file_although_the_cell_may_need_it(tmp_path, monkeypatch):
    async def run():
        async with opened(tmp_path) as (folder, copy):
            assert copy.unread
            copy.table.erasures.add(owner("phone") + bytes(8))
            copy.erase([owner("phone")])
            await synced(copy)
            await swept(folder, older_than_s=0)

    fill(tmp_path, [piece(1)])
    fail_reads(monkeypatch, tmp_path, "")
    asyncio.run(run())
    monkeypatch.undo()
    promised(b"<prompt 1>" not in files_bytes(tmp_path), "the erased prompt is still in a file")


@open_bug("full-disk-keeps-expired-text")
def test_nor_on_a_full_disk_that_copies_on_write(tmp_path, disk):  # noqa: F811
    async def run():
        async with opened(tmp_path) as (_, copy):
            await prepare(copy)
            disk.full = disk.copies_on_write = True
            erase(copy, "ada")
            await disk.tried()
            left = files_bytes(tmp_path)
            disk.full = False
            await synced(copy)
        return left

    promised(b"<private" not in asyncio.run(run()), "the erased prompt is still in a file")
