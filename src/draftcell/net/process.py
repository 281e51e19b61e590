"""What every long-running process does first."""

import asyncio
import logging
import os
import resource
import signal
from typing import Any

MOST_FILES = 65_536
CRASHED = 70  # an exit status

log = logging.getLogger(__name__)


def prepare() -> None:
    """Log to standard error, and allow enough sockets: the usual 1,024 is a third of what a full cell needs."""
    logging.basicConfig(format="%(asctime)s %(message)s")
    logging.getLogger("draftcell").setLevel(logging.INFO)
    for library in ("picows", "aiofastnet"):  # they have a line for every connection
        logging.getLogger(library).setLevel(logging.CRITICAL)
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    wanted = MOST_FILES if hard == resource.RLIM_INFINITY else min(hard, MOST_FILES)
    if soft != resource.RLIM_INFINITY and soft < wanted:
        resource.setrlimit(resource.RLIMIT_NOFILE, (wanted, hard))


def crash(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """An error in the core may have left its state half changed. A restart is safe, and going on is not."""
    error = context.get("exception")
    # A library's fault on one connection has already closed that connection, and never reached the core.
    if not isinstance(error, Exception) or isinstance(error, OSError) or "transport" in context:
        log.debug("%s", context["message"])
        return
    log.critical("stopping after an internal error", exc_info=error)
    os._exit(CRASHED)


def stop_signal(*numbers: signal.Signals) -> asyncio.Event:
    """An event that these signals set: Ctrl-C and SIGTERM, unless others are named."""
    stop = asyncio.Event()
    for number in numbers or (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    return stop
