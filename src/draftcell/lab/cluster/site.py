"""A scenario laid out over separate machines: one folder that all of them get, and each one's commands."""

import shlex
from collections.abc import Iterator, Mapping, Sequence
from itertools import count, cycle
from math import ceil
from pathlib import Path

from msgspec.structs import replace

from draftcell.lab.cluster.certificates import local_tls, write_secret
from draftcell.lab.cluster.fleet import FLEET_FILE, PHONES_A_PROCESS
from draftcell.lab.cluster.processes import LOOPBACK
from draftcell.lab.scenario.moves import route
from draftcell.lab.scenario.spec import Scenario, draw_phones, fleet_for
from draftcell.lab.shaper.preamble import parse_address
from draftcell.settings import ControlSettings, Fleet, RecordSettings, TlsSettings, load_fleet, save_fleet
from draftcell.tomlfile import write_toml

SCENARIO_FILE = "scenario.toml"


def write_site(
    scenario: Scenario,
    control: ControlSettings,
    server_hosts: Sequence[str],
    shaper_hosts: Sequence[str],
    etcd: Sequence[str],
    tls: bool,
    first_port: int,
    folder: Path,
    cell_hosts: Mapping[int, str] | None = None,
) -> list[tuple[str, str]]:
    """Returns shell commands by host. They use $STORE and $HISTORIES for folders, and $START for the start time.

    The cells in `cell_hosts` have their shapers and phones there.
    """
    ports = count(first_port)
    local = fleet_for(scenario, control, ports)
    servers = tuple(replace(server, host=host) for server, host in zip(local.servers, cycle(server_hosts)))
    hosts = _spread(scenario, shaper_hosts, [server.host for server in servers]) | dict(cell_hosts or {})
    cells = tuple(
        replace(cell, shaper=f"{hosts[cell.id]}:{parse_address(cell.shaper or '')[1]}") for cell in local.cells
    )
    fleet = replace(local, servers=servers, cells=cells, records=RecordSettings(etcd=tuple(etcd)), secret_file="secret")
    fleet = replace(fleet, plaintext=not tls)
    folder.mkdir(0o700, parents=True, exist_ok=True)
    if tls:
        fleet = replace(fleet, tls=TlsSettings(ca="ca.pem", cert="cert.pem", key="key.pem"))
    save_fleet(folder / FLEET_FILE, fleet)
    load_fleet(folder / FLEET_FILE)  # which checks the hosts and URLs
    if tls:
        local_tls(folder, *server_hosts, *shaper_hosts)
    write_secret(folder / "secret")
    write_toml(folder / SCENARIO_FILE, scenario)
    return list(_commands(scenario, fleet, folder, ports))


def _spread(scenario: Scenario, hosts: Sequence[str], server_hosts: Sequence[str]) -> dict[int, str]:
    """Each cell's host: its home's, if that is among them, and otherwise so that all have about as many phones.

    A station that is cut off takes the last for itself.
    """
    phones, homes, loads, chosen = scenario.phone_counts, scenario.homes, dict.fromkeys(hosts, 0), {}
    cut = {server for fault in scenario.faults if fault.kind == "backhaul_cut" for server in fault.servers or ()}
    own = {server: loads.popitem()[0] for server in sorted(cut)[: len(loads) - 1]}
    for cell in sorted(scenario.cells, key=lambda cell: -ceil(phones[cell] / PHONES_A_PROCESS)):
        if (host := own.get(homes[cell])) is None:
            at_home = server_hosts[homes[cell]]
            host = at_home if at_home in loads else min(loads, key=loads.__getitem__)
            loads[host] += phones[cell]
        chosen[cell] = host
    return chosen


def _commands(scenario: Scenario, fleet: Fleet, folder: Path, ports: Iterator[int]) -> Iterator[tuple[str, str]]:
    def command(words: str, history: str) -> str:
        return f"draftcell {words} --fleet {shlex.quote(str(folder / FLEET_FILE))} --history $HISTORIES/{history}.jsonl"

    for server in fleet.servers:
        name = server.name
        yield server.host, command(f"serve --name {name} --listen {_listen(server.host)} --data $STORE/{name}", name)
    plan = shlex.quote(str(folder / SCENARIO_FILE))
    shapers = {cell.id: (parse_address(cell.shaper or "")[0], next(ports)) for cell in fleet.cells}
    for cell, (host, port) in shapers.items():
        yield host, command(f"shaper --cell {cell} --listen {_listen(host)}:{port}", f"shaper{cell}")
        yield host, command(f"readback --cell {cell}", f"stored{cell}")
    movers = draw_phones(scenario, {cell for cell, group in scenario.placed() if group.move_s is not None})
    routes = {route(spec, list(shapers)) for spec in movers}
    for host in dict.fromkeys(host for host, _ in shapers.values()):
        own = {cell: (LOOPBACK, port) for cell, (name, port) in shapers.items() if name == host}
        visited = {other: shapers[other] for cells in routes if cells[-1] in own for other in cells}
        addresses = " ".join(f"{cell}={name}:{port}" for cell, (name, port) in (visited | own).items())
        parts = ceil(scenario.phones_at_once(own) / PHONES_A_PROCESS)
        for part in range(parts):
            which = f"--cell {' '.join(map(str, own))} --part {part}/{parts} --shaper {addresses}"
            yield host, command(f"phones {plan} {which} --start-at $START", f"phones{min(own)}-{part}")


def _listen(host: str) -> str:
    """A machine's own name often resolves to loopback on that machine, so it is no address to listen on."""
    return host if host == LOOPBACK else "0.0.0.0"
