"""What a large set of erasures costs three real servers and a real etcd: python benchmarks/erasures.py [COUNT]"""

import asyncio
import os
import sys
import tempfile
import time
from base64 import b64encode
from itertools import pairwise
from pathlib import Path

import psutil

from draftcell.disk.erasure_file import ErasureLog
from draftcell.lab.cluster.etcd import LocalEtcd
from draftcell.records.client import opened
from draftcell.sessions.erasures import ERASURE_BYTES, Erasures, writes

sys.path.append(str(Path(__file__).parents[1] / "tests"))
from real_fleet import real_fleet, riders, until


def timed(what, step):
    began = time.monotonic()
    step()
    print(f"{what}: {time.monotonic() - began:.2f} s")


def measure(folder, etcd, erasures):
    async def fill():
        async with opened(etcd.settings) as store:
            for part in range(256):
                for write in writes([part], await store.read_erasures([part]), erasures.packed([part])):
                    assert await store.write_erasures(write)

    async def sums():
        async with opened(etcd.settings) as store:
            return (await store.look(0)).erasure_sums

    def on_disk(name):
        return Erasures(ErasureLog(folder / name).load_erasures())

    def idle(what):
        processes = [psutil.Process(pid) for pid in (fleet.servers["a"].process.pid, etcd.processes[0].pid)]
        for process in processes:
            process.cpu_percent()
        time.sleep(10)
        server, store = (process.cpu_percent() for process in processes)
        print(f"{what}: a server uses {server}% and {processes[0].memory_info().rss >> 20} MiB, and etcd {store}%")

    def restart(what, meanwhile=bool):
        for name in "abc":
            fleet.kill(name)
        meanwhile()
        timed(what, lambda: ([fleet.start(name) for name in "abc"], fleet.settled("a")))
        assert on_disk("a").sums == erasures.sums

    with real_fleet(folder, records=etcd.settings) as fleet:
        idle("with none")
        restart("a restart when only the store has them", lambda: asyncio.run(fill()))
        restart("a restart when all have them")
        timed("reading the file", lambda: on_disk("a"))
        idle(f"with {len(erasures):,}")
        with riders(fleet, ["ann", "bob"]) as times:
            span = (b64encode(key).decode() for key in (b"draftcell/erasures/", b"draftcell/erasures0"))
            asyncio.run(etcd.call("kv/deleterange", dict(zip(("key", "range_end"), span, strict=True))))
            timed("putting all back in the store", lambda: until(lambda: asyncio.run(sums()) == erasures.sums, 300))
            timed("draftcell erase", lambda: fleet.run("erase", "ada").check_returncode())
        longest_s = max(after - before for before, after in pairwise(times))
        print(f"the longest gap between tokens meanwhile: {longest_s:.2f} s; load {os.getloadavg()[0]:.0f}")


async def main(folder, count):
    async with LocalEtcd(folder / "etcd") as etcd:
        await asyncio.to_thread(measure, folder, etcd, Erasures(os.urandom(count * ERASURE_BYTES)))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(main(Path(scratch), int(sys.argv[1]) if sys.argv[1:] else 100_000))
