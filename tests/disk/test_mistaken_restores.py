"""Files that are put back in the wrong place, or only in part, neither shorten a reply nor bring back an erased one."""

import asyncio
import json
import shutil
from contextlib import closing

import pytest
from folders import by_id, everything, file_of, files_bytes, fill, no_restart, opened, piece, swept, synced, take
from real_fleet import first_tokens, real_fleet, until

from draftcell.client import Request
from draftcell.disk.folder import DataFolder, FolderPart
from draftcell.sessions.erasures import Erasures, owner
from draftcell.settings import CellSettings


def test_a_start_with_no_log_still_erases_what_its_segments_hold(tmp_path):
    kept = piece(1)
    fill(tmp_path, [kept, piece(2, phone="erased", prompt="<private>")])

    async def start(erasures, act):
        async with opened(tmp_path, erasures=erasures) as (folder, copy):
            act(copy)
            found = everything(copy)
            await synced(copy)
            await swept(folder)
            return found

    asyncio.run(start(None, lambda copy: copy.erase([])))  # which moves both to a segment
    for log in tmp_path.glob("cell-0/log-*"):
        log.unlink()
    assert asyncio.run(start(Erasures(owner("erased") + bytes(8)), lambda copy: None)) == by_id([kept])
    assert b"<private>" not in files_bytes(tmp_path)


@pytest.mark.parametrize("writes", [1, 2])
def test_a_purge_finds_an_added_file_though_writes_are_under_way(tmp_path, writes):
    async def purge():
        async with opened(tmp_path / "data") as (folder, copy):
            take(copy, piece(1))
            await synced(copy)
            shutil.copy(file_of(tmp_path / "backup", "log"), folder.path / "cell-0")
            for number in range(writes):
                take(copy, piece(2 + number))
            await swept(folder, older_than_s=0)

    fill(tmp_path / "backup", [piece(9, prompt="<private>")])
    asyncio.run(purge())
    assert b"<private>" not in files_bytes(tmp_path / "data")


def test_workers_that_purge_at_once_each_delete_all_that_is_set_aside(tmp_path, caplog):
    async def purge(number, life):
        part = FolderPart(lambda cell: cell == number, life)
        with closing(DataFolder(path, 900, no_restart, part)) as folder:
            await asyncio.sleep(0)  # so that all are open
            await swept(folder, older_than_s=0)
            assert not list(path.glob("corrupt-*"))

    async def all_purge():
        with (tmp_path / "life").open("w") as life:
            await asyncio.gather(*(purge(number, life.fileno()) for number in range(3)))

    path = tmp_path / "data"
    for number in range(600):
        (path / f"corrupt-{number % 30}" / str(number)).mkdir(parents=True)
    asyncio.run(all_purge())
    assert "cannot delete" not in caplog.text


@pytest.mark.cluster
def test_a_server_that_missed_an_erasure_also_deletes_what_it_had_set_aside(tmp_path):
    with real_fleet(tmp_path) as fleet:
        asyncio.run(first_tokens(fleet, Request("<private>", 1, 30)))
        fleet.kill("c")
        aside = shutil.copytree(tmp_path / "c/cell-0", tmp_path / "c/corrupt-replaced")
        assert fleet.run("erase", "rider", "--timeout-s", 1).returncode == 3
        fleet.start("c")
        until(lambda: not aside.exists())


@pytest.mark.cluster
def test_two_cells_folders_that_change_places_on_one_disk_shorten_no_reply_of_a_rider_who_moved(tmp_path):
    async def moved_to(cell):
        async with fleet.client(f"to {cell}", cell=1 - cell) as client:
            async for _ in (reply := client.ask(Request("Next train?", 2, 60))):
                break
            client.move([fleet.settings.phone_url(server) for server in fleet.settings.servers], cell)
            async for _ in reply:
                pass

    def saved(cell):
        fleet.settled("ab"[cell], cell)
        rows = map(json.loads, fleet.http("ab"[cell], f"/cells/{cell}/sessions")[1].splitlines())
        return {row["session"]: len(row["tokens"]) for row in rows}

    with real_fleet(tmp_path, cells=(CellSettings(id=0, home="a"), CellSettings(id=1, home="b"))) as fleet:
        for cell in (0, 1):  # both ways, since either cell's ranks may be the higher
            asyncio.run(moved_to(cell))
        before = saved(0), saved(1)
        for name in "abc":
            fleet.kill(name)
        for old, new in ("cell-0", "spare"), ("cell-1", "cell-0"), ("spare", "cell-1"):
            (tmp_path / "c" / old).rename(tmp_path / "c" / new)
        for name in "abc":
            fleet.start(name)
        assert (saved(0), saved(1)) == before and before[0] != before[1]
        until(lambda: {log.suffix for log in tmp_path.glob("c/corrupt-*/log-*")} == {".cell-0", ".cell-1"})
