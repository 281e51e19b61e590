"""`draftcell recover`"""

import asyncio
import sys
import time

from draftcell.cli.fleet_option import LOCAL_FLEET, FleetFile, Seconds, named_server
from draftcell.errors import UserError
from draftcell.net.admin_client import AdminClient
from draftcell.net.overview import overview
from draftcell.settings import CellSettings, Fleet, load_fleet

LOOK_EVERY_S = 0.2


def recover(*cells: int, fleet: FleetFile = LOCAL_FLEET, timeout_s: Seconds = 30.0) -> None:
    """Rebuild the lost records of cells that are waiting for one. Exits with 1 if a cell is still not served.

    Use it when `draftcell status` says that a record is missing. Every server that may hold the cell must be up,
    since their disks are merged. A cell that is being served is left alone.

    Examples: `draftcell recover 7 --fleet fleet.toml`, or for every cell, `draftcell recover --fleet fleet.toml`

    Parameters
    ----------
    cells
        Their ids. The default is every cell.
    timeout_s
        How long to wait for the cells to be served.
    """
    settings = load_fleet(fleet)
    known = {cell.id: cell for cell in settings.cells}
    if unknown := [cell for cell in cells if cell not in known]:
        raise UserError(f"{fleet}: cells: there is no cell {unknown[0]}")
    chosen = [known[cell] for cell in dict.fromkeys(cells or known)]
    sys.exit(0 if asyncio.run(_recover_all(settings, chosen, timeout_s)) else 1)


async def _recover_all(fleet: Fleet, cells: list[CellSettings], timeout_s: float) -> bool:
    async def attempt(cell: CellSettings) -> bool:
        try:
            print(f"cell {cell.id}: {await _recover(admin, fleet, cell, time.monotonic() + timeout_s)}")
        except UserError as error:
            print(f"cell {cell.id}: {error}", file=sys.stderr)
            return False
        return True

    async with AdminClient(fleet) as admin:
        return all(await asyncio.gather(*map(attempt, cells)))


async def _recover(admin: AdminClient, fleet: Fleet, cell: CellSettings, deadline: float) -> str:
    holders = [named_server(fleet, name) for name in fleet.candidates(cell)]
    asked = False
    while True:
        seen = overview(fleet, await admin.statuses(holders))
        view = next(view for view in seen.cells if view.cell == cell.id)
        if view.serving:
            outcome = "recovered" if asked else "nothing to recover"
            return f"{outcome}; {view.primary} leads epoch {view.epoch}, with {view.sessions:,} sessions"
        if time.monotonic() > deadline:
            raise UserError(view.note)
        if not asked:
            if down := [server.name for server in seen.servers if not server.up]:
                raise UserError(f"it can be recovered once {', '.join(down)} answers")
            await admin.call("POST", holders[0], f"/cells/{cell.id}/recover")
            asked = True
        await asyncio.sleep(LOOK_EVERY_S)
