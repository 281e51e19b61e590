"""A local etcd cluster on free ports, for benchmarks and tests."""

import asyncio
import json
import shutil
import subprocess
import time
from itertools import islice
from pathlib import Path
from typing import Any

import aiohttp

from draftcell.errors import UserError
from draftcell.lab.cluster.processes import Ports
from draftcell.net.tls import client_context
from draftcell.settings import RecordSettings, TlsSettings

READY_WITHIN_S = 30.0
MISSING = "etcd is not installed: get Debian's etcd-server or conda-forge's etcd"


class LocalEtcd:
    """`async with LocalEtcd(folder) as etcd` runs it, and `etcd.settings` goes in the fleet's `records`.

    With `tls`, the members show that certificate and let in only clients that have one from its authority.
    """

    def __init__(
        self, folder: Path, members: int = 1, tls: TlsSettings | None = None, process_group: int | None = None
    ) -> None:
        if shutil.which("etcd") is None:
            raise UserError(MISSING)
        self._ports = Ports()
        ports = list(islice(self._ports, 2 * members))
        urls = tuple(f"{'https' if tls else 'http'}://127.0.0.1:{port}" for port in ports[:members])
        self.settings = RecordSettings(etcd=urls, tls=tls)
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self._peer_urls = [f"http://127.0.0.1:{port}" for port in ports[members:]]
        self._folder = folder
        self._process_group = process_group

    async def __aenter__(self) -> "LocalEtcd":
        try:
            for member in range(len(self._peer_urls)):
                self.start(member)
            await self.ready()
        except BaseException:
            self.close()
            raise
        return self

    async def __aexit__(self, *error: object) -> None:
        self.close()

    def start(self, member: int) -> None:
        """Start a member, or start it again with the data it had."""
        url, peer_url, tls = self.settings.etcd[member], self._peer_urls[member], self.settings.tls
        flags = {
            "name": f"e{member}",
            "data-dir": self._folder / f"e{member}",
            "listen-client-urls": url,
            "advertise-client-urls": url,
            "listen-peer-urls": peer_url,
            "initial-advertise-peer-urls": peer_url,
            "initial-cluster": ",".join(f"e{number}={peer}" for number, peer in enumerate(self._peer_urls)),
        }
        if tls is not None:
            flags |= {"cert-file": f"{tls.cert}", "key-file": f"{tls.key}", "trusted-ca-file": f"{tls.ca}"}
            flags["client-cert-auth"] = "true"
        self._folder.mkdir(parents=True, exist_ok=True)
        with (self._folder / f"e{member}.log").open("ab") as log:
            command = ["etcd", *(f"--{flag}={value}" for flag, value in flags.items())]
            self.processes[member] = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=self._process_group
            )

    def kill(self, member: int) -> None:
        process = self.processes.pop(member)
        process.kill()
        process.wait()

    async def ready(self) -> None:
        """Wait until every running member answers a linearizable read."""
        until = time.monotonic() + READY_WITHIN_S
        for member, process in self.processes.items():
            while not await self._ask(member, "kv/range", '{"key": "AA=="}'):
                if process.poll() is not None or time.monotonic() > until:
                    raise UserError(f"etcd did not start: see {self._folder / f'e{member}.log'}")
                await asyncio.sleep(0.05)

    async def leader(self) -> int:
        await self.ready()
        for member in self.processes:
            status = await self._ask(member, "maintenance/status", "{}")
            if status and status.get("leader") == status["header"]["member_id"]:
                return member
        raise UserError("etcd has no leader")

    async def call(self, call: str, body: object, within_s: float = READY_WITHIN_S) -> Any:
        """The answer of the first running member that gives one."""
        await self.ready()
        for member in self.processes:
            if answer := await self._ask(member, call, json.dumps(body), within_s):
                return answer
        raise UserError(f"no etcd member answered {call}")

    def close(self) -> None:
        for member in list(self.processes):
            self.kill(member)
        self._ports.close()

    async def _ask(self, member: int, call: str, body: str, within_s: float = 1) -> Any:
        url, tls = f"{self.settings.etcd[member]}/v3/{call}", client_context(self.settings.tls, identify=True)
        try:
            async with (
                aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(within_s), raise_for_status=True) as http,
                http.post(url, data=body, ssl=tls or True) as response,
            ):
                return await response.json()
        except (aiohttp.ClientError, OSError):
            return None
