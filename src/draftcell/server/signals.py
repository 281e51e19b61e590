"""What a server is told to do with its own process."""

import asyncio
import os
import signal
import sys
from collections.abc import Callable
from typing import NoReturn

import msgspec

from draftcell.cell.standing import ServerStanding
from draftcell.streams import finish_log

STANDING = "DRAFTCELL_STANDING"  # in the environment, from one start of a process to the next


class Signals(asyncio.Queue[signal.Signals]):
    """They wait here until the start is over."""

    ending = False
    again = False  # once it has ended

    def __init__(self) -> None:
        super().__init__()
        handed = msgspec.json.decode(os.environ.pop(STANDING, "[]"), type=ServerStanding)
        self.standing: Callable[[], ServerStanding] = lambda: handed

    def catch(self, number: signal.Signals) -> None:
        asyncio.get_running_loop().add_signal_handler(number, self._caught, number)

    def restart(self) -> None:
        if not self.ending:
            self.ending = self.again = True
            self.put_nowait(signal.SIGTERM)

    def _caught(self, number: signal.Signals) -> None:
        """A SIGTERM in the middle of a restart is the first, so it lets the drain finish."""
        if not (self.again and number == signal.SIGTERM):
            self.put_nowait(number)
        if number != signal.SIGHUP:
            self.ending, self.again = True, False

    def start_again(self) -> NoReturn:
        """Become a new process start, as a supervisor would make. That would forget a SIGTERM.

        A restart that nobody ordered, which is one for damage, ends no drain.
        """
        finish_log()
        if self.ending and not self.again:
            os._exit(0)
        if not self.again:
            os.environ[STANDING] = msgspec.json.encode(self.standing()).decode()
        os.execv(sys.executable, sys.orig_argv)
