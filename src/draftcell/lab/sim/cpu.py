"""A cost for computing that does not depend on the host: each function call that the core makes takes a fixed time.

A table of costs for each kind of message could not see work that grows with the crowd, such as a rescan at every tick.
"""

import sys
from collections import deque
from functools import cache
from pathlib import Path
from types import FrameType

import draftcell
from draftcell.lab.sim.world import Callback, Process, World

CORE = ("cell", "control", "engine", "replication", "sessions", "uplink")


@cache
def _in_core(filename: str) -> bool:
    return any(Path(filename).is_relative_to(Path(draftcell.__file__).parent / package) for package in CORE)


class BusyProcess(Process):
    """Owns the callbacks that wait while an earlier one computes. What a callback sends leaves as it begins."""

    def __init__(self, world: World, rate: float, offset_s: float, call_s: float) -> None:
        super().__init__(world, rate, offset_s)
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
            self._world.after(0, self._work)

    def _work(self) -> None:
        self._working = bool(self._ready) and self.alive and not self.paused
        if not self._working:
            return
        tracer = sys.gettrace()
        sys.settrace(self._count)
        try:
            self._ready.popleft()()
        finally:
            sys.settrace(tracer)
        spent_s, self._calls = self._calls * self._call_s, 0
        self.busy_s += spent_s
        self._world.after(spent_s, self._work)

    def _count(self, frame: FrameType, event: str, argument: object) -> None:
        self._calls += _in_core(frame.f_code.co_filename)
