"""`draftcell readback`"""

import asyncio
from contextlib import closing
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from draftcell.admin.client import AdminClient
from draftcell.errors import UserError
from draftcell.history import History
from draftcell.lab.cluster.leads import find_leads
from draftcell.lab.cluster.readback import Readback
from draftcell.net.clock import RealClock
from draftcell.settings import Fleet, load_fleet

LOOK_WITHIN_S = 5.0


def readback(*, fleet: Path, history: Path, cell: int | None = None) -> None:
    """After a run on separate machines, read every saved session into a history for `draftcell check`.

    Example: `draftcell readback --fleet site/fleet.toml --history stored.jsonl`

    Parameters
    ----------
    fleet
        The fleet file.
    history
        The file that the `stored` events are added to.
    cell
        Read only this cell.
    """
    settings = load_fleet(fleet)
    if cell is not None and all(each.id != cell for each in settings.cells):
        raise UserError(f"--cell {cell}: {fleet} has no such cell")
    with closing(History(history)) as events:
        if problems := asyncio.run(_read(settings, cell, events)):
            raise UserError("; ".join(problems))


async def _read(fleet: Fleet, only: int | None, history: History) -> list[str]:
    cells = [cell for cell in fleet.cells if only in (None, cell.id)]
    names = {name for cell in cells for name in fleet.candidates(cell)}
    async with AdminClient(fleet) as admin:
        look = partial(find_leads, admin, [each for each in fleet.servers if each.name in names], LOOK_WITHIN_S)
        return await Readback(replace(fleet, cells=tuple(cells)), admin, look, RealClock(), history).finish()
