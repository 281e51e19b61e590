"""A clock for a process full of phones, which set a timer for every token that they draft."""

import asyncio
from collections import defaultdict
from collections.abc import Callable

from draftcell.net.clock import RealClock

SLOTS_A_SECOND = 1000  # as fine as the event loop's own timers


class Entry:
    __slots__ = ("callback",)

    def __init__(self, callback: Callable[[], object]) -> None:
        self.callback: Callable[[], object] | None = callback

    def cancel(self) -> None:
        self.callback = None


class Wheel:
    """Timers are listed by the millisecond, and one timer of the loop's runs them all."""

    def __init__(self) -> None:
        self.time = RealClock().time
        self._loop = asyncio.get_running_loop()
        self._slots: defaultdict[int, list[Entry]] = defaultdict(list)
        self._next = int(self.time() * SLOTS_A_SECOND)  # the first slot that has not begun to run
        self._turning = self._loop.call_later(0, self._turn)

    def call_at(self, when: float, callback: Callable[[], object]) -> Entry:
        entry, slot = Entry(callback), int(when * SLOTS_A_SECOND) + 1
        self._slots[slot if slot > self._next else self._next].append(entry)
        return entry

    def close(self) -> None:
        self._turning.cancel()

    def _turn(self) -> None:
        self._turning = self._loop.call_later(1 / SLOTS_A_SECOND, self._turn)
        for slot in range(self._next, int(self.time() * SLOTS_A_SECOND) + 1):
            self._next = slot + 1
            for entry in self._slots.pop(slot, ()):
                if (callback := entry.callback) is not None:
                    try:
                        callback()
                    except Exception as error:  # as in the loop itself, one phone's fault must not stop the others
                        self._loop.call_exception_handler({"message": "a timer failed", "exception": error})
