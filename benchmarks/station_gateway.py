"""What a station's gateway adds to a first token, while it holds many riders' streams. On real processes.

    python benchmarks/station_gateway.py [STREAMS PROBES FIRST_PORT BATCH BATCH_MS]

The stand-in gives each stream just over five tokens a second, which is reading speed, in batches of 100. With
`1000 180` it gives them all a token at once, so the gateway's work comes in bursts. A cell has 1,000 seats and keeps
ten for the staff, and the probes need a few. With 996 streams, the last streams and the probes are of the staff, and
the probes fill the last four seats.

Probes take turns: a new rider through the gateway, whose token must be checked first, and a new phone that dials the
cell itself. Each waits for the cell, so what the gateway adds is the difference between their percentiles. They keep to
a timetable, so a pause counts for all who come during it. The streams are read by another process, so that reading them
delays no probe, and every text is checked.

The gateway has the last core to itself, and the cell and the callers share the others. It prints how late the probes'
own process ran, and how long the gateway waited for its core, since a crowded machine would be measured otherwise.
"""

import asyncio
import json
import multiprocessing
import os
import random
import re
import secrets
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from itertools import count
from pathlib import Path

import aiohttp
import numpy as np
import psutil
import uvloop

from draftcell.client import Client, RefusedError, Request
from draftcell.gateway.pool import SEAT_WITHIN_S
from draftcell.lab.check.target import target_reply
from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.models.standin.words import Words
from draftcell.models.text import reply_text
from draftcell.net.credentials import Credentials
from draftcell.net.process import prepare
from draftcell.settings import CellSettings, Fleet, ModelSettings, ServerSettings, cell_urls, save_fleet

JOIN_S = 15
GAP_S = 0.05  # between probes, so ten new riders a second come each way
STAFF_GAP_S = 0.1  # they have only four seats, and each is kept for 0.2 s after its reply
MOST_RIDERS = 980  # streams, beside which probes need no seat of the staff's
STREAM_TOKENS = 1500
READ_EVERY_S = 0.02
DELTA = b"event: response.output_text.delta"


def session():
    return aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), timeout=aiohttp.ClientTimeout())


def post(http, url, issuer, name, staff, tokens, **fields):
    body = {"model": "any", "input": "Next train?", "max_output_tokens": tokens, "stream": True, **fields}
    headers = {"Authorization": f"Bearer {issuer.issue('phone', name, staff=staff)}"}
    return http.post(f"{url}/responses", json=body, headers=headers)


def is_true(seed, body):
    """Whether a stream's events, as far as they came, have the model's own text."""
    events = [json.loads(each.partition(b"data: ")[2]) for each in body.split(b"\n\n")[:-1] if each.startswith(DELTA)]
    true = reply_text(Words(), target_reply(1, Request("user: Next train?\nassistant:", seed, STREAM_TOKENS)))
    return true.startswith("".join(event["delta"] for event in events))


async def read_streams(fleet, url, streams, parent):
    """Until the parent has said twice that it is time: for the probes to begin, and to end."""
    issuer, bodies, seeds = Credentials(fleet.secret_file), {}, count()

    async def read(number):
        await asyncio.sleep(JOIN_S * number / streams)
        staff = number >= MOST_RIDERS
        while True:
            seed = next(seeds)
            async with post(http, url, issuer, f"rider {number}", staff, STREAM_TOKENS, seed=seed) as response:
                chunks = bodies[number, seed] = []
                async for chunk in response.content.iter_any():
                    chunks.append(chunk)
            await asyncio.sleep(0 if response.ok else 1)

    async def doze():
        """A reader that slept on its sockets would have the gateway pay to wake it, as no distant phone does."""
        while True:
            time.sleep(READ_EVERY_S)
            for _ in range(3):
                await asyncio.sleep(0)

    async def chunks_so_far():
        await asyncio.to_thread(parent.recv)
        return {key: len(chunks) for key, chunks in bodies.items()}, time.monotonic()

    async with session() as http:
        readers = [asyncio.create_task(read(number)) for number in range(streams)] + [asyncio.create_task(doze())]
        (before, began), (_, ended) = await chunks_so_far(), await chunks_so_far()
        for reader in readers:
            reader.cancel()
        await asyncio.gather(*readers, return_exceptions=True)
    rates = np.zeros(streams)
    for key, chunks in bodies.items():
        rates[key[0]] += b"".join(chunks[before.get(key, 0) :]).count(DELTA) / (ended - began)
    wrong = sum(not is_true(seed, b"".join(chunks)) for (_, seed), chunks in bodies.items())
    ran = f"{np.count_nonzero(rates)} of {streams} streams ran"
    print(f"{ran}: median {np.median(rates):.1f} deltas/s, least {rates.min():.1f}; {wrong} wrong texts")


