"""The planners of `flow` and `cohorts` against brute force."""

import random
from itertools import product

import numpy as np
import pytest

from draftcell.control.estimates.cost import VerifierCost
from draftcell.control.estimates.crowd import FLOOR, Crowd, Uplink
from draftcell.control.flow.options import MOST_SHARES, Options, Terms
from draftcell.control.rivals.grouping import LENGTHS, LONGEST_CYCLE_S, WINDOWS_S, Timetabler

LONGEST = 12


def random_crowd(rng, count):
    return Crowd(*(rng.uniform(*span, count) for span in ((0.4, 0.9), (0.015, 0.2), (0.01, 0.1), (0.2, 1))))


def played_profit(phone, uplink, terms, length, share, cycles=20_000):
    """Tokens a second after prices, from playing the phone's cycles out token by token."""
    agreement, pace_s, round_trip_s, channel = phone
    rng, clock, began, earned = random.Random(1), 0.0, 0.0, 0.0
    for _ in range(cycles):
        sent = clock
        for first in range(0, length, uplink.piece_tokens):
            piece = min(uplink.piece_tokens, length - first)
            upload_s = float(uplink.draft_airtime_s(np.array(piece))) / (share * channel)
            sent = max(sent, began + (first + piece) * pace_s) + upload_s
        matches = next((n for n in range(length + 1) if rng.random() >= agreement), length + 1)
        earned += min(matches, length) + 1 - terms.slot_price - terms.token_price * length
        clock = sent + round_trip_s + terms.queue_s + terms.turn_s
        began = began + (length + 1) * pace_s if matches > length else clock
    return earned / clock


@pytest.mark.parametrize("seed", range(4))
def test_the_chosen_length_earns_about_the_most_when_played_out(seed):
    rng = np.random.default_rng(seed)
    crowd, uplink = random_crowd(rng, 2), Uplink(5e6, (3, 503)[seed % 2], 23, 52)
    terms = Terms(rng.uniform(0.8, 1.3), rng.choice([0.004, 0.1]), 0.0, 0.03, 0.01, 10.0, 0.0)
    choice = Options(crowd, uplink, terms, LONGEST).choose(np.full(2, 0.003))
    for n, phone in enumerate(zip(crowd.agreement, crowd.pace_s, crowd.round_trip_s, crowd.channel, strict=True)):
        played = [played_profit(phone, uplink, terms, length, 0.003, 3000) for length in range(1, 9)]
        assert played[choice.lengths[n] - 1] >= 0.95 * max(played)
        assert choice.profit[n] == pytest.approx(played[choice.lengths[n] - 1], rel=0.2)


@pytest.mark.parametrize("token_bytes", [3, 103, 503, 4003])
@pytest.mark.parametrize("uplink_price", [30, 600])
def test_no_other_share_pays_better_than_the_one_demanded(token_bytes, uplink_price):
    crowd = random_crowd(np.random.default_rng(token_bytes), 300)
    options = Options(crowd, Uplink(5e6, token_bytes, 23, 52), Terms(1.0, 0.004, 0.0, 0.03, 0.01, 100.0, 0.0), LONGEST)

    def surplus(shares):
        return options.choose(shares).profit - uplink_price * shares

    every = [surplus(np.full(300, share)) for share in np.geomspace(FLOOR, MOST_SHARES / 300, 200)]
    assert (surplus(options.demand(uplink_price)) >= np.max(every, axis=0) - 1e-6).all()


@pytest.mark.parametrize("seed", range(4))
def test_cohorts_get_the_best_timetable_for_the_verifier_time_that_they_take(seed):
    crowd, cost = random_crowd(np.random.default_rng(seed), 8), VerifierCost(4)
    cost.fixed_s, cost.per_token_s = 0.25, 0.002
    uplink, cohorts = Uplink(5e6, 3, 23, 52), np.repeat([0, 1], 4)

    def rate_and_load(members, lengths, window_s):
        batch_s = cost.predict(4, lengths.sum())
        return np.array([members.tokens(lengths).sum(), batch_s]) / (window_s + batch_s), window_s + batch_s

    def choices(members):
        for length, window_s in product(LENGTHS, WINDOWS_S):
            lengths = length * (members.round_trip_s + length * members.pace_s + 0.002 < window_s)
            both, cycle_s = rate_and_load(members, lengths, window_s)
            if cycle_s <= LONGEST_CYCLE_S:
                yield both

    plan = Timetabler(crowd, uplink, cost, 0.0).solve(cohorts)
    parts = [cohorts == n for n in (0, 1)]
    rate, load = sum(rate_and_load(crowd[part], plan.lengths[part], plan.windows_s[part][0])[0] for part in parts)
    first, second = (np.array(list(choices(crowd[part]))) for part in parts)
    pairs = (first[:, None] + second).reshape(-1, 2)
    assert plan.shares.sum() <= 1
    assert all(len(set(plan.lengths[part]) - {0}) <= 1 for part in parts)
    assert rate >= 0.995 * pairs[pairs[:, 1] <= load + 1e-9, 0].max()
