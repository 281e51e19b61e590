"""A cost for computing that does not depend on the host: each function call that the core makes takes a fixed time.

A table of costs for each kind of message could not see work that grows with the crowd, such as a rescan at every tick.
"""

import sys
from collections import deque
from collections.abc import Callable
from functools import cache, partial
from pathlib import Path
from types import FrameType

import draftcell
from draftcell.lab.sim.world import Callback, Process, World

CORE = ("cell", "control", "engine", "replication", "sessions", "uplink")


@cache
def _in_core(filename: str) -> bool:
    return any(Path(filename).is_relative_to(Path(draftcell.__file__).parent / package) for package in CORE)


class Cores:
    """Owns the processes that wait for one of a machine's cores. Each then has it for one callback."""

    def __init__(self, world: World, count: int) -> None:
        self.count = self._free = count
        self._world = world
        self._waiting: deque[Callable[[], float]] = deque()

    def run(self, work: Callable[[], float]) -> None:
        """`work` returns how long it took."""
        self._waiting.append(work)
        if self._free:
            self._free -= 1
            self._world.after(0, self._next)

    def _next(self) -> None:
        if self._waiting:
            self._world.after(self._waiting.popleft()(), self._next)
        else:
            self._free += 1


class BusyProcess(Process):
    """Owns the callbacks that wait while an earlier one computes. What a callback sends leaves as it begins."""

    def __init__(self, world: World, rate: float, offset_s: float, call_s: float, cores: Cores | None = None) -> None:
        super().__init__(world, rate, offset_s)
        self._cores = cores or Cores(world, 1)
        self._call_s = call_s
        self._calls = 0  # of the callback that is running
        self._ready: deque[Callback] = deque()
        self._working = False

    def time(self) -> float:
        return self.local(self._world.now + self._calls * self._call_s)

    def cpu_s(self) -> float:
        return self.busy_s + self._calls * self._call_s

    def run(self, source: object, callback: Callback) -> None:
        if self.paused:
            super().run(source, callback)
        elif self.alive:
            self._ready.append(callback)
            self._wake()

    def resume(self) -> None:
        super().resume()
        self._wake()

    def _wake(self) -> None:
        if not self._working:
            self._working = True
            self._cores.run(self._work)

    def _work(self) -> float:
        self._working = bool(self._ready) and self.alive and not self.paused
        if not self._working:
            return 0.0
        tracer = sys.gettrace()
        sys.settrace(self._count)
        try:
            self._ready.popleft()()
        finally:
            sys.settrace(tracer)
        spent_s, self._calls = self._calls * self._call_s, 0
        self.busy_s += spent_s
        self._world.after(spent_s, partial(self._cores.run, self._work))
        return spent_s

    def _count(self, frame: FrameType, event: str, argument: object) -> None:
        self._calls += _in_core(frame.f_code.co_filename)
