"""Which servers may restart together, and when they are whole again (journal/restarting-in-groups.md)."""

from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass, field

from draftcell.admin.client import AdminClient, answering
from draftcell.admin.overview import CellView, Overview
from draftcell.engine.lending.usable import pool_of, usable_verifiers
from draftcell.protocol.admin import ServerStatus
from draftcell.settings import CellSettings, Fleet, ServerSettings

Up = Mapping[str, ServerStatus]


@dataclass
class _Group:
    names: list[str] = field(default_factory=list)
    cells: set[int] = field(default_factory=set)
    verifiers: int = 0


def cells_of(fleet: Fleet, up: Up) -> dict[str, set[int]]:
    """Those that each server may hold, and those that it still does after an edit."""
    held = {name: {cell.cell for cell in status.cells if cell.role != "spare"} for name, status in up.items()}
    cells = {server.name: held.get(server.name, set()) for server in fleet.servers}
    for cell in fleet.cells:
        for name in fleet.candidates(cell):
            cells[name].add(cell.id)
    return cells


def groups(fleet: Fleet, cells: Mapping[str, set[int]], left: Collection[str]) -> list[list[str]]:
    """No two of a group share a cell, so each cell sees one server at a time go, as it would in a fleet of eight.

    The ring's zones are cut into equal arcs, each with as many as a cell has candidates or more, and a group has one
    zone of each arc, as far as its servers share no cell. So a fleet of any size has about nine groups, or somewhat
    more with zones. Site disks take at most one group more. No group takes more than an eighth of the verifiers.
    """
    zones = {zone: at for at, zone in enumerate(dict.fromkeys(map(fleet.zone_of, fleet.ring)))}
    arcs = max(len(zones) // fleet.most_candidates, 1)
    most_verifiers = max(len(fleet.verifiers()) // fleet.most_candidates, 1)
    disks = [server.name for server in fleet.servers if server.disk_only]
    found = [_Group() for _ in fleet.servers]
    for name in (name for name in fleet.ring + disks if name in left):
        place = 0 if name in disks else zones[fleet.zone_of(name)] * arcs % len(zones) // arcs
        verifiers = int(fleet.has_verifier(name))
        with_room = (group for group in found[place:] + found if group.verifiers + verifiers <= most_verifiers)
        group = next(group for group in with_room if group.cells.isdisjoint(cells[name]))
        group.names.append(name)
        group.cells |= cells[name]
        group.verifiers += verifiers
    return [group.names for group in found if group.names]


def unready(fleet: Fleet, up: Up, seen: Overview, cells: Collection[int]) -> Iterator[str]:
    """Whatever keeps these cells from being as whole as the servers that are up could make them."""
    settings = {cell.id: cell for cell in fleet.cells}
    for view in (view for view in seen.cells if view.cell in cells):
        willing = [name for name in fleet.candidates(settings[view.cell]) if name in up and not up[name].draining]
        roles = {name: cell.role for name in willing for cell in up[name].cells if cell.cell == view.cell}
        if not view.serving or view.primary is None:
            yield f"cell {view.cell} is not served: {view.note}"
        elif lack := lacks_copy(fleet, settings[view.cell], view, willing):
            yield lack
        else:
            yield from (f"{name} is catching up" for name in willing if roles.get(name) == "catching up")
            blocked = (each for each in up[view.primary].concerns if each.cause == "records")
            yield from (f"on {view.primary}: {each.text}" for each in blocked if each.cell in (None, view.cell))


def lacks_copy(fleet: Fleet, cell: CellSettings, view: CellView, willing: Collection[str]) -> str:
    """How a cell has fewer copies in step than those servers could give it, if it has."""
    able = [name for name in fleet.candidates(cell) if name in willing]
    site = [name for name in cell.site if name in able]
    disks = len([name for name in site if name != view.home])
    if len(view.standbys) < min(fleet.standbys, len(able) - disks - 1) + disks:
        return f"cell {cell.id} lacks a standby"
    behind = (name for name in site if name not in (view.primary, *view.standbys))
    return next((f"{name} does not hold cell {cell.id}" for name in behind), "")


def leaving(status: ServerStatus) -> bool:
    return status.draining or any(each.leaving for each in status.concerns)


def _scarce_verifiers(fleet: Fleet, cell: CellSettings) -> set[str]:
    """All that may check a cell's sessions, if some server that may hold it has none."""
    candidates = fleet.candidates(cell)
    if not any(fleet.model_of(name).absent for name in candidates):
        return set()
    return set(pool_of(fleet, cell.id, candidates, fleet.has_verifier))


def near(fleet: Fleet, name: str) -> list[ServerSettings]:
    """The others that may hold that server's cells, or check them in its place."""
    circles = ([*fleet.candidates(cell), *_scarce_verifiers(fleet, cell)] for cell in fleet.cells)
    others = {other for names in circles if name in names for other in names} - {name}
    return [server for server in fleet.servers if server.name in others]


async def neighbours(admin: AdminClient, fleet: Fleet, name: str) -> Up:
    return answering(await admin.statuses(near(fleet, name)))


def needed(fleet: Fleet, up: Up) -> dict[str, str]:
    """The servers that a cell could not do without, and why. It would call back one that was said to be safe."""
    stalled = {
        name for name, status in up.items() if any(each.cause in ("disk", "verifier") for each in status.concerns)
    }
    willing, found = {name for name, status in up.items() if not leaving(status)} - stalled, {}
    # A server gains a verifier only when it restarts. So it goes first, if the others could not.
    gaining = {name for name, status in up.items() if status.outdated and not status.engine}
    usable = usable_verifiers(fleet)
    for cell in fleet.cells:
        for name in (candidates := fleet.candidates(cell)):
            if len(others := willing.intersection(candidates) - {name}) < 2:
                found[name] = f"cell {cell.id} needs two other servers that take work"
            elif name in cell.site and others.isdisjoint(cell.site):
                found[name] = f"cell {cell.id} needs one of its site's machines, {' or '.join(cell.site)}"
        for name in (verifiers := set(usable[cell.id]) - gaining):
            if willing.isdisjoint(verifiers - {name}):
                found.setdefault(name, f"cell {cell.id} needs another server that has a verifier")
    return found
