"""Real servers whose data folders are damaged."""

import asyncio
import os
import shutil
import signal

import pytest
from folders import file_of, opened, piece, synced, take
from real_fleet import first_tokens, real_fleet, resumed, riders, until

from draftcell.client import Request
from draftcell.disk.cell_files import CHECKED_AT_START_BYTES
from draftcell.lab.check.target import target_reply

pytestmark = pytest.mark.cluster


def test_a_server_that_finds_damage_while_running_starts_again_and_catches_up(tmp_path):
    async def fill():
        async with opened(tmp_path / "c") as (_, copy):
            for number in range(CHECKED_AT_START_BYTES // 15_000):
                take(copy, piece(number, touched=min(number, 60), prompt=f"<prompt {number}>".ljust(16_000)))
                await synced(copy)

    with real_fleet(tmp_path) as fleet, riders(fleet, ["rider"]):
        fleet.kill("c")
        asyncio.run(fill())
        (oldest,) = (tmp_path / "c").glob("cell-0/sessions-0-*")  # the start checks the newest first
        oldest.write_bytes(oldest.read_bytes().replace(b"<prompt 7>", b"<prompt 8>"))
        fleet.start("c")
        until(lambda: "is damaged" in fleet.log("c"), within_s=60)
        until(lambda: "caught up" in fleet.log("c").partition("is damaged")[2], within_s=60)
        fleet.settled("a")
        until(lambda: "listening for phones" in fleet.log("c").partition("is damaged")[2])  # it opens last
        assert fleet.servers["c"].running


@pytest.mark.parametrize("accident", ["deleted", "cut short"])
def test_a_reply_outlasts_the_same_accident_to_every_folder_and_then_a_power_cut(tmp_path, accident):
    request = Request("Next train to Harrow?", 2, 200)

    def mended(name):
        if accident == "cut short":
            return "listening for phones" in fleet.log(name).partition("is damaged")[2]
        return "written again" in fleet.http(name, "/status")[1]

    with real_fleet(tmp_path) as fleet:
        seen = asyncio.run(first_tokens(fleet, request))
        for name in "abc":
            if accident == "deleted":
                shutil.rmtree(tmp_path / name, ignore_errors=True)  # the server may refill it before it is gone
            else:
                os.truncate(file_of(tmp_path / name, "log"), 0)
        until(lambda: all(map(mended, "abc")))
        for name in "abc":
            fleet.kill(name)
            assert (tmp_path / name / "lineage.json").exists()
        for name in "abc":
            fleet.start(name)
        fleet.settled("a")
        until(lambda: fleet.log("a").count("listening for phones") == (2 if accident == "deleted" else 3))
        assert seen + asyncio.run(resumed(fleet, "a", "rider", request, len(seen))) == target_reply(1, request)


def test_a_server_that_finds_damage_after_sigterm_stops(tmp_path):
    with real_fleet(tmp_path) as fleet:
        asyncio.run(first_tokens(fleet, Request("Next train to Harrow?", 2, 2000)))
        fleet.kill("b")
        fleet.kill("c")  # so that its drain lasts
        fleet.servers["a"].process.send_signal(signal.SIGTERM)
        until(lambda: "draining" in fleet.log("a"))
        os.truncate(file_of(tmp_path / "a", "log"), 0)
        until(lambda: not fleet.servers["a"].running, within_s=40)
        assert "is damaged" in fleet.log("a")
