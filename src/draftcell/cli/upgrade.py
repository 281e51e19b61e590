"""`draftcell upgrade`"""

import asyncio
import sys
import time
from collections.abc import Iterator, Sequence

from draftcell import __version__
from draftcell.admin.causes import some
from draftcell.admin.client import AdminClient, alive, answering
from draftcell.admin.overview import CellView, overview
from draftcell.cli.options import (
    LOCAL_FLEET,
    FleetPath,
    Seconds,
    Several,
    named_server,
)
from draftcell.editions.current import current_fleet
from draftcell.errors import UserError
from draftcell.protocol.admin import ServerStatus
from draftcell.records.client import opened
from draftcell.records.store import LINEAGE, StoreError
from draftcell.settings import Fleet

LOOK_EVERY_S = 0.2
KEPT = (
    "Cells {0} were not seen served before the restart, so {1} may have their only copy of some tokens. "
    "They wait for that, unless you run `draftcell recover --without {1}`."
)


def upgrade(*, without: Several | None = None, fleet: FleetPath = LOCAL_FLEET, timeout_s: Seconds = 300.0) -> None:
    """Wait until every server runs this release and every cell is served. Exits with 1 if that does not happen.

    Install the release everywhere, start this command, and restart all servers at once when it says to.

    Examples: `draftcell upgrade --fleet fleet.toml`, `draftcell upgrade --without west --fleet fleet.toml`

    Parameters
    ----------
    without
        Servers that are dead. Their disks are given up for each cell that this command saw served before the restart,
        which loses nothing.
    timeout_s
        How long to wait.
    """
    settings = current_fleet(fleet)
    dead = {named_server(settings, name).name for name in without or []}
    if left := asyncio.run(_see_through(settings, dead, time.monotonic() + timeout_s)):
        sys.exit(f"the upgrade is not over: {left}")
    print(f"{len(settings.servers) - len(dead)} servers run {__version__}, and every cell is served")


class ServedCells:
    """Owns the cells that were seen served by the old release. Those had every token, so no dead disk adds one."""

    def __init__(self) -> None:
        self.cells: set[int] = set()
        self._starts: dict[str, int] = {}

    def look(self, old: dict[str, ServerStatus], cells: list[CellView]) -> None:
        if any(self._starts.get(name, status.start) != status.start for name, status in old.items()):
            self.cells.clear()  # its disk may have changed since
        self._starts |= {name: status.start for name, status in old.items()}
        self.cells |= {cell.cell for cell in cells if cell.serving and cell.primary in old and not cell.missing}


async def _store_failure(fleet: Fleet) -> str:
    """Why the record store cannot be read now. The servers' own reports of that lag by seconds."""
    try:
        async with opened(fleet.records) as store:
            await store.read(LINEAGE)
    except StoreError as error:
        return str(error)
    return ""


def _hindrances(old: dict[str, ServerStatus], store_failure: str) -> Iterator[str]:
    """What running servers ride out, and a restart of them all would not."""
    if storeless := [name for name in old for c in old[name].concerns if (c.cause, c.cell) == ("records", None)]:
        yield f"the record store fails {some(storeless)} (see `draftcell status`)"
    elif store_failure:
        yield f"the record store does not answer this machine ({store_failure})"
    outdated = [name for name, status in old.items() if status.outdated]
    if drained := [name for name in outdated if old[name].draining]:
        yield f"{some(drained)} would start with another model (run the old release's `draftcell drain --undo`)"
    if working := [name for name in outdated if name not in drained]:
        yield f"{some(working)} would start with another model (run the old release's `draftcell switch-model`)"


async def _see_through(fleet: Fleet, dead: set[str], deadline: float) -> str:
    """Returns what is left to do."""
    said, witness = "", ServedCells()
    async with AdminClient(fleet) as admin:
        while True:
            answers = await admin.statuses(fleet.servers)
            if running := sorted(dead.intersection(alive(answers))):
                raise UserError(f"--without: {running[0]} is running, so upgrade it with the others")
            up, cells = answering(answers), overview(fleet, answers).cells
            witness.look(old := {name: status for name, status in up.items() if status.release != __version__}, cells)
            unseen = [cell for cell in cells if cell.cell not in witness.cells]
            steps: dict[str, Sequence[object]] = {
                "do not restart yet, as these cells are not served in full": [
                    c.cell for c in unseen if old and old == up
                ],
                "do not restart yet": list(_hindrances(old, await _store_failure(fleet))) if old and old == up else [],
                f"to restart on {__version__}": list(old),
                "to answer, or to name in --without": [name for name in answers if name not in dead | up.keys()],
                "cells to be served": [f"{c.cell} ({c.note})" for c in cells if not (c.serving or old)],
                "cells in doubt": [c.cell for c in cells if set(c.missing) - (dead if c in unseen else set())],
            }
            left = "; ".join(f"{step}: {', '.join(map(str, names))}" for step, names in steps.items() if names)
            if not left or time.monotonic() > deadline:
                if dead and (kept := [str(cell.cell) for cell in unseen if cell.missing or not cell.serving]):
                    print(KEPT.format(some(kept), " ".join(sorted(dead))))
                return left
            if left != said:
                print(said := left, flush=True)
            calls = (
                admin.recover(named_server(fleet, name), cell.cell, dead)
                for name in up.keys() - old.keys()
                for cell in up[name].cells
                if cell.cell in witness.cells and cell.awaited and dead.issuperset(cell.awaited)
            )
            await asyncio.gather(asyncio.sleep(LOOK_EVERY_S), *calls)
