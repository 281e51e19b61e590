"""draftcell serve"""

from pathlib import Path

import uvloop

from draftcell.errors import UserError
from draftcell.net.process import prepare
from draftcell.server.process import Launch, run_server


def serve(
    *,
    fleet: Path,
    name: str,
    data: Path,
    listen: str | None = None,
    history: Path | None = None,
    via: list[str] | None = None,
) -> None:
    """Run one server of a fleet.

    Example: `draftcell serve --fleet fleet.toml --name kenton --data /var/lib/draftcell`

    SIGTERM drains the server and then stops it. SIGHUP reloads the fleet file.

    Parameters
    ----------
    fleet
        The fleet file.
    name
        This server's name in it.
    data
        This server's data folder.
    listen
        The address to listen on, if not the server's host in the fleet file.
    history
        A file to which each batch is appended, for `draftcell check`.
    via
        PEER=HOST:PORT: reach that server through another address.
    """
    detours = dict(item.partition("=")[::2] for item in via or [])
    if not all(detours.values()):
        raise UserError("--via takes PEER=HOST:PORT")
    prepare()
    uvloop.run(run_server(Launch(fleet, name, data, listen, history, detours)))
