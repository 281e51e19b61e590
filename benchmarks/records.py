"""The record stores' latency, and how often stopping a server blocks the others: python benchmarks/records.py"""

import asyncio
import multiprocessing
import os
import random
import signal
import statistics
import tempfile
import time
from itertools import count
from pathlib import Path

from draftcell.lab.cluster.etcd import LocalEtcd
from draftcell.records.etcd import EtcdStore
from draftcell.records.sqlite import SqliteStore
from draftcell.records.sqlite_worker import answer

CALLS, STOPS = 300, 100


class InProcess:
    """The alternative to the worker: each server opens the file itself."""

    def __init__(self, path):
        self._path = path

    async def read(self, cell):
        return await self._ask(cell)

    async def swap(self, cell, old, new):
        return await self._ask(cell, old and old.hex(), new.hex())

    async def close(self):
        pass

    async def _ask(self, *question):
        return (await asyncio.to_thread(answer, self._path, time.monotonic() + 1, *question)).get("value")


async def latency(name, store):
    reads_ms, swaps_ms, old = [], [], None
    for number in range(CALLS):
        new, began = b"%200d" % number, time.perf_counter()
        if not await store.swap(0, old, new):
            raise SystemExit(f"{name}: a swap failed")
        swapped = time.perf_counter()
        await store.read(0)
        swaps_ms.append((swapped - began) * 1000)
        reads_ms.append((time.perf_counter() - swapped) * 1000)
        old = new
    await store.close()
    shown = [
        f"{statistics.median(ms):.1f} ms (p99 {statistics.quantiles(ms, n=100)[98]:.1f})" for ms in (reads_ms, swaps_ms)
    ]
    print(f"{name:22} read {shown[0]}, swap {shown[1]}")


def swap_for_ever(kind, path):
    async def swaps():
        store = kind(path)
        for cell in count(1):
            await store.swap(cell, None, b"x")

    asyncio.run(swaps())


def blocked(kind, path):
    """Of the times that a process is stopped while it swaps without rest, how many shut another out for 0.2 s."""
    server = multiprocessing.Process(target=swap_for_ever, args=(kind, path))
    server.start()
    time.sleep(0.5)
    shut_out = 0
    for _ in range(STOPS):
        time.sleep(random.uniform(0.01, 0.02))
        os.kill(server.pid, signal.SIGSTOP)
        shut_out += "error" in answer(path, time.monotonic() + 0.2, 0, "00", "00")
        os.kill(server.pid, signal.SIGCONT)
    server.kill()
    return shut_out


async def latencies(folder):
    await latency("SQLite, in process", InProcess(str(folder / "a")))
    await latency("SQLite, by a worker", SqliteStore(str(folder / "b")))
    async with LocalEtcd(folder / "etcd", 3) as members:
        await latency("etcd, three members", EtcdStore(members.settings))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        for kind in (InProcess, SqliteStore):
            print(f"{kind.__name__}: blocked by {blocked(kind, f'{scratch}/{kind.__name__}')} of {STOPS} stops")
        asyncio.run(latencies(Path(scratch)))
