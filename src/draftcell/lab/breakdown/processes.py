"""What each kind of process did with its time."""

import re
from collections import defaultdict

from draftcell.lab.breakdown.markdown import table
from draftcell.lab.breakdown.trace import Trace
from draftcell.lab.report.report import ProcessReport, ThreadUse

HEADINGS = ("Computing", "In the kernel", "Waiting for a core", "On disk", "Idle", "Cores used", "The busiest")


def uses(processes: list[ProcessReport], trace: Trace) -> str:
    kinds = defaultdict(list)
    for process in processes:
        if process.threads.measured_s:
            kinds[_kind(process.name, trace)].append(process)
    return table(["Processes", *HEADINGS], [_row(kind, kinds[kind]) for kind in sorted(kinds)])


def _kind(name: str, trace: Trace) -> str:
    """A server's processes are named as `s3`, `s3-writer` and `s3-worker1-writer` are."""
    server = re.fullmatch(r"s(\d+)(-disk)?(?:.*-([a-z]+)\d*)?", name)
    if server is None:
        return f"The bench: {name.rstrip('0123456789-')}"
    number, site_disk, part = server.groups()
    has_verifier = int(number) in trace.verifiers and not site_disk
    return f"Servers with {'a' if has_verifier else 'no'} verifier: {part or 'main'}"


def _row(kind: str, processes: list[ProcessReport]) -> list[str]:
    threads = [process.threads for process in processes]
    measured_s = sum(thread.measured_s for thread in threads)
    parts = [sum(times_s) / measured_s for times_s in zip(*map(_times_s, threads), strict=True)]
    percents = [f"{part:.1%}" for part in (*parts, max(1 - sum(parts), 0))]
    cores = sum(process.cpu_percent for process in processes) / 100
    busiest = max(processes, key=lambda process: _running(process.threads))
    return [
        f"{kind} ({len(processes)})",
        *percents,
        f"{cores:.2f}",
        f"{busiest.name}, {_running(busiest.threads):.0%}",
    ]


def _times_s(thread: ThreadUse) -> tuple[float, float, float, float]:
    return thread.computing_s, thread.kernel_s, thread.no_core_s, thread.disk_s


def _running(thread: ThreadUse) -> float:
    return (thread.computing_s + thread.kernel_s) / thread.measured_s
