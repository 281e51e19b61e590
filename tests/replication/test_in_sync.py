"""Whom the primary a calls and lists. It is 10 s into its epoch, and b and c are listed."""

from types import SimpleNamespace

import pytest

from draftcell.protocol.peer import NO_PROCESS, Condition, Member, Record
from draftcell.replication.follower import Follower, Stage
from draftcell.replication.in_sync import InSyncSet

NOW = 10.0
A, B, C, D = (Member(name, 1) for name in "abcd")
RECORD = Record(1, 1, A, (B, C))
RELEASED = 50

CURRENT = {"confirmed": RELEASED + 5, "fresh_at": NOW}
BEHIND = {"confirmed": RELEASED, "fresh_at": NOW - 0.6, "owes_s": 0.5}
SILENT = BEHIND | {"stage": Stage.CALLING, "heard_at": NOW - 2}
CLOSED = BEHIND | {"stage": Stage.CALLING, "lost_at": NOW - 0.01, "owes_s": 0.01}
DRAINING = CURRENT | {"condition": Condition(True, True, 0, 0)}
STARVED = CURRENT | {"condition": Condition(True, False, 0, 0, starved=True)}
CATCHING_UP = {"stage": Stage.CATCHING_UP, "owes_s": 0.5}
JUST_IN_STEP = CURRENT | {"in_step_at": NOW - 0.1}


def mustered(candidates="abcde", far=None, zones="", **states):
    def round_trip_s(names):
        return 0.4 if far in names else 0.0

    context = SimpleNamespace(me=A, candidates=list(candidates), standbys=2, longest_round_trip_s=round_trip_s, site=())
    context.zone_of = lambda name: zones[candidates.index(name)] if zones else name
    in_sync = InSyncSet(context)
    for name, state in states.items():
        follower = in_sync.followers[name] = Follower(name, NOW)
        usual = {"member": Member(name, 1), "stage": Stage.IN_STEP, "in_step_at": 0.0}
        vars(follower).update(usual | state)
        if "owes_s" in state:
            follower.owe(RELEASED + 1, NOW - state["owes_s"])
    in_sync.muster(NOW, [RECORD], [])
    return in_sync


def chosen(**keys):
    return mustered(**keys).choose(RECORD, [B, C], RELEASED)


@pytest.mark.parametrize(
    ("states", "listed"),
    [
        ({"b": CURRENT, "c": CURRENT}, (B, C)),
        ({"b": CURRENT, "c": BEHIND}, (B,)),
        ({"b": CURRENT, "c": BEHIND | {"owes_s": 0.2}}, (B, C)),
        ({"b": CURRENT, "c": BEHIND, "far": "c"}, (B, C)),
        ({"b": BEHIND, "c": BEHIND}, (B, C)),  # as after a pause of the primary
        ({"b": SILENT, "c": SILENT}, None),  # as when the primary is cut off
        ({"b": CURRENT, "c": CLOSED}, (B,)),
        ({"b": CURRENT, "c": CATCHING_UP | {"member": Member("c", 2), "owes_s": 0}}, (B,)),
        ({"b": JUST_IN_STEP, "c": CATCHING_UP}, None),
        ({"b": CURRENT, "c": CURRENT | {"confirmed": RELEASED - 1}}, None),  # it was skipped, and is nearly back
        ({"b": CURRENT, "c": CATCHING_UP}, (B,)),
        ({"b": CURRENT, "c": SILENT, "d": CURRENT}, (B, D)),
        ({"b": CURRENT, "c": SILENT, "d": CURRENT | {"confirmed": RELEASED - 1}}, (B,)),
        ({"b": CURRENT, "c": DRAINING, "d": CATCHING_UP}, (B, C)),
        ({"b": CURRENT, "c": DRAINING, "d": CURRENT}, (B, D)),
    ],
)
def test_whom_to_list(states, listed):
    record = chosen(**states)
    assert (record and record.standbys) == listed


