"""Judges small random fleets in the simulator: `python benchmarks/random_fleets.py FIRST_SEED COUNT OUT [--jobs N]`

They differ in caches, lending, batches, crowds and drafts, and have one fault or none. Most are near their verifiers'
limits, where the 2 s and the 5 s are hardest to keep. OUT gets a folder for each fleet that broke a promise, with a
scenario.toml that `draftcell simulate` runs again.

With --uneven, every fleet is a pool with caches and one crowded cell. Some verifiers differ, and two servers may fail.
"""

import argparse
import logging
import random
import shutil
import sys
from collections.abc import Callable
from functools import partial
from multiprocessing import Pool
from pathlib import Path
from typing import Any

import msgspec

from draftcell.lab.report.report import Report
from draftcell.lab.scenario.spec import load_scenario
from draftcell.lab.sim.run import simulate
from draftcell.settings import ControlSettings

Draw = Callable[[int], dict[str, Any]]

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


def uneven(seed: int) -> dict[str, Any]:
    rng, plan = random.Random(-seed), scenario(seed)
    servers, slots, batch_ms = rng.choice([4, 5, 6, 8]), rng.choice([2, 4, 4, 8]), rng.choice([20, 40, 40, 60, 100])
    costs = {"max_batch": slots, "fixed_ms": batch_ms, "per_token_ms": batch_ms / slots * rng.choice([0, 0.2])}
    costs |= {"prefill_token_ms": rng.choice([0.2, 0.5, 1.0]), "cache_tokens": slots * rng.choice([4000, 16000])}
    counts = [
        min(slots * rng.choice([6, 12, 20]), 80),
        *(rng.choice([1, slots, 3 * slots]) for _ in range(servers - 1)),
    ]
    unlike = {server: rng.choice([0.5, 2, 4]) for server in rng.sample(range(servers), rng.choice([0, 1, 2]))}
    lost = rng.sample(range(servers), rng.choice([1, 1, 2]) if servers > 5 else 1)
    fault = {"at_s": round(rng.uniform(8, 12), 2), "kind": rng.choice(["kill", "pause", "partition"]), "for_s": 5}
    riders = plan["phones"][0] | {"reply_tokens": [[0, 8], [50, 60], [100, 600]]}  # so that a full cell frees seats
    return plan | {
        "servers": servers,
        "lend": True,
        "verifier": costs,
        "stations": [{"server": n, "verifier": {"fixed_ms": batch_ms * times}} for n, times in unlike.items()],
        "phones": [riders | {"cell": cell, "count": count} for cell, count in enumerate(counts)],
        "faults": [fault | {"servers": lost}],
    }


def run(seed: int, folder: Path, draw: Draw = scenario) -> Report:
    folder.mkdir(parents=True, exist_ok=True)
    (path := folder / "scenario.toml").write_bytes(msgspec.toml.encode(draw(seed)))
    return simulate(load_scenario(path), ControlSettings(), folder)


def judge(out: Path, draw: Draw, seed: int) -> tuple[bool, float, float, int]:
    report = run(seed, folder := out / str(seed), draw)
    if report.held:
        shutil.rmtree(folder)
    for promise, verdict in report.promises.items():
        if not verdict.held:
            print(f"{folder}: {promise} was broken {verdict.violations} times, first {verdict.examples[0]}", flush=True)
    print(f"{seed}: {report.goodput_tokens_s:.0f} tokens/s, {report.refusals} refusals", flush=True)
    return report.held, report.goodput_tokens_s, report.seats_mean, report.refusals


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("count", type=int)
    parser.add_argument("out", type=Path)
    parser.add_argument("--jobs", type=int)
    parser.add_argument("--uneven", dest="draw", action="store_const", const=uneven, default=scenario)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.count)
    with Pool(options.jobs, logging.disable) as pool:
        results = pool.map(partial(judge, options.out, options.draw), seeds, 1)
    held, goodput, seats, refusals = map(sum, zip(*results, strict=True))
    print(
        f"{held} of {len(seeds)} kept every promise: {goodput:,.0f} tokens/s, {seats:,.0f} seats, {refusals:,} refusals"
    )
    return int(held < len(seeds))


if __name__ == "__main__":
    sys.exit(main())
