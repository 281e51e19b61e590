"""Moving a line's seconds takes effect at once, and its rows are written again a page at a time."""

import asyncio
import random
import shutil
from contextlib import AsyncExitStack

import pytest
from folders import everything, files_bytes, fill, opened, piece, swept, synced, take
from msgspec.structs import replace

from draftcell.replication import session_log
from draftcell.sessions.table import Table, owner


@pytest.mark.parametrize("seed", range(8))
def test_every_session_has_its_new_second_whatever_happens_before_its_row_is_written_again(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(session_log, "MOVED_A_COMPACTION", 8)
    monkeypatch.setattr(session_log, "COMPACT_EVERY_ENTRIES", 2)
    rng, model = random.Random(seed), Table()  # which has no archive
    pieces = [piece(number, touched=number // 3, phone=f"p{number % 40}") for number in range(300)]
    fill(tmp_path / "0", pieces)
    for each in pieces:
        model.merge(each)

    def change(copy, number):
        table, kind = copy.table, rng.choice(("move", "add", "add", "touch", "expire", "erase"))
        second = rng.randint(table.mark, table.clock)
        if kind == "move":
            by_s = rng.choice((1, 7, 200))
            for each in (table, model):
                each.move(second, by_s)
        elif kind in ("add", "touch"):
            old = rng.choice(list(model.sessions.values())).piece(0)
            new = piece(1000 + number, touched=second) if kind == "add" else replace(old, touched=second)
            if not model.erased(new.head.phone, second):
                take(copy, new)
                model.merge(new)
        elif kind == "expire":
            for each in (table, model):
                each.expire(each.mark + 2)
        else:
            for erase in (copy.erase, model.erase):
                erase({owner(f"p{number % 40}"): second})
        copy.save([])

    async def run():
        unsettled = 0
        async with AsyncExitStack() as stack:
            folder, copy = await stack.enter_async_context(opened(path := tmp_path / "0"))
            for number in range(1, 61):
                change(copy, number)
                written = copy.written
                while copy.synced < written and (number % 15 == 0 or rng.random() < 0.7):
                    await asyncio.sleep(0)
                if number % 15 == 0:
                    copy._compact = lambda pieces: None  # it stops here, with rows still to write
                    await stack.aclose()
                    path = shutil.copytree(path, tmp_path / str(number))
                    folder, copy = await stack.enter_async_context(opened(path))
                    unsettled += bool(copy.table.archive.moves)
                    assert copy.whole
                assert everything(copy) == {name: each.piece(0) for name, each in model.sessions.items()}
                assert (copy.table.sums(), len(copy.table)) == (model.sums(), len(model))
            copy.save([])
            await synced(copy)
            assert unsettled and not copy.table.archive.moves
            copy.table.expire(copy.table.clock + 1)
            copy.save([])
            await synced(copy)
            await swept(folder)
        assert b"<prompt" not in files_bytes(path)

    asyncio.run(run())


def test_a_purge_waits_for_expired_text_that_a_move_keeps_on_the_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(session_log, "MOVED_A_COMPACTION", 2)
    monkeypatch.setattr(session_log, "COMPACT_EVERY_ENTRIES", 2)
    fill(tmp_path, [piece(number, touched=number // 3) for number in range(300)])

    async def run():
        async with opened(tmp_path) as (folder, copy), asyncio.timeout(60):
            copy.table.move(0, 200)
            copy.save([])
            while copy.synced < 10:  # the first rows are under their new seconds by then
                await asyncio.sleep(0)
            copy.table.expire(210)
            copy.save([])
            while copy.purging:
                await asyncio.sleep(0)
            copy._compact = lambda pieces: None  # so that the disk is seen as it is now
            await swept(folder)
            assert [each.name for each in tmp_path.glob("*/*") if b"<prompt 0>" in each.read_bytes()] == []

    asyncio.run(run())
