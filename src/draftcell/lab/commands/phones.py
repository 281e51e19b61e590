"""draftcell phones"""

import re
import time
from contextlib import closing
from pathlib import Path
from typing import Annotated

import uvloop
from cyclopts import Parameter

from draftcell.cli.options import Several
from draftcell.errors import UserError
from draftcell.history import History
from draftcell.lab.phones.load import run_phones
from draftcell.lab.scenario.moves import route
from draftcell.lab.scenario.spec import draw_phones, load_scenario
from draftcell.lab.shaper.preamble import Address, parse_address
from draftcell.net.process import prepare, stop_signal
from draftcell.settings import load_fleet


def phones(
    scenario: str,
    /,
    *,
    fleet: Path,
    shaper: Several,
    history: Path,
    start_at: float | None = None,
    part: str = "0/1",
    cell: Annotated[list[int] | None, Parameter(consume_multiple=True)] = None,
) -> None:
    """Run a scenario's simulated phones against a cluster that is already up.

    Example: draftcell phones rush-hour --fleet fleet.toml --shaper 0=127.0.0.1:7500 --history phones.jsonl

    Parameters
    ----------
    scenario
        A scenario file, or the name of a packaged one.
    fleet
        The fleet file.
    shaper
        CELL=HOST:PORT, where a cell's shaper takes phones. Give one for each cell that the phones visit.
    history
        The file that the phones' events are added to.
    start_at
        When the scenario starts, in seconds since 1970. The default is now.
    part
        I/N runs every Nth phone, so that N processes share the load. I counts from 0.
    cell
        Run only these cells' phones.
    """
    plan, settings, shapers = load_scenario(scenario), load_fleet(fleet), dict(map(_parse_shaper, shaper))
    index, parts = _parse_part(part)
    if unknown := set(cell or ()) - set(plan.cells):
        raise UserError(f"--cell {min(unknown)}: the scenario has phones in cells {plan.cells}")
    specs = draw_phones(plan, cell)[index::parts]
    cells = plan.cells
    for needed in sorted({visited for spec in specs for visited in route(spec, cells)}):
        if needed not in shapers:
            raise UserError(f"--shaper: cell {needed} has phones, so it needs {needed}=HOST:PORT")
        if all(known.id != needed for known in settings.cells):
            raise UserError(f"{fleet}: cells: the scenario needs cell {needed}")
    prepare()

    async def run(events: History) -> None:
        start = time.time() if start_at is None else start_at
        await run_phones(plan, specs, settings, shapers, start, events, stop_signal())

    with closing(History(history)) as events:
        uvloop.run(run(events))


def _parse_shaper(text: str) -> tuple[int, Address]:
    cell, _, address = text.partition("=")
    if not cell.isdecimal():
        raise UserError(f"--shaper {text}: must be CELL=HOST:PORT")
    return int(cell), parse_address(address)


def _parse_part(text: str) -> tuple[int, int]:
    match = re.fullmatch(r"(\d+)/(\d+)", text)
    if match is None or int(match[1]) >= int(match[2]):
        raise UserError(f"--part {text}: must be I/N, with I from 0 to N - 1")
    return int(match[1]), int(match[2])
