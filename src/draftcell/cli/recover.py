"""`draftcell recover`"""

import asyncio
import sys
import time
from collections.abc import Iterable
from urllib.parse import urlencode

from draftcell.admin.client import AdminClient, AdminError
from draftcell.admin.overview import overview
from draftcell.cli.fleet_option import LOCAL_FLEET, FleetFile, Names, Seconds, named_server
from draftcell.editions.current import current_fleet
from draftcell.errors import UserError
from draftcell.protocol.admin import ServerStatus
from draftcell.settings import CellSettings, Fleet

LOOK_EVERY_S = 0.2


def recover(
    *cells: int,
    without: Names = None,
    fleet: FleetFile = LOCAL_FLEET,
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
        Servers to go on without, besides any that have left the fleet file. Make sure that they are stopped. Tokens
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
    query, deadline = urlencode([("without", name) for name in gone]), time.monotonic() + timeout_s
    asked, silent, done = set[int](), set[str](), True
    async with AdminClient(fleet) as admin:
        answers = await admin.statuses(server for server in fleet.servers if server.name in gone)
        if up := [name for name, answer in answers.items() if isinstance(answer, ServerStatus)]:
            raise UserError(f"--without: {up[0]} is running, so it is not gone")
        if gone:
            print(f"Going on without {', '.join(gone)}. Any token that no other server holds is lost.")
        for site in sorted({cell.site for cell in cells if cell.site and set(cell.site) <= set(gone)}):
            print(f"Empty the data folders of {' and '.join(site)} before they start again, or they may serve alone.")
        while holders:
            names, late = {name for each in holders.values() for name in each}, time.monotonic() > deadline
            answers = await admin.statuses(server for server in fleet.servers if server.name in names)
            before, silent = silent, {name for name, answer in answers.items() if isinstance(answer, AdminError)}
            waiting = _waiting(fleet, answers.values(), gone)
            for view in (view for view in overview(fleet, answers).cells if view.cell in holders):
                down = ", ".join(name for name in holders[view.cell] if name in silent and name in before)
                if view.serving and view.cell not in waiting:
                    outcome = "recovered" if view.cell in asked else "nothing to recover"
                    leader = f"{view.primary} leads epoch {view.epoch}, with {view.sessions:,} sessions"
                    print(f"cell {view.cell}: {outcome}; {leader}")
                elif down or late:
                    why = f"it can be recovered once {down} answers, or is named in --without" if down else view.note
                    print(f"cell {view.cell}: {why}", file=sys.stderr)
                    done = False
                else:
                    continue
                del holders[view.cell]
            asked.update(ready := [cell for cell in holders if silent.isdisjoint(holders[cell])])
            calls = [(named_server(fleet, name), f"/cells/{c}/recover?{query}") for c in ready for name in holders[c]]
            await asyncio.gather(
                *(admin.call("POST", *call) for call in calls), return_exceptions=True
            )  # it looks next
            await asyncio.sleep(LOOK_EVERY_S if holders else 0)
    return done


def _waiting(fleet: Fleet, answers: Iterable[ServerStatus | AdminError], gone: list[str]) -> set[int]:
    """The cells that wait for a server that is given up."""
    reports = (report for answer in answers if isinstance(answer, ServerStatus) for report in answer.cells)
    return {each.cell for each in reports if any(name in gone or fleet.server(name) is None for name in each.awaited)}
