"""Which servers may restart together, and when they are whole again (journal/restarting-in-groups.md)."""

from collections.abc import Collection, Iterator, Mapping

from draftcell.net.overview import Overview
from draftcell.protocol.admin import ServerStatus
from draftcell.settings import Fleet

Up = Mapping[str, ServerStatus]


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

    The ring is cut into equal arcs, each as long as a cell's candidates or longer, and a group has one of each arc.
    So there are about nine groups in a fleet of any size, and none takes more than an eighth of a pool's verifiers.
    """
    names = [server.name for server in fleet.servers]
    arcs = max(len(names) // fleet.most_candidates, 1)
    found: list[tuple[list[str], set[int]]] = [([], set()) for _ in names]
    for at, name in enumerate(names):
        if name in left:
            place = at * arcs % len(names) // arcs
            group, taken = next(each for each in found[place:] + found if each[1].isdisjoint(cells[name]))
            group.append(name)
            taken |= cells[name]
    return [group for group, _ in found if group]


def unready(fleet: Fleet, up: Up, seen: Overview, cells: Collection[int]) -> Iterator[str]:
    """Whatever keeps these cells from being as whole as the servers that are up could make them."""
    settings = {cell.id: cell for cell in fleet.cells}
    for view in (view for view in seen.cells if view.cell in cells):
        willing = [name for name in fleet.candidates(settings[view.cell]) if name in up and not up[name].draining]
        roles = {name: cell.role for name in willing for cell in up[name].cells if cell.cell == view.cell}
        if not view.serving or view.primary is None:
            yield f"cell {view.cell} is not served: {view.note}"
        elif len(view.standbys) < min(fleet.standbys, len(willing) - 1):
            yield f"cell {view.cell} lacks a standby"
        else:
            yield from (f"{name} is catching up" for name in willing if roles.get(name) == "catching up")
            blocked = (each for each in up[view.primary].concerns if each.cause == "records")
            yield from (f"on {view.primary}: {each.text}" for each in blocked if each.cell in (None, view.cell))


def stranded(fleet: Fleet, up: Up, leaving: Collection[str]) -> int | None:
    """A cell that would be left without a standby. It would call back a server that was said to be safe to stop."""
    willing = {name for name, status in up.items() if not status.draining and name not in leaving}
    holders = ((cell.id, {*fleet.candidates(cell)}) for cell in fleet.cells)
    return next((cell for cell, names in holders if not names.isdisjoint(leaving) and len(names & willing) < 2), None)