@pytest.mark.parametrize(
    ("keys", "skips", "reserve"),
    [
        ({"b": CURRENT, "c": CURRENT, "candidates": "abc"}, True, None),
        ({"b": CURRENT, "c": SILENT, "candidates": "abc"}, True, Member("c", NO_PROCESS)),
        ({"b": CURRENT, "c": CURRENT, "d": CURRENT}, True, D),
        ({"b": CURRENT, "c": CURRENT, "d": SILENT, "candidates": "abcd"}, True, None),
        ({"b": CURRENT, "c": CURRENT, "d": DRAINING, "candidates": "abcd"}, True, None),
        ({"b": CURRENT, "c": CURRENT, "d": SILENT, "e": CATCHING_UP}, True, Member("e", 1)),
    ],
)
def test_which_reserve_to_name(keys, skips, reserve):
    record = chosen(**keys)
    assert (record.skips, record.reserve) == (skips, reserve)


@pytest.mark.parametrize(
    ("states", "called", "preferred"),
    [
        ({"b": CURRENT, "c": CURRENT}, "bcd", "bc"),
        ({"b": SILENT, "c": CURRENT}, "bcde", "cd"),
        ({"b": CATCHING_UP, "c": CURRENT, "d": CURRENT}, "bcd", "cd"),
        ({"b": DRAINING, "c": CURRENT, "d": SILENT}, "bcde", "ce"),
        ({"b": SILENT, "c": DRAINING, "d": SILENT, "e": SILENT}, "bcde", "c"),
    ],
)
def test_whom_to_call(states, called, preferred):
    in_sync = mustered(**states)
    assert ("".join(in_sync.followers), "".join(in_sync.preferred)) == (called, preferred)


@pytest.mark.parametrize(
    ("zones", "states", "called", "preferred"),
    [
        ("XYZXYZ", {}, "bcde", "bc"),
        ("XYZXYZ", {"b": SILENT}, "bcedf", "ce"),  # e is of b's zone, and d of the primary's
        ("XYZXYZ", {"b": DRAINING}, "bcedf", "ce"),
        ("XYZXYZ", {"b": SILENT, "e": SILENT}, "bcefd", "cf"),  # a takeover needs two outside the primary's zone
        ("XYYXXX", {"b": SILENT, "c": SILENT}, "bcdef", "de"),
        ("XYZXXX", {"b": STARVED, "c": STARVED}, "bcd", "bc"),
        ("XYZXYZ", {"b": STARVED, "c": STARVED}, "bcefd", "ef"),
    ],
)
def test_whom_to_call_across_zones(zones, states, called, preferred):
    in_sync = mustered("abcdef", zones=zones, **dict.fromkeys("bcdef", CURRENT) | states)
    assert ("".join(in_sync.followers), "".join(in_sync.preferred)) == (called, preferred)


@pytest.mark.parametrize(
    ("zones", "states", "spare", "listed", "reserve"),
    [
        ("XYZXYZ", {}, "e", "bc", "d"),
        ("XYZXYZ", {"b": BEHIND}, "e", "ce", "d"),
        ("XYZXYZ", {"b": BEHIND, "c": BEHIND}, "e", "de", "b"),
        ("XYZXYZ", {"b": BEHIND, "e": BEHIND}, "e", "cd", "b"),
        ("XYZXYZ", {"e": SILENT}, "f", "bc", "d"),
        ("XYZXYZ", {"e": STARVED}, "f", "bc", "d"),
        ("XYZXYZ", {"e": DRAINING, "f": STARVED}, None, "bc", "d"),
        ("XYYXYX", {}, "e", "bc", "d"),
        ("XYZWXY", {}, None, "bc", "d"),
        ("XYZXXX", {}, None, "bc", "d"),
    ],
)
def test_a_spare_outside_the_primarys_zone_is_listed_before_a_reserve_inside_it(zones, states, spare, listed, reserve):
    in_sync = mustered("abcdef", zones=zones, **dict.fromkeys("bcdef", CURRENT) | states)
    record = in_sync.choose(RECORD, [B, C], RELEASED)
    assert (in_sync.spare and in_sync.spare.name) == spare
    assert ("".join(sorted(record.names[1:])), record.reserve.name) == (listed, reserve)
    assert not in_sync.fed & {name for name, state in states.items() if state in (STARVED, DRAINING)}
