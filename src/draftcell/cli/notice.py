"""`draftcell notice`"""

import asyncio
import sys
import time
from pathlib import Path
from typing import Any

import msgspec

from draftcell.admin.causes import some
from draftcell.admin.client import AdminClient, AdminError, AdminRefusedError
from draftcell.admin.notices import call_board
from draftcell.cli.options import LOCAL_FLEET, FleetPath, Seconds
from draftcell.cli.screen import printable
from draftcell.editions.current import current_fleet
from draftcell.errors import UserError
from draftcell.models.notices import Notice, Posting, checked
from draftcell.settings import Fleet, plain_name
from draftcell.textfile import read_text

RETRY_S = 0.3
EVERY_STATION = "all"


def notice(
    station: str,
    text: str | None = None,
    /,
    *,
    file: Path | None = None,
    tools: Path | None = None,
    clear: bool = False,
    fleet: FleetPath = LOCAL_FLEET,
    timeout_s: Seconds = 15.0,
) -> None:
    """Publish a notice and tools at some stations or all, in place of the last, or show those that they have.

    Exits with 0 once the notice is saved and phones are being told, with 1 if some cell was not served in time, and
    with 2 if one refused it. The other cells still take it.

    Examples: `draftcell notice harrow,watford "No trains until 18:00."`, `draftcell notice all --clear`, or
    `draftcell notice harrow --file notices.txt --tools tools.json --fleet fleet.toml`

    Parameters
    ----------
    station
        A station's name, for all of its cells, or one cell's number. Or several with commas between, or `all`.
    text
        The notice.
    file
        A file that has it.
    tools
        A JSON file with a list of tools, as in OpenAI's API. A notice without this has none.
    clear
        Take the notice and its tools down.
    timeout_s
        How long to wait for a cell that is not being served.
    """
    settings = current_fleet(fleet, naming_stations=True)
    cells = chosen_cells(settings, station)
    if (text is not None) + bool(file) + clear > 1 or (clear and tools):
        raise UserError("give only one of TEXT, --file and --clear, and no --tools with --clear")
    body = None
    if text is not None or file or tools or clear:
        text = read_text(file) if file else (text or "").encode(errors="replace").decode()
        if not (text.strip() or tools or clear):  # as a failed export leaves
            raise UserError(f"{file or 'TEXT'}: it is empty, so the old notice stays; --clear takes it down")
        checked(body := msgspec.json.encode(Posting(text, _tools(tools) if tools else [])))
    sys.exit(asyncio.run(_call(settings, cells, body, time.monotonic() + timeout_s)))


def chosen_cells(fleet: Fleet, stations: str) -> list[int]:
    """A station's own name comes first, even if it is `all` or has a comma. One unknown name stops the whole list."""

    def cells_of(name: str) -> list[int]:
        named = [cell.id for cell in fleet.cells if plain_name(cell.station_name) == plain_name(name)]
        return named or [cell.id for cell in fleet.cells if str(cell.id) == name]

    if cells := cells_of(stations):
        return cells
    if stations == EVERY_STATION:
        return [cell.id for cell in fleet.cells]
    for name in map(str.strip, stations.split(",")):
        if not (found := cells_of(name)):
            known = some(list(dict.fromkeys(cell.station_name for cell in fleet.cells)))
            raise UserError(f"{name}: no station has that name, and no cell that number; the stations are {known}")
        cells += found
    return list(dict.fromkeys(cells))


def _tools(path: Path) -> list[dict[str, Any]]:
    try:
        return msgspec.json.decode(read_text(path), type=list[dict[str, Any]])
    except (msgspec.DecodeError, RecursionError) as error:
        raise UserError(f"{path}: must be a JSON list of tools: {error}") from None


async def _call(fleet: Fleet, cells: list[int], body: bytes | None, deadline: float) -> int:
    refusals: dict[int, AdminRefusedError] = {}

    async def call(cell: int) -> bool:
        while True:
            try:
                found = msgspec.json.decode(await call_board(admin, fleet, cell, body), type=Notice)
                break
            except AdminRefusedError as error:  # as by a pilot's model, which is no reason to keep it from the others
                refusals[cell] = error
                return False
            except AdminError as error:
                if time.monotonic() > deadline:
                    print(f"cell {cell}: {error}", file=sys.stderr)
                    return False
                await asyncio.sleep(RETRY_S)
        names = ", ".join(tool.name for tool in found.tools) or "none"
        said = f"version {found.version}; tools: {names}" if found.text or found.tools else "no notice"
        print(printable(f"cell {cell}: {said}" + (f"\n{found.text}" if body is None and found.text else "")))
        return True

    async with AdminClient(fleet) as admin:
        done = await asyncio.gather(*map(call, cells))
    if refusals:
        raise UserError("\n".join(f"cell {cell}: {error}" for cell, error in sorted(refusals.items())))
    return int(not all(done))
