"""How much of a server's CPU its own processes take. No one of them can tell that from a busy neighbour."""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress

import psutil

from draftcell.server.hub.plan import usable_cores

EVERY_S = 0.25
CALM_EVERY_S, CALM_PART = 1.0, 0.25  # while they take little
READINGS = 2  # the kernel counts another process's CPU in hundredths of a second
OWN = 0  # as a process id, for this thread. A model's threads are the verifier's time, and are not counted.


async def follow_crowding(
    fronts: list[int], workers: Callable[[], Iterable[int]], tell: Callable[[float], object]
) -> None:
    """Keep telling the part that they take of all its cores, or of the one that a front or this thread can use."""
    readings: deque[tuple[float, dict[int, float]]] = deque([(time.monotonic(), {})], maxlen=READINGS)
    part, cores = 1.0, usable_cores()
    processes: dict[int, psutil.Process] = {}
    while True:
        await asyncio.sleep(CALM_EVERY_S if part < CALM_PART else EVERY_S)
        now, cpu_s = time.monotonic(), {OWN: time.thread_time()}
        known, processes = processes, {}
        for pid in (*fronts, *workers()):
            with suppress(psutil.Error):  # it has just ended
                processes[pid] = known.get(pid) or psutil.Process(pid)
                cpu_s[pid] = sum(processes[pid].cpu_times()[:2])
        then, before_s = readings[0]
        readings.append((now, cpu_s))
        parts = {pid: (each - before_s.get(pid, each)) / (now - then) for pid, each in cpu_s.items()}
        if sum(parts.values()) >= CALM_PART:  # or else they hardly matter, and they take several files to read
            cores = usable_cores()
        part = min(max(sum(parts.values()) / cores, *(parts.get(pid, 0.0) for pid in (OWN, *fronts))), 1.0)
        tell(part)
