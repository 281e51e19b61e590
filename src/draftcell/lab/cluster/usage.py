"""Each process's CPU and memory over a run, and the size of each data folder."""

import time
from collections.abc import Iterator
from contextlib import suppress
from itertools import count
from math import ceil
from pathlib import Path

import psutil
from msgspec import Struct

from draftcell.disk.writer import PROGRAM as WRITER
from draftcell.lab.cluster.fleet import RealCluster
from draftcell.lab.cluster.thread_use import Threads
from draftcell.lab.report.report import ProcessReport
from draftcell.server.front import MODULE as FRONT
from draftcell.server.front import SHARED
from draftcell.server.hub import WORKER

MOST_POINTS = 150
PARTS = {FRONT: "front", SHARED: "front{}", WORKER: "worker{}", str(WRITER): "writer"}  # of a server, by program
STARTING_S = 5.0
MB = 1e6


class Series(Struct, omit_defaults=True):
    """Each point covers the time since the one before: its mean CPU and its highest memory and data."""

    t: list[float] = []
    cpu_percent: list[float] = []
    memory_mb: list[float] = []
    data_mb: list[float] = []


class _Sample(Struct):
    t: float
    cpu_s: float  # since the first sample, over all of the program's starts
    memory_mb: float
    data_mb: float


class Usage:
    def __init__(self, cluster: RealCluster, warmup_s: float = 0.0) -> None:
        self._cluster = cluster
        self._threads = Threads(warmup_s)
        self._samples: dict[str, list[_Sample]] = {}
        self._last: dict[str, tuple[int, float]] = {}  # the pid and its CPU time
        self._parts: dict[str, dict[str, psutil.Process]] = {}

    def sample(self, t: float) -> None:
        cluster = self._cluster
        processes = {child.name: child.process for child in cluster.children.all}
        if cluster.etcd:
            processes |= {f"etcd{member}": process for member, process in cluster.etcd.processes.items()}
        for name, running in processes.items():
            if running.poll() is None:
                with suppress(psutil.Error):
                    self._add(name, process := psutil.Process(running.pid), t)
                    for part, child in self._parts_of(name, process).items() if name in cluster.servers else ():
                        self._add(part, child, t)

    def _parts_of(self, name: str, server: psutil.Process) -> dict[str, psutil.Process]:
        """Looking for children reads every process on the machine, so it is done only while they may be changing."""
        known = self._parts.get(name, {}).values()
        if not all(each.is_running() and time.time() > each.create_time() + STARTING_S for each in (server, *known)):
            self._parts[name] = dict(_parts(name, server))
        return self._parts.get(name) or self._parts.setdefault(name, dict(_parts(name, server)))

    def _add(self, name: str, process: psutil.Process, t: float) -> None:
        cpu_s, memory_mb = sum(process.cpu_times()[:2]), process.memory_info().rss / MB
        pid, before_s = self._last.get(name, (process.pid, cpu_s))
        self._last[name] = process.pid, cpu_s
        samples = self._samples.setdefault(name, [])
        total_s = (samples[-1].cpu_s if samples else 0) + cpu_s - (before_s if pid == process.pid else 0)
        data_mb = _folder_mb(self._cluster.data(name)) if name in self._cluster.servers else 0
        samples.append(_Sample(t, total_s, memory_mb, data_mb))
        self._threads.sample(name, process.pid, t)

    def totals(self) -> list[ProcessReport]:
        return [
            ProcessReport(
                name=name,
                cpu_s=round(samples[-1].cpu_s, 2),
                cpu_percent=_percent(samples[0], samples[-1]),
                peak_memory_mb=round(max(sample.memory_mb for sample in samples), 1),
                threads=self._threads.uses[name],
            )
            for name, samples in self._samples.items()
        ]

    def series(self) -> dict[str, Series]:
        return {name: self._series(name, samples) for name, samples in self._samples.items()}

    def _series(self, name: str, samples: list[_Sample]) -> Series:
        series, step = Series(), ceil(len(samples) / MOST_POINTS)
        for first in range(0, len(samples) - 1, step):
            before, *span = samples[first : first + step + 1]
            series.t.append(round(span[-1].t, 1))
            series.cpu_percent.append(_percent(before, span[-1]))
            series.memory_mb.append(round(max(sample.memory_mb for sample in span), 1))
            if name in self._cluster.servers:
                series.data_mb.append(round(max(sample.data_mb for sample in span), 2))
        return series


def _parts(name: str, server: psutil.Process) -> Iterator[tuple[str, psutil.Process]]:
    names, fronts = {server.pid: name}, count()
    for child in server.children(recursive=True):  # each after its parent
        words = child.cmdline()
        for program in PARTS.keys() & words:
            number = words[words.index(WORKER) + 1] if program == WORKER else program == SHARED and next(fronts)
            names[child.pid] = f"{names.get(child.ppid(), name)}-{PARTS[program].format(number)}"
            yield names[child.pid], child


def _percent(first: _Sample, last: _Sample) -> float:
    return round(100 * (last.cpu_s - first.cpu_s) / (last.t - first.t), 1) if last.t > first.t else 0.0


def _folder_mb(folder: Path) -> float:
    size_bytes = 0
    with suppress(FileNotFoundError):  # the server, or a fault, may be deleting files
        for path in folder.rglob("*"):
            size_bytes += path.stat().st_size
    return size_bytes / MB
