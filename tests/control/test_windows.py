"""The rounds' optimisers against brute force, which tries every length for every phone."""

from dataclasses import replace
from itertools import product

import numpy as np
import pytest
from scipy.optimize import brentq

from draftcell.control.estimates.cost import VerifierCost
from draftcell.control.estimates.crowd import FLOOR, Crowd, Uplink
from draftcell.control.policies import make_controller
from draftcell.control.rivals.windows import Round, one_length, own_lengths
from draftcell.settings import CellSettings, ControlSettings

WINDOWS_S = np.geomspace(0.01, 3, 150)


def small_round(seed):
    rng = np.random.default_rng(seed)
    crowd = Crowd(*(rng.uniform(*span, 3) for span in ((0.3, 0.8), (0.02, 0.12), (0.01, 0.04), (0.1, 1))))
    uplink = Uplink(rng.choice([2e4, 1e5, 5e6]), rng.choice([3, 500, 4000]), 23, 52)
    return Round(crowd, uplink, verify_s=0.2, per_token_s=rng.choice([0, 0.002]), longest_s=10)


def exact_goodput(problem, lengths):
    """With the shortest window in which shares that add up to the whole uplink bring every draft in."""
    crowd, lengths = problem.crowd, np.array(lengths)
    ready_s = np.where(lengths > 0, crowd.round_trip_s + lengths * crowd.pace_s, 0)
    airtime_s = problem.uplink.draft_airtime_s(lengths) / crowd.channel
    window_s = 0.01
    if lengths.any():
        window_s = brentq(lambda w: np.maximum(airtime_s / (w - ready_s), FLOOR).sum() - 1, ready_s.max() + 1e-9, 1e3)
    return crowd.tokens(lengths).sum() / (window_s + problem.verify_s + problem.per_token_s * lengths.sum())


@pytest.mark.parametrize("seed", range(12))
def test_one_length_is_the_best_common_length(seed):
    problem = small_round(seed)
    best = max(exact_goodput(problem, [length] * 3) for length in range(1, 20))
    plan = one_length(problem)
    assert len(set(plan.lengths)) == 1
    assert plan.shares.sum() <= 1 + 1e-9
    assert problem.goodput(plan) == pytest.approx(best, rel=0.005)


@pytest.mark.parametrize("seed", range(12))
def test_own_lengths_come_close_to_the_best_of_all_combinations(seed):
    problem = small_round(seed)
    best = max(exact_goodput(problem, lengths) for lengths in product(range(10), repeat=3))
    plan = own_lengths(problem, WINDOWS_S)
    assert plan.shares.sum() <= 1 + 1e-9
    assert exact_goodput(problem, plan.lengths) >= problem.goodput(plan) - 1e-6
    assert problem.goodput(plan) >= 0.98 * best


def pair(agreement, channel):
    crowd = Crowd(np.array(agreement), np.full(2, 0.02), np.full(2, 0.02), np.array(channel))
    return Round(crowd, Uplink(1e5, 1000, 23, 52), verify_s=0.3, per_token_s=0, longest_s=10)


def test_one_length_gives_more_to_the_weaker_channel():
    weak, strong = one_length(pair([0.7, 0.7], [0.25, 1.0])).shares
    assert weak == pytest.approx(4 * strong)


def test_own_lengths_give_more_to_the_phone_that_agrees_more():
    plan = own_lengths(pair([0.4, 0.9], [1.0, 1.0]), WINDOWS_S)
    assert plan.lengths[1] > plan.lengths[0]
    assert plan.shares[1] > plan.shares[0]


def test_loose_drafts_again_straight_after_a_round_that_had_no_time_for_it():
    loose = make_controller(ControlSettings(policy="loose"), CellSettings(id=0, home="s0"), VerifierCost(4))
    crowd = Crowd(*(np.full(3, value) for value in (0.8, 0.03, 0.03, 1.0)))
    roomy = Round(crowd, Uplink(5e6, 3, 23, 52), verify_s=0.4, per_token_s=0, longest_s=1.35)
    problems = [roomy, roomy, roomy, replace(roomy, longest_s=0.42), roomy]
    assert [loose._solve(problem).lengths.any() for problem in problems] == [True, True, True, False, True]