async def probe(fleet, url, probes, staff):
    issuer, waits_s = Credentials(fleet.secret_file), {"gateway": [], "direct": []}
    late_s = []

    async def through_the_gateway(name):
        async with session() as http, post(http, url, issuer, name, staff, 3) as response:
            async for line in response.content:
                if line.startswith(DELTA):
                    return time.monotonic()
        return np.inf

    async def directly(name):
        async with Client(cell_urls(fleet, 0), issuer.issue("phone", name, staff=staff), remember=False) as client:
            with suppress(RefusedError):
                request = Request("Next train?", secrets.randbits(63), 3)
                await anext(aiter(client.ask(request, new=True, seat_within_s=SEAT_WITHIN_S)))
                return time.monotonic()
        return np.inf

    async def one(way, ask, due_at):
        late_s.append(time.monotonic() - due_at)
        waits_s[way].append(await ask(secrets.token_hex(8)) - due_at)

    gap_s, began = STAFF_GAP_S if staff else GAP_S, time.monotonic()
    async with asyncio.TaskGroup() as group:
        for number, (way, ask) in enumerate([("gateway", through_the_gateway), ("direct", directly)] * probes):
            due_at = began + gap_s * (number + random.random())
            await asyncio.sleep(due_at - time.monotonic())
            group.create_task(one(way, ask, due_at))
    print(f"probes began {1000 * np.percentile(late_s, 99):.0f} ms late at p99, and {1000 * max(late_s):.0f} at worst")
    return waits_s


def report(waits_s):
    found = {way: 1000 * np.percentile(waits, [50, 90, 99], method="higher") for way, waits in waits_s.items()}
    found["added"] = found["gateway"] - found["direct"]
    for way, (p50, p90, p99) in found.items():
        rest = ""
        if waits := waits_s.get(way):
            rest = f", worst {1000 * max(waits):.0f}; {np.isinf(waits).sum()} of {len(waits)} refused"
        print(f"first token, {way}: p50 {p50:.0f} ms, p90 {p90:.0f}, p99 {p99:.0f}{rest}")


def waited_s(process):
    """For which its main thread was ready to run, and had no core."""
    return int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[1]) / 1e9


def measure(fleet, url, gateway, primary, streams, probes):
    ours, theirs = multiprocessing.Pipe()
    reader = multiprocessing.Process(target=lambda: uvloop.run(read_streams(fleet, url, streams, theirs)), daemon=True)
    reader.start()
    time.sleep(JOIN_S + 7)
    ours.send("begin")
    gateway.cpu_percent()
    primary.cpu_percent()
    began, waited_before_s = time.monotonic(), waited_s(gateway)
    waits_s = uvloop.run(probe(fleet, url, probes, staff=streams > MOST_RIDERS))
    waited = (waited_s(gateway) - waited_before_s) / (time.monotonic() - began)
    print(f"the gateway took {gateway.cpu_percent():.0f}% of a core, and {gateway.memory_info().rss >> 20} MiB")
    print(f"it waited for that core {waited:.1%} of the time; the primary took {primary.cpu_percent():.0f}% of another")
    ours.send("end")
    reader.join()
    report(waits_s)


def main(streams=980, probes=400, first_port=12_400, batch=100, batch_ms=19):
    prepare()  # for more open files
    *shared_cores, own_core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, shared_cores)
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:

        def start(*arguments, **options):
            process = stack.enter_context(subprocess.Popen([*DRAFTCELL, *arguments, "--fleet", file], **options))
            stack.callback(process.kill)
            return process

        (secret := Path(folder, "secret")).write_text(secrets.token_urlsafe(32))
        ports = ({"port": at, "peer_port": at + 1, "admin_port": at + 2} for at in count(first_port, 3))
        servers = [ServerSettings(name=name, host="127.0.0.1", **next(ports)) for name in "abc"]
        model, cells = ModelSettings(max_batch=batch, fixed_ms=batch_ms), (CellSettings(id=0, home="a"),)
        fleet = Fleet(servers=tuple(servers), cells=cells, model=model, secret_file=str(secret), lend=False)
        save_fleet(file := Path(folder, "fleet.toml"), fleet)
        primary, *_ = [start("serve", "--name", name, "--data", Path(folder, name)) for name in "abc"]
        options = "--riders", "--port", str(first_port + 9), "--drafter", "none"
        gateway = start("gateway", *options, stdout=subprocess.PIPE, text=True)
        os.sched_setaffinity(gateway.pid, [own_core])
        url = re.search(r"http://\S+/v1", gateway.stdout.readline())[0]
        time.sleep(5)
        measure(fleet, url, psutil.Process(gateway.pid), psutil.Process(primary.pid), streams, probes)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
