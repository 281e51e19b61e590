"""`draftcell why`"""

import asyncio
import re
import sys
from typing import Annotated

import msgspec

from draftcell.admin.requests import gather
from draftcell.cli.options import LOCAL_FLEET, FleetPath, within
from draftcell.editions.current import current_fleet
from draftcell.errors import UserError
from draftcell.logbook.record import RecordQuery
from draftcell.logbook.stories import shown, stories, tell
from draftcell.protocol.phone import SESSION_ID_BYTES

ID = re.compile(f"[0-9a-f]{{{2 * SESSION_ID_BYTES}}}")


def why(
    rider_or_id: str, /, *, fleet: FleetPath = LOCAL_FLEET, last: Annotated[int, within(1)] = 10, json: bool = False
) -> None:
    """Explain what became of a rider's requests, and why she waited.

    Servers keep their records in memory, for `retention_s`. Exits with 1 if none has any.

    Example: `draftcell why rider-17 --fleet fleet.toml`

    Parameters
    ----------
    rider_or_id
        The name in the rider's tokens, the `user` of her requests through a gateway, or a request's id.
    last
        How many requests to show, the latest last.
    json
        Print their records, one a line, in place of sentences.
    """
    if not rider_or_id or rider_or_id != rider_or_id.encode(errors="replace").decode():
        raise UserError("RIDER_OR_ID: give the name that is in the rider's tokens, or a request's id")
    settings, queries = current_fleet(fleet), [RecordQuery(rider=rider_or_id)]
    if ID.fullmatch(rider_or_id):  # a name may look like an id
        queries.append(RecordQuery(id=rider_or_id))
    gathered = asyncio.run(gather(settings, queries))
    found, notes = stories(gathered.records), gathered.absences()
    stations = {cell.id: cell.station_name for cell in settings.cells}
    if json:
        print(msgspec.json.Encoder().encode_lines([each for story in found[-last:] for each in story]).decode(), end="")
    elif found:
        print(*("\n  ".join(tell(story, stations)) for story in found[-last:]), sep="\n\n")
    if len(found) > last:
        notes.append(f"those are the last {last} of {len(found)}; --last shows more")
    if not found:
        notes.append(
            f"no record of {shown(rider_or_id)}: records go after {settings.retention_s} s, at an erasure, and when "
            "their server restarts, and a token with a bad signature names nobody"
        )
    for note in notes:
        print(note, file=sys.stderr)
    sys.exit(0 if found else 1)
