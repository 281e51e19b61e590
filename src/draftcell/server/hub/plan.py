"""How many workers a server runs, and which cells each has."""

import os
from collections import Counter
from contextlib import suppress
from math import ceil
from pathlib import Path

from draftcell.errors import UserError
from draftcell.protocol.workers import MOST_WORKERS, ONE, Workers
from draftcell.settings import Fleet

ONE_CORE_SLOTS = 64  # of a batch, that one process keeps filled
WORKER_SLOTS = 32  # of a larger batch, for each worker, since such verifiers are quicker too
WORKERS_A_FRONT = 3


def plan_workers(fleet: Fleet, name: str, cores: int, asked: int | None = None) -> Workers:
    """One for each cell of the largest hub that it may have to carry, as far as its cores and its verifier go."""
    model = fleet.model_of(name)
    if name not in fleet.ring:
        if (asked or 1) > 1:
            raise UserError("--workers: a server with disk_only runs as one process")
        return ONE
    if not asked and model.max_batch <= ONE_CORE_SLOTS:
        return ONE
    held = [cell for cell in fleet.cells if name in fleet.candidates(cell)]
    homes = [cell.home for cell in sorted(held, key=lambda cell: fleet.candidates(cell).index(name))]
    # Each home's cells go to different workers, and first those that it would inherit.
    held.sort(key=lambda cell: (homes.index(cell.home), fleet.candidates(cell).index(name)))
    largest = max(Counter(cell.home for cell in held).values(), default=1)
    count = asked or min(largest, model.max_batch // WORKER_SLOTS, cores, MOST_WORKERS)
    return Workers(count, {cell.id: place % count for place, cell in enumerate(held)}) if count > 1 else ONE


def count_fronts(workers: Workers) -> int:
    return ceil(workers.count / WORKERS_A_FRONT)


def usable_cores(groups: Path = Path("/sys/fs/cgroup"), own: Path = Path("/proc/self/cgroup")) -> int:
    """Those that it may run on, within the CPU quota of its control group and of each above that."""
    limits = [len(os.sched_getaffinity(0))]
    with suppress(OSError):
        group = Path(own.read_text().rpartition("0::/")[2].strip())
        for each in (group, *group.parents):
            with suppress(OSError, ValueError):  # it has no such file, or its quota is "max"
                quota, period = map(int, (groups / each / "cpu.max").read_text().split())
                limits.append(ceil(quota / period))
    return min(limits)
