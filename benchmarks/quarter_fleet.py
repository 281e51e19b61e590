"""Prints `fleet-faults` with 40 servers of a quarter of the size, for one machine.

    python benchmarks/quarter_fleet.py SECONDS OLD=NEW ... [pause] [whole] > quarter.toml

Only the faults that are due at a time OLD are kept, and they come at NEW. `pause` stands in for the partition, which
on real processes would send all the fleet's traffic through one relay. `whole` keeps the full size, for the simulator.
"""

import sys
import tomllib

import tomli_w

from draftcell.lab.scenario.spec import PACKAGED


def main(duration_s: str, *words: str) -> None:
    parts = 1 if "whole" in words else 4
    plan = tomllib.loads((PACKAGED / "fleet-faults.toml").read_text())
    for room in ("max_batch", "cache_tokens"):
        plan["verifier"][room] //= parts
    for cost in ("per_sequence_ms", "per_token_ms", "prefill_token_ms"):
        plan["verifier"][cost] *= parts
    plan["prefix_bytes"] = {name: size // parts for name, size in plan["prefix_bytes"].items()}
    for group in plan["phones"]:
        group["count"] = round(group["count"] / parts)
    times = {int(old): int(new) for old, new in (word.split("=") for word in words if "=" in word)}
    plan["faults"] = [fault | {"at_s": times[fault["at_s"]]} for fault in plan["faults"] if fault["at_s"] in times]
    for fault in plan["faults"]:
        if fault["kind"] == "partition" and "pause" in words:
            fault["kind"] = "pause"
    print(tomli_w.dumps(plan | {"duration_s": int(duration_s)}))


if __name__ == "__main__":
    main(*sys.argv[1:])
