"""How weak a channel can still resume within 5 s when every link is cut: `python benchmarks/cold_reconnect.py [plain]`

All 1,000 seats are taken, so each phone has the floor share and no more. 200 of the phones have very weak channels.
Credentials and TLS are on, unless `plain` is given.
"""

import sys
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from msgspec.structs import replace

from draftcell.lab.check.events import AckEvent, RepairEvent, read_history
from draftcell.lab.cluster.runner import Setup, run_bench
from draftcell.lab.scenario.spec import Fault, load_scenario

WEAK = 200
BANDS = (0.02, 0.03, 0.04, 0.05, 0.06, 0.07, 0.08, 0.1, 0.12, 0.35, 1.0)

base = load_scenario("rush-hour")
usual = replace(base.phones[0], count=1000 - WEAK, join_s=(0, 10), reply_tokens=8000)
cut = Fault(at_s=35, kind="drop_phones", for_s=1)
scenario = replace(base, duration_s=50, phones=(usual, replace(usual, count=WEAK, channel=(0.02, 0.12))), faults=(cut,))

with TemporaryDirectory() as name:
    report = run_bench(scenario, Setup(secure=sys.argv[1:] != ["plain"]), Path(name))
    repaired_s, resumed_s = None, {}
    for event in read_history(Path(name) / "history.jsonl"):
        if isinstance(event, RepairEvent):
            repaired_s = event.t
        elif repaired_s and isinstance(event, AckEvent) and event.tokens:
            resumed_s.setdefault(event.phone, event.t - repaired_s)

channels = np.array([phone.channel for phone in report.phones])
times = np.array([resumed_s.get(phone.phone, np.inf) for phone in report.phones])
print("channel       phones  median  slowest")
for low, high in pairwise(BANDS):
    band = times[(low <= channels) & (channels < high)]
    print(f"{low:.2f} to {high:.2f}  {len(band):6}  {np.median(band):4.1f} s   {band.max():4.1f} s")
print(f"The best channel that missed 5 s: {channels[times > 5].max(initial=0):.3f}")
print(f"The phones ran late by {report.load_lateness_s.p99 * 1000:.0f} ms at p99")
