"""One run of a hub's scenario, with what each kind of process cost after the warm-up.

python benchmarks/hub.py scenarios/hub.toml OUT [--server-cores 2] [options of draftcell bench]
"""

import argparse
import json
import os
import re
import subprocess
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from statistics import mean

import psutil

from draftcell.lab.scenario.spec import load_scenario


def pin(bench, each, servers):
    """Each server and its children get so many cores, and the crowd gets the rest."""
    cores = sorted(os.sched_getaffinity(0))
    with suppress(psutil.Error, OSError):
        for child in psutil.Process(bench.pid).children():
            words = child.cmdline()
            number = int(words[words.index("--name") + 1][1:]) if "serve" in words else None
            own = cores[servers * each :] if number is None else cores[number * each :][:each]
            for thread in (thread for one in (child, *child.children(recursive=True)) for thread in one.threads()):
                os.sched_setaffinity(thread.id, own)


def show(report, scenario):
    until_s = min((fault.at_s for fault in scenario.faults), default=scenario.duration_s)
    goodput = sum(cell.get("goodput_before_fault_tokens_s") or cell["goodput_tokens_s"] for cell in report["cells"])
    cpu, memory = defaultdict(list), defaultdict(float)
    for name, series in report["extra"]["usage"].items():
        points = zip(series.get("t", ()), series.get("cpu_percent", ()), strict=True)
        kind = re.sub(r"(?<=[a-z]{2})[0-9]+", "", name if name.startswith("s0") else name.partition("-")[0])
        cpu[kind].append(mean([percent for t, percent in points if scenario.warmup_s < t < until_s] or [0]))
        memory[name.partition("-")[0]] += max(series.get("memory_mb", [0]))
    hub = sum(sum(each) for kind, each in cpu.items() if kind.startswith("s0"))
    print("CPU%", ", ".join(f"{kind} {sum(each):.0f}/{len(each)}" for kind, each in cpu.items()))
    print("verifiers", [{key: round(value, 3) for key, value in each.items()} for each in report["verifiers"][:1]])
    print("late", *(f"{report[key]['p99']:.3f}" for key in ("load_lateness_s", "shaper_lateness_s")), end=", ")
    print("moves", report["takeovers"], report["handovers"], "refused", report["refusals"], end=", ")
    print("resumes", [round(fault["resume_s"]["max"], 2) for fault in report["faults"]])
    for name, promise in report["promises"].items():
        if not promise["held"]:
            print("BROKEN", name, promise["violations"], str(promise["examples"][0])[:160])
    print(
        f"{goodput:.0f} tokens/s, 5% {report['slowest_5_percent_tokens_s']:.1f}/s,",
        f"wait {report['longest_wait_without_fault_s']:.2f}, {1e4 * hub / goodput:.1f} us, {memory['s0']:.0f} MB",
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--server-cores", type=int)
    options, rest = parser.parse_known_args()
    scenario, began = load_scenario(options.scenario), time.monotonic()
    command = ["draftcell", "bench", options.scenario, "--out", options.out, *rest]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as bench:
        while options.server_cores and time.monotonic() < began + 20:
            pin(bench, options.server_cores, scenario.servers)
            time.sleep(0.02)
    show(json.loads((options.out / "report.json").read_text()), scenario)


if __name__ == "__main__":
    main()
