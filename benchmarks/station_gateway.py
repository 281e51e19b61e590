"""What a station's gateway adds to a first token, while it holds many riders' streams. On real processes.

    python benchmarks/station_gateway.py [STREAMS PROBES FIRST_PORT]

The stand-in gives every stream five tokens a second. Probes take turns: a new rider through the gateway, whose token
must be checked first, and a new phone that dials the cell itself. Each waits for a batch, so compare their spreads.
"""

import asyncio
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
import uvloop

from draftcell.client import Client, RefusedError, Request
from draftcell.gateway.pool import SEAT_WITHIN_S
from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.net.credentials import Credentials
from draftcell.settings import CellSettings, Fleet, ModelSettings, ServerSettings, cell_urls, save_fleet

JOIN_S = 30
AT_ONCE = 4  # probes
DELTA = b"event: response.output_text.delta"


async def measure(fleet, url, streams, probes):
    issuer, deltas, waits_s = Credentials(fleet.secret_file), [0] * streams, {"gateway": [], "direct": []}

    def post(name, tokens):
        body = {"model": "any", "input": "Next train?", "max_output_tokens": tokens, "stream": True}
        return http.post(f"{url}/responses", json=body, headers=issuer.headers("phone", name))

    async def read(number):
        await asyncio.sleep(JOIN_S * number / streams)
        while True:
            async with post(f"rider {number}", 8000) as response:
                async for line in response.content:
                    deltas[number] += line.startswith(DELTA)
            await asyncio.sleep(1)

    async def through_the_gateway(name):
        async with post(name, 3) as response:
            async for line in response.content:
                if line.startswith(DELTA):
                    return time.monotonic()
        return np.inf

    async def directly(name):
        async with Client(cell_urls(fleet, 0), issuer.issue("phone", name), remember=False) as client:
            with suppress(RefusedError):
                request = Request("Next train?", secrets.randbits(63), 3)
                await anext(aiter(client.ask(request, new=True, seat_within_s=SEAT_WITHIN_S)))
                return time.monotonic()
        return np.inf

    async def probe():
        for _ in range(probes // AT_ONCE):
            for way, ask in ("gateway", through_the_gateway), ("direct", directly):
                await asyncio.sleep(random.uniform(0, 0.2))
                began = time.monotonic()
                waits_s[way].append(await ask(secrets.token_hex(8)) - began)

    connector, timeout = aiohttp.TCPConnector(limit=0), aiohttp.ClientTimeout()
    async with aiohttp.ClientSession(connector=connector, timeout=timeout) as http:
        readers = [asyncio.create_task(read(number)) for number in range(streams)]
        await asyncio.sleep(JOIN_S + 5)
        before, began = np.array(deltas), time.monotonic()
        await asyncio.gather(*(probe() for _ in range(AT_ONCE)))
        rates = (np.array(deltas) - before) / (time.monotonic() - began)
        for reader in readers:
            reader.cancel()
    print(f"{np.count_nonzero(rates)} of {streams} streams ran: median {np.median(rates):.1f} deltas/s,", end=" ")
    print(f"least {rates.min():.1f}")
    for way, waits in waits_s.items():
        p50, p90, p99 = 1000 * np.percentile(waits, [50, 90, 99], method="higher")
        print(f"first token, {way}: p50 {p50:.0f} ms, p90 {p90:.0f}, p99 {p99:.0f}; {np.isinf(waits).sum()} refused")


def main(streams=980, probes=100, first_port=12_400):
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:

        def start(*arguments, **options):
            process = stack.enter_context(subprocess.Popen([*DRAFTCELL, *arguments, "--fleet", file], **options))
            stack.callback(process.kill)
            return process

        (secret := Path(folder, "secret")).write_text(secrets.token_urlsafe(32))
        ports = ({"port": at, "peer_port": at + 1, "admin_port": at + 2} for at in count(first_port, 3))
        servers = [ServerSettings(name=name, host="127.0.0.1", **next(ports)) for name in "abc"]
        model, cells = ModelSettings(max_batch=1000, fixed_ms=200), (CellSettings(id=0, home="a"),)
        fleet = Fleet(servers=tuple(servers), cells=cells, model=model, secret_file=str(secret))
        save_fleet(file := Path(folder, "fleet.toml"), fleet)
        for name in "abc":
            start("serve", "--name", name, "--data", Path(folder, name))
        gateway = start("gateway", "--riders", "--port", "0", "--drafter", "none", stdout=subprocess.PIPE, text=True)
        url = re.search(r"http://\S+/v1", gateway.stdout.readline())[0]
        time.sleep(10)
        uvloop.run(measure(fleet, url, streams, probes))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
