"""What every single case needs: a fleet, a gateway, and a list of what was due and what came."""

import asyncio
import contextlib
import random
import time

import aiohttp

from ..credentials import DRAFTCELL
from ..fleet import Fleet, Process
from ..run import Layout


class Case:
    def __init__(self, folder, port, released):
        self.released = released and released.absolute()
        self.folder, self.port, self.checks, self.faults, self._fleets = folder, port, 0, 0, 0

    def expect(self, what, got, *due):
        self.checks += 1
        self.faults += got not in due
        print(f"  {'ok' if got in due else 'FAULT'}: {what}: {got!r:.300}" + f", not {due!r:.300}" * (got not in due))

    async def soon(self, what, look, *due, within_s):
        deadline = time.monotonic() + within_s
        while (got := await look()) not in due and time.monotonic() < deadline:
            await asyncio.sleep(0.5)
        self.expect(what, got, *due)

    @contextlib.asynccontextmanager
    async def fleet(self, servers=3, cells=1, settings=None, etcd=False, **layout):
        self._fleets += 1
        (folder := self.folder / str(self._fleets)).mkdir(parents=True)
        fleet = Fleet(Layout(servers, (1,) * cells, etcd, shaped=False, first_port=self.port, **layout), 1, folder)
        try:
            await fleet.start(random.Random(1), lambda *_, **__: None, **settings or {})
            yield fleet
        finally:
            await fleet.stop()

    @contextlib.asynccontextmanager
    async def gateway(self, fleet, *options, way="--fleet=fleet.toml", program=DRAFTCELL):
        host, port = (address := fleet.address()).split(":")
        command = [program, "gateway", way, f"--host={host}", f"--port={port}", *options]
        (process := Process("gateway", command, fleet.folder)).start()
        try:
            async with aiohttp.ClientSession(f"http://{address}") as http:
                while process.running and (await status_of(http.get("/health"))) != 200:
                    await asyncio.sleep(0.2)
                yield http
        finally:
            process.kill()

    async def refuses_to_start(self, what, folder, *words, saying):
        (folder / "refused.log").unlink(missing_ok=True)
        (process := Process("refused", [DRAFTCELL, *words], folder)).start()
        deadline = time.monotonic() + 40
        while process.running and time.monotonic() < deadline:
            await asyncio.sleep(0.1)
        code, said = process.exit_code(), (folder / "refused.log").read_text()
        process.kill()
        self.expect(what, (code, saying if saying in said else said), (2, saying))


async def status_of(request):
    try:
        async with request as response:
            return response.status
    except aiohttp.WSServerHandshakeError as error:
        return error.status
    except aiohttp.ClientError:
        return None


async def post(http, route, key="k", **body):
    headers = {"Authorization": f"Bearer {key}"}
    async with http.post(f"/v1/{route}", json={"model": "any"} | body, headers=headers) as response:
        return response.status, await response.json()


def holders(fleet, mark):
    found = set()
    for server in fleet.servers:
        for path in server.data.rglob("*"):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                found |= {server.name} if mark.encode() in path.read_bytes() else set()
    return sorted(found)
