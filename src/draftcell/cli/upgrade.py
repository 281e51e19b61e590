"""`draftcell upgrade`"""

import asyncio
import sys
import time

from draftcell import __version__
from draftcell.admin.client import AdminClient, answering
from draftcell.admin.overview import overview
from draftcell.cli.options import (
    LOCAL_FLEET,
    FleetPath,
    Seconds,
    Several,
    named_server,
)
from draftcell.editions.current import current_fleet
from draftcell.errors import UserError
from draftcell.settings import Fleet

LOOK_EVERY_S = 0.2


def upgrade(*, without: Several | None = None, fleet: FleetPath = LOCAL_FLEET, timeout_s: Seconds = 300.0) -> None:
    """Wait until every server runs this release and every cell is served. Exits with 1 if that does not happen.

    Install the release everywhere, start this command, and then restart all servers at once.

    Examples: `draftcell upgrade --fleet fleet.toml`, `draftcell upgrade --without west --fleet fleet.toml`

    Parameters
    ----------
    without
        Servers that are dead. After a restart a cell waits for all of its servers, but for these. Tokens that only
        they hold are lost, as with `draftcell recover`. There are none if every cell is being served.
    timeout_s
        How long to wait.
    """
    settings = current_fleet(fleet)
    dead = {named_server(settings, name).name for name in without or []}
    if left := asyncio.run(_see_through(settings, dead, time.monotonic() + timeout_s)):
        sys.exit(f"the upgrade is not over: {left}")
    print(f"{len(settings.servers) - len(dead)} servers run {__version__}, and every cell is served")


async def _see_through(fleet: Fleet, dead: set[str], deadline: float) -> str:
    """Returns what is left to do."""
    said = ""
    async with AdminClient(fleet) as admin:
        while True:
            answers = await admin.statuses(fleet.servers)
            up = answering(answers)
            if alive := sorted(dead & up.keys()):
                raise UserError(f"--without: {alive[0]} is running, so upgrade it with the others")
            new = {name: status for name, status in up.items() if status.release == __version__}
            dark = (f"{cell.cell} ({cell.note})" for cell in overview(fleet, answers).cells if not cell.serving)
            steps = {
                f"to restart on {__version__}": [name for name in up if name not in new],
                "to answer, or to name in --without": [name for name in answers if name not in dead | up.keys()],
                "cells to be served": list(dark) if len(new) + len(dead) == len(answers) else [],
                "cells in doubt": [str(cell.cell) for status in new.values() for cell in status.cells if cell.missing],
            }
            left = "; ".join(f"{step}: {', '.join(names)}" for step, names in steps.items() if names)
            if not left or time.monotonic() > deadline:
                return left
            if left != said:
                print(said := left, flush=True)
            calls = (
                admin.recover(named_server(fleet, name), cell.cell, dead)
                for name, status in new.items()
                for cell in status.cells
                if cell.awaited and dead.issuperset(cell.awaited)
            )
            await asyncio.gather(asyncio.sleep(LOOK_EVERY_S), *calls)
