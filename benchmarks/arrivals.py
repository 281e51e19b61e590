"""A server's memory while phones come and go over TLS: python benchmarks/arrivals.py [ARRIVALS] [AT_ONCE]

Each phone has a name of its own, reads one short reply, stays a while and leaves. Retention is at its least, so saved
sessions level off early, and what still grows is a fault.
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

from draftcell.client import Request
from draftcell.net.process import prepare

ARRIVALS, AT_ONCE = (int(word) for word in [*sys.argv[1:], *["60000", "800"][len(sys.argv) - 1 :]])
STAY_S = 2.0  # on average


async def come_and_go(numbers):
    await asyncio.sleep(random.uniform(0, 2 * STAY_S))
    for number in numbers:
        async with fleet.client(f"rider-{number}") as client:
            assert [token async for token in client.ask(Request("Next train?" * random.randint(1, 30), number, 2))]
            await asyncio.sleep(random.expovariate(1 / STAY_S))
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
