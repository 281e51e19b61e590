"""Word that a change of model is over, so that a server which still has the old one changes by itself.

Without it, one that returns could not tell a change that is over from one in which it must await its turn.
It names those that have had their turn too, since a restored folder brings the old model back.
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


async def leave_word(path: Path, fleet: Fleet, without: Collection[str], running: Collection[str]) -> None:
    file = FleetFile(path)
    overdue = [server.name for server in fleet.servers if server.name not in without]
    async with opened_for_command(fleet.records) as store:
        found = await (shelf := Shelf(store, fleet)).read()
        last = found.edition
        if last and not (fleet.edition in (last.id, *last.past) and same_models(fleet, file.fleet(last))):
            last = None
        if last and all(last.overdue_at.get(name) == edition_number(last.id) for name in overdue):
            return
        if not (last and await shelf.write(found, edition := next_edition(last.settings, [last], overdue))):
            raise UserError("the record store's settings changed meanwhile, so run this again")
    if file.base == last.id and (trouble := file.note_base(edition.id)):
        print(trouble, file=sys.stderr)
    await reload_all(fleet, [server for server in fleet.servers if server.name in running])


def same_models(fleet: Fleet, later: Fleet) -> bool:
    """There may have been another kind of edit since the change began, such as a revocation."""
    return (later.model, later.pilot, later.servers) == (fleet.model, fleet.pilot, fleet.servers)
