"""A whole fleet as real processes on this machine: servers, shapers and, where needed, etcd and relays."""

import asyncio
import time
from collections.abc import AsyncIterator, Iterable
from contextlib import AsyncExitStack, asynccontextmanager, closing
from math import ceil
from pathlib import Path

import msgspec
from msgspec.structs import replace

from draftcell.admin.client import AdminClient
from draftcell.errors import UserError
from draftcell.lab.cluster.certificates import local_tls, write_secret
from draftcell.lab.cluster.etcd import LocalEtcd
from draftcell.lab.cluster.leads import CellLeader, find_leads
from draftcell.lab.cluster.processes import DRAFTCELL, LOOPBACK, MODULE, Children, LabProcess, Ports, own_cores
from draftcell.lab.faults.relay import Route
from draftcell.lab.faults.routes import STORE, paths
from draftcell.lab.scenario.spec import Scenario, fleet_for
from draftcell.models.load import STAND_IN
from draftcell.protocol.admin import ServerStatus
from draftcell.settings import ControlSettings, RecordSettings, load_fleet, save_fleet

RELAYED = {"partition", "mute", "deafen"}
RIGGED = {"full_disk", "slow_disk", "hang_verifier", "clock_jump"}
CUT = "backhaul_cut"
ON_ETCD = {"etcd_down", "etcd_leader"}
ETCD_MEMBERS = 3
READY_WITHIN_S = 90.0
LOOK_WITHIN_S = 0.5
PHONES_A_PROCESS = 250
SERVERS_A_RELAY = 25
FLEET_FILE = "fleet.toml"


class RealCluster:
    """The fleet in `folder`, which also takes the data folders. With `histories`, each process keeps one there."""

    def __init__(self, folder: Path, children: Children, ports: Ports, histories: Path | None = None) -> None:
        self.folder = folder
        self.children = children
        self.fleet = load_fleet(folder / FLEET_FILE)
        self.admin = AdminClient(self.fleet)
        self.servers: dict[str, LabProcess] = {}
        self.shapers: dict[int, LabProcess] = {}
        self.shaper_ports: dict[int, int] = {}
        self.relays: list[LabProcess] = []
        self.etcd: LocalEtcd | None = None
        self.paused: set[str] = set()
        # Real verifiers that share cores slow each other, just when a failover needs them most.
        real, names = self.fleet.model.name != STAND_IN, self.fleet.ring
        self.cores = dict(zip(names, own_cores(len(names)), strict=True)) if real else {}
        self._ports = ports
        self._histories = histories
        self.routes: list[Route] = []

    def data(self, server: str) -> Path:
        return self.folder / server

    async def start_relays(self, round_trip_ms: float, every_server: bool = True, cut: Iterable[str] = ()) -> None:
        """They carry the links between servers, if `every_server`, and all that crosses the backhauls of `cut`.

        A large fleet sends more than one core can pass on in time, so its routes are dealt out among several.
        """
        self.routes = [Route(next(self._ports), *path) for path in paths(self.fleet, round_trip_ms, every_server, cut)]
        count = min(ceil(len(self.fleet.servers) / SERVERS_A_RELAY), len(self.routes))
        parts = [self.routes[number::count] for number in range(count)]
        for number, routes in enumerate(parts):
            plan = self.folder / f"relay{number}.json"
            plan.write_bytes(msgspec.json.encode(routes))
            self.relays.append(self.children.start(f"relay{number}", *MODULE, "draftcell.lab.faults.relay", plan))
        for relay, routes in zip(self.relays, parts, strict=True):
            await relay.listening((LOOPBACK, routes[-1].port))

    async def start(self, *, rigged: bool = False, within_s: float = READY_WITHIN_S) -> None:
        """Return once every cell is served and has all its standbys."""
        for cell in self.fleet.cells:
            if cell.shaper:
                port = self.shaper_ports[cell.id] = next(self._ports)
                options = "--cell", cell.id, "--listen", f"{LOOPBACK}:{port}"
                self.shapers[cell.id] = self._start(f"shaper{cell.id}", *DRAFTCELL, "shaper", *options)
        program = (*MODULE, "draftcell.lab.cluster.rigged") if rigged else DRAFTCELL
        for name in (server.name for server in self.fleet.servers):
            self.servers[name] = self._start(name, *program, "serve", "--name", name, "--data", self.data(name))
        for number, shaper in self.shapers.items():
            await shaper.listening((LOOPBACK, self.shaper_ports[number]))
        await self._ready(within_s)
        for server in self.fleet.servers:  # this port opens last
            await self.servers[server.name].listening((LOOPBACK, server.admin_port))

    def start_phones(self, scenario: Path, phones: int, start_at: float, most_processes: int) -> list[LabProcess]:
        parts = min(ceil(phones / PHONES_A_PROCESS), most_processes)
        options = [f"--shaper={cell}={LOOPBACK}:{port}" for cell, port in self.shaper_ports.items()]
        options.append(f"--start-at={start_at!r}")
        if self._histories is None:
            options.append("--history=/dev/null")
        return [
            self._start(f"phones{part}", *DRAFTCELL, "phones", scenario, *options, f"--part={part}/{parts}")
            for part in range(parts)
        ]

    def awake(self, server: str) -> bool:
        return self.servers[server].running and server not in self.paused

    async def look(self) -> dict[int, CellLeader]:
        up = [each for each in self.fleet.servers if self.awake(each.name)]
        return await find_leads(self.admin, up, LOOK_WITHIN_S)

    async def _ready(self, within_s: float) -> None:
        deadline = time.monotonic() + within_s
        wanted = {cell.id: self.fleet.standbys_of(cell) for cell in self.fleet.cells}
        while sum(len(lead.status.standbys) >= wanted[cell] for cell, lead in (await self.look()).items()) < len(
            wanted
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

    def _start(self, name: str, *command: object) -> LabProcess:
        history = ("--history", self._histories / f"{name}.jsonl") if self._histories else ()
        routes, fleet = [route for route in self.routes if route.source == name], self.folder / FLEET_FILE
        via = [f"--via={LOOPBACK}:{each.target_port}={LOOPBACK}:{each.port}" for each in routes if each.target != STORE]
        if etcd := tuple(self.fleet.url(f"{LOOPBACK}:{each.port}", "http") for each in routes if each.target == STORE):
            fleet = self.folder / f"fleet-{name}.toml"
            save_fleet(fleet, replace(self.fleet, records=replace(self.fleet.records, etcd=etcd)))
        return self.children.start(name, *command, "--fleet", fleet, *history, *via, cores=self.cores.get(name, ()))


@asynccontextmanager
async def cluster_for(
    scenario: Scenario, control: ControlSettings, folder: Path, logs: Path, *, etcd: bool, secure: bool
) -> AsyncIterator[RealCluster]:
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
        cluster = RealCluster(folder, children, ports, histories=folder)
        cluster.etcd = members
        await stack.enter_async_context(cluster.admin)
        cuts = (fault.servers or range(scenario.servers) for fault in scenario.faults if fault.kind == CUT)
        cut = {f"s{number}" for numbers in cuts for number in numbers}
        if (every_server := bool(kinds & RELAYED or scenario.station_round_trip_ms)) or cut:
            await cluster.start_relays(scenario.station_round_trip_ms, every_server, cut)
        await cluster.start(rigged=bool(kinds & RIGGED or (cut and not members)))
        yield cluster
