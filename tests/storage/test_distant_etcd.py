"""Real servers come back from a power cut, and reach etcd through a relay that holds all that it carries."""

import asyncio
import time
from contextlib import closing, suppress

import pytest
from client.stub_cell import in_loop
from real_fleet import real_fleet, until
from tools import need

from draftcell.lab.cluster.etcd import LocalEtcd
from draftcell.protocol.limits import LONGEST_ROUND_TRIP_S, PROMISED_RESUME_S
from draftcell.settings import RecordSettings


class LateError(Exception):
    pass


@pytest.mark.cluster
@pytest.mark.xfail(strict=True, raises=LateError, reason="a recovery makes over a dozen round trips to etcd in turn")
@in_loop
async def test_a_cell_is_served_in_time_after_a_power_cut_if_etcd_is_as_far_away_as_a_station_may_be(tmp_path):
    need("etcd")
    round_trip_s = 0.0

    async def carry(reader, writer):
        with closing(writer), suppress(OSError):
            while data := await reader.read(65536):
                asyncio.get_running_loop().call_later(round_trip_s / 2, writer.write, data)
            await asyncio.sleep(round_trip_s / 2 + 0.001)  # the end of a stream never overtakes its bytes

    async def relay(reader, writer):
        await asyncio.sleep(round_trip_s)  # TCP's handshake
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", etcd.settings.etcd[0].rpartition(":")[2])
        await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))

    def dark_s(url):
        nonlocal round_trip_s
        with real_fleet(tmp_path, records=RecordSettings(etcd=(url,))) as fleet:
            for name in "abc":
                fleet.kill(name)
            round_trip_s, began = LONGEST_ROUND_TRIP_S, time.monotonic()
            for name in "abc":
                fleet.start(name)
            until(lambda: any(fleet.cell(name).get("serving") for name in "abc"), 90)
            return time.monotonic() - began

    async with LocalEtcd(tmp_path / "etcd") as etcd, await asyncio.start_server(relay, "127.0.0.1", 0) as server:
        took_s = await asyncio.to_thread(dark_s, f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}")
    if took_s > PROMISED_RESUME_S:
        raise LateError(f"{took_s:.1f} s")
