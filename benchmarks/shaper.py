"""The shaper's CPU and lateness under the heaviest packaged load: `python benchmarks/shaper.py [RATE]`

1,000 phones hold three links each. They send RATE messages a second, 10,000 by default, and a stub server answers
with 1.3 times as many.
"""

import asyncio
import gc
import struct
import sys
import time
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import psutil
import uvloop

from draftcell.lab.cluster.processes import DRAFTCELL, LOOPBACK, Children, Ports
from draftcell.lab.scenario.spec import fleet_for, load_scenario
from draftcell.lab.shaper.preamble import through_shaper
from draftcell.net.process import prepare
from draftcell.net.websocket import WebSocketNetwork, listen
from draftcell.settings import ControlSettings, save_fleet

PHONES, LINKS, SECONDS, ROUND_TRIP_MS = 1000, 3, 10, 20
STAMP = struct.Struct("d22x")
OWED_S = ROUND_TRIP_MS / 1000 + (STAMP.size + 6 + 52) * 8 / 400_000


class Stub:
    def __init__(self, link):
        self.link, self.count = link, 0

    def received(self, data):
        self.link.send(data)
        self.count += 1
        if self.count % 10 < 3:
            asyncio.get_running_loop().call_later(0.03, self.link.send, b"extra")

    def closed(self, reason):
        pass


class Phone(list):
    def received(self, data):
        if len(data) == STAMP.size:
            self.append(time.monotonic() - STAMP.unpack(data)[0] - OWED_S)

    def closed(self, reason):
        sys.exit(f"a link closed: {reason}")


async def serve(port):
    await (await listen(LOOPBACK, port, Stub)).serve_forever()


async def measure(folder, children, ports, rate=10_000):
    fleet, address = fleet_for(load_scenario("fast-verifier"), ControlSettings(), ports), (LOOPBACK, next(ports))
    save_fleet(folder / "fleet.toml", fleet)
    server = fleet.servers[0]
    await children.start("stub", sys.executable, __file__, "stub", server.port).listening((LOOPBACK, server.port))
    shaper = children.start(
        "shaper", *DRAFTCELL, "shaper", "--fleet", folder / "fleet.toml", "--listen", "{}:{}".format(*address)
    )
    await shaper.listening(address)
    late, links = Phone(), []
    for phone in range(PHONES):
        network = WebSocketNetwork(opener=through_shaper(address, str(phone), 1, ROUND_TRIP_MS))
        links += [network.dial(fleet.phone_url(server), late) for _ in range(LINKS)]
        await asyncio.sleep(0.001)
    await asyncio.sleep(2)
    gc.disable()
    process = psutil.Process(shaper.process.pid)
    process.cpu_percent()
    began, sent = time.monotonic(), 0
    while (now := time.monotonic()) < began + SECONDS:
        while sent < (now - began) * rate:
            links[sent % PHONES * LINKS].send(STAMP.pack(time.monotonic()))
            sent += 1
        await asyncio.sleep(0.001)
    least, median, p99 = np.percentile(late, [0, 50, 99]) * 1000
    print(
        f"{process.cpu_percent():.0f}% of a core, {process.memory_info().rss / 1e6:.0f} MB, {len(late):,} round trips"
    )
    print(f"late by {least:.1f} ms at least, {median:.1f} ms at the median, {p99:.1f} ms at p99")
    for link in links:
        link.close()


if __name__ == "__main__":
    prepare()
    if sys.argv[1:2] == ["stub"]:
        uvloop.run(serve(int(sys.argv[2])))
    with TemporaryDirectory() as name, closing(Ports()) as ports, closing(Children(Path(name))) as children:
        uvloop.run(measure(Path(name), children, ports, *map(int, sys.argv[1:])))
