"""Where the tokens between the ceiling and `flow` go, in the simulator: `python benchmarks/goodput_gap.py [SCENARIO]`

Each line takes away one more cost that the ceiling leaves out, and shows the tokens a second that this brings back.
"""

import sys
from concurrent.futures import ProcessPoolExecutor

from msgspec.structs import replace

from draftcell.lab.scenario.spec import draw_phones, load_scenario
from draftcell.lab.scenario.yardstick import ceiling
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.run import simulate
from draftcell.protocol.limits import MAX_REPLY_TOKENS
from draftcell.settings import ControlSettings

SECONDS = 35


def steps(scenario):
    control, hardware = ControlSettings(), Hardware()
    yield "flow", scenario, control, hardware
    control = replace(control, floor_tokens_s=0)
    yield "the floor", scenario, control, hardware
    scenario = replace(scenario, phones=tuple(replace(g, reply_tokens=MAX_REPLY_TOKENS) for g in scenario.phones))
    yield "starts and ends of replies", scenario, control, hardware
    hardware = replace(hardware, hop_s=0, jitter_s=0, sync_s=0)
    yield "saving", scenario, control, hardware
    if (
        not scenario.uplink.bytes_per_draft_token
    ):  # heavy drafts use the uplink up, and the ceiling does charge for that
        yield "uploading", replace(scenario, uplink=replace(scenario.uplink, capacity_mbit_s=1e5)), control, hardware


def goodput(step):
    _, scenario, control, hardware = step
    return simulate(scenario, control, None, hardware).goodput_tokens_s


def main(name="rush-hour"):
    scenario = replace(load_scenario(name), duration_s=SECONDS)
    runs, before = list(steps(scenario)), 0.0
    with ProcessPoolExecutor() as pool:
        for (cost, *_), after in zip(runs, pool.map(goodput, runs), strict=True):
            print(f"{cost:28}{after - before:8,.0f}")
            before = after
    most = ceiling(scenario, draw_phones(scenario))
    print(f"{'the rest':28}{most - before:8,.0f}\n{'ceiling':28}{most:8,.0f}")


if __name__ == "__main__":
    main(*sys.argv[1:])
