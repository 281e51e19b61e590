"""Real servers whose data folders are damaged."""

import asyncio

import pytest
from folders import opened, piece, synced, take
from real_fleet import real_fleet, riders, until

from draftcell.storage.contents import CHECKED_AT_START_BYTES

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
        (oldest,) = (tmp_path / "c").glob("sessions-0-0-*")  # the start checks the newest first
        oldest.write_bytes(oldest.read_bytes().replace(b"<prompt 7>", b"<prompt 8>"))
        fleet.start("c")
        until(lambda: "fails its checksum" in fleet.log("c"), within_s=60)
        until(lambda: "caught up" in fleet.log("c").partition("fails its checksum")[2], within_s=60)
        fleet.settled("a")
        until(lambda: "listening for phones" in fleet.log("c").partition("fails its checksum")[2])  # it opens last
        assert fleet.servers["c"].running
