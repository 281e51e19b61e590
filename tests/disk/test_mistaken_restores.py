"""Files that are put back in the wrong place, or only in part, neither shorten a reply nor bring back an erased one."""

import asyncio
import json
import shutil

import pytest
from real_fleet import first_tokens, real_fleet, until

from draftcell.client import Request
from draftcell.settings import CellSettings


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
