"""A server's memory while phones come and go over TLS: python benchmarks/arrivals.py [ARRIVALS] [AT_ONCE]

Each phone has a name of its own, asks for one token, stays a while and leaves. A full cell has 2,400 links.
Retention is at its least, so saved sessions level off early, and what still grows is a fault.
"""

import asyncio
import random
import sys
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

sys.path.append(str(Path(__file__).absolute().parents[1] / "tests"))
from real_fleet import front_of, real_fleet

from draftcell.net.process import prepare
from draftcell.net.websocket import WebSocketNetwork
from draftcell.protocol import phone as wire

ARRIVALS, AT_ONCE = (int(word) for word in [*sys.argv[1:], *["60000", "2400"][len(sys.argv) - 1 :]])
STAY_S = 6.0  # on average


class Answer(asyncio.Event):
    def received(self, data):
        if not isinstance(wire.to_phone.decode(data), wire.Status | wire.Admit):
            self.set()

    def closed(self, reason):
        self.set()


async def come_and_go(numbers):
    await asyncio.sleep(random.uniform(0, STAY_S))
    network, url = WebSocketNetwork(fleet.tls), fleet.settings.phone_url(fleet.settings.servers[0])
    for number in numbers:
        link = network.dial(url, answer := Answer())
        link.send(wire.encode(wire.Hello(wire.VERSION, 0, fleet.credentials.issue("phone", f"rider-{number}"))))
        link.send(wire.encode(wire.Ask(1, wire.Request("Next train?" * random.randint(1, 30), number, 1))))
        await answer.wait()
        await asyncio.sleep(random.expovariate(1 / STAY_S))
        link.close()
        if (number + 1) % (ARRIVALS // 12) == 0:
            main, front = (each.memory_info().rss / 1e6 for each in processes)
            print(f"{time.monotonic() - began:4.0f} s {number + 1:>7,}: main {main:.0f} MB, front {front:.0f} MB")


async def crowd():
    numbers = iter(range(ARRIVALS))
    await asyncio.gather(*(come_and_go(numbers) for _ in range(AT_ONCE)))


prepare()
with tempfile.TemporaryDirectory() as folder, real_fleet(Path(folder), "ab", secure=True, retention_s=15) as fleet:
    processes, began = (psutil.Process(fleet.servers["a"].process.pid), front_of(fleet, "a")), time.monotonic()
    uvloop.run(crowd())
