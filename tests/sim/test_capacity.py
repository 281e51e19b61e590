"""Only new sessions are refused, and a slow verifier seats what it can serve in time."""

from itertools import pairwise

import pytest
from simulated import events, flowing, running

from draftcell.control.estimates.cost import VerifierCost
from draftcell.engine.seating.capacity import TRAIN, sessions
from draftcell.lab.check.verdicts import Verdicts
from draftcell.protocol.limits import MAX_ADMITTED

LONG_REPLIES = {"reply_tokens": 3000, "join_s": [0, 2]}


@pytest.mark.parametrize("riders", [TRAIN, TRAIN + 100])
def test_riders_who_move_into_a_full_cell_resume_at_once(riders, monkeypatch):
    groups = {"cell": 1, "count": riders + 1, **LONG_REPLIES}, {"cell": 0, "count": 1010, **LONG_REPLIES}
    sim = running(*groups, max_batch=64, fixed_ms=30, for_s=5)
    assert MAX_ADMITTED - TRAIN - 5 < sim.primary().status(0).phones <= MAX_ADMITTED - TRAIN  # a few replies end early
    replies = {phone: sim.riders[phone].phone.session for phone in range(riders)}

    def under_way():
        going = {phone for phone, session in replies.items() if not session.over}
        assert len(going) > 0.9 * riders
        return going

    for phone in range(riders):
        sim.move(phone, 0)
    assert flowing(sim, 2) >= under_way()
    shares = sim.stations[0].table.shares
    assert MAX_ADMITTED - 5 < len(shares) <= MAX_ADMITTED
    assert TRAIN - 1 <= sum(str(phone) in shares for phone in range(riders)) < TRAIN + 10
    if riders > TRAIN:
        sim.faults.inject("kill")
        sim.run_for(4)
        assert flowing(sim, 2) >= under_way()
        leaving = [sim.riders[int(name)] for name in sim.stations[0].table.shares if int(name) > riders][:200]
        for rider in leaving:
            rider.phone.cancel()
        sim.run_for(0.3)
        for rider in leaving:
            rider.leave()
        sim.run_for(1)
        assert set(map(str, under_way())) <= set(sim.stations[0].table.shares)
    assert not events(sim, "error")
    if riders <= TRAIN:
        sim.conclude()
        return
    # Over 1,000 phones cannot all have 0.1%. The checker must say so, and find nothing else.
    found = []
    monkeypatch.setattr(Verdicts, "broken", lambda verdicts, promise, t, what: found.append(what))
    sim.conclude()
    assert found and all("had under 0.1% of the uplink" in what for what in found)
    assert {int(what.split()[2]) for what in found} <= set(range(riders))


def test_seats_that_are_kept_for_finished_replies_keep_no_resume_out():
    once = {"cell": 0, "count": 60, "reply_tokens": 2, "join_s": [1, 8], "think_s": 900}
    sim = running(once, {"cell": 1, "count": 1, "reply_tokens": 3000}, servers=4, max_batch=2, fixed_ms=120, for_s=10)
    sim.faults.inject("kill", sim.primary(0))
    sim.run_for(0.5)
    assert sim.primary(0).status(0).phones > 30
    sim.move(60, 0)
    sim.run_for(1)
    assert 60 in flowing(sim, 1)
    sim.conclude()


@pytest.mark.parametrize(("fixed_ms", "seats"), [(800, 64), (900, 64), (1300, 64), (1650, 32)])
def test_a_slow_verifier_seats_a_whole_batch_and_keeps_every_wait(fixed_ms, seats):
    sim = running({"count": 80, "reply_tokens": [5, 30], "join_s": [0, 5]}, max_batch=64, fixed_ms=fixed_ms, for_s=20)
    assert max(row["sequences"] for row in events(sim, "batch")) == pytest.approx(seats, abs=1)
    sim.conclude()


@pytest.mark.parametrize("per_sequence_s", [0.0, 0.0005, 0.01])
def test_seats_fall_without_a_cliff_once_one_batch_is_all_that_fits(per_sequence_s):
    def seats(fixed_s):
        cost = VerifierCost(64)
        for sequences in [1, 64] * 200:
            cost.observe(sequences, 0, fixed_s + per_sequence_s * sequences)
        return sessions(cost)

    counts = [seats(fixed_ms / 1000) for fixed_ms in range(620, 2000, 20)]
    assert max(more - fewer for more, fewer in pairwise(counts)) <= 4
    assert counts[-1] == 1
