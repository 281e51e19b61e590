"""`draftcell up`"""

import asyncio
from pathlib import Path
from typing import Annotated

from msgspec import ValidationError, convert
from msgspec.structs import replace

from draftcell.cli.options import within
from draftcell.errors import UserError
from draftcell.lab.cluster.local_cell import PORTS, prepare_fleet, run_cell
from draftcell.lab.cluster.processes import interruptible
from draftcell.settings import Fleet, Name, PolicyName
from draftcell.textfile import read_text


def up(
    *,
    data: Path = Path("draftcell-data"),
    phones: Annotated[int, within(0, 10_000)] = 0,
    cells: Annotated[int | None, within(1, 16)] = None,
    site_disk: bool = False,
    model: str | None = None,
    prefix: list[str] | None = None,
    policy: PolicyName | None = None,
    port: Annotated[int | None, within(1, 65_536 - PORTS)] = None,
) -> None:
    """Start a whole cell on this machine, and keep it running until Ctrl-C. A server that dies is started again.

    Examples: `draftcell up`, `draftcell up --phones 600`, `draftcell up --model HuggingFaceTB/SmolLM2-360M-Instruct`

    Parameters
    ----------
    data
        The folder for the fleet file, the saved sessions and the logs. A second run carries on from it.
    phones
        Keep this many simulated phones asking.
    cells
        Start a hub, with this many cells on one strong verifier.
    site_disk
        Give the station a second machine with a disk and no model, on three more ports.
    model
        A Hugging Face model's name or folder, vllm:MODEL, or plugin:NAME. The default is the hash stand-in.
    prefix
        NAME=FILE: give the cell a named system prompt; may be repeated.
    policy
        Who decides lengths, shares and batches. The default is flow.
    port
        The first of ten ports in a row, and of one more for each further cell. The default is 7400.
    """
    if port is not None and port + PORTS + (cells or 1) - 1 + 3 * site_disk > 65_536:
        raise UserError(f"--port: {cells or 1} cells need more ports than there are after {port}")
    interruptible()
    fleet = prepare_fleet(data, model, policy, port, cells, site_disk)
    asyncio.run(run_cell(data, _with_prefixes(fleet, prefix or []), phones))


def _with_prefixes(fleet: Fleet, options: list[str]) -> Fleet:
    for option in options:
        name, _, file = option.partition("=")
        if not file:
            raise UserError(f"--prefix {option}: must be NAME=FILE")
        try:
            fleet = replace(fleet, prefixes=fleet.prefixes | {convert(name, Name): read_text(Path(file)).strip()})
        except ValidationError:
            raise UserError(f"--prefix {option}: a name has up to 63 letters, digits, . _ or -") from None
        except ValueError as error:
            raise UserError(f"{file}: {error}") from None
    return fleet
