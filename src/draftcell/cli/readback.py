"""`draftcell readback`"""

import asyncio
from contextlib import closing
from functools import partial
from pathlib import Path

from draftcell.errors import UserError
from draftcell.history import History
from draftcell.lab.cluster.leads import find_leads
from draftcell.lab.cluster.readback import Readback
from draftcell.net.admin_client import AdminClient
from draftcell.net.clock import RealClock
from draftcell.settings import Fleet, load_fleet

LOOK_WITHIN_S = 5.0


def readback(*, fleet: Path, history: Path) -> None:
    """After a run on separate machines, read every saved session into a history for `draftcell check`.

    Example: `draftcell readback --fleet site/fleet.toml --history stored.jsonl`

    Parameters
    ----------
    fleet
        The fleet file.
    history
        The file that the `stored` events are added to.
    """
    settings = load_fleet(fleet)
    try:
        events = History(history)
    except OSError as error:
        raise UserError(f"{history}: cannot write the history: {error.strerror}") from None
    with closing(events):
        if problems := asyncio.run(_read(settings, events)):
            raise UserError("; ".join(problems))


async def _read(fleet: Fleet, history: History) -> list[str]:
    async with AdminClient(fleet) as admin:
        look = partial(find_leads, admin, fleet.servers, LOOK_WITHIN_S)
        return await Readback(fleet, admin, look, RealClock(), history).finish()
