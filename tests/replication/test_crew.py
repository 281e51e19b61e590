"""Whom the primary a calls and lists. It is 10 s into its epoch, and b and c are listed."""

from types import SimpleNamespace

import pytest

from draftcell.protocol.peer import Condition, Member
from draftcell.replication.follower import Follower, Stage
from draftcell.replication.in_sync import InSyncSet

NOW = 10.0
B, C, D = (Member(name, 1) for name in "bcd")
RELEASED = 50
BLOCKED = (RELEASED + 1, NOW - 0.5)

CURRENT = {"confirmed": RELEASED + 5, "fresh_at": NOW}
BEHIND = {"confirmed": RELEASED, "fresh_at": NOW - 0.6}
SILENT = BEHIND | {"stage": Stage.CALLING, "heard_at": NOW - 2}
CLOSED = BEHIND | {"stage": Stage.CALLING, "lost_at": NOW - 0.01}
DRAINING = CURRENT | {"condition": Condition(True, True, 0, 0)}
CATCHING_UP = {"stage": Stage.FILLING}
JUST_IN_STEP = CURRENT | {"in_step_at": NOW - 0.1}


def mustered(**states):
    in_sync = InSyncSet(SimpleNamespace(me=Member("a", 1), candidates=list("abcde"), standbys=2))
    for name, state in states.items():
        follower = in_sync.followers[name] = Follower(name, NOW)
        vars(follower).update({"member": Member(name, 1), "stage": Stage.IN_STEP, "in_step_at": 0.0} | state)
    in_sync.muster(NOW, ["b", "c"])
    return in_sync


@pytest.mark.parametrize(
    ("states", "blocked", "listed"),
    [
        ({"b": CURRENT, "c": CURRENT}, None, (B, C)),
        ({"b": CURRENT, "c": BEHIND}, BLOCKED, (B,)),
        ({"b": CURRENT, "c": BEHIND}, (RELEASED + 1, NOW - 0.2), (B, C)),
        ({"b": BEHIND, "c": BEHIND}, BLOCKED, (B, C)),  # as after a pause of the primary
        ({"b": SILENT, "c": SILENT}, BLOCKED, None),  # as when the primary is cut off
        ({"b": CURRENT, "c": CLOSED}, None, (B,)),
        ({"b": CURRENT, "c": CATCHING_UP | {"member": Member("c", 2)}}, None, (B,)),
        ({"b": JUST_IN_STEP, "c": CATCHING_UP}, BLOCKED, (B, C)),
        ({"b": CURRENT, "c": CATCHING_UP}, BLOCKED, (B,)),
        ({"b": CURRENT, "c": SILENT, "d": CURRENT}, BLOCKED, (B, D)),
        ({"b": CURRENT, "c": SILENT, "d": CURRENT | {"confirmed": RELEASED - 1}}, BLOCKED, (B,)),
        ({"b": CURRENT, "c": DRAINING, "d": CATCHING_UP}, None, (B, C)),
        ({"b": CURRENT, "c": DRAINING, "d": CURRENT}, None, (B, D)),
    ],
)
def test_whom_to_list(states, blocked, listed):
    assert mustered(**states).choose(NOW, [B, C], RELEASED, blocked) == listed


@pytest.mark.parametrize(
    ("states", "called", "preferred"),
    [
        ({"b": CURRENT, "c": CURRENT}, "bcd", "bc"),
        ({"b": SILENT, "c": CURRENT}, "bcde", "cd"),
        ({"b": DRAINING, "c": CURRENT, "d": SILENT}, "bcde", "ce"),
        ({"b": SILENT, "c": DRAINING, "d": SILENT, "e": SILENT}, "bcde", "c"),
    ],
)
def test_whom_to_call(states, called, preferred):
    in_sync = mustered(**states)
    assert ("".join(in_sync.followers), "".join(in_sync.preferred)) == (called, preferred)
