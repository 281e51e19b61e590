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


@pytest.mark.parametrize("lowest_bid", [-2.0, 1.0, 9.0])
def test_the_servers_guesses_are_priced_by_what_turns_yield_whatever_a_slot_costs(lowest_bid):
    """As on a CPU, where a guess must be right four times in five to pay for its time."""
    cost = VerifierCost(64)
    cost.fixed_s, cost.per_sequence_s, cost.per_token_s = 0.064, 0.0015, 0.002
    market = Market(cost, RateFloor(ControlSettings(), False), False)
    market.guessing, check_prices = True, []
    for plan in range(1, 60):
        market.picked(plan / 4, 64, lowest_bid, True)
        market.turned(0.288, tokens=1.9, checked=1.0)
        market.settle(guessed=2.8, guesses=3.0)
        check_prices.append(market.check_price)
    assert min(check_prices) > 0.79
    assert max(check_prices) < 0.86


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="crowded-start-keeps-its-costs.md")
def test_a_verifier_that_was_measured_on_crowded_cores_comes_to_count_on_its_true_batches():
    cost = VerifierCost(64)
    for sequences in 1, 64, 64:
        cost.observe(sequences, 0, 5 * (0.08 + 0.004 * sequences))
    for _ in range(300):  # since it now admits one rider at a time
        cost.observe(1, 0, 0.084)
    assert cost.predict(64, 0) < 2 * (0.08 + 0.004 * 64)
