"""Heavy drafts from phones with poor signal, where both the uplink and the verifier are scarce."""

import numpy as np
import pytest
from msgspec.structs import replace

from draftcell.control.estimates.crowd import FLOOR, Crowd, Uplink
from draftcell.control.estimates.links import LinkEstimates
from draftcell.control.flow.grants import Grants
from draftcell.lab.scenario.spec import load_scenario
from draftcell.lab.sim.run import simulate
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import Draft
from draftcell.settings import ControlSettings

UPLINK = Uplink(5e6, 2003, 23, 52)
TOKEN_S = 2130 / 5e6
SEATED = np.arange(450)
LEAST = np.full(MAX_SEATS, FLOOR)
TICK_S = 0.02


@pytest.fixture
def grants():
    """Every phone drafts a token in 50 ms, and has a channel of 0.8 and a round trip of 100 ms."""
    crowd = Crowd(*np.repeat([[0.8], [0.05], [0.1], [0.8]], MAX_SEATS, axis=1))
    links = LinkEstimates(crowd)
    links.round_trip_s[:] = 0.1
    grants = Grants(UPLINK, crowd, links)
    grants.review(SEATED, 1.0)
    for tick in range(-100, 1):
        grants.grant(tick * TICK_S, SEATED, LEAST)
    return grants


def ticks(grants, count):
    """The shares at each tick from time 0 on, a row for each."""
    return np.array([grants.grant((tick + 1) * TICK_S, SEATED, LEAST)[SEATED] for tick in range(count)])


def test_a_contested_uplink_goes_to_the_best_drafts_once_they_are_made_and_for_no_longer_than_they_need(grants):
    grants.worth[SEATED] = 1000 - SEATED
    for seat in range(400):
        grants.forecast.ordered(seat, 1, 0.001 if seat < 50 else -0.1)
    shares = ticks(grants, 9)
    assert shares.sum(axis=1) == pytest.approx(1) and shares.min() == FLOOR
    assert (shares[:5, 0] == FLOOR).all(), "the draft is not made until 101 ms"
    assert shares[5, 0] > 10 * FLOOR and shares[5, 399] == FLOOR
    assert shares[5:7, 0].sum() * TICK_S == pytest.approx(TOKEN_S / 0.8, rel=0.1)
    assert (shares[7:, 0] == FLOOR).all()


def test_a_draft_that_never_comes_is_given_more_but_not_without_end(grants):
    grants.worth[0] = 1000
    grants.forecast.ordered(0, 1, 0.0)
    airtime_s = 0.0
    for tick in range(1, 100):
        for seat in range(1, 450):  # the others always want more than there is
            grants.forecast.ordered(seat, 1, tick * TICK_S - 0.11)
        airtime_s += (grants.grant(tick * TICK_S, SEATED, LEAST)[0] - FLOOR) * TICK_S
    assert 1.5 < airtime_s / (TOKEN_S / 0.8) < 2.6


def test_a_phone_whose_draft_was_heard_is_back_on_the_floor(grants):
    grants.forecast.ordered(0, 1, -0.1)
    grants.forecast.heard(0, Draft(0, [1], False, 0, 50, 50_000), 0)
    assert (ticks(grants, 3) == FLOOR).all()


def weak_signal(floor_tokens_s=2.0, equal_shares=False, **phones):
    whole = load_scenario("weak-signal")
    crowd = replace(whole.phones[0], join_s=(0, 1), **phones)
    scenario = replace(whole, seed=101, duration_s=18, warmup_s=8, phones=(crowd,))
    report = simulate(scenario, ControlSettings(floor_tokens_s=floor_tokens_s, equal_shares=equal_shares))
    assert report.held
    return report


@pytest.mark.parametrize("fading", [0, 0.5])
def test_grants_beat_equal_shares_where_signal_is_poor(fading):
    assert weak_signal(fading=fading).goodput_tokens_s > 1.08 * weak_signal(2.0, True, fading=fading).goodput_tokens_s


def test_a_floor_that_cannot_be_paid_for_does_no_worse_than_one_that_can():
    modest, beyond = weak_signal(4.0), weak_signal(50.0)
    assert beyond.slowest_5_percent_tokens_s > modest.slowest_5_percent_tokens_s
    assert beyond.goodput_tokens_s > 0.97 * modest.goodput_tokens_s
