"""Real sockets that go straight to a server, past the lab's shaper."""

import asyncio
import time

import pytest
from client.real_cell import SCENARIO, cell_in, phone, target
from msgspec.structs import replace
from uplink.namespaces import Handset

from draftcell.client import Request, phone_tls
from draftcell.net.credentials import Credentials
from draftcell.net.websocket import WebSocketNetwork
from draftcell.protocol import phone as wire
from draftcell.settings import cell_urls

pytestmark = pytest.mark.cluster

CAPACITY_BYTES_S = 125_000
BUFFERS_BYTES = 1_500_000


class Listener:
    def __init__(self):
        self.told, self.reason = asyncio.Event(), None

    def received(self, data):
        if getattr(wire.to_phone.decode(data), "share_bytes_s", 0):
            self.told.set()

    def closed(self, reason):
        self.reason = reason


@pytest.mark.parametrize("secure", [False, True])
def test_tcp_stops_a_flood_and_a_rider_beside_it_is_served(tmp_path, secure):
    async def run():
        async with cell_in(tmp_path, secure, uplink=replace(SCENARIO.uplink, capacity_mbit_s=1)) as cluster:
            fleet, handset, listener = cluster.fleet, Handset(), Listener()
            network = WebSocketNetwork(fleet.tls and phone_tls(fleet.tls.ca), opener=handset.open)
            link = network.dial(cell_urls(fleet, 0)[0], listener)
            link.send(wire.encode(wire.Hello(wire.VERSION, 0, Credentials(fleet.secret_file).issue("phone", "eve"))))
            await asyncio.wait_for(listener.told.wait(), 30)
            began = time.monotonic()
            for _ in range(300):
                link.send(wire.encode(wire.Draft(0, [1], False, 0, 0, 0, bytes(20_000))))
                await asyncio.sleep(0.01)
            async with phone(cluster, "ada") as client:
                request = Request("x" * 100_000, 1, 20)
                assert [token async for token in client.ask(request)] == target(request)
            assert 200_000 < handset.sent_bytes() < BUFFERS_BYTES + CAPACITY_BYTES_S * (time.monotonic() - began)
            assert listener.reason is None

    asyncio.run(run())
