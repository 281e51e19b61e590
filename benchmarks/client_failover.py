"""How long a phone waits when its primary falls silent, by how long it had been in the cell. In the simulator.

    python benchmarks/client_failover.py

A phone that has just come has no spare link yet, so its own timers decide. For the others the cell's do.
"""

from itertools import pairwise

import msgspec
import numpy as np

from draftcell.lab.scenario.spec import load_scenario
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.trial import Trial
from draftcell.settings import ControlSettings

FAULT_AT_S, PHONES = 10.0, 20
AGES_S = (0.2, 0.7), (0.7, 1.4), (1.4, 3.0), (3.0, 6.0)

quiet = load_scenario("quiet")
groups = tuple(
    msgspec.structs.replace(
        quiet.phones[0], count=PHONES, join_s=(FAULT_AT_S - most, FAULT_AT_S - least), reply_tokens=1000
    )
    for least, most in AGES_S
)
for fault in ("pause", "kill"):
    sim = Trial(msgspec.structs.replace(quiet, phones=groups), ControlSettings(), Hardware(), seed=1)
    sim.run_for(FAULT_AT_S)
    sim.primary().process.pause() if fault == "pause" else sim.primary().kill()
    sim.run_for(6)
    acks = [row for row in sim.rows if row["event"] == "ack"]
    for group, ages_s in enumerate(AGES_S):
        phones = range(group * PHONES, (group + 1) * PHONES)
        times = ([row["t"] for row in acks if row["phone"] == phone] for phone in phones)
        waits_s = [max(late - early for early, late in pairwise(each)) for each in times]
        print(f"{fault}, {ages_s} s after joining: median {np.median(waits_s):.2f} s, longest {max(waits_s):.2f} s")
