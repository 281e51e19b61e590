"""A small fleet on one etcd member, whose disks and store can be copied and put back."""

import asyncio
import contextlib
import itertools
import os
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

import aiohttp
import msgspec

from ..credentials import DRAFTCELL
from ..fleet import Process
from ..proxy import Wires

HOST = "127.24.0.1"  # so that no other program takes a dead server's port
WAVERING = {"name": "plugin:wavering", "cache_tokens": 1_000_000}
CACHED = {"prefill_token_ms": 0.002, "cache_tokens": 1_000_000}  # a plug-in gets no workers


class Rig:
    def __init__(self, folder, port, servers, homes, retention_s, program, workers, site=False):
        self.folder, self.up, self.paused, self.backups = folder, set(), set(), {}
        self.program, self.workers = program or DRAFTCELL, workers
        self.ports = {f"s{n}": port + 2 + 3 * n for n in range(servers)}
        self.site = ("s0", self.names[-1]) if site else ()  # the home, and its disk
        self.wires, self.notices, self.model_seeds = Wires(), {}, {1}
        self.store, peer = f"http://{HOST}:{port}", f"http://{HOST}:{port + 1}"
        flags = {"data-dir": "etcd", "initial-cluster": f"default={peer}"}
        flags |= dict.fromkeys(["listen-peer-urls", "initial-advertise-peer-urls"], peer)
        flags |= dict.fromkeys(["listen-client-urls", "advertise-client-urls"], self.store)
        self.processes = {"etcd": Process("etcd", ["etcd", *(f"--{k}={v}" for k, v in flags.items())], folder)}
        for name in self.ports:
            command = [self.program, "serve", "--fleet", "fleet.toml", "--name", name, "--data", name]
            self.processes[name] = Process(name, command, folder)
        self.gateway_url = f"http://{HOST}:{(last := port + 2 + 3 * servers)}"
        options = f"--fleet=fleet.toml --cell=0 --host={HOST} --port={last} --patience-s=200"
        self.gateway = Process("gateway", [DRAFTCELL, "gateway", *options.split()], folder)
        self.settings = {
            "retention_s": retention_s,
            "records": {"etcd": [self.store]},
            "model": {"fixed_ms": 15.0} | ({} if program else CACHED if workers else WAVERING),
            "cells": [{"id": cell, "home": f"s{home}"} for cell, home in enumerate(homes)],
            "servers": [
                {"name": name, "host": HOST, "port": at, "peer_port": at + 1, "admin_port": at + 2}
                for name, at in self.ports.items()
            ],
        }
        self._store_port, self._spare_ports, self._site_store = port, itertools.count(last + 1), self.store
        if site:
            self.settings["servers"][-1]["disk_only"] = True
            self.name_site(True)
        (package := folder / "site" / "wavering-1.dist-info").mkdir(parents=True)
        (package / "METADATA").write_text("Name: wavering\nVersion: 1\n")
        (package / "entry_points.txt").write_text("[draftcell.engines]\nwavering = independent.wavering:Wavering\n")
        self.http = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, force_close=True))
        self.write()

    @property
    def names(self):
        return list(self.ports)

    @property
    def cells(self):
        return [cell["id"] for cell in self.settings["cells"]]

    @property
    def awake(self):
        return [name for name in self.ports if name in self.up - self.paused]

    def write(self):
        (self.folder / "fleet.toml").write_bytes(msgspec.toml.encode(self.settings))
        if self.site:
            own = {"records": {"etcd": [self._site_store]}}
            (self.folder / "site.toml").write_bytes(msgspec.toml.encode(self.settings | own))

    def name_site(self, named):
        for cell in self.settings["cells"]:
            cell.pop("site_disk", None)
            cell |= {"site_disk": self.site[1]} if named and cell["home"] == self.site[0] else {}

    async def lay_backhaul(self):
        """Phones and commands do not use it, so they find any two primaries."""
        for name, other in itertools.permutations(self.names, 2):
            if (name in self.site) != (other in self.site):
                await self.wires.lay("site", "rest", HOST, via := next(self._spare_ports), self.ports[other] + 1)
                self.processes[name].command.append(f"--via={other}={HOST}:{via}")
        await self.wires.lay("site", "rest", HOST, via := next(self._spare_ports), self._store_port)
        self._site_store = f"http://{HOST}:{via}"
        for name in self.site:
            self.processes[name].command[3] = "site.toml"
        self.write()

    def cut(self):
        self.wires.cut([("site", "rest"), ("rest", "site")])

    def start(self, *names):
        for name in set(names or self.processes) - self.up:
            if self.workers and name in self.ports and name not in self.site[1:]:
                command = self.processes[name].command
                command[8:] = [*(w for w in command if "--via" in w), f"--workers={random.choice(self.workers)}"]
            self.processes[name].start()
            self.up.add(name)

    def kill(self, *names):
        for name in names:
            self.processes[name].signal(signal.SIGKILL)
        for name in names:
            self.processes[name].kill()
        self.up, self.paused = self.up - set(names), self.paused - set(names)

    def pause(self, name):
        self.processes[name].signal(signal.SIGSTOP)
        self.paused.add(name)

    def wake(self):
        while self.paused:
            self.processes[self.paused.pop()].signal(signal.SIGCONT)

    def back_up(self, name):
        """As a careless tool would, while the files change."""
        copies = self.backups.setdefault(name, [])
        copies.append(self.folder / "backups" / f"{name}-{len(copies)}")
        copies[-1].parent.mkdir(exist_ok=True)
        subprocess.run(["cp", "-a", "--sparse=always", self.folder / name, copies[-1]], capture_output=True)

    def restore(self, name, backup):
        """With no backup, the disk is blank."""
        shutil.rmtree(self.folder / name, ignore_errors=True)
        if backup:
            subprocess.run(["cp", "-aT", backup, self.folder / name], capture_output=True)

    def files(self, name):
        return sorted(Path(top, file) for top, _, files in os.walk(self.folder / name) for file in files)

    def search(self, names, marks):
        """The files that have any of those texts."""
        found = {}
        for path in (path for name in names for path in self.files(name)):
            with contextlib.suppress(OSError):
                data = path.read_bytes()
                if hits := [mark for mark in marks if mark.encode() in data]:
                    found[os.path.relpath(path, self.folder)] = hits[:2]
        return found

    async def command(self, *words, fleet="fleet.toml"):
        options = {"cwd": self.folder, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        child = await asyncio.create_subprocess_exec(self.program, *words, "--fleet", fleet, **options)
        try:
            output = (await child.communicate())[0].decode()
        except asyncio.CancelledError:
            child.kill()
            raise
        return child.returncode, output

    async def apply(self, *words):
        """The command notes the edition in the file, which the next edit must keep."""
        if edition := msgspec.toml.decode((self.folder / "fleet.toml").read_bytes()).get("edition"):
            self.settings["edition"] = edition
        self.write()
        return await self.command(*words or ["apply"])

    async def get(self, name, path, within_s=2):
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with asyncio.timeout(within_s), self.http.get(f"http://{HOST}:{self.ports[name] + 2}{path}") as got:
                return await got.read() if got.status == 200 else None

    async def primaries(self):
        """Used to aim faults and to find the read-back, never to judge."""
        answers = await asyncio.gather(*(self.get(name, "/status") for name in self.awake))
        cells = [cell for answer in answers if answer for cell in msgspec.json.decode(answer)["cells"]]
        led = {cell["cell"]: cell for cell in sorted(cells, key=lambda cell: cell["epoch"]) if cell["serving"]}
        return led if all(answers) else {}

    async def settle(self, within_s=45):
        """Wait until every server answers, and every cell has all the standbys that it can."""
        deadline = time.monotonic() + within_s
        while time.monotonic() < deadline:
            led, most = await self.primaries(), min(2, len(self.awake) - 1)
            if self.awake == self.names:
                led = {number: cell for number, cell in led.items() if not cell.get("missing")}
            if all(cell in led and len(set(led[cell]["standbys"]) & set(self.awake)) >= most for cell in self.cells):
                return led
            await asyncio.sleep(0.2)
        return None
