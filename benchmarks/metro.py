"""Print the scenario of a metro on a bad day: `metro.py [STATIONS=270] [SEED=1] [PART_OF_THE_RIDERS=1] > metro.toml`

Sizes follow London's peak, with a median of 180 phones. A station of over 800 is a hub, with a strong verifier.
Some servers stay dead, the largest hub crashes, a middling station is cut off, and the smallest ninth lose power.
"""

import math
import random
import sys
from statistics import NormalDist

import msgspec

CELL_PHONES = 800
ORDINARY = {"max_batch": 64, "fixed_ms": 16.0, "per_sequence_ms": 0.05, "per_token_ms": 0.1}
ORDINARY |= {"prefill_token_ms": 0.1, "cache_tokens": 250_000}
STRONG = {"max_batch": 256, "fixed_ms": 6.0, "per_sequence_ms": 0.005, "per_token_ms": 0.008}
STRONG |= {"prefill_token_ms": 0.008, "cache_tokens": 3_000_000}
RIDERS = {
    "prefix": "trips",
    "join_s": [10, 30],
    "draft_tokens_s": [5, 60],
    "agreement": [0.4, 0.9],
    "channel": [[0, 0.05], [1, 0.08], [10, 0.35], [50, 0.8], [100, 1.0]],
    "round_trip_ms": [10, 40],
    "prompt_bytes": [30, 300],
    "reply_tokens": [[0, 16], [10, 54], [50, 129], [90, 424], [99, 601], [100, 1000]],
}


def metro(count=270, seed=1, part=1.0):
    deviations = (NormalDist().inv_cdf((rank + 0.5) / count) for rank in range(count))
    sizes = [min(3300, round(180 * math.exp(1.13 * deviation))) for deviation in deviations]
    random.Random(seed).shuffle(sizes)
    district = sorted(sizes)[: count // 9]  # whose own verifiers can prefill their text in the 5 s
    for size in district:
        sizes.remove(size)
    sizes = district + sizes
    dead = [len(district) + 2 + 54 * number for number in range(max(1, count // 54))]
    others = sorted((each for each in range(len(district) + 10, count) if each not in dead), key=sizes.__getitem__)
    cut_off, stations, phones, further = others[len(others) // 2], [], [], count
    for server, size in enumerate(sizes):
        cells = [server, *range(further, further := further + math.ceil(size / CELL_PHONES) - 1)]
        if len(cells) > 1:
            stations.append({"server": server, "cells": cells, "verifier": STRONG})
        elif server == cut_off:
            stations.append({"server": server, "site_disk": True})
        phones += [{"cell": cell, "count": max(1, round(part * size / len(cells))), **RIDERS} for cell in cells]
    faults = [
        {"at_s": 2, "kind": "kill", "servers": dead, "for_s": 1000},
        {"at_s": 80, "kind": "kill", "servers": others[-1:], "for_s": 20},
        {"at_s": 125, "kind": "backhaul_cut", "servers": [cut_off], "for_s": 30},
        {"at_s": 180, "kind": "power_cut", "servers": list(range(len(district))), "for_s": 10},
    ]
    run = {"seed": seed, "duration_s": 240, "warmup_s": 40, "servers": count, "lend": True}
    fleet = {"verifier": ORDINARY, "uplink": {"capacity_mbit_s": 40.0}, "prefix_bytes": {"trips": 4000}}
    return run | fleet | {"stations": stations, "phones": phones, "faults": faults}


if __name__ == "__main__":
    given = [kind(word) for kind, word in zip((int, int, float), sys.argv[1:], strict=False)]
    if given and given[0] < 40:
        sys.exit("the faults need 40 stations or more")
    sys.stdout.buffer.write(msgspec.toml.encode(metro(*given)))
