import numpy as np
import pytest

from draftcell.control.airing import Airing
from draftcell.control.crowd import FLOOR, Uplink

SEATS = np.arange(400)
PLANNED, CHANNEL = np.full(400, 1 / 400), np.full(400, 0.7)
LEAST = np.full(400, FLOOR)


@pytest.fixture
def airing():
    return Airing(Uplink(5e6, 4003, 23, 52))


def test_a_resting_phone_lends_its_share_until_it_is_due_to_send(airing):
    airing.review(400)
    airing.sends_at[0] = 10.0
    assert airing.shares(9.9, SEATS, PLANNED, CHANNEL, LEAST)[0] == pytest.approx(FLOOR)
    assert airing.shares(10.0, SEATS, PLANNED, CHANNEL, LEAST) == pytest.approx(PLANNED)


def test_uploads_that_began_before_the_cell_filled_keep_their_shares(airing):
    airing.sends_at[0] = np.inf  # as when the cell was last full
    airing.review(100)
    airing.review(400)
    assert airing.on
    assert airing.shares(10.0, SEATS, PLANNED, CHANNEL, LEAST) == pytest.approx(PLANNED)
