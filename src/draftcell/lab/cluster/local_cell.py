"""One station on this machine, left running for people to try."""

import asyncio
import shlex
import time
from contextlib import closing
from itertools import count
from pathlib import Path

from msgspec.structs import replace

from draftcell.errors import UserError
from draftcell.lab.cluster.fleet import FLEET_FILE, RealCluster
from draftcell.lab.cluster.processes import Children, LabProcess, Ports
from draftcell.lab.scenario.spec import FIRST_PORT, LONGEST_S, PACKAGED, StationSpec, fleet_for, load_scenario
from draftcell.lab.shaper.preamble import parse_address
from draftcell.models.names import VLLM
from draftcell.settings import ControlSettings, Fleet, ModelSettings, PolicyName, save_fleet
from draftcell.tomlfile import read_toml, write_toml

CROWD = PACKAGED / "demo.toml"
PORTS = 10
RESTART_AFTER_S = 3.0
WATCH_EVERY_S = 0.25
MODEL_WITHIN_S = 1800.0  # the first start may download it
LOAD_PROCESSES = 4  # for each cell
HUB_VERIFIER = {"max_batch": 256, "fixed_ms": 10.0}


def prepare_fleet(
    data: Path,
    model: str | None,
    policy: PolicyName | None,
    port: int | None,
    cells: int | None = None,
    site_disk: bool = False,
) -> Fleet:
    """The folder's own fleet file if it has one, changed only by the options given. Nothing is written yet."""
    path = data / FLEET_FILE
    scenario = load_scenario(CROWD)
    if cells is not None and cells > 1:
        hub, group = StationSpec(server=0, cells=tuple(range(cells))), replace(scenario.phones[0], cells=cells)
        verifier = replace(scenario.verifier, **HUB_VERIFIER)
        scenario = replace(scenario, stations=(hub,), phones=(group,), verifier=verifier)
    if site_disk:
        scenario = replace(scenario, stations=(replace(*scenario.stations or [StationSpec(server=0)], site_disk=True),))
    fresh = fleet_for(scenario, ControlSettings(), count(port or FIRST_PORT))
    if model is not None:
        folder = model.removeprefix(VLLM)
        name = model.removesuffix(folder) + str(Path(folder).absolute()) if Path(folder).is_dir() else model
        fresh = replace(fresh, model=ModelSettings(name=name))
    fleet = read_toml(path, Fleet) if path.exists() else fresh
    if model is not None and fresh.model.name != fleet.model.name:
        raise UserError(f"{path}: its sessions belong to the model {fleet.model.name}, so choose another --data")
    if cells is not None and len(fleet.cells) != cells:
        raise UserError(f"{path}: its number of cells is {len(fleet.cells)}, so edit it or choose another --data")
    if site_disk and not fleet.cells[0].site_disk:
        raise UserError(f"{path}: its first cell has no site_disk, so edit it or choose another --data")
    if port is not None and fleet.servers[0].port != port:
        raise UserError(f"{path}: its first port is {fleet.servers[0].port}, so edit it or choose another --data")
    return replace(fleet, control=replace(fleet.control, policy=policy or fleet.control.policy))


async def run_cell(data: Path, fleet: Fleet, phones: int) -> None:
    if phones and fleet.model.name != ModelSettings().name:
        raise UserError("--phones: simulated phones draft only for the hash stand-in, so leave out --model")
    path, real = data / FLEET_FILE, fleet.model.name != ModelSettings().name
    with closing(Ports()) as ports:
        _claim(ports, fleet)
        try:
            data.mkdir(parents=True, exist_ok=True)
            if not path.exists() or read_toml(path, Fleet) != fleet:
                save_fleet(path, fleet)
            children = Children(data / "logs")
        except OSError as error:
            raise UserError(f"{data}: cannot use the folder: {error.strerror}") from None
        with closing(children):
            cluster = RealCluster(data, children, ports)
            async with cluster.admin:
                print(f"Starting {len(fleet.servers)} servers with the model {fleet.model.name}", flush=True)
                await (cluster.start(within_s=MODEL_WITHIN_S) if real else cluster.start())
                if phones:
                    most = LOAD_PROCESSES * len(fleet.cells)
                    cluster.start_phones(_crowd(data, fleet, phones), phones, time.time(), most)
                await _introduce(cluster)
                await _watch(cluster)


def _claim(ports: Ports, fleet: Fleet) -> None:
    wanted = [port for server in fleet.servers for port in (server.port, server.peer_port, server.admin_port)]
    for port in wanted + [parse_address(cell.shaper)[1] for cell in fleet.cells if cell.shaper]:
        if not ports.claim(port):
            raise UserError(f"port {port} is in use: stop what holds it, or choose another --port and --data")


def _crowd(data: Path, fleet: Fleet, phones: int) -> Path:
    scenario = load_scenario(CROWD, fleet.model.seed)
    counts = {cell.id: len(range(place, phones, len(fleet.cells))) for place, cell in enumerate(fleet.cells)}
    groups = tuple(replace(scenario.phones[0], cell=cell, count=count) for cell, count in counts.items() if count)
    hub = StationSpec(server=0, cells=tuple(counts))
    write_toml(data / "crowd.toml", replace(scenario, duration_s=LONGEST_S, stations=(hub,), phones=groups, faults=()))
    return data / "crowd.toml"


async def _introduce(cluster: RealCluster) -> None:
    fleet, path = cluster.fleet, shlex.quote(str(cluster.folder / FLEET_FILE))
    leads = [lead.server for lead in (await cluster.look()).values()]
    primary = next((server for server in fleet.servers if server.name in leads), fleet.servers[0])
    print(f"The cell is up. Its logs are in {cluster.folder / 'logs'}, and Ctrl-C stops it.\n")
    for server in fleet.servers:
        role = "primary" if server is primary else "standby"
        place = "site disk" if server.disk_only else f"{role}  {fleet.phone_url(server)}"
        print(f"  {server.name}  {place}  pid {cluster.servers[server.name].process.pid}")
    steps = {
        "Ask a question": f"draftcell chat --fleet {path}",
        "Serve the OpenAI API": f"draftcell gateway --fleet {path}",
        "See who leads": f"draftcell status --fleet {path}",
        "Watch it live": fleet.admin_url(primary),
        "Cause a failover": f"kill -9 {cluster.servers[primary.name].process.pid}",
    }
    print("", *(f"  {what:<22}{how}" for what, how in steps.items()), "", sep="\n", flush=True)


async def _watch(cluster: RealCluster) -> None:
    """Start again whatever dies, and say when a cell changes hands."""
    down_since: dict[LabProcess, float] = {}
    known = {cell: lead.server for cell, lead in (await cluster.look()).items()}
    while True:
        await asyncio.sleep(WATCH_EVERY_S)
        for child in cluster.children.all:
            if child.running:
                continue
            if child not in down_since:
                down_since[child] = time.monotonic()
                code = child.process.returncode
                why = f"by signal {-code}" if code < 0 else f"with: {child.last_words()}"
                print(f"{child.name} ended {why}", flush=True)
            elif time.monotonic() - down_since[child] > RESTART_AFTER_S:
                del down_since[child]
                child.reap()
                child.start()
                print(f"{child.name} is starting again as pid {child.process.pid}", flush=True)
        for cell, (server, status) in (await cluster.look()).items():
            if known.get(cell) != server:
                known[cell] = server
                print(f"{server} now leads cell {cell}, in epoch {status.epoch}", flush=True)
