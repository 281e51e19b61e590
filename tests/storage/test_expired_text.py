"""Text that has expired, or that a server no longer needs, is in none of the files of its data folder."""

import asyncio

import pytest
from msgspec.structs import replace
from real_fleet import real_fleet, until

from draftcell.client import Request
from draftcell.settings import ModelSettings

pytestmark = pytest.mark.cluster

SECRET = "my-home-address"
QUICK = ModelSettings(fixed_ms=5)


def ask(fleet, phone="rider"):
    """Prompts that fit in a page of the file, and prompts that take several."""

    async def replies():
        async with fleet.client(phone) as client:
            for seed, repeats in enumerate([1, 40, 1000] * 2):
                async for _ in client.ask(Request(f"{SECRET} " * repeats, seed, 3)):
                    pass

    asyncio.run(replies())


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
        for path in (tmp_path / "c").glob("entries.sqlite"):
            path.write_bytes(b"damaged" + path.read_bytes()[7:])
        for path in (tmp_path / "c").glob("entries.sqlite-wal"):
            path.write_bytes(b"damaged" + path.read_bytes()[7:])
        fleet.start("c")
        until(lambda: fleet.cell("c").get("role") == "standby")
        assert any("corrupt-" in str(path) for path in holding(fleet, "c"))
        assert all(holding(fleet, name) for name in "abc")
        until(lambda: not holding(fleet, "abc"), within_s=60)


def test_the_prompts_of_a_cell_that_left_the_fleet_file_expire_too(tmp_path):
    with real_fleet(tmp_path, "ab", retention_s=15, model=QUICK) as fleet:
        ask(fleet)
        fleet.write(replace(fleet.settings, cells=()))
        assert fleet.run("reload").returncode == 0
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
