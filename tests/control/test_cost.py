import random

import pytest

from draftcell.control.estimates.cost import VerifierCost
from draftcell.engine.seating.capacity import sessions


def test_the_three_costs_are_learnt():
    cost, rng = VerifierCost(64), random.Random(1)
    for _ in range(200):
        sequences, drafted = rng.randint(1, 64), rng.randint(0, 300)
        cost.observe(sequences, drafted, 0.016 + 0.00015 * sequences + 0.0001 * drafted)
    assert (cost.fixed_s, cost.per_sequence_s, cost.per_token_s) == pytest.approx((0.016, 0.00015, 0.0001), rel=0.01)


def test_a_long_run_of_full_batches_keeps_the_fit_and_follows_a_slowdown():
    cost = VerifierCost(64)
    for seconds in (0.03, 0.06):
        for batch in range(5000):
            cost.observe(64, 200 + batch % 50, seconds)
        assert cost.predict(64, 0) == pytest.approx(seconds, rel=0.01)


@pytest.mark.parametrize(
    ("max_batch", "fixed_s", "per_sequence_s", "least", "most"),
    [(64, 0.03, 0, 2400, 2700), (8, 0.3, 0, 24, 40), (64, 0.1, 0.1, 5, 9), (4, 3.0, 0, 1, 1)],
)
def test_seats_follow_the_measured_speed(max_batch, fixed_s, per_sequence_s, least, most):
    cost = VerifierCost(max_batch)
    for sequences in range(1, max_batch + 1):
        cost.observe(sequences, 0, fixed_s + per_sequence_s * sequences)
    assert least <= sessions(cost) <= most


def test_one_small_batch_does_not_vouch_for_full_ones():
    cost = VerifierCost(64)
    cost.observe(1, 0, 0.1)
    assert sessions(cost) <= 12


@pytest.mark.parametrize("seed", range(3))
def test_short_prompts_in_uneven_batches_never_make_prefill_look_free(seed):
    cost, rng = VerifierCost(64), random.Random(seed)
    for batch in range(20_000):
        prefilled = 256 if batch == 5 else 15 * (batch % 200 == 0)
        cost.observe(2, rng.randint(0, 8), (0.03 + 0.0001 * prefilled) * rng.uniform(1, 1.2), prefilled)
        assert batch < 5 or 0.00005 < cost.prefill_token_s < 0.0003


@pytest.mark.parametrize("seed", range(10))
def test_long_uneven_prefills_do_not_hide_the_fixed_cost(seed):
    cost, rng = VerifierCost(1), random.Random(seed)
    for prefilled in [0] * 4 + [rng.choice((0, 20, 60, 250)) for _ in range(40)]:
        cost.observe(1, 0, (0.01 + 0.002 * prefilled) * rng.uniform(1, 1.5), prefilled)
        assert cost.predict(1, 0) > 0.015 / 2  # or a usual batch would count as slow


def test_one_slow_batch_of_two_is_not_multiplied_into_a_full_batch_that_is_slower_than_any():
    cost = VerifierCost(16)
    for sequences, seconds in [(1, 0.2), (16, 0.6), *[(1, 0.05)] * 5, (2, 0.6)]:
        cost.observe(sequences, 0, seconds)
    assert 0.6 <= cost.batch_s() < 0.8
