"""What each process's threads do with their time, as Linux accounts for it."""

import os
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from draftcell.lab.report.report import ThreadUse

TICKS_S = os.sysconf("SC_CLK_TCK")
WAITING_FOR_DISK = "D"


class _Thread(Struct):
    state: str
    user_s: float
    kernel_s: float
    no_core_s: float


class _Reading(Struct):
    pid: int
    at: float
    threads: dict[str, _Thread]  # by id


class Threads:
    """The kernel counts time on disk only if root asks it to. So that is sampled, from the state at each reading."""

    def __init__(self, warmup_s: float) -> None:
        self.uses: defaultdict[str, ThreadUse] = defaultdict(ThreadUse)  # by name, over all of a program's starts
        self._warmup_s = warmup_s
        self._last: dict[str, _Reading] = {}

    def sample(self, name: str, pid: int, t: float) -> None:
        if t < self._warmup_s:
            return
        before, now = self._last.get(name), _read(pid)
        self._last[name] = now
        if before is None or before.pid != pid or not now.threads:
            return
        use = self.uses[name]
        use.measured_s += now.at - before.at
        if any(thread.state == WAITING_FOR_DISK for thread in now.threads.values()):
            use.disk_s += now.at - before.at
        for number, thread in now.threads.items():
            earlier = before.threads.get(number, _Thread("", 0, 0, 0))
            use.computing_s += thread.user_s - earlier.user_s
            use.kernel_s += thread.kernel_s - earlier.kernel_s
            use.no_core_s += thread.no_core_s - earlier.no_core_s


def _read(pid: int) -> _Reading:
    """It has no threads if the process has ended, or this kernel keeps no such account."""
    reading = _Reading(pid, time.monotonic(), {})
    with suppress(OSError):
        for folder in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):  # this thread has just ended
                reading.threads[folder.name] = _read_thread(folder)
    return reading


def _read_thread(folder: Path) -> _Thread:
    fields = (folder / "stat").read_text().rpartition(")")[2].split()  # from the third, which follows the name
    queued_ns = int((folder / "schedstat").read_text().split()[1])
    return _Thread(fields[0], int(fields[11]) / TICKS_S, int(fields[12]) / TICKS_S, queued_ns / 1e9)
