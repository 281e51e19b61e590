"""What every long-running process does first."""

import asyncio
import gc
import logging
import os
import resource
import signal
import sys
import threading
import traceback
from typing import Any, NoReturn

from draftcell.streams import finish_log, never_wait_for

COLLECT_EVERY_S = 300.0
MOST_FILES = 65_536
CRASHED = 70  # an exit status

log = logging.getLogger(__name__)


def prepare() -> None:
    """Log to standard error, and allow enough sockets: the usual 1,024 is a third of what a full cell needs."""
    never_wait_for("stderr")
    logging.basicConfig(format="%(asctime)s %(message)s")
    logging.getLogger("draftcell").setLevel(logging.INFO)
    for library in ("picows", "aiofastnet"):  # they have a line for every connection
        logging.getLogger(library).setLevel(logging.CRITICAL)
    logging.getLogger("aiohttp.server").addFilter(_quotes_no_request)
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    wanted = MOST_FILES if hard == resource.RLIM_INFINITY else min(hard, MOST_FILES)
    if soft != resource.RLIM_INFINITY and soft < wanted:
        resource.setrlimit(resource.RLIMIT_NOFILE, (wanted, hard))


def tune_interpreter() -> None:
    """Call inside the loop, once the process has loaded all that it keeps."""
    sys.setswitchinterval(0.0005)  # other threads are on the path of every ack
    gc.freeze()
    gc.set_threshold(20_000, 50, 100)
    asyncio.get_running_loop().call_later(COLLECT_EVERY_S, _collect)


def _collect() -> None:
    """An epoch's service or a failed call is left as a cycle, with its text, which those thresholds keep for days."""
    gc.collect()
    asyncio.get_running_loop().call_later(COLLECT_EVERY_S, _collect)


def _quotes_no_request(record: logging.LogRecord) -> bool:
    """aiohttp's error for a malformed request shows the line at fault, which may hold a key, a token or a prompt."""
    error = record.exc_info[1] if record.exc_info else None
    modules = {type(each).__module__ for each in (error, error and error.__cause__)}
    return "aiohttp.http_exceptions" not in modules  # by name, as importing it would slow every process's start


def crash(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """An error in the core may have left its state half changed. A restart is safe, and going on is not."""
    error = context.get("exception")
    # A library's fault on one connection has already closed that connection, and never reached the core.
    if not isinstance(error, Exception) or "transport" in context or (isinstance(error, OSError) and not _ours(error)):
        log.debug("%s", context["message"])
        return
    stop_at_once("stopping after an internal error", error)


def exit_within(seconds: float) -> None:
    """Python waits for its pools' threads as it exits, and one that is syncing a stalled disk never ends."""
    timer = threading.Timer(seconds, os._exit, [0])
    timer.daemon = True
    timer.start()


def stop_at_once(why: str, error: Exception | None = None) -> NoReturn:
    log.critical(why, exc_info=error)
    finish_log()
    os._exit(CRASHED)


def _ours(error: Exception) -> bool:
    """Whether it cut short any of this package's code."""
    modules = (frame.f_globals.get("__package__") or "" for frame, _ in traceback.walk_tb(error.__traceback__))
    return any(module.partition(".")[0] == "draftcell" for module in modules)


def stop_signal(*numbers: signal.Signals) -> asyncio.Event:
    """An event that these signals set: Ctrl-C and SIGTERM, unless others are named."""
    stop = asyncio.Event()
    for number in numbers or (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    return stop
