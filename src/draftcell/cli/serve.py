"""draftcell serve"""

from pathlib import Path
from typing import Annotated

import uvloop
from cyclopts import Parameter, validators

from draftcell.errors import UserError
from draftcell.net.process import exit_within, prepare
from draftcell.net.tls import authorities_hidden
from draftcell.protocol.workers import MOST_WORKERS

with authorities_hidden():
    from draftcell.server.config import Launch
    from draftcell.server.start import run_server
from draftcell.streams import never_wait_for

EXIT_WITHIN_S = 1.0


def serve(
    *,
    fleet: Path,
    name: str,
    data: Path,
    listen: str | None = None,
    history: Path | None = None,
    via: list[str] | None = None,
    workers: Annotated[int | None, Parameter(validator=validators.Number(gte=1, lte=MOST_WORKERS))] = None,
) -> None:
    """Run one server of a fleet.

    Example: `draftcell serve --fleet fleet.toml --name kenton --data /var/lib/draftcell`

    SIGTERM drains the server and then stops it. SIGHUP does what `draftcell reload` does, for this server.

    Parameters
    ----------
    fleet
        The fleet file. Once `draftcell apply` has been used, it needs only the record store and the credentials.
    name
        This server's name in it.
    data
        This server's data folder.
    listen
        The address to listen on, if not the server's host in the fleet file.
    history
        A file to which each batch is appended, for `draftcell check`.
    via
        PEER=HOST:PORT: reach that server, or a shaper's HOST:PORT, through another address.
    workers
        The processes that share this server's cells. The default follows its cells, batch size and cores.
    """
    detours = dict(item.partition("=")[::2] for item in via or [])
    if not all(detours.values()):
        raise UserError("--via takes PEER=HOST:PORT")
    prepare()
    never_wait_for("stdout")

    async def run() -> None:
        await run_server(Launch(fleet, name, data, listen, history, detours, workers))
        exit_within(EXIT_WITHIN_S)

    uvloop.run(run())
