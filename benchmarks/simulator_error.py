"""The simulator's figures beside those of real runs: `python benchmarks/simulator_error.py rush-hour:flow ...`"""

import sys
import tempfile
import time
from pathlib import Path

import msgspec

from draftcell.lab.cluster.runner import Setup, run_bench
from draftcell.lab.report.report import Report
from draftcell.lab.scenario.spec import load_scenario
from draftcell.lab.sim.run import simulate
from draftcell.settings import ControlSettings


def figures(report: Report) -> tuple[float, float, float]:
    return report.goodput_tokens_s, report.slowest_5_percent_tokens_s, report.longest_wait_s


def main(runs: list[str]) -> None:
    print("| Scenario | Policy | Goodput | Error | Slowest 5% | Longest wait | Simulating took |")
    print("| --- | --- | --- | --- | --- | --- | --- |")
    for run in runs:
        name, policy = run.split(":")
        scenario, control = load_scenario(name), msgspec.convert({"policy": policy}, ControlSettings)
        with tempfile.TemporaryDirectory() as out:
            goodput, slowest, wait_s = figures(run_bench(scenario, Setup(control), Path(out)))
        began = time.process_time()
        simulated = figures(simulate(scenario, control))
        print(
            f"| `{name}` | `{policy}` | {goodput:,.0f} / {simulated[0]:,.0f} | {simulated[0] / goodput - 1:+.1%} "
            f"| {slowest:.2f} / {simulated[1]:.2f} | {wait_s:.2f} / {simulated[2]:.2f} s "
            f"| {time.process_time() - began:.0f} s |",
            flush=True,
        )


if __name__ == "__main__":
    main(sys.argv[1:])
