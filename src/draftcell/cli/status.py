"""`draftcell status`"""

import asyncio
import sys

import msgspec
from rich.console import Console
from rich.text import Text

from draftcell.admin.causes import some
from draftcell.admin.client import AT_ONCE, STATUS_WITHIN_S, AdminClient
from draftcell.admin.groups import lacks_copy
from draftcell.admin.overview import CellView, Overview, overview
from draftcell.cli.options import LOCAL_FLEET, ONLY_ABSENT, FleetPath, Seconds, Several, named_server
from draftcell.cli.tables import aligned
from draftcell.editions.current import current_fleet
from draftcell.settings import Fleet, edition_number

FIGURES = ("epoch", "phones", "tokens/s", "median", "slowest 5%", "on time", "seats left")
COLUMNS = ("cell", "primary", "standbys", *FIGURES, "limit", "state")


def status(
    *,
    without: Several | None = None,
    fleet: FleetPath = LOCAL_FLEET,
    json: bool = False,
    timeout_s: Seconds | None = None,
) -> None:
    """Show what is wrong, and then every cell's primary, standbys, phones, rates, riders on time and seats left.

    In a fleet with zones, it also names each zone whose loss would stop a cell. That does not change the exit code.

    Exits with 1 if a cell is not being served, and otherwise with 3 if a server is down, is still catching up, or lacks
    the latest settings.

    Examples: `draftcell status --fleet fleet.toml`, `draftcell status --json | jq .goodput_tokens_s`

    Parameters
    ----------
    without
        Servers that are known to be down, and so do not count for the exit code.
    json
        Print JSON in place of the table.
    timeout_s
        How long each server has to answer: 2 s by default. Among over 32 servers, 1 s of silence is then enough.
    """
    settings = current_fleet(fleet, trusting=True)
    excused = {named_server(settings, name).name for name in without or []}
    seen = asyncio.run(_look(settings, timeout_s))
    if not settings.edition and any(server.edition for server in seen.servers):
        seen = asyncio.run(_look(settings := current_fleet(fleet), timeout_s))
    if json:
        print(msgspec.json.format(msgspec.json.encode(seen)).decode())
    else:
        _show(seen)
    awaited = {each.name for each in seen.servers if not each.up or (each.catching_up and not each.draining)}
    editions = {settings.edition, *(each.edition for each in seen.servers)}
    latest = max(map(edition_number, editions))
    newest = {each for each in editions if edition_number(each) == latest}  # several, if made apart
    awaited = (awaited | {each.name for each in seen.servers if newest != {each.edition}}) - excused
    willing = {each.name for each in seen.servers if each.up and not each.draining} - excused
    short = any(
        lacks_copy(settings, cell, view, willing) for cell, view in zip(settings.cells, seen.cells, strict=True)
    )
    sys.exit(1 if not all(cell.serving for cell in seen.cells) else ONLY_ABSENT if awaited or short else 0)


async def _look(fleet: Fleet, timeout_s: float | None) -> Overview:
    async with AdminClient(fleet) as admin:
        if timeout_s is None and len(fleet.servers) > AT_ONCE:  # the last are asked late, and there is much to show
            admin.step_s = STATUS_WITHIN_S / 2
        return overview(fleet, await admin.statuses(fleet.servers, timeout_s or STATUS_WITHIN_S))


def _ridership(cell: CellView) -> tuple[str, str, str]:
    """The part of its riders who are on time, its seats left, and its limit."""
    if (ridership := cell.ridership) is None:
        return "-", "-", "-"
    requests, late = ridership.requests, ridership.late_requests
    on_time = f"{100 * (requests - late) // requests}%" if requests else "-"
    return on_time, f"{ridership.seats_left:,}", ridership.limit


def _show(seen: Overview) -> None:
    console = Console(markup=False, highlight=False, emoji=False, soft_wrap=True)
    if seen.causes:
        console.print(*seen.causes, "", sep="\n", style="yellow")
    heading, *rows = aligned([COLUMNS, *map(_row, seen.cells)], FIGURES)
    table = Text()
    table.append(heading, "bold")
    for row, cell in zip(rows, seen.cells, strict=True):
        table.append(f"\n{row}", _colour(cell))
    console.print(table)
    served, up = sum(cell.serving for cell in seen.cells), sum(server.up for server in seen.servers)
    console.print(
        f"\n{served} of {len(seen.cells)} cells served, {up} of {len(seen.servers)} servers up, "
        f"{seen.phones:,} phones, {seen.goodput_tokens_s:,.0f} tokens/s"
    )
    if inexact := [server.name for server in seen.servers if not server.exact]:
        console.print(f"exact = false on {some(inexact)}: asking again may give another reply", soft_wrap=True)


def _row(cell: CellView) -> tuple[str, ...]:
    rates = ("-" if each is None else f"{each:.1f}" for each in (cell.median_tokens_s, cell.slowest_5_percent_tokens_s))
    figures = str(cell.epoch), f"{cell.phones:,}", f"{cell.goodput_tokens_s:,.0f}", *rates, *_ridership(cell)
    return str(cell.cell), cell.primary or "-", " ".join(cell.standbys) or "-", *figures, cell.state


def _colour(cell: CellView) -> str | None:
    if not cell.serving:
        return "red"
    return None if cell.state == "serving" and not cell.late else "yellow"
