"""What lending gains, and what the lenders' own riders pay: `python benchmarks/lending.py WITH WITHOUT`

The two folders are runs of `draftcell bench` or `simulate` on `match-day`, and on a copy with `lend = false`. A phone
draws the same requests in both, so only the replies that both finished are compared.
"""

import json
import sys
from collections import Counter
from pathlib import Path

import msgspec

from draftcell.models.standin.words import END_TOKEN


def reply_times(folder):
    """By the quiet cells' phone, and the number of its request."""
    asks, counts, times = {}, Counter(), {}
    for row in map(msgspec.json.decode, Path(folder, "history.jsonl").read_bytes().splitlines()):
        if row["event"] == "ask" and row["cell"]:
            counts[row["phone"]] += 1
            asks[row["session"]] = row, counts[row["phone"]]
        elif row["event"] == "ack" and row["session"] in asks and END_TOKEN not in row["tokens"]:
            ask, number = asks[row["session"]]
            if row["position"] + len(row["tokens"]) == ask["max_tokens"]:
                times.setdefault((ask["phone"], number), row["t"] - ask["t"])
    return times


def main(*folders):
    lent, alone = map(reply_times, folders)
    both = lent.keys() & alone.keys()
    longer = sum(lent[key] for key in both) / sum(alone[key] for key in both) - 1
    packed = [json.loads(Path(folder, "report.json").read_text())["cells"][0]["goodput_tokens_s"] for folder in folders]
    print(f"packed cell {packed[0]:,.0f} against {packed[1]:,.0f}; {len(both)} quiet replies took {longer:.1%} longer")


if __name__ == "__main__":
    main(*sys.argv[1:])
