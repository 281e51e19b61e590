"""Small scenarios, and the command line to run them with."""

import json
import subprocess
import time

import psutil

from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.tomlfile import write_toml

PHONES = {
    "count": 40,
    "join_s": [0, 0.5],
    "draft_tokens_s": [5, 60],
    "agreement": [0.4, 0.9],
    "channel": [0.1, 1.0],
    "round_trip_ms": [10, 40],
    "prompt_bytes": [30, 300],
    "reply_tokens": [16, 200],
}


def scenario(folder, duration_s, *faults, **keys):
    """Each fault is at_s, kind, target and for_s."""
    plan = {
        "seed": 3,
        "duration_s": duration_s,
        "verifier": {"max_batch": 16, "fixed_ms": 30.0},
        "uplink": {"capacity_mbit_s": 10.0},
        "phones": [PHONES],
        "faults": [dict(zip(("at_s", "kind", "target", "for_s"), fault, strict=True)) for fault in faults],
    }
    write_toml(folder / "plan.toml", plan | keys)
    return folder / "plan.toml"


def draftcell(*arguments, code=0):
    done = subprocess.run([*DRAFTCELL, *map(str, arguments)], capture_output=True, text=True, check=False)
    assert done.returncode == code, done.stdout + done.stderr
    return done


def results(out):
    history = [json.loads(line) for line in (out / "history.jsonl").read_text().splitlines()]
    return json.loads((out / "report.json").read_text()), history


def processes_in(folder):
    """Every process of a run names the run's folder on its command line."""
    everyone = psutil.process_iter(["cmdline"])
    return [each for each in everyone if any(str(folder) in word for word in each.info["cmdline"] or ())]


def until(condition, within_s=60):
    deadline = time.monotonic() + within_s
    while not (found := condition()):
        assert time.monotonic() < deadline, "it did not happen in time"
        time.sleep(0.1)
    return found
