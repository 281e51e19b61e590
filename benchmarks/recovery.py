"""The designs for surviving the loss of a KV cache, side by side in the simulator.

    python benchmarks/recovery.py SCENARIO [DESIGN ...] [--second-loss]

A design is `none`, `warm`, `scatter`, `both`, or `both:SECONDS` for another bound on the cold text. Those without warm
text admit every session, so that they show how long a recovery takes. `--second-loss` also kills a busy helper one
second after each of the scenario's faults.
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from msgspec.structs import replace

from draftcell.engine.recovery import guard, warming
from draftcell.lab.scenario.overrides import overridden
from draftcell.lab.scenario.spec import draw_phones, load_scenario
from draftcell.lab.scenario.yardstick import figures
from draftcell.lab.sim.run import simulate
from draftcell.settings import ControlSettings

DESIGNS = {"none": (False, False), "warm": (True, False), "scatter": (False, True), "both": (True, True)}


def measure(scenario, design):
    name, _, cold_s = design.partition(":")
    warm, lend = DESIGNS[name]
    bounds = {"COLD_S": float(cold_s or guard.COLD_S)} if warm else {"MOST_COLD_S": 1e6}
    with overridden(vars(guard), bounds), overridden(vars(warming), {} if warm else {"QUEUED_S": 0}):
        return simulate(replace(scenario, lend=lend), ControlSettings())


def with_second_loss(scenario):
    others = [
        replace(fault, at_s=fault.at_s + 1, kind="kill", cell=(fault.cell + 5) % len(scenario.cells))
        for fault in scenario.faults
    ]
    return replace(scenario, faults=tuple(sorted((*scenario.faults, *others), key=lambda fault: fault.at_s)))


def main(name, *words):
    scenario, designs = load_scenario(name, None), [word for word in words if word != "--second-loss"] or list(DESIGNS)
    if "--second-loss" in words:
        scenario = with_second_loss(scenario)
    phones = draw_phones(scenario)
    ceiling = sum(figures(scenario, [p for p in phones if p.cell == cell])["ceiling"] for cell in scenario.cells)
    with ProcessPoolExecutor() as pool:
        for design, report in zip(designs, pool.map(partial(measure, scenario), designs), strict=True):
            goodput = report.goodput_before_fault_tokens_s
            resumes = ", ".join(f"{fault.kind} {fault.resume_s.max:.2f} s" for fault in report.faults)
            print(
                f"{design:10} {goodput:7.0f} tokens/s, {goodput / ceiling:.1%} of the ceiling;"
                f" {report.refusals_before_fault} refusals before a fault, {report.refusals} in all; {resumes};"
                f" other waits {report.longest_wait_without_fault_s:.2f} s; {'held' if report.held else 'BROKEN'}",
                flush=True,
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
