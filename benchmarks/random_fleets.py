"""Judges small random fleets in the simulator: `python benchmarks/random_fleets.py FIRST_SEED COUNT OUT [--jobs N]`

They differ in caches, lending, batches, crowds and drafts, and have one fault or none. Most are near their verifiers'
limits, where the 2 s and the 5 s are hardest to keep. OUT gets a folder for each fleet that broke a promise, with a
scenario.toml that `draftcell simulate` runs again.
"""

import argparse
import logging
import random
import shutil
import sys
from functools import partial
from multiprocessing import Pool
from pathlib import Path
from typing import Any

import msgspec

from draftcell.lab.report.report import Report
from draftcell.lab.scenario.spec import load_scenario
from draftcell.lab.sim.run import simulate
from draftcell.settings import ControlSettings

MOST_PHONES = 48  # for a cell that is just full, so that a fleet takes seconds
FAULTS = [
    None,
    *(("primary", kind) for kind in ("kill", "kill", "pause", "pause", "partition", "hang_verifier", "drain")),
    *(("standby", kind) for kind in ("kill", "pause")),
]


def verifier(rng: random.Random) -> tuple[dict[str, Any], int]:
    """Also about how many sessions it has turns for."""
    batch_ms = rng.choice([10, 20, 40, 70, 100, 150, 150, 200, 200, 300, 300])
    slots = rng.choice([2, 4] if batch_ms < 100 else [4, 8] if batch_ms < 200 else [4, 8, 16])
    seats = min(1170 // batch_ms * slots, MOST_PHONES)
    table: dict[str, Any] = {"max_batch": slots, "fixed_ms": batch_ms, "jitter": rng.choice([0, 0.1, 0.3])}
    table["per_token_ms"] = batch_ms / slots * rng.choice([0, 0, 0.05])
    if rng.random() < 0.7:
        table["prefill_token_ms"] = max(batch_ms, 40) / rng.choice([120, 300])
        table["cache_tokens"] = seats * rng.choice([500, 2000])
    return table, seats


def scenario(seed: int) -> dict[str, Any]:
    rng = random.Random(seed)
    servers, (costs, seats) = rng.choice([3, 3, 4, 5]), verifier(rng)
    riders = {"draft_tokens_s": [5, 30], "agreement": [0.4, 0.9], "channel": [0.2, 1.0], "round_trip_ms": [10, 40]}
    riders |= rng.choice([{}, {}, {"prefix": "trips"}])
    phones = [
        riders
        | {
            "cell": cell,
            "count": max(int(seats * rng.choice([0.2, 0.4, 0.8, 1.3] if cell else [0.6, 1, 1.5])), 1),
            "join_s": rng.choice([[0, 1], [0, 5], [0, 5], [7, 9]] if cell else [[0, 1], [0, 5]]),
            "prompt_bytes": rng.choice([[30, 300], [100, 900]]),
            "reply_tokens": rng.choice([[20, 200], [100, 600]]),
            "ranked": rng.choice([0, 0, 0, 4]),
        }
        for cell in range(rng.choice([1, servers - 1, servers, servers]))
    ]
    faults = [
        {"at_s": round(rng.uniform(8, 12), 2), "target": target, "kind": kind, "for_s": 5}
        for target, kind in filter(None, [rng.choice(FAULTS)])
    ]
    return {
        "seed": seed,
        "duration_s": 22,
        "servers": servers,
        "lend": rng.random() < 0.7,
        "verifier": costs,
        "uplink": {"capacity_mbit_s": 40, "bytes_per_draft_token": rng.choice([0, 0, 4000])},
        "prefix_bytes": {"trips": 1200},
        "phones": phones,
        "faults": faults,
    }


def run(seed: int, folder: Path) -> Report:
    folder.mkdir(parents=True, exist_ok=True)
    (path := folder / "scenario.toml").write_bytes(msgspec.toml.encode(scenario(seed)))
    return simulate(load_scenario(path), ControlSettings(), folder)


def judge(out: Path, seed: int) -> tuple[bool, float, float]:
    report = run(seed, folder := out / str(seed))
    if report.held:
        shutil.rmtree(folder)
    for promise, verdict in report.promises.items():
        if not verdict.held:
            print(f"{folder}: {promise} was broken {verdict.violations} times, first {verdict.examples[0]}", flush=True)
    return report.held, report.goodput_tokens_s, report.seats_mean


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("count", type=int)
    parser.add_argument("out", type=Path)
    parser.add_argument("--jobs", type=int)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.count)
    with Pool(options.jobs, logging.disable) as pool:
        held, goodput, seats = map(sum, zip(*pool.map(partial(judge, options.out), seeds, 1), strict=True))
    print(
        f"{held} of {len(seeds)} kept every promise, with {goodput:,.0f} tokens a second and {seats:,.0f} seats in all"
    )
    return int(held < len(seeds))


if __name__ == "__main__":
    sys.exit(main())
