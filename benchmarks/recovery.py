"""Designs for placing sessions, side by side in the simulator: `python benchmarks/recovery.py SCENARIO [DESIGN ...]`

`pool` is the product. Each of the others changes one thing in it, and they can be joined with `+`.
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from functools import partial

from draftcell.engine.lending import helpers
from draftcell.lab.scenario.overrides import overridden
from draftcell.lab.scenario.spec import draw_phones, load_scenario
from draftcell.lab.scenario.yardstick import figures
from draftcell.lab.sim.run import simulate
from draftcell.pool import copies
from draftcell.settings import ControlSettings

DESIGNS = {
    "pool": (helpers, {}),
    "eight": (helpers, {"POOL": 9}),  # a cell has only its eight nearest neighbours
    "burst": (copies, {"LEAVE_WITHIN_S": 1e9}),  # a drain moves its text as fast as it can
}


def measure(scenario, design):
    with ExitStack() as stack:
        for module, values in map(DESIGNS.__getitem__, design.split("+")):
            stack.enter_context(overridden(vars(module), values))
        return simulate(scenario, ControlSettings())


def main(name, *designs):
    scenario, designs = load_scenario(name, None), designs or list(DESIGNS)
    phones = draw_phones(scenario)
    ceiling = sum(figures(scenario, [p for p in phones if p.cell == cell])["ceiling"] for cell in scenario.cells)
    with ProcessPoolExecutor() as pool:
        for design, report in zip(designs, pool.map(partial(measure, scenario), designs), strict=True):
            before = report.goodput_before_fault_tokens_s
            worst = min(report.goodput_by_5_s[int(scenario.warmup_s / 5) : int(scenario.duration_s / 5)])
            resumes = ", ".join(f"{fault.kind} {fault.resume_s.max:.2f} s" for fault in report.faults)
            print(
                f"{design}: {report.goodput_tokens_s:.0f} tokens/s; {before / ceiling:.1%} of the ceilings before a"
                f" fault, and {worst / before:.0%} of that in the worst 5 s; {report.refusals} refusals; {resumes};"
                f" other waits {report.longest_wait_without_fault_s:.2f} s; {'held' if report.held else 'BROKEN'}",
                flush=True,
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
