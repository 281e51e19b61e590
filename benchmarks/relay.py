"""The relay's CPU for each message, and the delay that it adds: `python benchmarks/relay.py [MESSAGES_S] [LINKS]`

Messages of 100 bytes go at an even rate over links with a round trip of 4 ms, so each should take 2 ms.
"""

import asyncio
import random
import struct
import sys
import time
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec
import numpy as np
import psutil
import uvloop

from draftcell.lab.cluster.processes import LOOPBACK, MODULE, Children, Ports
from draftcell.lab.faults.relay import Route
from draftcell.net.process import prepare

MESSAGE = struct.Struct("d92x")  # when it was sent
SECONDS = 5


class Stopwatch(asyncio.Protocol):
    def __init__(self, delays_s):
        self.delays_s, self.rest = delays_s, b""

    def data_received(self, data):
        now, data = time.monotonic(), self.rest + data
        whole = len(data) - len(data) % MESSAGE.size
        self.delays_s += [now - sent for (sent,) in MESSAGE.iter_unpack(data[:whole])]
        self.rest = data[whole:]


async def send(links, messages_s, seconds):
    began, sent = time.monotonic(), 0
    while (elapsed_s := time.monotonic() - began) < seconds:
        for link in random.choices(links, k=int(elapsed_s * messages_s) - sent):
            link.write(MESSAGE.pack(time.monotonic()))
            sent += 1
        await asyncio.sleep(0.001)
    await asyncio.sleep(1)


async def main(folder, messages_s=10_000, count=1000):
    loop, delays_s = asyncio.get_running_loop(), []
    with closing(Ports()) as ports, closing(Children(folder)) as children:
        route = Route(next(ports), "a", "b", next(ports), 4)
        await loop.create_server(lambda: Stopwatch(delays_s), LOOPBACK, route.target_port, backlog=count)
        (folder / "plan.json").write_bytes(msgspec.json.encode([route]))
        relay = children.start("relay", *MODULE, "draftcell.lab.faults.relay", folder / "plan.json")
        await relay.listening((LOOPBACK, route.port))
        links = [(await loop.create_connection(asyncio.Protocol, LOOPBACK, route.port))[0] for _ in range(count)]
        await send(links, 5 * count, 1)
        delays_s.clear()
        before = psutil.Process(relay.process.pid).cpu_times()
        await send(links, messages_s, SECONDS)
        after = psutil.Process(relay.process.pid).cpu_times()
    own_us, kernel_us = (1e6 * (after[part] - before[part]) / len(delays_s) for part in (0, 1))
    median_ms, p99_ms = 1000 * np.percentile(delays_s, [50, 99])
    print(
        f"{len(delays_s) / SECONDS:,.0f} messages/s: {own_us:.1f} us each and {kernel_us:.1f} in the kernel; "
        f"delay {1000 * min(delays_s):.2f} ms at least, median {median_ms:.2f}, p99 {p99_ms:.2f}"
    )


if __name__ == "__main__":
    prepare()
    with TemporaryDirectory() as name:
        uvloop.run(main(Path(name), *map(int, sys.argv[1:])))
