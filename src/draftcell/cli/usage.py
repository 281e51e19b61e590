"""`draftcell usage`"""

import asyncio
import sys

import msgspec

from draftcell.admin.causes import some
from draftcell.admin.requests import gather
from draftcell.cli.options import LOCAL_FLEET, ONLY_ABSENT, FleetPath, Seconds
from draftcell.cli.tables import aligned
from draftcell.editions.current import current_fleet
from draftcell.logbook.record import RecordQuery
from draftcell.logbook.stories import shown
from draftcell.logbook.totals import Grouping, Totals, add_up

FIGURES = tuple(name.removesuffix("_s").replace("_", " ") for name in Totals.__struct_fields__)


def usage(
    *, by: Grouping = "cell", last_s: Seconds | None = None, fleet: FleetPath = LOCAL_FLEET, json: bool = False
) -> None:
    """Add up the latest requests and their tokens, by cell or by rider.

    Servers keep their records in memory, for `retention_s`, so this is no bill. Exits with 3 if some do not answer.

    Example: `draftcell usage --by rider --last-s 300 --fleet fleet.toml`

    Parameters
    ----------
    by
        What each row is. A gateway's phones count as riders.
    last_s
        Count only the requests that are under way, or ended so lately. Default: all that have records.
    json
        Print a line of JSON for each row, in place of the table.
    """
    settings = current_fleet(fleet)
    gathered = asyncio.run(gather(settings, [RecordQuery(within_s=last_s)]))
    totals = add_up(gathered.records, by)
    if json:
        for key, each in totals.items():
            print(msgspec.json.encode({by: key, **msgspec.structs.asdict(each)}).decode())
    else:
        rows = [("-" if key is None else shown(str(key)), *_figures(each)) for key, each in totals.items()]
        print(*aligned([(by, *FIGURES), *rows], FIGURES), sep="\n")
    notes, wanted_s = gathered.absences(), int(min(last_s or settings.retention_s, settings.retention_s))
    if short := {name: covers_s for name, covers_s in gathered.covers_s.items() if covers_s < wanted_s}:
        notes.append(
            f"the totals are complete only for the last {min(short.values()):.0f} s, since {some([*short])} started "
            f"or dropped records in the last {wanted_s} s"
        )
    for note in notes:
        print(note, file=sys.stderr)
    sys.exit(ONLY_ABSENT if gathered.failures else 0)


def _figures(totals: Totals) -> list[str]:
    *counts, longest_wait_s = msgspec.structs.astuple(totals)
    return [*(f"{count:,}" for count in counts), f"{longest_wait_s:.1f} s"]
