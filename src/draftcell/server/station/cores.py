"""Whether a server's own work fills its cores."""

import time
from collections import deque
from collections.abc import Iterable
from contextlib import suppress

import psutil

FULL = 0.9  # which leaves room for the writers, whose CPU is not counted
SAMPLES = 10


class CoreUse:
    """Owns the latest samples of CPU time. A model's threads are left out, since those would fill any cores."""

    def __init__(self, cores: int) -> None:
        self._cores = cores
        self._processes: dict[int, psutil.Process] = {}
        self._samples: deque[tuple[float, float, dict[int, float]]] = deque(maxlen=SAMPLES)

    def full(self, now: float, pids: Iterable[int]) -> bool:
        """With this thread and those processes, over the last few calls."""
        used_s, known, self._processes = {}, self._processes, {}
        for pid in pids:
            with suppress(psutil.Error):  # it has ended
                process = self._processes[pid] = known.get(pid) or psutil.Process(pid)
                used_s[pid] = sum(process.cpu_times()[:2])
        self._samples.append((now, own_s := time.thread_time(), used_s))
        since, own_before_s, before_s = self._samples[0]
        busy_s = own_s - own_before_s + sum(used_s[pid] - before_s[pid] for pid in used_s.keys() & before_s.keys())
        return busy_s > FULL * self._cores * (now - since)
