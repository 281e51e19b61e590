"""Several runs of `draftcell bench` at once, each on cores of its own, with one line of figures for each.

    python benchmarks/goodput.py rush-hour "ranked --seed 7" "ranked --policy tetris" [--seconds 40] [--at-once 3]

`--command` names another install's `draftcell`, to set two commits side by side. Goodput is that before the first
fault. Where one cell is packed and the others are quiet, it is the packed cell's.
"""

import argparse
import json
import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import Queue
from tempfile import TemporaryDirectory
from types import SimpleNamespace

from draftcell.lab.scenario.spec import load_scenario, scenario_path
from draftcell.lab.scenario.yardstick import ceiling

BUSY_PHONES = 200


def figures(scenario, report):
    cells = [cell for cell in report["cells"] if cell["phones"] >= BUSY_PHONES] or report["cells"]
    goodput = sum(cell.get("goodput_before_fault_tokens_s") or cell["goodput_tokens_s"] for cell in cells)
    phones = [SimpleNamespace(**phone) for phone in report["phones"]]
    most = sum(ceiling(scenario, [phone for phone in phones if phone.cell == cell["cell"]]) for cell in cells)
    tokens = 5 * sum(report["goodput_by_5_s"])
    us = {each["name"]: 1e6 * each["cpu_s"] / tokens for each in report["processes"]}
    primary = "+".join(f"{each:.1f}" for name, each in us.items() if re.fullmatch(r"s0(-.*)?", name))
    first = report.get("first_token_outside_faults_s", report["first_token_s"])
    line = (
        f"{goodput:.0f}/s {goodput / most:.3f}x, 5% {report['slowest_5_percent_tokens_s']:.1f}/s,"
        f" wait {report['longest_wait_without_fault_s']:.2f}, first {first['p99']:.2f}, {primary} us"
    )
    if faults := report["faults"]:
        line += f", refused {report.get('refusals_before_fault')}/{report['refusals']}, resumes"
        line += "".join(f" {fault['resume_s']['max']:.2f}" for fault in faults)
    return line + ("" if report["held"] else ", BROKEN")


def bench(run, options, free_cores):
    name, *words = run.split()
    text = scenario_path(name).read_text()
    if options.seconds:
        text = re.sub(r"(?m)^duration_s = .*", f"duration_s = {options.seconds}", text)
    cores = free_cores.get()
    with TemporaryDirectory() as folder:
        (path := Path(folder, "scenario.toml")).write_text(text)
        command = ["taskset", "-c", cores, options.command, "bench", path, *words, "--out", f"{folder}/run"]
        ended = subprocess.run(command, capture_output=True, text=True)
        free_cores.put(cores)
        if not (report := Path(folder, "run/report.json")).exists():
            return f"{run}: {ended.stderr.strip()[-100:]}"
        return f"{run}: {figures(load_scenario(path), json.loads(report.read_text()))}"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("runs", nargs="+")
    parser.add_argument("--seconds", type=int)
    parser.add_argument("--at-once", type=int, default=3)
    parser.add_argument("--command", default="draftcell")
    options = parser.parse_args()
    cores, free_cores = sorted(os.sched_getaffinity(0)), Queue()
    each = len(cores) // options.at_once
    for first in range(0, each * options.at_once, each):
        free_cores.put(",".join(map(str, cores[first : first + each])))
    with ThreadPoolExecutor(options.at_once) as pool:
        for line in pool.map(lambda run: bench(run, options, free_cores), options.runs):
            print(line, flush=True)


if __name__ == "__main__":
    main()
