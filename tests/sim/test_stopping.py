"""The deadline of a server that has had SIGTERM."""

from simulated import running

from draftcell.server.stopping import DRAIN_WITHIN_S, LAST_CALL_S, Stopping


def test_the_deadline_recedes_only_until_the_last_call(monkeypatch):
    node, slow = running().primary().node, [True]
    monkeypatch.setattr(node, "running_out", lambda: slow[0])
    stopping = Stopping(node, 0)
    assert not any(stopping.overdue(tenths / 10) for tenths in range(400))
    slow[0], deadline = False, stopping.deadline
    assert deadline > DRAIN_WITHIN_S + LAST_CALL_S
    assert not stopping.overdue(deadline - LAST_CALL_S)
    slow[0] = True
    assert not stopping.overdue(deadline - 1)
    assert stopping.overdue(deadline)
