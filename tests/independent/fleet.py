"""Real servers, shapers and etcd members, started from a fleet file and known only by their outside."""

import asyncio
import contextlib
import itertools
import os
import secrets
import shutil
import signal
import socket
import ssl
import subprocess
import time
import tomllib
from pathlib import Path

import aiohttp
import msgspec
import psutil
import trustme

from . import credentials
from .cell_records import EtcdRecords, SqliteRecords
from .corpus import samples
from .credentials import DRAFTCELL
from .provider import Provider
from .proxy import Wires

START_S = 40
STORE = "store"  # among the ends of the wires
CANDIDATES = 8  # with two standbys
CACHED_MODEL = {"fixed_ms": 16.0, "per_sequence_ms": 0.05, "per_token_ms": 0.1, "prefill_token_ms": 0.1, "jitter": 0.1}


def environment(program, folder):
    """An older release must not find this one's source."""
    paths = program == DRAFTCELL and os.environ.get("PYTHONPATH"), folder / "site", Path(__file__).parents[1]
    return os.environ | {"PYTHONPATH": os.pathsep.join(map(str, filter(None, paths))), "XDG_CACHE_HOME": str(folder)}


class Process:
    def __init__(self, name, command, folder):
        self.name, self.command, self.folder = name, [str(word) for word in command], folder
        self.data = folder / name
        self._child = None

    def start(self):
        env = environment(DRAFTCELL if DRAFTCELL in self.command else None, self.folder)
        with (self.folder / f"{self.name}.log").open("ab") as log:
            self._child = subprocess.Popen(self.command, cwd=self.folder, env=env, stdout=log, stderr=log)

    def restart(self):
        self.kill()
        self.start()

    def signal(self, number):
        if self._child:
            self._child.send_signal(number)

    def kill(self):
        if self._child:
            self._child.kill()
            self._child.wait()
            self._child = None

    @property
    def running(self):
        return self._child is not None and self._child.poll() is None

    def children(self):
        return psutil.Process(self._child.pid).children(recursive=True) if self.running else []

    def family(self):
        return [psutil.Process(self._child.pid), *self.children()]

    def writers(self):
        """The processes that commit its appends, which stand in for its disk."""
        return self.children_named("writer")

    def children_named(self, name):
        found = []
        for child in self.children():
            with contextlib.suppress(psutil.NoSuchProcess):
                found += [child] * any(name in word for word in child.cmdline()[1:])
        return found

    def exit_code(self):
        return self._child.poll() if self._child else None

    def copy_data(self, to):
        shutil.rmtree(to, ignore_errors=True)
        stopped = [psutil.Process(self._child.pid), *self.writers()]
        for process in stopped:
            process.suspend()
        with contextlib.suppress(shutil.Error):  # a file was deleted as the signal arrived
            shutil.copytree(self.data, to)
        for process in stopped:
            process.resume()


