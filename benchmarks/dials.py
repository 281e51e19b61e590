"""How many links a cell's phones dial at a fault, and how long they wait. In the simulator, which has no TLS.

python benchmarks/dials.py rush|slow|weak
"""

import sys

import numpy as np
from msgspec.structs import replace

from draftcell.lab.scenario.spec import load_scenario
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.radio import SimShaper
from draftcell.lab.sim.trial import Trial
from draftcell.settings import ControlSettings

FAULT_AT_S, AFTER_S = 16.0, 8.0

rush = load_scenario("rush-hour")
riders = replace(rush.phones[0], join_s=(0, 4), reply_tokens=3000)
plan = {
    "rush": replace(rush, phones=(replace(riders, count=800),)),
    "slow": replace(rush, phones=(replace(riders, count=150),), verifier=replace(rush.verifier, fixed_ms=300)),
    "weak": replace(
        rush,
        phones=(replace(riders, count=100, channel=(0.05, 0.15), round_trip_ms=(40, 300)),),
        uplink=replace(rush.uplink, capacity_mbit_s=4),
    ),
}[sys.argv[1]]
dials, dial = [], SimShaper.dial
SimShaper.dial = lambda *arguments: dials.append(1) or dial(*arguments)


def strike(sim, kind):
    backhaul = sim.backhaul
    if kind == "blackout":
        return sim.faults.cut([path for s in sim.fleet.servers for path in ((s.name, "phones0"), ("phones0", s.name))])
    if kind == "new address":
        backhaul.stalls.append(("phones0", backhaul.world.now))
    elif kind != "nothing":
        return sim.faults.inject(kind.split()[0], sim.members(0)[kind.endswith("standby")])
    return bool


FAULTS = {"nothing": [0], "pause": [0.8, 6], "pause a standby": [6], "kill": [6], "power_cut": [1], "new address": [0]}
for kind, lengths_s in (FAULTS | {"blackout": [1, 4]}).items():
    for for_s in lengths_s:
        sim = Trial(plan, ControlSettings(), Hardware(), seed=1)
        sim.run_for(FAULT_AT_S)
        dials.clear()
        repair = strike(sim, kind)
        sim.run_for(for_s)
        repair()
        sim.run_for(AFTER_S)
        last, waits, tokens = {}, {}, 0
        for row in (row for row in sim.rows if row["event"] == "ack"):
            if row["t"] > sim.start_s + FAULT_AT_S:
                tokens += len(row["tokens"])
                waits[row["phone"]] = max(waits.get(row["phone"], 0), row["t"] - last.get(row["phone"], row["t"]))
            last[row["phone"]] = row["t"]
        median_s, longest_s = np.percentile(list(waits.values()), (50, 100))
        fault = f"{kind}, {for_s:g} s"
        print(
            f"{fault:22}{len(dials):5} dials {tokens:7} tokens  waits {median_s:.2f} and {longest_s:.2f} s", flush=True
        )
