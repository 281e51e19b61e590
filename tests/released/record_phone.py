"""Writes `phone.json`: all that a phone of 7c6e92c sent to its primary. Run it as `record.py` is run."""

import asyncio
import json
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

from real_fleet import real_fleet

from draftcell.client import Request
from draftcell.models.standin.drafter import HashDrafter
from draftcell.net.clock import RealClock
from draftcell.net.websocket import WebSocketNetwork

links = []


async def ride(fleet):
    network, began = WebSocketNetwork(None), time.monotonic()
    url = fleet.settings.phone_url(fleet.settings.servers[0])

    def dial(to, receiver):
        link, frames = network.dial(to, receiver), []
        if to == url:
            links.append(frames)

        def send(data):
            frames.append((round(time.monotonic() - began, 3), data.hex()))
            link.send(data)

        return SimpleNamespace(send=send, close=link.close)

    drafter = HashDrafter(RealClock(), 1, 1, 60.0, 0.8)
    async with fleet.client("rider", drafter=drafter, network=SimpleNamespace(dial=dial)) as client:
        reply = client.ask(Request("Wann fährt der Zug? 🚆", 7, 60, stop=("never",)))
        while len(reply.tokens) < 30:
            await asyncio.sleep(0.01)
        client.move([url], 0)  # so that it resumes on a new link
        async for _ in reply:
            pass


with tempfile.TemporaryDirectory() as name, real_fleet(Path(name)) as fleet:
    asyncio.run(ride(fleet))
Path(__file__).with_name("phone.json").write_text(json.dumps(links) + "\n")
