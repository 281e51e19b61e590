"""Print a storm day: `storm.py [GPUS=30] [SEED=1] [PART_OF_THE_ASKS=1] [STATIONS_A_GPU=9] > storm.toml`

Stations with no verifier share GPUs in five rooms. Each GPU brings a district of stations and a thirtieth of 1,150
asks a second. Riders ask once, whether or not others were served. From 40 s to 70 s an alert brings a crowd to the
busiest station, and from 100 s to 140 s one room is lost.
"""

import math
import random
import sys
from statistics import NormalDist

import msgspec

ROOMS = 5
FULL_GPUS, FULL_ASKS_S, FULL_CROWD = 30, 1150, 5000
FIRST_ASK_S, END_S = 10, 160
CROWD_JOINS_S = [[0, 40], [45, 48], [80, 58], [100, 70]]
# An 8B model on an H200, from published figures.
GPU = {"jitter": 0.08, "max_batch": 384, "fixed_ms": 5.9, "per_sequence_ms": 0.021, "per_token_ms": 0.018}
GPU |= {"prefill_token_ms": 0.021, "max_batch_tokens": 4096, "cache_tokens": 860_000}
RIDERS = {
    "questions": 1,
    "stay_s": 60,
    "prefix": "trips",
    "prompt_bytes": [[0, 200], [25, 920], [60, 1950], [90, 3700], [99, 6000], [100, 8000]],
    "reply_tokens": [[0, 10], [10, 32], [50, 88], [90, 215], [99, 400], [100, 750]],
    "draft_tokens_s": [5, 60],
    "agreement": [0.4, 0.9],
    "channel": [[0, 0.1], [5, 0.25], [50, 0.75], [100, 1.0]],
    "round_trip_ms": [[0, 10], [50, 28], [95, 80], [100, 150]],
}


def storm(gpus=FULL_GPUS, seed=1, part=1.0, district_stations=9):
    count = district_stations * gpus
    deviations = (NormalDist().inv_cdf((rank + 0.5) / count) for rank in range(count))
    sizes = [min(18, math.exp(1.13 * deviation)) for deviation in deviations]
    random.Random(seed).shuffle(sizes)
    hub = sizes.index(max(sizes))
    hub_cells = [hub, *range(count + gpus, count + gpus + gpus // 10)]
    stations = [
        {"server": server, "zone": f"district-{server // district_stations}", "verifier": {"absent": True}}
        for server in range(count)
    ]
    stations[hub]["cells"] = hub_cells
    stations += [{"server": count + gpu, "zone": f"room-{gpu * ROOMS // gpus}"} for gpu in range(gpus)]
    asks, crowd = FULL_ASKS_S * gpus / FULL_GPUS * (END_S - FIRST_ASK_S), FULL_CROWD * gpus / FULL_GPUS
    groups = [(cell, asks * size / sum(sizes), [FIRST_ASK_S, END_S]) for cell, size in enumerate(sizes)]
    groups += [(cell, crowd / len(hub_cells), CROWD_JOINS_S) for cell in hub_cells]
    return {
        "seed": seed,
        "duration_s": END_S,
        "warmup_s": 25,
        "servers": count + gpus,
        "lend": True,
        "station_round_trip_ms": 4,
        "verifier": GPU,
        "uplink": {"capacity_mbit_s": 40.0, "packet_overhead_bytes": 60},
        "prefix_bytes": {"trips": 8000},
        "stations": stations,
        "phones": [
            {"cell": cell, "count": max(1, round(part * riders)), "join_s": join_s, **RIDERS}
            for cell, riders, join_s in groups
        ],
        "faults": [{"at_s": 100, "kind": "kill", "servers": list(range(count, count + gpus // ROOMS)), "for_s": 40}],
    }


if __name__ == "__main__":
    given = [kind(word) for kind, word in zip((int, int, float, int), sys.argv[1:], strict=False)]
    if given and (given[0] < ROOMS or given[0] % ROOMS):
        sys.exit(f"the GPUs must fill {ROOMS} rooms equally")
    sys.stdout.buffer.write(msgspec.toml.encode(storm(*given)))
