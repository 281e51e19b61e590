"""The real clock."""

import asyncio
import math
import operator
import time
from collections.abc import Callable
from pathlib import Path

from draftcell.ports import Timer

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")


def machine_id() -> str:
    """The same for all processes that share this machine's date, also in containers. Only Linux has one."""
    try:
        return BOOT_ID.read_text().strip()
    except OSError:
        return ""


class RealClock:
    """Seconds since 1970 as of the process's start, so that histories merge, and monotonic from then on."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self.offset_s = time.time() - time.monotonic()
        self.run_timer: Callable[[Callable[[], object]], object] = operator.call

    def time(self) -> float:
        return time.monotonic() + self.offset_s

    def date(self) -> float:
        return time.time()

    def cpu_s(self) -> float:
        return time.process_time()

    def thread_s(self) -> float:
        return time.thread_time()

    def call_at(self, when: float, callback: Callable[[], object]) -> Timer:
        return RealTimer(self, when, callback)

    def stop(self) -> None:
        """No timer calls back after this."""
        self.run_timer = lambda callback: None

    def sleep_then(self, delay_s: float, callback: Callable[[], object]) -> asyncio.Handle:
        return self._loop.call_later(math.ceil(delay_s * 1000) / 1000, callback)


class RealTimer:
    """uvloop counts whole milliseconds and may fire a little early, so this checks the time again."""

    __slots__ = ("_callback", "_clock", "_handle", "_when")

    def __init__(self, clock: RealClock, when: float, callback: Callable[[], object]) -> None:
        self._clock = clock
        self._when = when
        self._callback: Callable[[], object] | None = callback
        self._handle = clock.sleep_then(max(when - clock.time(), 0), self._fire)

    def cancel(self) -> None:
        self._callback = None
        self._handle.cancel()

    def _fire(self) -> None:
        left = self._when - self._clock.time()
        if left > 0:
            self._handle = self._clock.sleep_then(left, self._fire)
        else:
            self._clock.run_timer(self._call)

    def _call(self) -> None:
        callback, self._callback = self._callback, None  # asyncio's handle keeps this timer in a cycle
        if callback is not None:
            callback()
