"""What only grows, against etcd's quota and the largest message: python benchmarks/year.py [ERASURES] [RECORDS]

Erasures and cell records are written one at a time to a real etcd with its default settings.
"""

import asyncio
import os
import sys
import tempfile
from pathlib import Path
from timeit import timeit

from draftcell.lab.cluster.etcd import LocalEtcd
from draftcell.ports import ErasureWrite
from draftcell.protocol import peer
from draftcell.protocol.erasures import ERASURE_BYTES, MOST_WANTED, ErasureNews
from draftcell.records.client import opened
from draftcell.sessions import lines
from draftcell.sessions.erasures import NO_SUMS, Erasures

CELLS, RECORD_BYTES = 270, 700


async def in_etcd(folder, erasures, records):
    async with LocalEtcd(folder) as etcd, opened(etcd.settings) as store:

        async def size(after):
            status = await etcd.call("maintenance/status", {})
            print(f"etcd uses {int(status['dbSizeInUse']) / 1e6:.1f} MB after {after}", flush=True)

        sums, held = None, {}
        for _ in range(erasures):
            write = ErasureWrite(os.urandom(ERASURE_BYTES), sums, sums := os.urandom(len(NO_SUMS)))
            await store.write_erasures(write)
        await size(f"{erasures:,} erasures")
        for number in range(records):
            await store.swap(cell := number % CELLS, held.get(cell), record := os.urandom(RECORD_BYTES))
            held[cell] = record
        await size(f"{records:,} records too")


def in_messages():
    for count in (100_000, 1_000_000):
        erasures = Erasures(os.urandom(count * ERASURE_BYTES))
        news = ErasureNews(0, erasures.packed(range(MOST_WANTED)), erasures.sums)
        print(f"{count:,} erasures: a message of {len(peer.encode(news)):,} bytes")
    for count in (365, 8760, 525_600):
        known = {lines.draw(number): (86_400, lines.CLOSED, 300, 900) for number in range(count)} | {1: (5, 0)}

        def second(known=known):
            later = known | lines.ticked(known, 1, 900)
            return lines.news(known, later), lines.still_open(later)

        cost_ms = timeit(second, number=3) / 3 * 1000
        print(f"{count:,} recoveries of a cell: {len(peer.encode(known)):,} bytes, and {cost_ms:.1f} ms each second")


if __name__ == "__main__":
    erasures, records, *_ = *map(int, sys.argv[1:]), 100_000, 100_000
    in_messages()
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(in_etcd(Path(scratch), erasures, records))
