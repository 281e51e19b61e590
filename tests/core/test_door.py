"""The test for a new request, as a table."""

import pytest

from draftcell.engine.limits import Limit
from draftcell.engine.seating.door import Door, Newcomer, refusal, retry_s
from draftcell.pool.line import LINE_S, FadingRate, room_wait_s
from draftcell.protocol.lending import Backlog

OPEN = Door(None, 100, 50, Limit.UPLINK, 0, Backlog(), 0.0, 0.0, False)
SURGE = OPEN._replace(first_asks_s=20.0, longest_wait_s=30.0)
FIRST, JUNIOR, SENIOR = Newcomer(0.0), Newcomer(3.0), Newcomer(30.0)
STAFF, SERVED = Newcomer(0.0, staff=True), Newcomer(0.0, had_turn=True)


def behind(door, part, of="prefill_s"):
    return door._replace(line=Backlog(**{of: part * LINE_S}))


@pytest.mark.parametrize(
    ("door", "rider", "limit"),
    [
        (OPEN, FIRST, None),
        (OPEN._replace(closed=Limit.MOVE), STAFF, Limit.MOVE),
        (OPEN._replace(free=0), FIRST, Limit.UPLINK),
        (OPEN._replace(free=0), STAFF, Limit.UPLINK),
        (OPEN._replace(free=2, for_staff=2), FIRST, Limit.UPLINK),
        (OPEN._replace(free=2, for_staff=2), STAFF, None),
        (behind(OPEN, 0.95), FIRST, None),
        (behind(OPEN, 1.05), FIRST, Limit.PREFILL),
        (behind(OPEN, 1.05, of="room_s"), FIRST, Limit.FAILOVER),
        (behind(OPEN, 50), STAFF, None),
    ],
)
def test_a_newcomer_needs_an_open_cell_a_seat_and_a_short_line(door, rider, limit):
    assert refusal(door, rider) is limit


@pytest.mark.parametrize(
    ("door", "admitted"),
    [
        (behind(SURGE, 0.2), [FIRST, JUNIOR, SENIOR]),
        (behind(SURGE, 0.6), [FIRST, SENIOR]),
        (behind(SURGE, 0.9), [FIRST]),
        (behind(SURGE, 1.2), []),
        (behind(SURGE, 1.2)._replace(owes=True), [SENIOR]),
        (SURGE._replace(free=11), [FIRST, JUNIOR, SENIOR]),
        (SURGE._replace(free=6), [FIRST, SENIOR]),
        (SURGE._replace(free=1), [FIRST]),
        (SURGE._replace(free=1, owes=True), [FIRST, SENIOR]),
        (SURGE._replace(free=1, first_asks_s=0.0), [FIRST, JUNIOR, SENIOR]),
    ],
)
def test_first_asks_go_first_and_then_the_longest_waiting_who_are_also_owed_a_part(door, admitted):
    assert [rider for rider in (FIRST, JUNIOR, SENIOR) if refusal(door, rider) is None] == admitted


@pytest.mark.parametrize(("longest_wait_s", "limit"), [(0.0, None), (5.0, Limit.UPLINK)])
def test_a_rider_who_has_just_been_served_leaves_the_last_seat_to_those_who_wait(longest_wait_s, limit):
    assert refusal(OPEN._replace(free=1, longest_wait_s=longest_wait_s), SERVED) is limit


@pytest.mark.parametrize(
    ("waiting", "seated_s", "rider", "mean_s"),
    [
        (0, 0, FIRST, 0.5),
        (0, 0, JUNIOR, 1),
        (600, 50, FIRST, 4),
        (60, 0, JUNIOR, 3),
        (5000, 50, SENIOR, 8),
    ],
)
def test_the_time_to_retry_follows_from_the_backlog(waiting, seated_s, rider, mean_s):
    assert retry_s(waiting, seated_s, rider) == mean_s


@pytest.mark.parametrize(
    ("waiting", "free", "turnover", "wait_s"), [(0, 0, 0, 0), (90, 100, 0, 0), (300, 100, 400, 0.5)]
)
def test_prompts_wait_for_room_as_long_as_it_takes_to_come_free(waiting, free, turnover, wait_s):
    assert room_wait_s(waiting, free, turnover) == wait_s


def test_where_nothing_ends_no_room_comes():
    assert room_wait_s(101, 100, 0) > 60


def test_a_rate_follows_what_happens_and_fades_when_that_stops():
    rate = FadingRate()
    for tenth in range(200):
        rate.add(3, tenth / 10)
    assert rate.rate(20) == pytest.approx(30, rel=0.05) and rate.rate(40) < 0.01
