import numpy as np
import pytest

from draftcell.control.estimates.cost import VerifierCost
from draftcell.control.flow.floor import RateFloor
from draftcell.control.flow.market import Market
from draftcell.settings import ControlSettings


def prices(fair, plans, noise=0.0, prefilling=0.0):
    """The lowest winning bid shows a fifth of the way from the price to the fair one, as in a full cell."""
    cost, rng = VerifierCost(64), np.random.default_rng(1)
    market = Market(cost, RateFloor(ControlSettings(), False), False)
    for plan in range(1, plans + 1):
        market.picked(plan / 4, 64, market.slot_price + (fair - market.slot_price) / 5 + rng.normal(0, noise), True)
        cost.prefill_s += prefilling / 4
        market.settle()
        yield market.slot_price


@pytest.mark.parametrize("fair", [1.5, 2.4, 6.0])
def test_a_new_primary_finds_the_price_of_a_slot_within_three_seconds(fair):
    assert list(prices(fair, 12))[-1] == pytest.approx(fair, rel=0.05)


def test_noise_hardly_lifts_a_settled_price():
    assert np.mean(list(prices(2.0, 400, noise=0.03))[40:]) == pytest.approx(2.0, rel=0.05)


def test_a_shortage_that_prefill_causes_hardly_raises_the_price():
    assert list(prices(4.0, 12, prefilling=0.7))[-1] < 1.3
