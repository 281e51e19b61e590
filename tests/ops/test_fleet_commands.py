"""`status`, `drain`, `reload` and `recover`, on real servers."""

import asyncio
import json
import os
import sqlite3
from contextlib import closing

import pytest
from msgspec.structs import replace
from real_fleet import real_fleet, until

from draftcell.cli.drain import _drain
from draftcell.client import Request
from draftcell.engine.limits import Limit
from draftcell.settings import CellSettings

pytestmark = pytest.mark.cluster


def ask(fleet):
    async def reply():
        async with fleet.client("rider") as client:
            return [token async for token in client.ask(Request("Next train?", 1, 8))]

    return asyncio.run(reply())


def test_a_primary_is_drained_and_erased_by_one_command_though_it_still_bridges_phones(tmp_path):
    async def ride_and_drain():
        async with fleet.client("rider") as client:
            with client.ask(Request("Next train?", 1, 3000)) as reply:
                await anext(aiter(reply))
                return await _drain(fleet.settings, fleet.settings.server("a"), undo=False, erase=True, timeout_s=60)

    with real_fleet(tmp_path) as fleet:
        assert asyncio.run(ride_and_drain()) == 0


def test_drain_undo_and_reload(tmp_path):
    with real_fleet(tmp_path, secure=True) as fleet:
        table, epoch = fleet.run("status"), str(fleet.cell("a")["epoch"])
        assert table.returncode == 0
        *row, seats_left, limit, state = table.stdout.splitlines()[1].split()
        assert (row, state) == (["0", "a", "b", "c", epoch, "0", "0", "-", "-", "-"], "serving")
        assert int(seats_left.replace(",", "")) > 0 and limit.upper() in Limit.__members__

        assert "safe to stop" in fleet.run("drain", "a").stdout
        seen = json.loads(fleet.run("status", "--json").stdout)
        assert [server["drained"] for server in seen["servers"]] == [True, False, False]
        assert (seen["cells"][0]["serving"], seen["cells"][0]["note"]) == (True, "serving with 1 of 2 standbys")

        stuck = fleet.run("drain", "b")
        assert stuck.returncode == 1
        assert stuck.stderr == "b was not drained: cell 0 needs two other servers that take work\n"
        assert [fleet.cell(name)["role"] == "spare" for name in "abc"] == [True, False, False]
        assert fleet.run("drain", "a", "--undo").stdout == "a takes work again\n"
        fleet.settled("a")

        good = replace(fleet.settings, cells=(*fleet.settings.cells, CellSettings(id=7, home="b")))
        fleet.write(replace(good, model=replace(good.model, seed=2)))
        refused = fleet.run("reload", "c")
        assert refused.returncode == 1
        assert refused.stderr == "c: model: changing this needs a restart; nothing was reloaded\n"
        assert fleet.cell("c", 7) == {}
        fleet.write(good)
        assert fleet.run("reload").stdout == "3 of 3 servers reloaded\n"
        fleet.settled("b", 7)


def test_status_does_not_exit_with_0_until_a_restarted_server_is_back(tmp_path):
    with real_fleet(tmp_path, "abcd") as fleet:
        fleet.kill("b")
        until(lambda: sorted(fleet.cell("a")["standbys"]) == ["c", "d"])
        down = fleet.run("status")
        assert (down.returncode, down.stdout.partition(":")[0]) == (3, "no answer from b")
        assert fleet.run("status", "--without", "b").returncode == 0
        assert fleet.run("status", "--without", "c").returncode == 3
        fleet.start("b")
        until(lambda: fleet.run("status").returncode == 0)


def test_a_lost_record_is_recovered_with_its_sessions(tmp_path):
    with real_fleet(tmp_path) as fleet:
        assert ask(fleet)
        saved = fleet.http("a", "/cells/0/sessions")
        assert "nothing to recover" in fleet.run("recover").stdout
        fleet.settled("a")
        for name in "cba":  # so that no takeover drops a from the record
            fleet.kill(name)
        for path in tmp_path.glob("records.sqlite*"):
            path.unlink()
        for name in "ab":
            fleet.start(name)
        fleet.opened()
        until(lambda: fleet.http("a", "/health", audience=None)[0] == 503)
        waiting = fleet.run("status")
        assert waiting.returncode == 1
        assert "the cell record is missing" in waiting.stdout
        early = fleet.run("recover", 0)
        assert (early.returncode, early.stderr) == (
            1,
            "cell 0: it can be recovered once c answers, or is named in --without\n",
        )

        fleet.start("c")
        until(lambda: fleet.cell("c"))
        assert "cell 0: recovered; a leads" in fleet.run("recover", 0).stdout
        assert fleet.http("a", "/cells/0/sessions") == saved
        assert fleet.http("a", "/health", audience=None) == (200, "ok\n")


def test_a_cell_goes_on_without_a_server_that_is_gone(tmp_path):
    with real_fleet(tmp_path) as fleet:
        assert ask(fleet)
        saved = fleet.http("a", "/cells/0/sessions")
        assert "c is running, so it is not gone" in fleet.run("recover", "--without", "c").stderr
        for name in "abc":
            fleet.kill(name)
        for name in "bc":
            fleet.start(name)
        until(lambda: any(each.get("serving") and each["missing"] == ["a"] for each in map(fleet.cell, "bc")))
        shown = " ".join(fleet.run("status").stdout.split())
        assert "recover --without a" in shown and "serving in doubt without a, 0 waiting" in shown
        assert any('"whole":false' in fleet.http(name, "/cells/0/sessions")[1] for name in "bc")
        done = fleet.run("recover", "--without", "a", "left-the-fleet")
        assert (done.returncode, "cell 0: recovered" in done.stdout) == (0, True)
        assert saved in [fleet.http(name, "/cells/0/sessions") for name in "bc"]

        fleet.start("a")
        fleet.settled("a")
        assert fleet.http("a", "/cells/0/sessions") == saved


def test_a_standby_that_dies_in_a_break_is_replaced_with_no_command(tmp_path):
    with real_fleet(tmp_path, "abcd") as fleet:
        assert ask(fleet)
        with closing(sqlite3.connect(tmp_path / "records.sqlite", isolation_level=None)) as db:
            db.execute("BEGIN EXCLUSIVE")
            os.utime(tmp_path / "records.sqlite-rows")  # a change that no server made, and so a break
            fleet.kill("b")
        until(lambda: sorted(fleet.cell("a")["standbys"]) == ["c", "d"])


def test_a_dead_server_that_has_left_the_fleet_file_is_given_up_by_a_cell_that_serves(tmp_path):
    with real_fleet(tmp_path, "abcd") as fleet:
        assert ask(fleet)
        for name in "abcd":
            fleet.kill(name)
        for name in "acd":
            fleet.start(name)
        fleet.opened()
        until(lambda: any(fleet.cell(name).get("missing") == ["b"] for name in "acd"))
        fleet.write(replace(fleet.settings, servers=tuple(s for s in fleet.settings.servers if s.name != "b")))
        assert fleet.run("reload").returncode == 0
        until(lambda: any(fleet.cell(name).get("awaited") == ["b"] for name in "acd"))
        assert "cell 0: recovered" in fleet.run("recover").stdout
        fleet.settled("a")
        assert sorted(fleet.cell("a")["standbys"]) == ["c", "d"]
