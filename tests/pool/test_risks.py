"""How long a supposed loss would take to make up for, as tables."""

import numpy as np
import pytest
from msgspec.structs import replace
from pool.snapshots import SPEED, snapshot, verifier

from draftcell.pool import risks
from draftcell.pool.snapshot import HOME

HALF_SPEED = verifier(replace(SPEED, tokens_s=SPEED.tokens_s / 2))


def failover(pool):
    return risks.primary_lost(pool, pool.lenders)


@pytest.mark.parametrize(
    ("pool", "seconds"),
    [
        (snapshot(3, []), 0),
        (snapshot(3, [100] * 20), 1),
        (snapshot(3, [1500, 500]), 1.5),  # one text cannot be divided
        (snapshot(3, [100] * 20, prefixes=[0, 0, 1000]), 1.5),
        (snapshot(3, [100] * 5, prefixes=[0, 0, 1000]), 0.5),
        (snapshot(3, [100] * 20, admitted=[True, False] * 10), 0.5),
        (snapshot([verifier(), verifier(), HALF_SPEED], [100] * 15), 1),
        (snapshot(3, [1000] * 4, lacks={(1, n): 200 for n in range(4)}), 0.8),  # only one has their beginnings
        (snapshot(3, [100] * 20, lacks={(1, n): 0 for n in range(20)}), 0.02),  # each copy lags
        (snapshot(3, [100] * 20, barred=[(2, n) for n in range(20)]), 2),
        (snapshot(3, [100] * 20, barred=[(row, n) for row in (1, 2) for n in range(10)]), 0.5),
        (snapshot([verifier(), *[verifier(sessions=129)] * 2], [100] * 10), 0.95),  # their own riders come first
        (snapshot(1, [100] * 20), 2),  # its standbys' verifiers are starting again
        (snapshot(1, [100] * 20, standbys=[]), 0),
    ],
)
def test_the_prefill_that_a_failover_would_need(pool, seconds):
    assert failover(pool).prefill_s == pytest.approx(seconds, abs=0.01)


@pytest.mark.parametrize(
    ("tokens", "others_s", "newcomer", "fits", "pressing"),
    [(4000, 0, 0, True, False), (5000, 0, 700, True, True), (5000, 0, 800, False, True), (4000, 1, 0, False, True)],
)
def test_copies_are_hurried_a_margin_before_admission_stops(tokens, others_s, newcomer, fits, pressing):
    risk = failover(snapshot(3, [500] * (tokens // 500), others_s=[others_s])).admitting(newcomer)
    assert (risk.fits, risk.pressing) == (fits, pressing)


@pytest.mark.parametrize(
    ("heirs", "warm", "tokens"),
    [(1, 0, 960), (2, 0, 1920), (7, 0, 8640), (7, 2000, 6640), (7, 9000, 5376), (31, 0, 43_200)],
)
def test_the_cold_text_that_may_be_grows_with_the_heirs_and_allows_for_losing_one(heirs, warm, tokens):
    risk = failover(snapshot(heirs + 1, [warm], lacks={(1, 0): 0}))
    assert risk.aim_s * risk.rates.sum() == pytest.approx(tokens)


@pytest.mark.parametrize(
    ("pool", "unfit"),
    [
        (snapshot(4, [100] * 10, host=1), []),
        (snapshot(4, [100] * 20, host=1), [1]),
        (snapshot(4, [100] * 20, host=[1, 2] * 10), []),
        (snapshot(4, [1100], host=2), [2]),
        (snapshot(4, [1100], host=2, lacks={(3, 0): 50}, losses=1), []),
        (snapshot(4, [1100], host=2, lacks={(3, 0): 50}), [2]),  # both may be lost
        (snapshot(4, [1100], host=2, lacks={(3, 0): 50, (1, 0): 50}), []),
        (snapshot([*[verifier()] * 2, verifier(uncopied=9000), verifier()], [300], host=2, lacks={(3, 0): 50}), [2]),
        (snapshot(32, [100] * 40, host=np.arange(40) % 20 + 1), []),
        (snapshot(32, [100] * 40, host=np.arange(40) % 20 + 1, on_site=True), [HOME]),  # it could lose them all
        (snapshot(32, [100] * 20, host=np.arange(20) + 1, on_site=True), []),
    ],
)
def test_which_helpers_hold_more_than_their_loss_has_time_for(pool, unfit):
    assert [row for row, risk in risks.helpers_lost(pool).items() if not risk.fits] == unfit


@pytest.mark.parametrize(
    ("servers", "keys", "count"), [(4, {}, 3), (4, {"lenders": ["s1", "s2", "s3", "s4"]}, 0), (3, {}, 0), (32, {}, 0)]
)
def test_only_a_narrow_pool_that_has_lost_nobody_prepares_for_an_heirs_loss(servers, keys, count):
    pool = snapshot(servers, [200] * 50, **keys)
    assert len(risks.heirs_lost(pool, pool.lenders)) == count


def test_a_prefix_that_only_newcomers_share_counts_once_one_of_them_is_admitted():
    risk = failover(snapshot(3, [100] * 20, prefixes=[0, 1000, 1000], new_prefixes=np.array([0, 1000, 1000])))
    assert (risk.prefill_s, risk.admitting(0).prefill_s) == pytest.approx((1, 2), abs=0.01)
