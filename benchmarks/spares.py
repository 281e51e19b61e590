"""What putting spare links off saves, and what it costs at a fault: python benchmarks/spares.py [SEEDS=3]

Riders of a storm day ask once and leave, 20 a second in one cell. It runs in the simulator, which has no TLS.
"""

import sys

import msgspec
import numpy as np
from storm import GPU, RIDERS

from draftcell.cell import spares
from draftcell.lab.scenario.spec import Scenario
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.radio import SimShaper
from draftcell.lab.sim.trial import Trial
from draftcell.settings import ControlSettings

FAULT_AT_S, AFTER_S, ASKS_S = 14, 6, 20

dials, dial = [], SimShaper.dial
SimShaper.dial = lambda *arguments: dials.append(1) or dial(*arguments)


def waits_at(kind, seed):
    """The dials for each rider before the fault, and the longest wait of each who was being served at it."""
    end_s = FAULT_AT_S + AFTER_S
    plan = {"seed": seed, "duration_s": end_s, "servers": 3, "station_round_trip_ms": 4}
    plan |= {"verifier": GPU | {"fixed_ms": 25}, "uplink": {"capacity_mbit_s": 40}, "prefix_bytes": {"trips": 8000}}
    plan["phones"] = [RIDERS | {"count": ASKS_S * end_s, "join_s": [0, end_s]}]
    sim = Trial(msgspec.convert(plan, Scenario), ControlSettings(), Hardware(), seed)
    sim.run_for(FAULT_AT_S / 2)
    dials.clear()
    sim.run_for(FAULT_AT_S / 2)
    each, struck_at = len(dials) / (ASKS_S * FAULT_AT_S / 2), sim.world.now
    if kind == "new address":
        sim.backhaul.stalls.append(("phones0", struck_at))
    else:
        sim.faults.inject(kind)
    sim.run_for(AFTER_S)
    first, last, waits = {}, {}, {}
    for row in (row for row in sim.rows if row["event"] == "ack" and row["tokens"]):
        phone = row["phone"]
        if first.setdefault(phone, row["t"]) < struck_at < row["t"]:
            waits[phone] = max(waits.get(phone, 0), row["t"] - last[phone])
        last[phone] = row["t"]
    return each, list(waits.values())


print(f"{'':24}dials a rider; waits: median, 90%, longest")
for kind in ("kill", "pause", "drain", "new address"):
    for name, spares.MOST_PHONES in (("at once", -1), ("put off", 160)):
        runs = [waits_at(kind, seed) for seed in range(int(sys.argv[1]) if sys.argv[1:] else 3)]
        waits_s = np.percentile([wait for _, waits in runs for wait in waits], (50, 90, 100))
        print(f"{kind:14}{name:10}{np.mean([each for each, _ in runs]):.2f}; {waits_s.round(2)}", flush=True)
