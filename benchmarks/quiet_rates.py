"""Each phone's rate from admission to last token, in one run against another: `python benchmarks/quiet_rates.py A B`

A and B are folders that `draftcell bench` wrote.
"""

import json
import sys
from collections import Counter
from pathlib import Path


def rates(run):
    tokens, seconds, last_at = Counter(), Counter(), {}
    for event in map(json.loads, (Path(run) / "history.jsonl").read_text().splitlines()):
        if event["event"] == "ack":
            tokens[event["phone"]] += len(event["tokens"])
            seconds[event["phone"]] += event["t"] - last_at[event["session"]]
        if event["event"] in ("admit", "ack"):
            last_at[event["session"]] = event["t"]
    return {phone: tokens[phone] / seconds[phone] for phone in tokens}


def main(*runs):
    first, second = map(rates, runs)
    print(" ".join(f"{ratio:.1%}" for ratio in sorted(first[phone] / second[phone] for phone in second)))


if __name__ == "__main__":
    main(*sys.argv[1:])
