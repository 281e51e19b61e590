"""Cells on verifiers that must prefill, and lose their caches when they die."""

from collections import Counter
from itertools import pairwise

import msgspec
from simulated import RIDERS, events

from draftcell.lab.scenario.spec import Scenario
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.trial import Trial
from draftcell.settings import ControlSettings

# A tenth of a station's verifier: 1,000 tokens of prefill a second.
VERIFIER = {"max_batch": 8, "fixed_ms": 16, "per_sequence_ms": 0.5, "per_token_ms": 1, "prefill_token_ms": 1}
LONG_REPLIES = {"prefix": "trips", "prompt_bytes": [100, 700], "reply_tokens": [150, 500], "join_s": [0, 8]}


def running(*crowds, servers=3, lend=False, for_s=25, policy="flow", group=None, **verifier):
    phones = [RIDERS | LONG_REPLIES | {"cell": n, "count": count} | (group or {}) for n, count in enumerate(crowds)]
    plan = {"seed": 1, "duration_s": 1000, "servers": servers, "lend": lend, "prefix_bytes": {"trips": 800}}
    plan |= {"uplink": {"capacity_mbit_s": 40}, "verifier": VERIFIER | verifier, "phones": phones}
    sim = Trial(msgspec.convert(plan, Scenario), ControlSettings(policy=policy), Hardware(), seed=1)
    sim.run_for(for_s)
    return sim


def service(sim, cell=0):
    return sim.primary(cell).node.cells[cell].service


def live_s(sim, cell=0):
    """How long one verifier would take to prefill the cell's text."""
    texts = service(sim, cell).scheduler.placement.texts.values()
    return sum(text.entry.tokens + len(text.tokens) for text in texts) * VERIFIER["prefill_token_ms"] / 1000


def checkers(sim, cell, since_s):
    sessions = {row["session"] for row in events(sim, "ask") if row["cell"] == cell}
    batches = events(sim, "batch", since_s)
    return Counter(b["server"] for b in batches for job in b["jobs"] if job[0] in sessions and job[2] is not None)


def longest_wait_s(sim, since_s):
    times = {}
    for row in events(sim, "ack"):
        if row["tokens"]:
            times.setdefault(row["session"], []).append(row["t"] - sim.start_s)
    return max(b - a for each in times.values() for a, b in pairwise(each) if b > since_s)
