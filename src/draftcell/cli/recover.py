"""`draftcell recover`"""

import asyncio
import sys
import time
from typing import Annotated
from urllib.parse import urlencode

from cyclopts import Parameter

from draftcell.cli.fleet_option import LOCAL_FLEET, FleetFile, Seconds, named_server
from draftcell.errors import UserError
from draftcell.net.admin_client import AdminClient
from draftcell.net.overview import overview
from draftcell.protocol.admin import ServerStatus
from draftcell.settings import CellSettings, Fleet, load_fleet

LOOK_EVERY_S = 0.2


def recover(
    *cells: int,
    without: Annotated[list[str] | None, Parameter(consume_multiple=True, negative=())] = None,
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
    settings = load_fleet(fleet)
    known = {cell.id: cell for cell in settings.cells}
    if unknown := [cell for cell in cells if cell not in known]:
        raise UserError(f"{fleet}: cells: there is no cell {unknown[0]}")
    chosen = [known[cell] for cell in dict.fromkeys(cells or known)]
    sys.exit(0 if asyncio.run(_recover_all(settings, chosen, without or [], timeout_s)) else 1)


async def _recover_all(fleet: Fleet, cells: list[CellSettings], names: list[str], timeout_s: float) -> bool:
    gone = [server for server in fleet.servers if server.name in names]

    async def attempt(cell: CellSettings) -> bool:
        try:
            print(f"cell {cell.id}: {await _recover(admin, fleet, cell, names, time.monotonic() + timeout_s)}")
        except UserError as error:
            print(f"cell {cell.id}: {error}", file=sys.stderr)
            return False
        return True

    async with AdminClient(fleet) as admin:
        if up := [name for name, answer in (await admin.statuses(gone)).items() if isinstance(answer, ServerStatus)]:
            raise UserError(f"--without: {up[0]} is running, so it is not gone")
        if names:
            print(f"Going on without {', '.join(names)}. Any token that no other server holds is lost.")
        return all(await asyncio.gather(*map(attempt, cells)))


async def _recover(admin: AdminClient, fleet: Fleet, cell: CellSettings, gone: list[str], deadline: float) -> str:
    holders = [named_server(fleet, name) for name in fleet.candidates(cell) if name not in gone]
    path = f"/cells/{cell.id}/recover?{urlencode([('without', name) for name in gone])}"
    asked = False
    while True:
        answers = await admin.statuses(holders)
        seen = overview(fleet, answers)
        view = next(view for view in seen.cells if view.cell == cell.id)
        reports = (report for answer in answers.values() if isinstance(answer, ServerStatus) for report in answer.cells)
        awaited = [name for report in reports if report.cell == cell.id for name in report.awaited]
        if view.serving and not any(name in gone or fleet.server(name) is None for name in awaited):
            outcome = "recovered" if asked else "nothing to recover"
            return f"{outcome}; {view.primary} leads epoch {view.epoch}, with {view.sessions:,} sessions"
        if time.monotonic() > deadline:
            raise UserError(view.note)
        if down := [server.name for server in seen.servers if not server.up]:
            raise UserError(f"it can be recovered once {', '.join(down)} answers, or is named in --without")
        await asyncio.gather(*(admin.call("POST", holder, path) for holder in holders))
        asked = True
        await asyncio.sleep(LOOK_EVERY_S)
