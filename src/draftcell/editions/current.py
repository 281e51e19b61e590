"""The settings in force, for a process that keeps no copy of them."""

import asyncio
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from draftcell.editions.edition import Edition, FleetFile
from draftcell.editions.shelf import LOOK_EVERY_S, Shelf
from draftcell.errors import UserError
from draftcell.records.client import opened
from draftcell.records.store import EDITION, StoreError
from draftcell.settings import Fleet, RecordSettings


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


async def fleet_in_force(path: Path, trusting: bool = False) -> Fleet:
    """A file may have been edited, or overtaken by another. `trusting` takes one that was never applied as it is."""
    file = FleetFile(path)
    if file.applied or not trusting:
        try:
            if file.base in ("", (edition := await stored_edition(file)).id, *edition.past):
                return file.fleet(edition)
        except UserError as error:
            if not file.shared:
                raise
            if file.applied:
                print(f"going by {path}, since {error}", file=sys.stderr)
    return file.fleet(Edition(file.shared))


def current_fleet(path: Path, trusting: bool = False) -> Fleet:
    return asyncio.run(fleet_in_force(path, trusting))


async def on_each_edition(records: RecordSettings, tell: Callable[[], object]) -> None:
    seen: object = None
    async with opened(records) as store:
        while True:
            with suppress(StoreError):
                if seen != (seen := await store.mark(EDITION)):
                    tell()
            await asyncio.sleep(LOOK_EVERY_S)
