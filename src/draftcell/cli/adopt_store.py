"""`draftcell adopt-store`"""

import asyncio
from pathlib import Path

from draftcell.cli.options import (
    LOCAL_FLEET,
    FleetPath,
)
from draftcell.editions import edition
from draftcell.editions.shelf import kept_edition
from draftcell.errors import UserError
from draftcell.records.client import opened_for_command
from draftcell.records.lineage import Lineage, read_stamp
from draftcell.records.registry import Registry
from draftcell.settings import Fleet


def adopt_store(*, data: Path, fleet: FleetPath = LOCAL_FLEET) -> None:
    """Make the record store in the fleet file the fleet's own, after the old one was lost. No session is lost.

    The new store may be empty, restored from a snapshot, or already in use by servers that started with empty folders.
    The old one must be gone for good. Running servers follow within seconds, and `draftcell recover` rebuilds the
    records of cells that have no primary.

    Example: `draftcell adopt-store --fleet fleet.toml --data /var/lib/draftcell`

    Parameters
    ----------
    data
        The data folder of a server that used the old store, which may be running. It says which fleet this is.
    """
    stamp = read_stamp(data)
    if stamp is None:
        raise UserError(f"{data}: no server has used this as its data folder")
    file = edition.FleetFile(fleet)
    lineage = asyncio.run(_adopt(file.fleet(kept_edition(data) or edition.Edition(file.shared)), stamp.lineage))
    print(f"the records of fleet {lineage.fleet} are now in {lineage.store}")


async def _adopt(fleet: Fleet, held: Lineage) -> Lineage:
    async with opened_for_command(fleet.records) as store:
        return await Registry(store, fleet).adopt(held)
