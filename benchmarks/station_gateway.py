"""What a station's gateway adds to a first token, while it holds many riders' streams. On real processes.

    python benchmarks/station_gateway.py [STREAMS PROBES FIRST_PORT BATCH BATCH_MS TLS]

The stand-in gives each stream just over five tokens a second, which is reading speed, in batches of 100. With
`1000 180` it gives them all a token at once, so the gateway's work comes in bursts. A cell has 1,000 seats, which
would leave none for a probe. So these servers are started with 1,100. The gateway is started as it always is.
If TLS is 1, every link has it, and each new rider makes a handshake of her own.

Riders come and go. When a reply ends, or its rider hangs up, a new rider takes her place. Each leaves a stored
response, so the gateway soon has as many idle riders as it will keep. By default the probes last six minutes.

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
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path

import aiohttp
import numpy as np
import psutil
import uvloop
from msgspec.structs import replace

from draftcell.client import Client, RefusedError, Request
from draftcell.gateway.pool import SEAT_WITHIN_S
from draftcell.lab.check.target import target_reply
from draftcell.lab.cluster.certificates import local_tls
from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.models.standin.words import Words
from draftcell.models.text import reply_text
from draftcell.net.credentials import Credentials
from draftcell.net.process import prepare
from draftcell.net.tls import client_context
from draftcell.settings import CellSettings, Fleet, ModelSettings, ServerSettings, cell_urls, save_fleet

JOIN_S = 15
GAP_S = 0.05  # between probes, so ten new riders a second come each way
STREAM_TOKENS = 100, 1500  # the least and the most
HANGING_UP = 0.1  # of the riders, each at any point of her reply
READ_EVERY_S = 0.02
DELTA = b"event: response.output_text.delta"
WITH_MORE_SEATS = """
from draftcell.protocol import limits
limits.MAX_ADMITTED = 1100
limits.FLOOR_SHARE = limits.WHOLE_UPLINK // limits.MAX_ADMITTED
import draftcell.__main__
"""


def session(tls):
    connector = aiohttp.TCPConnector(limit=0, ssl=tls or True)
    return aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout())


def post(http, url, issuer, name, tokens, **fields):
    body = {"model": "any", "input": "Next train?", "max_output_tokens": tokens, "stream": True, **fields}
    headers = {"Authorization": f"Bearer {issuer.issue('phone', name)}"}
    return http.post(f"{url}/responses", json=body, headers=headers)


@dataclass
class Stream:
    place: int  # among those that run at once
    seed: int
    tokens: int
    body: bytearray = field(default_factory=bytearray)
    bytes_before: int = 0  # that came before the probes began
    whole: bool = False  # it ran to its end

    def is_true(self):
        """Whether its events, as far as they came, have the model's own text."""
        deltas = [each for each in self.body.split(b"\n\n")[:-1] if each.startswith(DELTA)]
        text = "".join(json.loads(each.partition(b"data: ")[2])["delta"] for each in deltas)
        true = reply_text(Words(), target_reply(1, Request("user: Next train?\nassistant:", self.seed, self.tokens)))
        return true == text if self.whole else true.startswith(text)


async def read_streams(fleet, url, places, parent):
    """Until the parent has said twice that it is time: for the probes to begin, and to end."""
    issuer, streams, seeds = Credentials(fleet.secret_file), [], count()
    flowing, counts, pauses_s, refusals = set(), [], np.zeros(places), []

    async def read(stream):
        last_chunk = random.randrange(stream.tokens) if random.random() < HANGING_UP else None
        async with post(http, url, issuer, f"rider {stream.seed}", stream.tokens, seed=stream.seed) as response:
            if not response.ok:
                refusals.append(response.status)
                await asyncio.sleep(1)
                return
            streams.append(stream)
            flowing.add(stream.place)
            chunks, heard_at = count(), time.monotonic()
            async for chunk in response.content.iter_any():
                stream.body += chunk
                pauses_s[stream.place] = max(pauses_s[stream.place], time.monotonic() - heard_at)
                heard_at = time.monotonic()
                if next(chunks) == last_chunk:
                    return
            stream.whole = True

    async def keep_filled(place):
        await asyncio.sleep(JOIN_S * place / places)
        while True:
            await read(Stream(place, next(seeds), random.randint(*STREAM_TOKENS)))
            flowing.discard(place)

    async def doze():
        """A reader that slept on its sockets would have the gateway pay to wake it, as no distant phone does."""
        while True:
            time.sleep(READ_EVERY_S)
            counts.append(len(flowing))
            for _ in range(3):
                await asyncio.sleep(0)

    async with session(client_context(fleet.tls)) as http, asyncio.TaskGroup() as group:
        readers = [group.create_task(each) for each in (*map(keep_filled, range(places)), doze())]
        await asyncio.to_thread(parent.recv)
        began, pauses_s[:] = time.monotonic(), 0
        counts.clear()
        for stream in streams:
            stream.bytes_before = len(stream.body)
        await asyncio.to_thread(parent.recv)
        ran_s = time.monotonic() - began
        for reader in readers:
            reader.cancel()
    rates = np.zeros(places)
    for stream in streams:
        rates[stream.place] += stream.body.count(DELTA, stream.bytes_before) / ran_s
    wrong = sum(not stream.is_true() for stream in streams)
    print(f"streams at once, for {ran_s:.0f} s: median {np.median(counts):.0f}, least {min(counts)}")
    print(f"deltas/s: median {np.median(rates):.1f}, least {rates.min():.1f}; longest pause {pauses_s.max():.2f} s")
    print(f"{len(streams)} riders had a stream, and {len(refusals)} were refused; {wrong} wrong texts")


