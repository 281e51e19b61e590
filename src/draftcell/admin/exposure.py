"""Whether the loss of one zone would stop a cell, as its servers stand now."""

from collections.abc import Collection, Iterable, Iterator

from draftcell.protocol.admin import CellStatus
from draftcell.settings import CellSettings, Fleet
from draftcell.zones import TAKEOVER_SERVERS


def fatal_zones(fleet: Fleet, cell: CellSettings, lead: CellStatus, up: Collection[str]) -> Iterator[tuple[str, str]]:
    """Each such zone, with the reason. `lead` is the primary's report. A site disk is exempt, and counts nowhere."""
    disk = cell.site[1:]
    candidates = [name for name in fleet.candidates(cell) if name not in disk]
    standbys = [name for name in lead.standbys if name not in disk]
    backers = [name for name in (*standbys, lead.reserve) if name and name not in disk]
    primary = lead.primary or cell.home
    living = {name for name in (*candidates, primary, *backers) if name in up}
    primary_zone = fleet.zone_of(primary)

    def outside(zone: str, names: Collection[str]) -> int:
        return sum(fleet.zone_of(name) != zone for name in names)

    for zone in sorted({fleet.zone_of(name) for name in living}):
        if outside(zone, living) < TAKEOVER_SERVERS:
            yield zone, "fewer than two of its servers are up outside that zone"
        elif zone == primary_zone and not outside(zone, standbys):
            yield zone, "that zone has the primary and every standby in step, so text could be lost too"
        elif zone == primary_zone and outside(zone, backers) < min(len(backers), TAKEOVER_SERVERS):
            yield zone, "a takeover needs a second standby or the reserve outside that zone"


def zone_of_all(fleet: Fleet, names: Iterable[str]) -> str | None:
    zones = {fleet.zone_of(name) for name in names}
    return zones.pop() if len(zones) == 1 else None
