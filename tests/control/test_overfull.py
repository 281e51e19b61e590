"""Resumes can fill a cell with more seats than its uplink has floor shares for."""

import pytest

from draftcell.control.base import Outcome, Room
from draftcell.control.estimates.cost import VerifierCost
from draftcell.control.policies import POLICIES, make_controller
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import Draft, stamp
from draftcell.settings import CellSettings, ControlSettings


@pytest.mark.filterwarnings("error::RuntimeWarning")
@pytest.mark.parametrize("padding", [0, 2000])
@pytest.mark.parametrize("policy", POLICIES)
def test_every_policy_goes_on_giving_turns(policy, padding):
    cell, now = CellSettings(id=0, home="s0", bytes_per_draft_token=padding), 100.0
    control, served = make_controller(ControlSettings(policy=policy), cell, VerifierCost(64)), set()
    for seat in range(MAX_SEATS):
        control.seat(seat, str(seat), now)
        control.start(seat, now, 1000, 0.0)
    for batch in range(150):
        now += 0.03
        for seat in range(batch % 10, MAX_SEATS, 10):
            control.drafted(seat, now, 8, Draft(0, [1] * 8, False, stamp(now - 0.1), 50, 20_000), 50 + 8 * padding)
        control.plan(now)
        control.orders(now)
        if control.ready(now) and (picked := control.pick(now, Room(64))):
            control.verified(now, [Outcome(seat, length, 1, 0, 900) for seat, length in picked])
            served.update(seat for seat, _ in picked)
    assert len(served) == MAX_SEATS
