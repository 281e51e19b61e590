"""Which connections of a fleet on one machine must go through the relay."""

from collections.abc import Iterable, Iterator
from itertools import permutations
from urllib.parse import urlsplit

from draftcell.lab.scenario.struck import station_of
from draftcell.lab.shaper.preamble import parse_address
from draftcell.settings import Fleet

STORE = "etcd"


def paths(
    fleet: Fleet, round_trip_ms: float, every_server: bool, cut: Iterable[str]
) -> Iterator[tuple[str, str, int, float]]:
    """Who dials whom, at which port, and with what round trip. Only servers of different stations have one."""
    stations = {name: server for server in cut for name in station_of(fleet, server)}
    groups = [set(fleet.candidates(cell)) for cell in fleet.cells]
    sites = [set(cell.site) for cell in fleet.cells if cell.site]
    for source, target in permutations(fleet.servers, 2):
        names = {source.name, target.name}
        linked = every_server and (fleet.lend or any(names <= group for group in groups))
        if linked or stations.get(source.name) != stations.get(target.name):
            yield source.name, target.name, target.peer_port, round_trip_ms * (names not in sites)
    for cell in (cell for cell in fleet.cells if cell.shaper):
        shaper = f"shaper{cell.id}"
        for server in filter(None, map(fleet.server, fleet.candidates(cell))):
            if stations.get(server.name) != stations.get(shaper):
                yield server.name, shaper, parse_address(cell.shaper or "")[1], 0
                yield shaper, server.name, server.port, 0
    for server in (server for server in fleet.servers if server.name in stations):
        yield from ((server.name, STORE, urlsplit(url).port or 0, 0) for url in fleet.records.etcd)
