"""A punctual clock, for Linux. The event loop's timers are a millisecond late, and a turn passes through several."""

import ctypes
import operator
import os
import time
from collections.abc import Callable
from heapq import heappop, heappush
from struct import Struct

import msgspec

from draftcell.net.clock import RealClock

AT_A_TIME = 1  # TFD_TIMER_ABSTIME
NANOSECONDS = 10**9

_libc = ctypes.PyDLL(None, use_errno=True)
_setting = Struct("4l").pack  # an itimerspec: the period, and then the first expiry
_callback = operator.attrgetter("callback")


class WheelTimer(msgspec.Struct, eq=False):
    callback: Callable[[], object] | None

    def cancel(self) -> None:
        self.callback = None

    def call(self) -> None:
        if self.callback is not None:
            self.callback()


class Wheel(RealClock):
    """Owns timers listed by slot, and one timerfd that wakes the loop at the end of the earliest slot."""

    def __init__(self, slot_s: float) -> None:
        super().__init__()
        self._slot_s = slot_s
        self._slots: dict[int, list[WheelTimer]] = {}
        self._order: list[int] = []  # a heap of the slots
        self._turning = False
        self._file = _libc.timerfd_create(time.CLOCK_MONOTONIC, os.O_CLOEXEC)
        if self._file < 0:
            raise OSError(ctypes.get_errno(), "cannot create a timer")
        self._loop.add_reader(self._file, self._turn)

    def call_at(self, when: float, callback: Callable[[], object]) -> WheelTimer:
        entry, slot = WheelTimer(callback), int((when - self.offset_s) / self._slot_s) + 1
        if (entries := self._slots.get(slot)) is not None:
            entries.append(entry)
            return entry
        self._slots[slot] = [entry]
        heappush(self._order, slot)
        if self._order[0] == slot and not self._turning:
            self._arm()
        return entry

    def close(self) -> None:
        self._turning = True  # for good, so that the file is never armed again
        self._loop.remove_reader(self._file)
        os.close(self._file)

    def _arm(self) -> None:
        """This also clears the last expiry."""
        at_ns = max(int(self._order[0] * self._slot_s * NANOSECONDS), 0) + 1000 if self._order else 0
        _libc.timerfd_settime(self._file, AT_A_TIME, _setting(0, 0, *divmod(at_ns, NANOSECONDS)), None)

    def _turn(self) -> None:
        """Timers that are set meanwhile wait for the next turn, so that sockets are read in between."""
        order, last, due = self._order, time.monotonic() / self._slot_s, []
        while order and order[0] <= last:
            due += self._slots.pop(heappop(order))
        self._turning = True
        for entry in due:
            if entry.callback is not None:
                try:
                    # Any other way to run a timer may cancel it first.
                    entry.callback() if self.run_timer is operator.call else self.run_timer(entry.call)
                except Exception as error:  # as in the loop itself, one timer's fault must not stop the others
                    self._loop.call_exception_handler({"message": "a timer failed", "exception": error})
        while order and not any(map(_callback, self._slots[order[0]])):
            del self._slots[heappop(order)]  # no wake-up for timers that were cancelled
        self._turning = False
        if not order or order[0] > time.monotonic() / self._slot_s:  # or else the last expiry wakes the loop again
            self._arm()
