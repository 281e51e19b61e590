"""What the controller and the primary cost at 100, 300 and 1,000 phones: `python benchmarks/control.py [SCENARIO]`

The controller's calls are timed inside the simulator, where the rest of the server runs between them as it does in
earnest. The primary's CPU comes from a run on real processes, and includes the stand-in verifier's hashing.
"""

import sys
import time
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from draftcell.control.flow.policy import Flow
from draftcell.lab.cluster.runner import Setup, run_bench
from draftcell.lab.scenario.spec import load_scenario
from draftcell.lab.sim.run import simulate
from draftcell.settings import ControlSettings

SECONDS, WARMUP_S = 25, 10
CALLS = "pick", "verified", "drafted", "shares", "ready", "start"


def timed(method, times):
    def call(*arguments):
        began = time.perf_counter()
        result = method(*arguments)
        times.append(time.perf_counter() - began)
        return result

    return call


def controller_times(scenario):
    times = defaultdict(list)
    with ExitStack() as patches:
        for name in CALLS:
            patches.enter_context(patch.object(Flow, name, timed(getattr(Flow, name), times[name])))
        simulate(scenario, ControlSettings())
    return times


def main(name="rush-hour"):
    whole = load_scenario(name)
    lines = ["phones   pick  orders  a draft  replanning (p99)  controller |  tokens/s  primary  a token"]
    for phones in (100, 300, 1000):
        group = replace(whole.phones[0], count=phones, join_s=(0, 2))
        scenario = replace(whole, phones=(group,), duration_s=SECONDS, warmup_s=WARMUP_S)
        times = controller_times(scenario)
        pick, orders, draft = (1e6 * np.median(times[call]) for call in CALLS[:3])
        with TemporaryDirectory() as folder:
            report = run_bench(scenario, Setup(), Path(folder))
        cpu = max(process.cpu_percent for process in report.processes if process.name in ("s0", "s1", "s2"))
        lines.append(
            f"{phones:6} {pick:4.0f} µs {orders:4.0f} µs {draft:5.1f} µs"
            f" {1e3 * sum(times['shares']) / SECONDS:4.0f} ms/s ({1e3 * np.percentile(times['shares'], 99):.1f} ms)"
            f" {sum(map(sum, times.values())) / SECONDS:10.1%} | {report.goodput_tokens_s:9,.0f}"
            f" {cpu:7.0f}% {1e4 * cpu / report.goodput_tokens_s:5.0f} µs"
        )
    print(*lines, sep="\n")


if __name__ == "__main__":
    main(*sys.argv[1:])
