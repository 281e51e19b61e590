"""`draftcell shaper`"""

import asyncio
import logging
import signal
from pathlib import Path

import uvloop

from draftcell.errors import UserError
from draftcell.lab.phones.lateness import collect_seldom
from draftcell.lab.shaper.preamble import Address, parse_address
from draftcell.lab.shaper.process import Shaper
from draftcell.net.process import prepare, stop_signal
from draftcell.settings import load_fleet


def shaper(
    *, fleet: Path, listen: str, cell: int = 0, history: Path | None = None, via: list[str] | None = None
) -> None:
    """Stand in for one cell's radio: carry its simulated phones' traffic, and enforce their uplink shares.

    SIGUSR1 cuts every phone connection and fails new ones, until SIGUSR2.
    SIGRTMIN silences them all until SIGRTMIN+1. SIGRTMIN+2 silences the open ones for good, as a new address does.
    SIGHUP reads the servers, secrets and certificates again.

    Example: `draftcell shaper --fleet fleet.toml --cell 0 --listen 127.0.0.1:7500`

    Parameters
    ----------
    fleet
        The fleet file. The cell's `shaper` there is where its primary sends shares.
    listen
        HOST:PORT for phones. Any host but loopback needs `secret_file` in the fleet file.
    cell
        The cell's id.
    history
        Append each share change to this file.
    via
        HOST:PORT=HOST:PORT: reach that server's phone port through another address.
    """
    prepare()
    uvloop.run(_run(fleet, cell, parse_address(listen), history, dict(item.partition("=")[::2] for item in via or [])))


async def _run(fleet: Path, cell: int, listen: Address, history: Path | None, via: dict[str, str]) -> None:
    process = Shaper(load_fleet(fleet), cell, history, via)

    def reload() -> None:
        try:
            process.reload(load_fleet(fleet))
        except UserError as error:
            logging.warning("nothing was reloaded: %s", error)

    loop, stop = asyncio.get_running_loop(), stop_signal()
    loop.add_signal_handler(signal.SIGUSR1, process.go_dark)
    loop.add_signal_handler(signal.SIGUSR2, process.restore)
    loop.add_signal_handler(signal.SIGRTMIN, process.silence, True)
    loop.add_signal_handler(signal.SIGRTMIN + 1, process.silence, False)
    loop.add_signal_handler(signal.SIGRTMIN + 2, process.strand)
    loop.add_signal_handler(signal.SIGHUP, reload)
    collect_seldom()
    async with process.serving(listen):
        await stop.wait()
