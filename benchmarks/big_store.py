"""Power cuts of a cell that retains many sessions: `python benchmarks/big_store.py SESSIONS PROMPT_BYTES TOKENS`

The sessions are written into one data folder as a standby would write them, spread over the retention time, and the
folder is copied to the other two. Real phones then ride through each cut, and every token is checked.
"""

import asyncio
import os
import random
import shutil
import sys
import time
from array import array
from contextlib import closing
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil
import uvloop
from msgspec.structs import replace

from draftcell.client import Client, Request
from draftcell.disk.folder import DataFolder
from draftcell.lab.check.target import target_reply
from draftcell.lab.cluster.fleet import cluster_for
from draftcell.lab.scenario.spec import load_scenario
from draftcell.net.clock import RealClock
from draftcell.net.process import prepare
from draftcell.protocol.peer import Head, Piece
from draftcell.protocol.phone import Finish, session_id
from draftcell.replication.session_log import SessionLog
from draftcell.settings import ControlSettings

SCENARIO = replace(load_scenario("rush-hour"), retention_s=900)
FILLED_S = 600  # of the retention time, so that nothing expires during the cuts
RIDERS, OWNERS, SAMPLED = 200, 1000, 200
SESSIONS, PROMPT_BYTES, TOKENS = map(int, sys.argv[1:4])


def old_session(number):
    prompt = random.Random(number).randbytes(PROMPT_BYTES // 2).hex()
    return f"owner{number % OWNERS}", Request(prompt, number + 2**40, TOKENS)


async def fill(path):
    """Returns the bytes of prompts and tokens, and those with each session's id, owner and seed."""
    text_bytes = other_bytes = 0
    with closing(DataFolder(path, SCENARIO.retention_s, sys.exit)) as folder:
        copy = SessionLog(0, folder, RealClock(), folder.load()[0], SCENARIO.retention_s)
        first, at_once = copy.table.clock, max(1, 100_000 // (PROMPT_BYTES + 100))
        for start in range(0, SESSIONS, at_once):
            pieces = []
            for number in range(start, min(start + at_once, SESSIONS)):
                phone, request = old_session(number)
                tokens = array("I", target_reply(SCENARIO.seed, request)).tobytes()
                copy.table.follow(second := first + number * FILLED_S // SESSIONS)
                pieces.append(Piece(session_id(phone, request), second, 0, tokens, Finish.LENGTH, Head(phone, request)))
                copy.table.merge(pieces[-1])
                text_bytes, other_bytes = text_bytes + PROMPT_BYTES + len(tokens), other_bytes + 12 + len(phone) + 8
            copy.save(pieces)
            while copy.synced < copy.written:
                await asyncio.sleep(0.001)
    return text_bytes, text_bytes + other_bytes


class Cell:
    def __init__(self, cluster):
        self.cluster = cluster
        self.urls = [cluster.fleet.phone_url(server) for server in cluster.fleet.servers]
        self.times = [[] for _ in range(RIDERS)]

    def cut(self):
        for server in self.cluster.servers.values():
            server.kill()
            server.reap()

    def launch(self):
        for server in self.cluster.servers.values():
            server.start()
        return time.monotonic()

    async def in_step(self):
        while not ((lead := (await self.cluster.look()).get(0)) and len(lead.status.standbys) == 2):
            await asyncio.sleep(0.1)

    async def ride(self, number):
        async with Client(self.urls, f"rider{number}", patience_s=600) as client:
            while True:
                request = Request("Next train?", random.getrandbits(40), 300)
                async for _ in (reply := client.ask(request)):
                    self.times[number].append(time.monotonic())
                if reply.tokens != target_reply(SCENARIO.seed, request):
                    sys.exit("a reply was wrong")

    async def ask_again(self, number):
        """A retained reply comes whole in the first ack. One that had been lost would be made token by token."""
        phone, request = old_session(number)
        async with Client(self.urls, phone) as client:
            reply = client.ask(request)
            async for _ in reply:
                if reply.tokens != target_reply(SCENARIO.seed, request):
                    sys.exit(f"session {number} was not retained")

    def peak_mb(self):
        status = (Path(f"/proc/{s.process.pid}/status").read_text() for s in self.cluster.servers.values())
        return max(int(text.split("VmHWM:")[1].split()[0]) for text in status) * 1024 / 1e6


def forget_cached(folder):
    for path in filter(Path.is_file, folder.rglob("*")):
        with path.open("rb") as file:
            os.fsync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


async def power_cut(cell, name, wiped=None):
    cell.cut()
    for server in cell.cluster.servers:
        forget_cached(cell.cluster.data(server))
    if wiped:
        shutil.rmtree(cell.cluster.data(wiped))
    await asyncio.sleep(1)
    launched = cell.launch()
    while min(times[-1] for times in cell.times) < launched:
        await asyncio.sleep(0.05)
    await cell.in_step()
    in_step_s = time.monotonic() - launched
    await asyncio.sleep(10)
    since = [[at for at in times if at > launched] for times in cell.times]
    wait_s = max(after - before for times in since for before, after in pairwise(times))
    for number in random.sample(range(SESSIONS), SAMPLED):
        await cell.ask_again(number)
    figures = max(times[0] for times in since) - launched, in_step_s, wait_s, cell.peak_mb()
    print(f"{name:24}" + "".join(f"{figure:16.1f}" for figure in figures), flush=True)


async def main(folder):
    async with cluster_for(SCENARIO, ControlSettings(), folder, folder / "logs", etcd=False, secure=False) as cluster:
        cell, (first, *others) = Cell(cluster), map(cluster.data, cluster.servers)
        cell.cut()
        text_bytes, data_bytes = await fill(first)
        for other in others:
            shutil.rmtree(other)
            shutil.copytree(first, other)
        cell.launch()
        async with asyncio.TaskGroup() as tasks:
            riders = [tasks.create_task(cell.ride(number)) for number in range(RIDERS)]
            while not all(cell.times):
                await asyncio.sleep(0.1)
            await asyncio.sleep(10)
            disk_bytes = sum(path.stat().st_blocks * 512 for path in first.rglob("*"))
            print(
                f"{SESSIONS:,} sessions; load average {psutil.getloadavg()[0]:.0f}; {disk_bytes / 1e6:,.0f} MB of disk"
            )
            print(
                f"{disk_bytes / text_bytes:.2f} times the text, {disk_bytes / data_bytes:.2f} times the whole sessions"
            )
            print(f"{'':24}{'all resumed s':>16}{'in step s':>16}{'then waits s':>16}{'peak MB':>16}")
            for _ in range(3):
                await power_cut(cell, "power cut")
            await power_cut(cell, "and the home disk wiped", wiped="s0")
            for rider in riders:
                rider.cancel()


if __name__ == "__main__":
    prepare()
    with TemporaryDirectory(dir=".") as scratch:
        uvloop.run(main(Path(scratch).absolute()))
