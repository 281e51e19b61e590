"""The settings in force, for a process that keeps no copy of them."""

import asyncio
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from draftcell.admin.client import AdminClient, AdminError, answering
from draftcell.editions.edition import Edition, FleetFile
from draftcell.editions.shelf import LOOK_EVERY_S, Shelf
from draftcell.errors import UserError
from draftcell.records.client import opened
from draftcell.records.store import EDITION, StoreError
from draftcell.settings import Fleet, RecordSettings, edition_number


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


async def fleet_in_force(path: Path, trusting: bool = False, naming_stations: bool = False) -> Fleet:
    """A file may have been edited, or overtaken by another. `trusting` takes one that was never applied as it is.

    A cell that has moved keeps a name that no file shows. So a caller that is `naming_stations` gets the servers' own
    settings if the record store has none to give, unless the file names every cell's station.
    """
    file = FleetFile(path)
    trouble = None
    if file.applied or not trusting:
        try:
            if file.base in ("", (edition := await stored_edition(file)).id, *edition.past):
                return file.fleet(edition)
        except UserError as error:
            if not file.shared:
                raise
            trouble = error
    fleet = file.fleet(Edition(file.shared))
    if naming_stations and any(cell.station is None for cell in fleet.cells):
        if (running := await running_edition(fleet)) is not None:
            return file.fleet(running)
        if file.applied:
            raise UserError(f"the stations' names cannot be had from the record store, and no server in {path} answers")
    if trouble and file.applied:
        print(f"going by {path}, since {trouble}", file=sys.stderr)
    return fleet


async def running_edition(fleet: Fleet) -> Edition | None:
    """The latest that any server has."""
    async with AdminClient(fleet) as admin:
        up = answering(await admin.statuses(fleet.servers))
        servers = [server for server in fleet.servers if server.name in up]
        for server in sorted(servers, key=lambda server: edition_number(up[server.name].edition), reverse=True):
            with suppress(AdminError):
                return await admin.get(server, "/settings", Edition)
    return None


def current_fleet(path: Path, trusting: bool = False, naming_stations: bool = False) -> Fleet:
    return asyncio.run(fleet_in_force(path, trusting, naming_stations))


async def on_each_edition(records: RecordSettings, tell: Callable[[], object]) -> None:
    seen: object = None
    async with opened(records) as store:
        while True:
            with suppress(StoreError):
                if seen != (seen := await store.mark(EDITION)):
                    tell()
            await asyncio.sleep(LOOK_EVERY_S)
