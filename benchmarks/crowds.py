"""The policies on random crowds, in the simulator, against the ceiling: `python benchmarks/crowds.py [FIRST LAST]`"""

import sys
from concurrent.futures import ProcessPoolExecutor

import numpy as np
from msgspec.structs import replace

from draftcell.lab.scenario.crowds import crowd
from draftcell.lab.scenario.spec import draw_phones
from draftcell.lab.scenario.yardstick import ceiling
from draftcell.lab.sim.run import simulate
from draftcell.settings import ControlSettings

SECONDS = 30
RIVALS = {name: ControlSettings(policy=name) for name in ("flow", "cohorts", "loose", "verifier-only")}
RIVALS |= {f"fifo:{length}": ControlSettings(policy="fifo", draft_length=length) for length in (1, 2, 4, 6)}


def row(seed):
    scenario = replace(crowd(seed), duration_s=SECONDS)
    most = ceiling(scenario, draw_phones(scenario))
    reports = [simulate(scenario, control) for control in RIVALS.values()]
    return [report.goodput_tokens_s / most for report in reports], reports[0]


def main(first=1, last=24):
    seeds, rows = range(int(first), int(last) + 1), []
    print("crowd phones" + "".join(f"{name:>14}" for name in RIVALS) + "  flow's longest wait")
    with ProcessPoolExecutor() as pool:
        for seed, (parts, flow) in zip(seeds, pool.map(row, seeds), strict=True):
            rows.append(parts)
            note = f"{flow.longest_wait_s:6.2f} s" + ("" if flow.held else ", A PROMISE BROKEN")
            print(f"{seed:5}{len(flow.phones):7}" + "".join(f"{part:14.1%}" for part in parts) + note, flush=True)
    print(f"{'mean':12}" + "".join(f"{part:14.1%}" for part in np.mean(rows, axis=0)))


if __name__ == "__main__":
    main(*sys.argv[1:])
