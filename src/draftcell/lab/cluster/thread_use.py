"""What each process's main thread does with its time, as Linux accounts for it."""

import os
import time
from collections import defaultdict
from pathlib import Path

from msgspec import Struct

from draftcell.lab.report.report import ThreadUse

TICKS_S = os.sysconf("SC_CLK_TCK")
WAITING_FOR_DISK = "D"


class _Reading(Struct):
    pid: int
    at: float
    state: str
    user_s: float
    kernel_s: float
    no_core_s: float


class Threads:
    """The kernel counts time on disk only if root asks it to. So that is sampled, from the state at each reading."""

    def __init__(self, warmup_s: float) -> None:
        self.uses: defaultdict[str, ThreadUse] = defaultdict(ThreadUse)  # by name, over all of a program's starts
        self._warmup_s = warmup_s
        self._last: dict[str, _Reading] = {}

    def sample(self, name: str, pid: int, t: float) -> None:
        if t < self._warmup_s or (now := _read(pid)) is None:
            return
        before, self._last[name] = self._last.get(name), now
        if before is None or before.pid != pid:
            return
        use = self.uses[name]
        use.measured_s += now.at - before.at
        use.computing_s += now.user_s - before.user_s
        use.kernel_s += now.kernel_s - before.kernel_s
        use.no_core_s += now.no_core_s - before.no_core_s
        if now.state == WAITING_FOR_DISK:
            use.disk_s += now.at - before.at


def _read(pid: int) -> _Reading | None:
    """None if the process has ended, or this kernel keeps no such account."""
    folder = Path(f"/proc/{pid}/task/{pid}")
    try:
        fields = (folder / "stat").read_text().rpartition(")")[2].split()  # from the third, which follows the name
        queued_ns = int((folder / "schedstat").read_text().split()[1])
    except OSError:
        return None
    user_s, kernel_s = int(fields[11]) / TICKS_S, int(fields[12]) / TICKS_S
    return _Reading(pid, time.monotonic(), fields[0], user_s, kernel_s, queued_ns / 1e9)
