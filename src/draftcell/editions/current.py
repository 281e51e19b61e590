"""The settings in force, for a process that keeps no copy of them."""

import asyncio
import sys
from pathlib import Path

from draftcell.editions.edition import Edition, FleetFile
from draftcell.editions.shelf import Shelf
from draftcell.errors import UserError
from draftcell.records.client import opened
from draftcell.records.store import StoreError
from draftcell.settings import Fleet


async def stored_edition(file: FleetFile) -> Edition:
    try:
        async with opened(file.own.records) as store:
            found = await Shelf(store, file.own).read()
    except StoreError as error:
        raise UserError(f"the record store does not answer: {error}") from None
    if found.edition is None:
        why = f"the secret in {file.path} does not open them" if found.value else "nobody has run `draftcell apply`"
        raise UserError(f"cannot read the fleet's settings from the record store: {why}")
    return found.edition


async def fleet_in_force(path: Path) -> Fleet:
    """A file that has been applied may since have been edited, or overtaken by another operator's."""
    file = FleetFile(path)
    if file.base or not file.shared:
        try:
            if (edition := await stored_edition(file)).id == file.base or file.base in ("", *edition.past):
                return file.fleet(edition)
        except UserError as error:
            if not file.shared:
                raise
            print(f"going by {path}, since {error}", file=sys.stderr)
    return file.fleet(Edition(file.shared))


def current_fleet(path: Path) -> Fleet:
    return asyncio.run(fleet_in_force(path))
