"""A loss beyond those that a narrow pool keeps room for earns 5 s, unless the cell has lost only its standbys."""

import pytest
from checker.test_checker import SCENARIO, in_order, report, stalled

from draftcell.lab.check.events import FaultEvent, RepairEvent

CACHED = SCENARIO["verifier"] | {"prefill_token_ms": 0.1}
POOL = {"servers": 5, "lend": True, "verifier": CACHED}
ONE_ROOM = [{"server": server, "zone": "north"} for server in (3, 4)]


def lost(at_s, *servers, kind="kill", until_s=20.2, backs=()):
    return [FaultEvent(at_s, kind, servers=servers, backs=list(backs)), RepairEvent(until_s, kind, servers=servers)]


def aimed(at_s, server, kind="kill", target="standby", cell=0):
    return [FaultEvent(at_s, kind, target, cell, server), RepairEvent(20.2, kind, target, cell, server)]


def late(history, **keys):
    promises = report(in_order(history), **POOL | keys).promises
    return {promise for promise in ("fair", "resume") if not promises[promise].held}


@pytest.mark.parametrize(
    ("case", "faults", "keys", "earns_time"),
    [
        ("one helper", lost(5.1, 4), {}, False),
        ("a second helper", lost(1, 3) + lost(5.1, 4), {}, True),
        ("two at once", lost(5.1, 3, 4), {}, True),
        ("a second, with room for two", lost(1, 3) + lost(5.1, 4), {"losses": 2}, False),
        ("a third, with room for two", lost(1, 2, 3) + lost(5.1, 4), {"losses": 2}, True),
        ("the first is back", lost(1, 3, until_s=4) + lost(5.1, 4), {}, False),
        ("the first was over 15 minutes ago", lost(-900, 3) + lost(5.1, 4), {}, False),
        ("the first was a drain", lost(1, 3, kind="drain") + lost(5.1, 4), {}, False),
        ("the second is a drain", lost(1, 2, 3) + lost(5.1, 4, kind="drain"), {}, False),
        ("the second is only a disk", lost(1, 3) + lost(5.1, 4, kind="slow_disk"), {}, False),
        ("both are of one zone", lost(5.1, 3, 4), {"stations": ONE_ROOM}, False),
        ("one has no verifier", lost(5.1, 3, 4), {"stations": [{"server": 3, "verifier": {"absent": True}}]}, False),
        ("both standbys", lost(5.1, 1, 2, backs=[0]), {}, False),
        ("both standbys and the reserve", lost(5.1, 1, 2, 3, backs=[0]), {}, False),
        ("one standby after the other", aimed(1, 1) + aimed(5.1, 2), {}, False),
        ("both standbys are paused", aimed(5.1, 1, "pause") + aimed(5.1, 2, "pause"), {}, False),
        ("both standbys, after a slow disk", lost(1, 4, kind="slow_disk") + lost(5.1, 1, 2, backs=[0]), {}, False),
        ("both standbys of another cell", lost(5.1, 3, 4, backs=[2]), {}, True),
        ("a standby, and then a helper", aimed(1, 1) + lost(5.1, 4), {}, True),
        ("a helper, and then a standby", lost(1, 4) + aimed(5.1, 1), {}, True),
        ("the first was etcd's leader", aimed(1, 3, "etcd_leader") + lost(5.1, 4), {}, False),
        ("the pool is wide", lost(5.1, 3, 4), {"servers": 9}, False),
        ("there is no pool", lost(5.1, 3, 4), {"lend": False}, False),
        ("there are no caches", lost(5.1, 3, 4), {"verifier": SCENARIO["verifier"]}, False),
    ],
)
def test_the_time_that_a_lost_helper_earns(case, faults, keys, earns_time):
    due_s, promise = (10.1, "resume") if earns_time else (7, "fair")
    assert late(stalled(5, due_s - 0.05) + faults, **keys) == set(), case
    assert late(stalled(5, due_s + 0.05) + faults, **keys) == {promise}, case


def test_it_earns_nothing_for_a_wait_that_begins_later():
    assert late(stalled(6, 8.05) + lost(5.1, 3, 4)) == {"fair"}
