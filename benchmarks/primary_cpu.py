"""The primary's CPU for a token, in runs of `draftcell bench`: `python benchmarks/primary_cpu.py DIR...`

It covers the whole run, the phones' joining too. It reads only report.json, so a run of any release will do.
"""

import json
import sys
from pathlib import Path

for folder in sys.argv[1:]:
    report = json.loads(Path(folder, "report.json").read_text())
    tokens = 5 * sum(report["goodput_by_5_s"])
    us = {each["name"]: 1e6 * each["cpu_s"] / tokens for each in report["processes"]}
    server, front, writer = us["s0"], us.get("s0-front", 0.0), us.get("s0-writer", 0.0)
    print(
        f"{folder}: {report['cells'][0]['goodput_tokens_s']:,.0f} tokens/s;"
        f" server {server:.1f} + front {front:.1f} + writer {writer:.1f} = {server + front + writer:.1f} µs a token"
    )