async def probe(fleet, url, probes):
    issuer, waits_s = Credentials(fleet.secret_file), {"gateway": [], "direct": []}
    late_s, tls = [], client_context(fleet.tls)

    async def through_the_gateway(name):
        async with session(tls) as http, post(http, url, issuer, name, 3) as response:
            async for line in response.content:
                if line.startswith(DELTA):
                    return time.monotonic()
        return np.inf

    async def directly(name):
        async with Client(cell_urls(fleet, 0), issuer.issue("phone", name), tls=tls, remember=False) as client:
            with suppress(RefusedError):
                request = Request("Next train?", secrets.randbits(63), 3)
                await anext(aiter(client.ask(request, new=True, seat_within_s=SEAT_WITHIN_S)))
                return time.monotonic()
        return np.inf

    async def one(way, ask, due_at):
        late_s.append(time.monotonic() - due_at)
        waits_s[way].append(await ask(secrets.token_hex(8)) - due_at)

    began = time.monotonic()
    async with asyncio.TaskGroup() as group:
        for number, (way, ask) in enumerate([("gateway", through_the_gateway), ("direct", directly)] * probes):
            due_at = began + GAP_S * (number + random.random())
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
    waits_s = uvloop.run(probe(fleet, url, probes))
    waited = (waited_s(gateway) - waited_before_s) / (time.monotonic() - began)
    print(f"the gateway took {gateway.cpu_percent():.0f}% of a core, and {gateway.memory_info().rss >> 20} MiB")
    print(f"it waited for that core {waited:.1%} of the time; the primary took {primary.cpu_percent():.0f}% of another")
    print(f"the machine's load was {os.getloadavg()[1]:.0f}, on {os.cpu_count()} cores")
    ours.send("end")
    reader.join()
    if reader.exitcode:
        sys.exit("the streams' reader failed, so the gateway may have had no load")
    report(waits_s)


def main(streams=1000, probes=3600, first_port=12_400, batch=100, batch_ms=19, tls=0):
    prepare()  # for more open files
    *shared_cores, own_core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, shared_cores)
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:

        def start(*command, **options):
            process = stack.enter_context(subprocess.Popen([*command, "--fleet", file], **options))
            stack.callback(process.kill)
            return process

        (secret := Path(folder, "secret")).write_text(secrets.token_urlsafe(32))
        ports = ({"port": at, "peer_port": at + 1, "admin_port": at + 2} for at in count(first_port, 3))
        servers = [ServerSettings(name=name, host="127.0.0.1", **next(ports)) for name in "abc"]
        model, cells = ModelSettings(max_batch=batch, fixed_ms=batch_ms), (CellSettings(id=0, home="a"),)
        fleet = Fleet(servers=tuple(servers), cells=cells, model=model, secret_file=str(secret), lend=False)
        options = ["--riders", "--port", str(first_port + 9), "--drafter", "none"]
        if tls:
            fleet = replace(fleet, tls=local_tls(Path(folder, "tls")))
            options += ["--cert", fleet.tls.cert, "--key", fleet.tls.key]
        save_fleet(file := Path(folder, "fleet.toml"), fleet)
        serve = sys.executable, "-P", "-c", WITH_MORE_SEATS, "serve"
        primary, *_ = [start(*serve, "--name", name, "--data", Path(folder, name)) for name in "abc"]
        gateway = start(*DRAFTCELL, "gateway", *options, stdout=subprocess.PIPE, text=True)
        os.sched_setaffinity(gateway.pid, [own_core])
        url = re.search(r"https?://\S+/v1", gateway.stdout.readline())[0]
        time.sleep(5)
        measure(fleet, url, psutil.Process(gateway.pid), psutil.Process(primary.pid), streams, probes)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
