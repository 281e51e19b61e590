"""What the records of requests cost a hub: the time that a profile finds in their code, over the hub's CPU time.

python benchmarks/logbook.py scenarios/hub.toml OUT [--cells 2]

It needs `pip install py-spy`, and the right to trace processes. With fewer cells, the batch shrinks in step, so that
each cell has the same phones, requests and slots as in the whole scenario.
"""

import argparse
import json
import re
import subprocess
import time
from collections import Counter
from pathlib import Path

import psutil

from draftcell.lab.scenario.spec import load_scenario

SAMPLES_A_SECOND = 200
RECORDS = "draftcell/logbook/"


def cut_down(text, cells):
    """The scenario's text, with only so many of its cells."""
    whole = int(re.search(r"^cells = (\d+)$", text, re.MULTILINE)[1])
    text = re.sub(r"^cells = \d+$", f"cells = {cells}", text, flags=re.MULTILINE)
    text = re.sub(r"^cells = \[.*$", f"cells = {list(range(cells))}", text, flags=re.MULTILINE)
    return re.sub(r"(?<=^max_batch = )\d+", lambda size: str(int(size[0]) * cells // whole), text, flags=re.MULTILINE)


def hub_processes(bench):
    [hub] = (child for child in psutil.Process(bench.pid).children() if {"serve", "s0"} <= set(child.cmdline()))
    return [hub, *hub.children(recursive=True)]


def cpu_s(process):
    return sum(process.cpu_times()[:2])


def profile(processes, for_s, out):
    """For each process: its CPU time, its main thread's samples, and those of them that were in the records' code.

    Idle samples count too, so each stands for the same time. py-spy cannot tell work from a wait for a core.
    """
    before = {process: cpu_s(process) for process in processes}
    command = [
        "py-spy",
        "record",
        "--nonblocking",
        "--idle",
        "--threads",
        "--format=raw",
        "--full-filenames",
        f"--duration={for_s}",
    ]
    spies = [
        subprocess.Popen(
            [*command, f"--rate={SAMPLES_A_SECOND}", f"--pid={process.pid}", f"--output={out}/{process.pid}.stacks"],
            stdout=subprocess.DEVNULL,
        )
        for process in processes
    ]
    if any(spy.wait() for spy in spies):
        raise SystemExit("py-spy failed")
    for process in processes:
        counts = Counter()
        for line in (out / f"{process.pid}.stacks").read_text().splitlines():
            stack, count = line.rsplit(" ", 1)
            if stack.startswith(f"thread ({process.pid})"):
                counts[RECORDS in stack] += int(count)
        yield cpu_s(process) - before[process], counts.total(), counts[True]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--cells", type=int)
    options = parser.parse_args()
    text = options.scenario.read_text()
    options.out.mkdir(parents=True)
    (file := options.out / "scenario.toml").write_text(cut_down(text, options.cells) if options.cells else text)
    scenario, run = load_scenario(file), options.out / "run"
    for_s = int(scenario.duration_s - scenario.warmup_s - 10)
    with subprocess.Popen(["draftcell", "bench", file, "--out", run], stdout=subprocess.DEVNULL) as bench:
        time.sleep(scenario.warmup_s + 10)  # the processes take a few seconds to start
        rows = list(profile(hub_processes(bench), for_s, options.out))
    for used_s, samples, in_records in rows:
        print(f"{used_s:5.1f} s of CPU, {samples} samples, {in_records} in records")
    report = json.loads((run / "report.json").read_text())
    print(
        "tokens a second:",
        [round(cell["goodput_tokens_s"]) for cell in report["cells"]],
        report["refusals"],
        "refusals",
    )
    records_s = sum(for_s * in_records / samples for _, samples, in_records in rows)
    print(f"records took {records_s / sum(used_s for used_s, _, _ in rows):.2%} of the hub's CPU")


if __name__ == "__main__":
    main()
