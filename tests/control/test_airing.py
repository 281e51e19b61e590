import numpy as np
import pytest

from draftcell.control.estimates.crowd import FLOOR, Uplink
from draftcell.control.flow.idle_shares import IdleShares

SEATS = np.arange(400)
PLANNED, CHANNEL = np.full(400, 1 / 400), np.full(400, 0.7)
LEAST = np.full(400, FLOOR)


@pytest.fixture
def idle_shares():
    return IdleShares(Uplink(5e6, 4003, 23, 52))


def test_a_resting_phone_lends_its_share_until_it_is_due_to_send(idle_shares):
    idle_shares.review(400)
    idle_shares.sends_at[0] = 10.0
    assert idle_shares.shares(9.9, SEATS, PLANNED, CHANNEL, LEAST)[0] == pytest.approx(FLOOR)
    assert idle_shares.shares(10.0, SEATS, PLANNED, CHANNEL, LEAST) == pytest.approx(PLANNED)


def test_uploads_that_began_before_the_cell_filled_keep_their_shares(idle_shares):
    idle_shares.sends_at[0] = np.inf  # as when the cell was last full
    idle_shares.review(100)
    idle_shares.review(400)
    assert idle_shares.on
    assert idle_shares.shares(10.0, SEATS, PLANNED, CHANNEL, LEAST) == pytest.approx(PLANNED)
