"""A whole fleet as real processes on this machine: servers, shapers and, where needed, etcd and the relay."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, closing
from math import ceil
from pathlib import Path

import msgspec
from msgspec.structs import replace

from draftcell.errors import UserError
from draftcell.lab.cluster.certificates import local_tls, write_secret
from draftcell.lab.cluster.etcd import LocalEtcd
from draftcell.lab.cluster.leads import Lead, find_leads
from draftcell.lab.cluster.processes import DRAFTCELL, LOOPBACK, MODULE, Child, Children, Ports, own_cores
from draftcell.lab.faults.relay import Route, Wiring
from draftcell.lab.scenario.spec import Scenario, fleet_for
from draftcell.models.load import STAND_IN
from draftcell.net.admin_client import AdminClient
from draftcell.protocol.admin import ServerStatus
from draftcell.settings import ControlSettings, RecordSettings, load_fleet, save_fleet

RELAYED = {"partition", "mute", "deafen"}
RIGGED = {"full_disk", "slow_disk", "hang_verifier", "clock_jump"}
ON_ETCD = {"etcd_down", "etcd_leader"}
ETCD_MEMBERS = 3
READY_WITHIN_S = 90.0
LOOK_WITHIN_S = 0.5
PHONES_A_PROCESS = 250
FLEET_FILE = "fleet.toml"


class Cluster:
    """The fleet in `folder`, which also takes the data folders. With `histories`, each process keeps one there."""

    def __init__(self, folder: Path, children: Children, ports: Ports, histories: Path | None = None) -> None:
        self.folder = folder
        self.children = children
        self.fleet = load_fleet(folder / FLEET_FILE)
        self.admin = AdminClient(self.fleet)
        self.servers: dict[str, Child] = {}
        self.shapers: dict[int, Child] = {}
        self.shaper_ports: dict[int, int] = {}
        self.relay: Child | None = None
        self.etcd: LocalEtcd | None = None
        self.paused: set[str] = set()
        # Real verifiers that share cores slow each other, just when a failover needs them most.
        real, names = self.fleet.model.name != STAND_IN, [server.name for server in self.fleet.servers]
        self.cores = dict(zip(names, own_cores(len(names)), strict=True)) if real else {}
        self._ports = ports
        self._histories = histories
        self._routes: list[Route] = []

    def data(self, server: str) -> Path:
        return self.folder / server

    async def start_relay(self, round_trip_ms: float) -> None:
        fleet = self.fleet
        groups = [set(fleet.candidates(cell)) for cell in fleet.cells]
        self._routes = [
            Route(next(self._ports), source.name, target.name, target.peer_port)
            for source in fleet.servers
            for target in fleet.servers
            if source is not target and (fleet.lend or any({source.name, target.name} <= group for group in groups))
        ]
        plan = self.folder / "relay.json"
        plan.write_bytes(msgspec.json.encode(Wiring(round_trip_ms, self._routes)))
        self.relay = self.children.start("relay", *MODULE, "draftcell.lab.faults.relay", plan)
        await self.relay.listening((LOOPBACK, self._routes[-1].port))

    async def start(self, *, rigged: bool = False, within_s: float = READY_WITHIN_S) -> None:
        """Return once every cell is served and has all its standbys."""
        for cell in self.fleet.cells:
            if cell.shaper:
                port = self.shaper_ports[cell.id] = next(self._ports)
                options = "--cell", cell.id, "--listen", f"{LOOPBACK}:{port}"
                self.shapers[cell.id] = self._start(f"shaper{cell.id}", *DRAFTCELL, "shaper", *options)
        program = (*MODULE, "draftcell.lab.cluster.rigged") if rigged else DRAFTCELL
        for name in (server.name for server in self.fleet.servers):
            via = [f"--via={route.target}={LOOPBACK}:{route.port}" for route in self._routes if route.source == name]
            self.servers[name] = self._start(name, *program, "serve", "--name", name, "--data", self.data(name), *via)
        for number, shaper in self.shapers.items():
            await shaper.listening((LOOPBACK, self.shaper_ports[number]))
        await self._ready(within_s)
        for server in self.fleet.servers:  # this port opens last
            await self.servers[server.name].listening((LOOPBACK, server.port))

    def start_phones(self, scenario: Path, phones: int, start_at: float, most_processes: int) -> list[Child]:
        parts = min(ceil(phones / PHONES_A_PROCESS), most_processes)
        options = [f"--shaper={cell}={LOOPBACK}:{port}" for cell, port in self.shaper_ports.items()]
        options.append(f"--start-at={start_at!r}")
        if self._histories is None:
            options.append("--history=/dev/null")
        return [
            self._start(f"phones{part}", *DRAFTCELL, "phones", scenario, *options, f"--part={part}/{parts}")
            for part in range(parts)
        ]

    async def look(self) -> dict[int, Lead]:
        up = [each for each in self.fleet.servers if self.servers[each.name].running and each.name not in self.paused]
        return await find_leads(self.admin, up, LOOK_WITHIN_S)

    async def _ready(self, within_s: float) -> None:
        deadline = time.monotonic() + within_s
        standbys = min(self.fleet.standbys, len(self.fleet.servers) - 1)
        while sum(len(lead.status.standbys) >= standbys for lead in (await self.look()).values()) < len(
            self.fleet.cells
        ):
            for server in self.servers.values():
                if not server.running:
                    raise UserError(f"{server.name} did not start: {server.last_words()}")
            if time.monotonic() > deadline:
                answers = (await self.admin.statuses(self.fleet.servers)).values()
                cells = (cell for answer in answers if isinstance(answer, ServerStatus) for cell in answer.cells)
                reasons = {cell.waiting_for for cell in cells} - {""}
                why = "; ".join(sorted(reasons)) or "no server says why"
                raise UserError(f"the cells were not ready within {within_s:.0f} s: {why}")
            await asyncio.sleep(0.1)

    def _start(self, name: str, *command: object) -> Child:
        history = ("--history", self._histories / f"{name}.jsonl") if self._histories else ()
        fleet = "--fleet", self.folder / FLEET_FILE
        return self.children.start(name, *command, *fleet, *history, cores=self.cores.get(name, ()))


@asynccontextmanager
async def cluster_for(
    scenario: Scenario, control: ControlSettings, folder: Path, logs: Path, *, etcd: bool, secure: bool
) -> AsyncIterator[Cluster]:
    """A ready cluster on free ports, with whatever the scenario's faults call for. Histories go in `folder`."""
    kinds = {fault.kind for fault in scenario.faults}
    async with AsyncExitStack() as stack:
        ports = stack.enter_context(closing(Ports()))
        children = stack.enter_context(closing(Children(logs)))
        fleet = fleet_for(scenario, control, ports)
        if secure:
            fleet = replace(fleet, tls=local_tls(folder / "secrets"))
        if secure or scenario.has_staff:  # only a signed token can mark staff
            write_secret(secret := folder / "secret")
            fleet = replace(fleet, secret_file=str(secret))
        members = None
        if etcd or kinds & ON_ETCD:
            members = await stack.enter_async_context(
                LocalEtcd(folder / "etcd", ETCD_MEMBERS, fleet.tls, children.group)
            )
        save_fleet(folder / FLEET_FILE, replace(fleet, records=members.settings if members else RecordSettings()))
        cluster = Cluster(folder, children, ports, histories=folder)
        cluster.etcd = members
        await stack.enter_async_context(cluster.admin)
        if kinds & RELAYED or scenario.station_round_trip_ms:
            await cluster.start_relay(scenario.station_round_trip_ms)
        await cluster.start(rigged=bool(kinds & RIGGED))
        yield cluster
