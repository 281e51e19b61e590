"""`draftcell recover`"""

import asyncio
import sys
import time

from draftcell.admin.client import AdminClient, alive, answering
from draftcell.admin.overview import overview
from draftcell.cli.options import (
    LOCAL_FLEET,
    FleetPath,
    Seconds,
    Several,
    named_server,
)
from draftcell.editions.current import current_fleet
from draftcell.editions.edition import Edition, server_names
from draftcell.errors import UserError
from draftcell.protocol.admin import ServerStatus
from draftcell.replication.claims import NEEDS_SITE
from draftcell.settings import CellSettings, Fleet, edition_number

LOOK_EVERY_S = 0.2


def recover(
    *cells: int,
    without: Several | None = None,
    fleet: FleetPath = LOCAL_FLEET,
    timeout_s: Seconds = 30.0,
) -> None:
    """Move on cells that wait for a lost record, or for servers that are gone for good. Exits with 1 if it cannot.

    Use it when `draftcell status` says so. The copies of all the other servers that may hold a cell are merged, so
    those must be up. A cell that waits for nothing is left alone.

    Examples: `draftcell recover 7 --fleet fleet.toml`, `draftcell recover --without west --fleet fleet.toml`

    Parameters
    ----------
    cells
        Their ids. The default is every cell.
    without
        Servers to go on without, besides any that an edit has removed. Make sure that they are stopped. Tokens
        that only they hold are lost, and two that still run together could serve beside the others.
    timeout_s
        How long to wait for the cells to be served.
    """
    settings = current_fleet(fleet)
    known = {cell.id: cell for cell in settings.cells}
    if unknown := [cell for cell in cells if cell not in known]:
        raise UserError(f"{fleet}: cells: there is no cell {unknown[0]}")
    chosen = [known[cell] for cell in dict.fromkeys(cells or known)]
    sys.exit(0 if asyncio.run(_recover_all(settings, chosen, without or [], timeout_s)) else 1)


async def _recover_all(fleet: Fleet, cells: list[CellSettings], gone: list[str], timeout_s: float) -> bool:
    """Each look asks a server once, however many cells it holds."""
    holders = {cell.id: [name for name in fleet.candidates(cell) if name not in gone] for cell in cells}
    deadline = time.monotonic() + timeout_s
    asked, silent, done = set[int](), set[str](), True
    async with AdminClient(fleet) as admin:
        await _give_up(admin, fleet, cells, gone)
        while holders:
            names, late = {name for each in holders.values() for name in each}, time.monotonic() > deadline
            answers = await admin.statuses(server for server in fleet.servers if server.name in names)
            up = answering(answers)
            silent_before, silent = silent, answers.keys() - up.keys()
            reports = [report for status in up.values() for report in status.cells]
            if unlisted := {name for each in reports for name in each.awaited if not fleet.server(name)} - set(gone):
                gone = [*gone, *sorted(await _removed(admin, fleet, up, unlisted))]
            waiting = {each.cell for each in reports if set(each.awaited).intersection((*gone, *unlisted))}
            for view in (view for view in overview(fleet, answers).cells if view.cell in holders):
                down = ", ".join(name for name in holders[view.cell] if name in silent & silent_before)
                if view.missing and view.cell not in waiting and (unknown := _unknown(fleet, gone)):
                    why = (
                        f"it still waits for {', '.join(view.missing)}, and the fleet has no server named {unknown[0]}"
                    )
                    print(f"cell {view.cell}: {why}", file=sys.stderr)
                    del holders[view.cell]
                    done = False
                elif view.serving and view.cell not in waiting:
                    outcome = "recovered" if view.cell in asked else "nothing to recover"
                    leader = f"{view.primary} leads epoch {view.epoch}, with {view.sessions:,} sessions"
                    print(f"cell {view.cell}: {outcome}; {leader}")
                    del holders[view.cell]
                elif down or late:
                    why = f"it can be recovered once {down} answers, or is named in --without" if down else view.note
                    print(f"cell {view.cell}: {why}", file=sys.stderr)
                    del holders[view.cell]
                    done = False
            asked.update(ready := [cell for cell in holders if silent.isdisjoint(holders[cell])])
            calls = (admin.recover(named_server(fleet, name), cell, gone) for cell in ready for name in holders[cell])
            await asyncio.gather(*calls)
            await asyncio.sleep(LOOK_EVERY_S if holders else 0)
    return done


def _unknown(fleet: Fleet, names: list[str]) -> list[str]:
    """Such a name may be a server's that has left the fleet file, or a slip."""
    return [name for name in names if not fleet.server(name) and name not in fleet.removed]


async def _removed(admin: AdminClient, fleet: Fleet, up: dict[str, ServerStatus], unlisted: set[str]) -> set[str]:
    """Those of the `unlisted` servers that an edit has removed, by the word of each server that is up to date.

    This machine's file and a restored store can be old, so a server with other settings leaves them all in.
    """
    stated = []
    for name, status in up.items():
        if edition_number(status.edition) < edition_number(fleet.edition):
            continue
        if status.edition != fleet.edition or any(each.cause == "settings" and each.undone for each in status.concerns):
            return set()
        own = await admin.get(named_server(fleet, name), "/settings", Edition)
        stated.append({*own.removed, *fleet.removed} - server_names(own.settings))
    return unlisted.intersection(*stated) if stated else unlisted.intersection(fleet.removed)


async def _give_up(admin: AdminClient, fleet: Fleet, cells: list[CellSettings], gone: list[str]) -> None:
    """Make sure that those servers do not answer, and say what going on without them costs."""
    if up := alive(await admin.statuses(server for server in fleet.servers if server.name in gone)):
        raise UserError(f"--without: {up[0]} is running, so it is not gone")
    if sites := [cell.site for cell in cells if cell.site and set(cell.site) <= set(gone)]:
        raise UserError(f"--without: {NEEDS_SITE.format(*sites[0])}")
    if gone:
        print(f"Going on without {', '.join(gone)}. Any token that no other server holds is lost.")
