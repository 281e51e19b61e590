"""Text that has expired, has been erased or is no longer needed is in none of the files of a data folder."""

import asyncio
import json
import shutil
import sqlite3
from contextlib import closing

import pytest
from msgspec.structs import replace
from real_fleet import real_fleet, riders, until

from draftcell.client import Request
from draftcell.protocol.phone import session_id
from draftcell.settings import ModelSettings

pytestmark = pytest.mark.cluster

SECRET = "my-home-address"
QUICK = ModelSettings(fixed_ms=5)


def ask(fleet):
    """Prompts that fit in a page of the file, and prompts that take several."""

    requests = [Request(f"{SECRET} " * times, seed, 3) for seed, times in enumerate((1, 40, 1000) * 2)]

    async def replies():
        async with fleet.client("rider") as client:
            for request in requests:
                async for _ in client.ask(request):
                    pass

    asyncio.run(replies())
    return {session_id("rider", request).hex() for request in requests}


def saved(fleet):
    code, lines = fleet.http("a", "/cells/0/sessions")
    assert code == 200
    return {json.loads(line)["session"] for line in lines.splitlines()}


def holding(fleet, names):
    """The files of those servers in which a search finds the text."""

    def found(path):
        try:
            return path.is_file() and SECRET.encode() in path.read_bytes()
        except FileNotFoundError:
            return False

    return [path for name in names for path in (fleet.folder / name).rglob("*") if found(path)]


def test_an_expired_prompt_leaves_every_file_of_an_idle_cell(tmp_path):
    with real_fleet(tmp_path, retention_s=15, model=QUICK) as fleet:
        ask(fleet)
        fleet.kill("c")
        for path in holding(fleet, "c"):  # each frame that has the text is now one that nothing can read
            path.write_bytes(path.read_bytes().replace(f"{SECRET} ".encode(), f"{SECRET}!".encode()))
        shutil.copytree(tmp_path / "c/cell-0", tmp_path / "c/corrupt-replaced")
        fleet.start("c")
        until(lambda: fleet.cell("c").get("role") == "standby")
        assert any("corrupt-" in str(path) for path in holding(fleet, "c"))
        assert all(holding(fleet, name) for name in "abc")
        until(lambda: not holding(fleet, "abc"), within_s=60)


def test_the_prompts_of_a_cell_that_left_the_fleet_file_expire_too(tmp_path):
    with real_fleet(tmp_path, "ab", retention_s=15, model=QUICK) as fleet:
        ask(fleet)
        fleet.write(replace(fleet.settings, cells=()))
        assert fleet.run("apply", "--deleting", 0).returncode == 0
        assert all(holding(fleet, name) for name in "ab")
        until(lambda: not holding(fleet, "ab"), within_s=60)


def test_a_server_that_is_removed_keeps_no_prompt(tmp_path):
    with real_fleet(tmp_path, model=QUICK) as fleet:
        ask(fleet)
        assert holding(fleet, "a")
        done = fleet.run("drain", "a", "--erase")
        fleet.kill("a")
        assert (done.returncode, holding(fleet, "a")) == (0, []), done.stderr
        assert fleet.cell("b")["sessions"] == 6


def test_one_riders_sessions_are_erased_under_load_and_an_old_disk_does_not_bring_them_back(tmp_path):
    with real_fleet(tmp_path, "abcd", model=QUICK) as fleet, riders(fleet, [f"other{n}" for n in range(8)]):
        ids = ask(fleet)
        assert ids <= saved(fleet)
        until(lambda: any(path.name.startswith("sessions-") for path in holding(fleet, "a")))
        until(lambda: all(holding(fleet, name) for name in "abcd"))
        fleet.kill("c")
        shutil.copytree(tmp_path / "c", tmp_path / "backup")

        partly = fleet.run("erase", "rider", "--timeout-s", 1)
        assert (partly.returncode, holding(fleet, "abd")) == (3, [])
        assert partly.stdout.endswith("sessions erased: 6; servers: 3 of 4\n")
        assert partly.stderr.startswith("c: ")

        fleet.start("c")
        wholly = fleet.run("erase", "rider")
        assert (wholly.returncode, holding(fleet, "abcd")) == (0, []), wholly.stderr

        for name in "abcd":
            fleet.kill(name)
        shutil.rmtree(tmp_path / "c")
        (tmp_path / "backup").rename(tmp_path / "c")
        assert holding(fleet, "c")
        for name in "abcd":
            fleet.start(name)
        until(lambda: not holding(fleet, "abcd"), within_s=60)
        fleet.settled("a")
        assert not ids & saved(fleet)


def test_a_fleet_that_is_restored_from_backups_does_not_bring_an_erased_rider_back(tmp_path):
    with real_fleet(tmp_path, model=QUICK) as fleet:
        ids = ask(fleet)
        for name in "abc":
            fleet.kill(name)
            shutil.copytree(tmp_path / name, tmp_path / f"{name}-backup")
        for name in "abc":
            fleet.start(name)
        fleet.settled("a")
        with closing(sqlite3.connect(tmp_path / fleet.settings.records.sqlite)) as store:
            store.execute("BEGIN EXCLUSIVE")
            partly = fleet.run("erase", "rider", "--timeout-s", 1)
        assert (partly.returncode, holding(fleet, "abc")) == (1, [])
        assert partly.stderr.startswith("the record store has not taken the erasure")
        assert fleet.run("erase", "rider").returncode == 0
        for name in "abc":
            fleet.kill(name)
            shutil.rmtree(tmp_path / name)
            (tmp_path / f"{name}-backup").rename(tmp_path / name)
        assert holding(fleet, "abc")
        for name in "abc":
            fleet.start(name)
        fleet.settled("a")
        assert not ids & saved(fleet)
        until(lambda: not holding(fleet, "abc"))
