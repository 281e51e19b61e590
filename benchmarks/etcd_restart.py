"""A whole fleet's restart, as three real etcd members feel it: python benchmarks/etcd_restart.py --help

Each server is the real store client, from its start-up on, under a script of what its eight cells ask. Three of them
poll as an election does. The home cell is served once its eight candidates are up and it has made three swaps.
"""

import argparse
import asyncio
import logging
import multiprocessing
import os
import resource
import tempfile
import time
from pathlib import Path

import psutil
import uvloop
from msgspec.structs import replace

from draftcell.lab.cluster.etcd import LocalEtcd
from draftcell.models.load import load_verifier
from draftcell.net.clock import RealClock
from draftcell.records.binding import Binding
from draftcell.records.client import CellRecords, open_store
from draftcell.server.adoption import Adoption
from draftcell.settings import Fleet, ServerSettings

CANDIDATES, ELECTORS, SWAPS, PROCESSES = 8, 3, 3, 4


async def call(method, *arguments):
    """None if it failed."""
    answer = asyncio.get_running_loop().create_future()
    method(*arguments, answer.set_result, lambda reason: answer.set_result(None))
    return await answer


async def started(fleet, folder):
    binding = Binding(store := open_store(fleet.records), fleet, folder)
    await binding.start(Adoption(folder, fleet.retention_s, fleet.model, load_verifier(fleet.model, RealClock())))
    return CellRecords(store, binding)


async def server(number, fleet, folder, up, served):
    async def hold(place):
        cell, swaps = (number - place) % len(up), 0
        while True:
            reading = await call(records.read, cell)
            if served[cell] or place >= ELECTORS:
                await asyncio.sleep(0.3 if reading is None else 2 if 0 < place <= ELECTORS else 5)
            elif reading and not place and all(up[(cell + step) % len(up)] for step in range(CANDIDATES)):
                swaps += bool(await call(records.swap, cell, reading, os.urandom(200)))
                served[cell] = swaps >= SWAPS
            else:
                await asyncio.sleep(0.05 if reading and time.monotonic() < began + 2 else 0.3)

    async def probe():
        while True:
            records.probe(str)
            await asyncio.sleep(4)

    records = await started(fleet, folder / str(number))
    up[number], began = True, time.monotonic()
    await asyncio.gather(probe(), *map(hold, range(CANDIDATES)))


def servers(numbers, ready, *shared):
    async def run():
        await asyncio.gather(*(server(number, *shared) for number in numbers))

    logging.disable()
    ready.wait()
    uvloop.run(run())


async def main(options, folder):
    names = [ServerSettings(name=f"s{number}", host=f"s{number}.invalid") for number in range(options.servers)]
    os.environ["GOMAXPROCS"], os.environ["ETCD_BCRYPT_COST"] = str(options.cores), str(options.bcrypt_cost or 10)
    async with LocalEtcd(folder / "etcd", 3) as etcd:
        fleet = Fleet(servers=tuple(names), cells=(), records=etcd.settings)
        for number in range(options.servers):
            await (await started(fleet, folder / str(number))).close()
        if options.bcrypt_cost:
            await etcd.call("auth/user/add", {"name": "root", "password": "open"})
            await etcd.call("auth/user/grant", {"user": "root", "role": "root"})
            await etcd.call("auth/enable", {})
            (folder / "password").write_text("open")
            fleet = replace(fleet, records=replace(etcd.settings, user="root", password_file=str(folder / "password")))
        spawn = multiprocessing.get_context("spawn")
        ready, (up, served) = spawn.Barrier(PROCESSES + 1), (spawn.RawArray("b", options.servers) for _ in range(2))
        shares = [range(first, options.servers, PROCESSES) for first in range(PROCESSES)]
        workers = [spawn.Process(target=servers, args=(each, ready, fleet, folder, up, served)) for each in shares]

        def cpu_s(processes):
            return sum(sum(psutil.Process(each.pid).cpu_times()[:2]) for each in processes)

        for worker in workers:
            worker.start()
        try:
            ready.wait()
            began, before = time.monotonic(), cpu_s(members := etcd.processes.values())
            while not all(served) and time.monotonic() < began + options.within_s:
                await asyncio.sleep(0.05)
            print(f"{sum(served)} of {len(served)} cells served after {time.monotonic() - began:.1f} s", end="; ")
            print(f"CPU: etcd {cpu_s(members) - before:.1f} s, callers {cpu_s(workers):.1f} s", end="; ")
            await asyncio.sleep(2)
            before = cpu_s(members)
            await asyncio.sleep(5)
            print(f"then {(cpu_s(members) - before) / 5:.2f} cores; load {os.getloadavg()[0]:.0f}")
        finally:
            for worker in workers:
                worker.kill()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=270)
    parser.add_argument("--cores", type=int, default=2, help="for each member")
    parser.add_argument("--bcrypt-cost", type=int, help="turns passwords on; etcd's default is 10")
    parser.add_argument("--within-s", type=float, default=60)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(main(parser.parse_args(), Path(scratch)))
