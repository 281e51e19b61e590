"""Changes of primary that no fault calls for, on real processes: `python benchmarks/handovers.py CASE OUT [CORES]`

- `busy`: `rush-hour` for ten minutes. Its three servers share three cores with six processes that only compute.
- `one-core`: five servers with 1,500 phones, unevenly spread, share one core for 35 s, with four such processes.

CORES is a list such as 4,5,6. Phones and shapers may run anywhere. OUT must be a new folder.
"""

import os
import subprocess
import sys
import threading
import time
from contextlib import ExitStack
from pathlib import Path

import psutil
from msgspec.structs import replace

from draftcell.lab.cluster.runner import LOGS, Setup, run_bench
from draftcell.lab.scenario.spec import load_scenario

case, out = sys.argv[1], Path(sys.argv[2])
ALL_CORES = sorted(os.sched_getaffinity(0))
cores = [int(core) for core in sys.argv[3].split(",")] if len(sys.argv) > 3 else ALL_CORES[-3:]
scenario = load_scenario("rush-hour")
if case == "busy":
    scenario, burners, from_s, for_s = replace(scenario, duration_s=600), 2 * len(cores), 0, 600
else:
    groups = tuple(replace(scenario.phones[0], cell=cell, count=n) for cell, n in enumerate((700, 500, 100, 100, 100)))
    scenario = replace(scenario, duration_s=60, servers=5, phones=groups)
    cores, burners, from_s, for_s = cores[:1], 4, 15, 35


def started(command):
    return [child for child in psutil.Process().children() if command in child.cmdline()]


def pin(cores):
    for server in started("serve"):
        for process in (server, *server.children(recursive=True)):
            for thread in process.threads():
                os.sched_setaffinity(thread.id, cores)


def squeeze():
    while not (out / LOGS / "phones0.log").exists():
        time.sleep(0.1)
    time.sleep(from_s)
    pin(cores)
    burn = ["taskset", "-c", ",".join(map(str, cores)), "timeout", str(for_s), "sh", "-c", "while :; do :; done"]
    with ExitStack() as stack:
        for _ in range(burners):
            stack.callback(stack.enter_context(subprocess.Popen(burn)).terminate)
        time.sleep(for_s)
    pin(ALL_CORES)


threading.Thread(target=squeeze, daemon=True).start()
report = run_bench(scenario, Setup(), out)
lines = [line for log in sorted((out / LOGS).glob("s?.log")) for line in log.read_text().splitlines()]
moves = [line for line in lines if "primary in epoch" in line and "the cell is new" not in line]
print(*moves, sep="\n")
print(
    f"{len(moves)} changes of primary; {report.goodput_tokens_s:.0f} tokens/s; longest wait {report.longest_wait_s} s"
)
