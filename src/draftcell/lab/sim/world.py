"""Virtual time, and the processes that live in it."""

import random
from collections.abc import Callable
from functools import partial
from heapq import heappop, heappush

Callback = Callable[[], object]

BIRTH_S = 1000.0  # not 0, which code may use for "long ago"
BIRTH_DATE_S = 1.8e9  # since 1970
MOST_EVENTS_AT_ONE_TIME = 1_000_000


class ViolationError(Exception):
    """The system under simulation did what it must never do."""

    kind = "unsafe"


class LateError(ViolationError):
    """It kept somebody waiting for too long."""

    kind = "late"


class WorldTimer:
    __slots__ = ("callback",)
    callback: Callback | None

    def cancel(self) -> None:
        self.callback = None


class World:
    """True time, which is also the clock of the phones and the shapers. Ties run in the order that they were set."""

    def __init__(self, seed: int) -> None:
        self.now = BIRTH_S
        self.rng = random.Random(seed)
        self._queue: list[tuple[float, int, WorldTimer]] = []
        self._serial = 0

    def time(self) -> float:
        return self.now

    def date(self) -> float:
        return BIRTH_DATE_S + self.now - BIRTH_S

    def cpu_s(self) -> float:
        return 0.0

    thread_s = cpu_s

    def call_at(self, when: float, callback: Callback) -> WorldTimer:
        timer = WorldTimer()
        timer.callback = callback
        self._serial += 1
        heappush(self._queue, (when if when > self.now else self.now, self._serial, timer))
        return timer

    def after(self, delay_s: float, callback: Callback) -> WorldTimer:
        return self.call_at(self.now + delay_s, callback)

    def run_to(self, end: float) -> None:
        queue, at_once = self._queue, 0
        while queue and queue[0][0] <= end:
            when, _, timer = heappop(queue)
            if timer.callback is None:
                continue
            if when > self.now:
                self.now, at_once = when, 0
            elif (at_once := at_once + 1) > MOST_EVENTS_AT_ONE_TIME:
                raise ViolationError(f"{timer.callback} runs again and again without letting time pass")
            timer.callback()
        self.now = max(self.now, end)


class Process:
    """One life of a server: its own clock, and a gate that holds its callbacks while it is paused."""

    def __init__(self, world: World, rate: float = 1.0, offset_s: float = 0.0) -> None:
        self.alive = True
        self.paused = False
        self.busy_s = 0.0  # of computing
        self.rate = rate  # of its clock
        self.date_error_s = 0.0
        self.children: list[Process] = []  # which share its clock, and pause and die with it
        self._world = world
        self._offset_s = offset_s
        self._timers: dict[ProcessTimer, None] = {}
        self._backlog: list[tuple[object, Callback]] = []

    def time(self) -> float:
        return self._world.now * self.rate + self._offset_s

    def date(self) -> float:
        return self._world.date() + self.date_error_s

    def cpu_s(self) -> float:
        return self.busy_s

    def thread_s(self) -> float:
        return self.cpu_s()

    def local(self, true_time: float) -> float:
        return true_time * self.rate + self._offset_s

    def call_at(self, when: float, callback: Callback) -> "ProcessTimer":
        timer = ProcessTimer(self._timers, when, callback)
        self._arm(timer)
        return timer

    def run(self, source: object, callback: Callback) -> None:
        """Call back now if the process is running. Callbacks from one source always keep their order."""
        if self.paused:
            self._backlog.append((source, callback))
        elif self.alive:
            callback()

    def run_after(self, delay_s: float, source: object, callback: Callback) -> None:
        self._world.after(delay_s, partial(self.run, source, callback))

    def pause(self) -> None:
        self.paused = self.alive
        for child in self.children:
            child.pause()

    def resume(self) -> None:
        """An event loop that wakes may see its timers first or any of its sockets, so the order is drawn."""
        backlog, self._backlog, self.paused = self._backlog, [], False
        turns = {source: self._world.rng.random() for source, _ in backlog}
        for source, callback in sorted(backlog, key=lambda item: turns[item[0]]):
            self.run(source, callback)
        for child in self.children:
            child.resume()

    def jump(self, seconds: float) -> None:
        """Move the clock forward, as a virtual machine's does after a migration."""
        self._offset_s += seconds
        for timer in sorted(self._timers, key=lambda timer: timer.when):
            self._arm(timer)
        for child in self.children:
            child.jump(seconds)

    def adopt(self, child: "Process") -> None:
        child.rate, child._offset_s, child.date_error_s = self.rate, self._offset_s, self.date_error_s
        self.children.append(child)

    def kill(self) -> None:
        for child in self.children:
            child.kill()
        self.alive = self.paused = False
        self._backlog.clear()
        self._timers.clear()

    def _arm(self, timer: "ProcessTimer") -> None:
        # The nanosecond keeps rounding from firing a timer before its time by this clock.
        self._world.call_at((timer.when - self._offset_s) / self.rate + 1e-9, partial(self.run, self, timer.fire))


class ProcessTimer:
    __slots__ = ("_callback", "_pending", "when")

    def __init__(self, pending: dict["ProcessTimer", None], when: float, callback: Callback) -> None:
        self.when = when
        self._callback = callback
        self._pending = pending
        pending[self] = None

    def cancel(self) -> None:
        self._pending.pop(self, None)

    def fire(self) -> None:
        if self in self._pending:
            del self._pending[self]
            self._callback()
