"""Phones of whichever release runs this: `old_phones.py FLEET PHONES`. They ask until their input has a line.

Each reply is printed as JSON, with its longest wait between two tokens.
"""

import asyncio
import itertools
import json
import sys
import time
from pathlib import Path

from draftcell.client import Client, Request
from draftcell.models.standin.drafter import HashDrafter
from draftcell.net.clock import RealClock
from draftcell.settings import load_fleet

fleet, seeds = load_fleet(Path(sys.argv[1])), itertools.count()


async def ride(number, over):
    cell = fleet.cells[number % len(fleet.cells)]
    urls = [fleet.phone_url(fleet.server(name)) for name in fleet.candidates(cell)]
    drafter = HashDrafter(RealClock(), 1, number, 30.0, 0.8)
    async with Client(urls, f"rider{number}", cell=cell.id, drafter=drafter) as client:
        while not over.done():
            reply = client.ask(Request("Next train?", seed := next(seeds), 150 + number % 100))
            times = [time.monotonic() async for _ in reply]
            wait_s = max((later - earlier for earlier, later in itertools.pairwise(times)), default=0)
            row = {"phone": number, "cell": cell.id, "seed": seed, "tokens": reply.tokens, "wait_s": wait_s}
            print(json.dumps(row), flush=True)


async def main():
    over = asyncio.create_task(asyncio.to_thread(input))
    await asyncio.gather(*(ride(number, over) for number in range(int(sys.argv[2]))))


asyncio.run(main())
