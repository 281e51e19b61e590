"""The policies on random crowds, simulated, against the ceiling: `python benchmarks/crowds.py [FIRST LAST JOBS]`"""

import sys
from concurrent.futures import ProcessPoolExecutor
from functools import cache

import numpy as np
from msgspec.structs import replace

from draftcell.lab.scenario.crowds import crowd
from draftcell.lab.scenario.spec import draw_phones
from draftcell.lab.scenario.yardstick import ceiling
from draftcell.lab.sim.run import simulate
from draftcell.lab.study.sweep import best_length
from draftcell.settings import ControlSettings

SECONDS = 30
RIVALS = {name: ControlSettings(policy=name) for name in ("flow", "cohorts", "loose", "verifier-only")}
RIVALS |= {"loose+ahead": ControlSettings(policy="loose", draft_ahead=True)}
COLUMNS = (*RIVALS, "best fifo", "best, filling")


def row(seed):
    """Each crowd's own best length for fifo may be 0, which is verifier-only."""
    scenario = replace(crowd(seed), duration_s=SECONDS)
    most = ceiling(scenario, draw_phones(scenario))
    flow = simulate(scenario, RIVALS["flow"])

    @cache
    def part(control):
        return (flow if control == RIVALS["flow"] else simulate(scenario, control)).goodput_tokens_s / most

    parts = [part(control) for control in RIVALS.values()]
    fifo = best_length(part, ControlSettings(policy="fifo", draft_length=2))
    filling = best_length(part, replace(fifo, fill_slots=True))
    plain = max(part(fifo), part(RIVALS["verifier-only"]))
    return [*parts, plain, max(plain, part(filling))], flow


def main(first=1, last=24, jobs=0):
    seeds, rows = range(int(first), int(last) + 1), []
    print("crowd phones" + "".join(f"{name:>14}" for name in COLUMNS) + "  flow's longest wait")
    with ProcessPoolExecutor(int(jobs) or None) as pool:
        for seed, (parts, flow) in zip(seeds, pool.map(row, seeds), strict=True):
            rows.append(parts)
            note = f"{flow.longest_wait_s:6.2f} s" + ("" if flow.held else ", A PROMISE BROKEN")
            print(f"{seed:5}{len(flow.phones):7}" + "".join(f"{part:14.1%}" for part in parts) + note, flush=True)
    print(f"{'mean':12}" + "".join(f"{part:14.1%}" for part in np.mean(rows, axis=0)))
    print(f"{'worst':12}" + "".join(f"{part:14.1%}" for part in np.min(rows, axis=0)))


if __name__ == "__main__":
    main(*sys.argv[1:])
