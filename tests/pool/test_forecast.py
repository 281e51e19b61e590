"""The forecast of one wait, as tables."""

from math import inf

import pytest

from draftcell.control.estimates.cost import VerifierCost
from draftcell.engine.prefill.pace import PrefillPace
from draftcell.pool.forecast import (
    MARGIN,
    PRIMARY_LOST,
    Loss,
    failover_s,
    hosting,
    loan_s,
    may_host,
    most_sessions,
    prefill_rate,
    slack_s,
    turn_s,
)
from draftcell.protocol.lending import Speed

SLOW = Speed(0.1, 0.2, turns_s=90, tokens_s=1000)  # with nine slots


@pytest.mark.parametrize(
    ("server", "loss", "prefill_s", "left_s"),
    [
        (Speed(0.0), Loss(), 0.0, 1.9),
        (Speed(0.1, 0.2), Loss(0.4), 0.0, 1.1),  # the running batch counts, and so does its own
        (Speed(0.1, 0.2), Loss(0.4), 0.4, 0.6),
        (Speed(0.1, 0.2, late_s=0.1), Loss(0.4), 0.4, 0.1),
        (Speed(0.3, 0.4), Loss(0.4), 0.5, -0.125),  # no floor hides a forecast that does not fit
        (Speed(0.3, 0.4), Loss(0.4, 5.0), 0.5, 2.875),
    ],
)
def test_every_term_is_taken_from_the_promise(server, loss, prefill_s, left_s):
    assert slack_s(server, loss, prefill_s=prefill_s) == pytest.approx(left_s)


def test_the_most_prefill_of_a_failover_leaves_just_a_chunk_for_the_batch_with_the_turn():
    assert slack_s(SLOW, PRIMARY_LOST, prefill_s=failover_s(SLOW)) == pytest.approx(SLOW.chunk_s)


@pytest.mark.parametrize(
    ("host_s", "heir_s", "may"), [(0.03, 0.03, True), (0.1, 0.1, True), (0.12, 0.12, False), (0.3, 0.03, False)]
)
def test_a_helper_may_host_only_if_its_loss_could_be_made_up_for(host_s, heir_s, may):
    assert may_host(Speed(host_s, 2 * host_s), Speed(heir_s, 2 * heir_s)) == may


def test_a_full_helpers_round_is_taken_from_the_prefill_that_its_loss_may_leave():
    speed = Speed(0.03, 0.117)
    usual, full = hosting(speed, speed), hosting(speed, speed, round_s=0.8)
    assert full[0] == pytest.approx(0.74)
    assert full[0] + full[1] / MARGIN == pytest.approx(usual[0] + usual[1] / MARGIN)
    assert hosting(speed, speed, round_s=0.2) == usual


@pytest.mark.parametrize(
    ("sessions", "full", "rate"), [(0, False, 667), (58.5, False, 500), (58.5, True, 385), (500, False, 100)]
)
def test_turns_take_their_time_from_prefill_but_never_all_of_it(sessions, full, rate):
    assert prefill_rate(SLOW, sessions, full) == pytest.approx(rate, abs=1)


def test_with_one_slot_the_turns_and_the_chunks_each_pay_for_their_own_batches():
    assert prefill_rate(Speed(0.1, 0.2, turns_s=10, tokens_s=1000), 6.5) == pytest.approx(333, abs=1)


@pytest.mark.parametrize(("rate", "sessions"), [(2000, 32), (385, 56), (384, 64), (100, inf)])
def test_the_most_sessions_leave_that_rate_of_prefill(rate, sessions):
    assert most_sessions(SLOW, rate) == sessions


def test_a_verifier_that_mostly_prefills_counts_as_slower_until_it_is_full():
    pace = PrefillPace(cost := VerifierCost(30), 10_000)
    before = [turn_s(pace.speed, sessions) for sessions in (100, 2000)]
    for part, longer_s in (0.4, 0.0), (0.75, 0.2):
        for _ in range(200):
            cost.prefill_s += part
            pace.review(1)
        after = [turn_s(pace.speed, sessions) for sessions in (100, 2000)]
        assert after == pytest.approx([before[0] + longer_s, before[1]], abs=0.001)


@pytest.mark.parametrize(
    ("guests", "sessions", "round_s", "added_s"),
    [(0, 5, 0.0, 0.04), (0, 6, 0.0, 0.09), (2, 6, 0.0, 0.07), (4, 6, 0.0, 0.05), (0, 100, 0.5, 0.39)],
)
def test_a_loan_costs_a_roomy_helper_one_batch_and_any_other_most_for_its_first_guests(
    guests, sessions, round_s, added_s
):
    eight_slots = Speed(0.04, 0.11, turns_s=200, tokens_s=1000)
    assert loan_s(eight_slots, 0.01, guests, sessions, round_s) == pytest.approx(added_s)
