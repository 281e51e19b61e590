"""The time to count one batch's acks, in two ways: python benchmarks/meter.py"""

import timeit

from prometheus_client import Counter, Histogram

from draftcell.control.base import Outcome
from draftcell.engine.meter import WAITS_S, CellMeter
from draftcell.lab.sim.world import World

outcomes, world = [Outcome(seat, 4, 3, 0, 9) for seat in range(64)], World(0)
meter = CellMeter(world)
tokens, drafts, drafted, accepted = (Counter(name, name) for name in ("tokens", "drafts", "drafted", "accepted"))
waits = Histogram("waits", "waits", buckets=WAITS_S)


def plain_numbers():
    world.now += 0.4
    meter.acknowledged(world.now, outcomes)


def library_objects():
    for outcome in outcomes:
        tokens.inc(outcome.gained)
        drafts.inc()
        drafted.inc(outcome.checked)
        accepted.inc(outcome.gained - 1)
        waits.observe(0.4)


for way in (plain_numbers, library_objects):
    print(f"{way.__name__}: {min(timeit.repeat(way, number=1000)) * 1000:.0f} µs")