class Fleet:
    def __init__(self, layout, seed, folder):
        self.layout, self.seed, self.folder = layout, seed, folder
        # A loopback address of its own keeps a dead server's port from going to another program.
        self.host = f"127.{1 + secrets.randbelow(250)}.{secrets.randbelow(250)}.1"
        self.wires, self.program, self.provider = Wires(), layout.released or DRAFTCELL, None
        self.servers, self.shapers, self.etcd = [], [], []
        self._free = (port for port in range(layout.first_port, layout.first_port + 300) if self._is_free(port))
        self._ports = [list(itertools.islice(self._free, 3)) for _ in range(layout.servers)]
        self._etcd_urls, self._backhaul_urls = [], []
        self._s = "s" if layout.secure else ""
        self.names, self._headers, self._authority = [], {}, trustme.CA()
        self.urls = [f"ws{self._s}://{self.host}:{ports[0]}" for ports in self._ports]

    @property
    def processes(self):
        return self.etcd + self.shapers + self.servers

    @property
    def records(self):
        if self.etcd:
            return EtcdRecords(self._http, self._etcd_urls[0])
        return SqliteRecords(self.folder / "records.sqlite")

    @property
    def site(self):
        return [0, self.layout.servers - 1] if self.layout.site else []

    async def start(self, rng, record, **more):
        settings = self._settings = {
            "retention_s": self.layout.retention_s,
            "lend": self.layout.lend,
            "servers": [
                {"name": f"s{n}", "host": self.host, "port": phone, "peer_port": peer, "admin_port": admin}
                for n, (phone, peer, admin) in enumerate(self._ports)
            ],
            "cells": [self._add_cell(cell) for cell in range(len(self.layout.phones))],
            "model": {"seed": self.seed, "fixed_ms": 30.0, "per_sequence_ms": 0.0, "per_token_ms": 0.0},
            "control": {"policy": self.layout.policy},
        }
        if self.layout.cache_tokens:
            settings["model"] |= CACHED_MODEL | {"cache_tokens": self.layout.cache_tokens}
        if self.layout.wavers:
            settings["model"]["name"] = "plugin:wavering"
            (package := self.folder / "site" / "wavering-1.dist-info").mkdir(parents=True)
            (package / "METADATA").write_text("Name: wavering\nVersion: 1\n")
            (package / "entry_points.txt").write_text("[draftcell.engines]\nwavering = independent.wavering:Wavering\n")
        if self.layout.slow:
            settings["model"] |= {"max_batch": 16, "fixed_ms": 100.0}
        if self.layout.fast:
            settings["model"] |= {"max_batch": 4, "fixed_ms": 1.5}
        if self.layout.hub:
            settings["model"]["max_batch"] = 128
        if self.layout.etcd:
            self._add_etcd()
            settings["records"] = {"etcd": self._etcd_urls}
        if self.layout.secure:
            await self._new_secret("secret")
            credentials.name_authorities(self.folder, self._authority)
            credentials.issue(self.folder, self.host, self._authority)
            settings |= credentials.SETTINGS
        if self.layout.provider:
            self.provider = Provider(self.folder, self.host, next(self._free))
            await self.provider.start()
            settings["riders"] = self.provider.settings
        if self.layout.corpus:
            self.new_corpus(rng)
        if self.site:
            settings["servers"][-1]["disk_only"] = True
            settings["cells"][0]["site_disk"] = f"s{self.site[1]}"
            for url in self._etcd_urls:
                await self.wires.lay(0, STORE, self.host, via := next(self._free), int(url.rpartition(":")[2]))
                self._backhaul_urls.append(f"http://{self.host}:{via}")
        settings |= more | {"model": settings["model"] | more.get("model", {})}
        record("prefixes", texts=self.new_prefixes(rng))
        await self.hand_out()
        self._ssl = credentials.trust(self.folder)
        connector = aiohttp.TCPConnector(ssl=self._ssl)
        self._http = aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout(total=0.5))
        for n in range(self.layout.servers):
            file = "site.toml" if n in self.site else "fleet.toml"
            command = [self.program, "serve", "--fleet", file, "--name", f"s{n}", "--data", f"s{n}"]
            for peer, ports in enumerate(self._ports):
                if peer != n:
                    await self.wires.lay(n, peer, self.host, via := next(self._free), ports[1])
                    command += ["--via", f"s{peer}={self.host}:{via}"]
            self.servers.append(Process(f"s{n}", command, self.folder))
        if self.layout.one_core:
            first, *others = sorted(os.sched_getaffinity(0))
            os.sched_setaffinity(0, others)
            self.servers[0].command[:0] = "taskset", "-c", str(first)
        for process in self.processes:
            process.start()
        if not await self.settle(START_S):
            raise RuntimeError(f"the fleet did not start; see the logs in {self.folder}")

    async def stop(self):
        for shaper in self.shapers:
            shaper.signal(signal.SIGTERM)
        await asyncio.sleep(0.5)
        for process in self.processes:
            process.kill()
        self.wires.close()
        await self._http.close()
        if self.provider:
            await self.provider.stop()

    async def front(self, source, tls=False):
        """Lay a wire to each phone port, which may end TLS for it, and return their URLs."""
        context, urls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH) if tls else None, []
        if tls:
            self._authority.issue_cert(self.host).configure_cert(context)
            credentials.name_authorities(self.folder, self._authority)
        for ports in self._ports:
            await self.wires.lay(source, "servers", self.host, via := next(self._free), ports[0], context)
            urls.append(f"ws{'s' * tls}://{self.host}:{via}")
        return urls

    async def announce(self, urls):
        self.change(servers=[each | {"url": url} for each, url in zip(self._settings["servers"], urls, strict=True)])
        self.cut_power()
        for server in self.servers:
            server.start()
        await self.settle(START_S)

    def cut_power(self):
        children = [child for server in self.servers for child in server.children()]
        for server in self.servers:
            server.signal(signal.SIGKILL)
        for child in children:
            with contextlib.suppress(psutil.NoSuchProcess):
                child.kill()
        for server in self.servers:
            server.kill()

    async def command(self, *words):
        """Run an operator's command, and return its exit code and what it printed."""
        options = {
            "cwd": self.folder,
            "env": environment(self.program, self.folder) | {"DRAFTCELL_FLEET": "fleet.toml"},
        }
        child = await asyncio.create_subprocess_exec(
            self.program, *words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, **options
        )
        output = (await child.communicate())[0].decode()
        return child.returncode, output

    async def credential(self, name, kind="phone"):
        return (await self.command("token", kind, name))[1].strip() if self.layout.secure else name

    def new_prefixes(self, rng):
        """One name keeps its text, and the other gets a new one."""
        prefixes = {"trips": "You help with trips. " * 100, "news": f"Delays: {rng.getrandbits(64)}. " * 40}
        self.change(prefixes=prefixes)
        return prefixes

    def new_corpus(self, rng):
        (self.folder / "new-corpus").write_text(samples(rng, self.seed))
        (self.folder / "new-corpus").replace(self.folder / "corpus.jsonl")
        self.change(corpus="corpus.jsonl")

    def home(self, cell):
        return int(self._settings["cells"][cell]["home"][1:])

    def candidates(self, cell):
        return {(self.home(cell) + step) % len(self.servers) for step in range(CANDIDATES)}

    def set_home(self, cell, number):
        self._settings["cells"][cell]["home"] = f"s{number}"
        self.change()

    def set_model(self, model, pilot=None):
        """Model 0 is the first. A pilot has the other one, at that station."""
        usual, other = (self._settings["model"] | {"seed": self.seed + each} for each in (model, 1 - model))
        self.change(model=usual, pilot=pilot and {"stations": [pilot], "model": other})

    def rotation(self):
        """Yield the work to be done before each reload."""
        old, new = self._authority, trustme.CA()
        was, name = self._settings["secret_file"], f"secret-{secrets.token_hex(3)}"
        self._authority = new
        credentials.name_authorities(self.folder, old, new)
        self._ssl.load_verify_locations(self.folder / "ca.pem")
        self.change(other_secret_files=[name])
        yield asyncio.gather(self._new_secret(name), self.hand_out(sign=False))
        credentials.issue(self.folder, self.host, new)
        self.change(secret_file=name, other_secret_files=[was])
        yield self.hand_out()
        credentials.name_authorities(self.folder, new)
        self.change(other_secret_files=[])
        yield self.hand_out(sign=False)

    async def new_etcd(self):
        for member in self.etcd:
            member.kill()
            await asyncio.to_thread(shutil.rmtree, member.data)
        token = secrets.token_hex(4)
        for member in self.etcd:
            member.command.append(f"--initial-cluster-token={token}")
            member.start()
        await self.etcd_leader()

    def change(self, **settings):
        """A key that is set to None is left out. The edition is that which `apply` wrote."""
        path = self.folder / "fleet.toml"
        edition = tomllib.loads(path.read_text()).get("edition") if path.exists() else None
        self._settings |= settings | {"edition": edition}
        kept = {key: value for key, value in self._settings.items() if value is not None}
        path.write_bytes(msgspec.toml.encode(kept))
        if self.site:
            kept["records"] = {"etcd": self._backhaul_urls}
            (self.folder / "site.toml").write_bytes(msgspec.toml.encode(kept))

    async def _new_secret(self, name):
        await asyncio.to_thread(
            subprocess.run, [DRAFTCELL, "secret", name], cwd=self.folder, check=True, capture_output=True
        )

    async def hand_out(self, sign=True):
        """Give the phones their credentials, in a file that they watch."""
        self.change()
        if sign:
            self.names = riders = [*map(str, range(sum(self.layout.phones))), "rude"]
        if sign and self.layout.secure:
            self.names = (await self.command("token", "phone", *self.names))[1].split()
            self._headers = {"Authorization": f"Bearer {await self.credential('check', 'metrics')}"}
        if sign and self.provider:
            self.names = [self.provider.token(name) for name in riders]
        (self.folder / "new-names").write_text("\n".join(self.names))
        (self.folder / "new-names").replace(self.folder / "names")

    async def statuses(self):
        urls = [f"{self.admin_url(number)}/status" for number in range(self.layout.servers)]
        return await asyncio.gather(*(self._json(url, headers=self._headers) for url in urls))

    def admin_url(self, number):
        return f"http{self._s}://{self.host}:{self._ports[number][2]}"

    async def admin_answer(self, number, token):
        url = f"{self.admin_url(number)}/status"
        async with self._http.get(url, headers={"Authorization": f"Bearer {token}"}, timeout=5) as response:
            return response.status

    async def hears_peers(self, number):
        with contextlib.suppress(OSError):
            (await asyncio.open_connection(self.host, self._ports[number][1]))[1].close()
            return True
        return False

    async def members(self):
        """Each served cell's servers, the primary first. Used to aim faults, never to judge them."""
        statuses = await self.statuses()
        serving = [cell for status in statuses for cell in status.get("cells", []) if cell["serving"]]
        return {
            cell["cell"]: [int(name[1:]) for name in (cell["primary"], *cell["standbys"])]
            for cell in sorted(serving, key=lambda cell: cell["epoch"])
        }

    async def readings(self, metric):
        """Each server's sum of a metric. Also used only to aim faults."""

        async def reading(ports):
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                url = f"http{self._s}://{self.host}:{ports[2]}/metrics"
                async with self._http.get(url, headers=self._headers) as response:
                    lines = (await response.text()).splitlines()
                    return sum(float(line.split()[-1]) for line in lines if line.startswith(metric))
            return 0

        return await asyncio.gather(*map(reading, self._ports))

    async def settle(self, within_s):
        """Wait until every cell has a primary and two standbys."""
        deadline = time.monotonic() + within_s
        while time.monotonic() < deadline:
            members = await self.members()
            if len(members) == len(self.layout.phones) and all(len(each) >= 3 for each in members.values()):
                return members
            await asyncio.sleep(0.1)
        return None

    async def etcd_leader(self):
        deadline = time.monotonic() + START_S
        while time.monotonic() < deadline:
            for member, url in zip(self.etcd, self._etcd_urls, strict=True):
                status = await self._json(f"{url}/v3/maintenance/status", method="POST", json={})
                if "header" in status and status.get("leader") == status["header"]["member_id"]:
                    return member
            await asyncio.sleep(0.1)
        return self.etcd[0]

    async def etcd_calls(self):
        lines = []
        for url in self._etcd_urls:
            async with self._http.get(f"{url}/metrics", timeout=5) as response:
                lines += (await response.text()).splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith("grpc_server_started_total"))

    async def _json(self, url, method="GET", **options):
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with self._http.request(method, url, **options) as response:
                return await response.json()
        return {}

    def _is_free(self, port):
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind((self.host, port))
            return True
        return False

    def address(self):
        return f"{self.host}:{next(self._free)}"

    def _add_cell(self, cell):
        entry = {"id": cell, "home": "s0" if self.layout.hub else f"s{cell}"}
        if not self.layout.shaped:  # the server then holds each phone to its share, which these phones ignore
            return entry | {"capacity_mbit_s": 200.0}
        command = [self.program, "shaper", "--fleet", "fleet.toml", "--cell", cell, "--listen", self.address()]
        command += ["--history", f"shares{cell}.jsonl"]
        self.shapers.append(Process(f"shaper{cell}", command, self.folder))
        return entry | {"shaper": self.address()}

    def _add_etcd(self):
        peers = {f"etcd{n}": f"http://{self.address()}" for n in range(3)}
        for name, peer in peers.items():
            self._etcd_urls.append(f"http://{self.address()}")
            flags = {
                "name": name,
                "data-dir": name,
                "listen-peer-urls": peer,
                "initial-advertise-peer-urls": peer,
                "listen-client-urls": self._etcd_urls[-1],
                "advertise-client-urls": self._etcd_urls[-1],
                "initial-cluster": ",".join(f"{each}={url}" for each, url in peers.items()),
            }
            self.etcd.append(Process(name, ["etcd", *(f"--{k}={v}" for k, v in flags.items())], self.folder))
