"""Word for the servers that a change of model has passed over, which then change by themselves.

Without it, one that returns could not tell a change that is over from one in which it must await its turn.
"""

import sys
from collections.abc import Collection
from pathlib import Path

from draftcell.cli.reload import reload_all
from draftcell.editions.edition import FleetFile, next_edition
from draftcell.editions.shelf import Shelf
from draftcell.errors import UserError
from draftcell.records.client import opened_for_command
from draftcell.settings import Fleet, edition_number


async def leave_word(path: Path, fleet: Fleet, overdue: Collection[str], running: Collection[str]) -> None:
    async with opened_for_command(fleet.records) as store:
        found = await (shelf := Shelf(store, fleet)).read()
        last = found.edition if found.sealed.id == fleet.edition else None
        if last and all(last.overdue_at.get(name) == edition_number(last.id) for name in overdue):
            return
        if not (last and await shelf.write(found, edition := next_edition(last.settings, [last], overdue))):
            raise UserError("the record store's settings changed meanwhile, so run this again")
    file = FleetFile(path)
    if file.base == last.id and (trouble := file.note_base(edition.id)):
        print(trouble, file=sys.stderr)
    await reload_all(fleet, [server for server in fleet.servers if server.name in running])
