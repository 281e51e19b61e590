"""Which server each late token of a recorded run waited for. Only a verifier with a cache records its jobs.

python benchmarks/late_tokens.py OUT [SECONDS]
"""

import json
import sys
from collections import defaultdict
from pathlib import Path


def late_waits(history, limit_s):
    """Each is its cell, its epochs, and the verifiers of the last token and this; then its end, length and save."""
    cells, last, checks = {}, {}, defaultdict(dict)
    for row in map(json.loads, history):
        t, session = row["t"], row.get("session")
        if row["event"] in ("ask", "move"):
            cells[row["phone"]] = row["cell"]
        elif row["event"] == "admit":
            last.setdefault(session, (t, 0, None, None))
        elif row["event"] == "batch":
            for name, _, position, tokens in row.get("jobs", ()):
                checks[name] |= {position + n: (row["server"], row["end"]) for n in range(tokens)}
        elif row["event"] == "ack" and session in last:
            since, position, epoch, before = last[session]
            if (length := row["position"] + len(row["tokens"])) > position:
                server, checked_at = checks[session].get(position, (None, t))
                last[session] = t, length, row["epoch"], checks[session].get(length - 1, (None,))[0]
                if t - since > limit_s:
                    way = cells[row["phone"]], epoch or row["epoch"], row["epoch"], before, server
                    yield way, (t, t - since, t - checked_at)


def show(out, limit_s=2.0):
    groups = defaultdict(list)
    with (out / "history.jsonl").open() as history:
        for way, wait in late_waits(history, limit_s):
            groups[way].append(wait)
    for (cell, first, epoch, before, server), waits in groups.items():
        _, wait_s, save_s = max(waits, key=lambda wait: wait[1])
        print(
            f"{waits[0][0]:.1f} to {waits[-1][0]:.1f} s: cell {cell}, epoch {first} to {epoch},",
            f"verifier {before} to {server}: {len(waits)} waits, up to {wait_s:.2f} s, {save_s:.2f} s after the check",
        )


if __name__ == "__main__":
    show(Path(sys.argv[1]), *map(float, sys.argv[2:]))
