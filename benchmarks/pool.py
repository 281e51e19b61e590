"""Runs scenarios on real processes, and prints a line for each: `python benchmarks/pool.py OUT SCENARIO[:SECONDS]...`

With SECONDS, the run is cut to that length, of which the first third is the warm-up, and later faults are left out.
"""

import json
import subprocess
import sys
import tomllib
from collections import Counter
from pathlib import Path

import msgspec

LONG_S = 1.8


def long_waits(history: Path) -> dict[tuple[int, int], int]:
    """How many ended in each second and cell, leaving out those that span a change of primary."""
    cells, acked, counts = {}, dict[str, tuple[float, int]](), Counter[tuple[int, int]]()
    with history.open("rb") as lines:
        for row in map(msgspec.json.decode, lines):
            if row["event"] == "ask":
                cells[row["session"]] = row["cell"]
            elif row["event"] == "ack":
                at, epoch = acked.get(row["session"], (0.0, -1))
                if epoch == row["epoch"] and row["t"] - at > LONG_S:
                    counts[int(row["t"]), cells[row["session"]]] += 1
                acked[row["session"]] = row["t"], row["epoch"]
    return dict(sorted(counts.most_common(12)))


def run(out: Path, name: str) -> str:
    path, _, seconds = name.partition(":")
    plan, folder = tomllib.loads(Path(path).read_text()), out / Path(path).stem
    if seconds:
        plan |= {"duration_s": int(seconds), "warmup_s": int(seconds) // 3}
        plan["faults"] = [fault for fault in plan.get("faults", []) if fault["at_s"] < int(seconds)]
    folder.mkdir(parents=True, exist_ok=True)
    (scenario := folder.with_suffix(".toml")).write_bytes(msgspec.toml.encode(plan))
    command = [Path(sys.executable).with_name("draftcell"), "bench", scenario, "--out", folder]
    subprocess.run(list(map(str, command)), stdout=subprocess.DEVNULL, check=False)
    report = json.loads((folder / "report.json").read_text())
    cpu = max(process["cpu_percent"] for process in report["processes"] if process["name"][1].isdigit())
    return (
        f"{folder.name}: held {report['held']}, {report['goodput_tokens_s']:.0f} tokens/s"
        f" ({report['goodput_before_fault_tokens_s']} before a fault),"
        f" slowest 5% {report['slowest_5_percent_tokens_s']},"
        f" {report['refusals']} refusals, {report['seats_mean']} seats,"
        f" first token p99 {report['first_token_s']['p99']},"
        f" waits {report['longest_wait_without_fault_s']} and {report['longest_wait_s']}, busiest server {cpu}%,"
        f" load late by {report['load_lateness_s']['p99']} s at p99,"
        f" long waits by second and cell {long_waits(folder / 'history.jsonl')}"
    )


if __name__ == "__main__":
    print(*[run(Path(sys.argv[1]), name) for name in sys.argv[2:]], sep="\n")
