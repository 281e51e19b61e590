"""When a cell moves without a plan, case by case. The primary has 100 sessions."""

import pytest

from draftcell.cell.handover.lag import Stalls
from draftcell.cell.handover.rule import Load, Plight, gap_s, next_cooldown_s, should_move, timely
from draftcell.protocol.peer import Batches, Condition

QUICK = Batches(slots=32, least_s=0.05, most_s=0.06, recent=True)


@pytest.mark.parametrize(
    ("case", "wait_s", "delay_s", "lag_s", "their_lag_s", "room", "cooling", "moves"),
    [
        ("all is well", 0.8, 0.01, 0.01, 0.0, 100, False, False),
        ("a crowd or a cold cache", 4.0, 0.05, 0.05, 0.0, 100, False, False),
        ("a standby is being skipped", 1.4, 0.4, 0.4, 0.0, 100, False, False),
        ("a hiccup with time to spare", 0.7, 0.6, 0.6, 0.0, 100, False, False),
        ("the same hiccup in a full cell", 1.2, 0.6, 0.6, 0.0, 100, False, True),
        ("a stalled disk", 0.8, 0.8, 0.8, 0.01, 100, False, True),
        ("a stalled disk and no riders yet", 0.0, 0.8, 0.8, 0.01, 100, False, True),
        ("every disk is slow", 1.1, 1.0, 1.0, 0.5, 100, False, False),
        ("a busy host that keeps its deadlines", 0.9, 0.05, 1.2, 0.1, 100, False, False),
        ("a busy host that misses them", 1.6, 0.05, 1.2, 0.1, 100, False, True),
        ("every host is busy", 3.0, 0.3, 1.6, 0.7, 100, False, False),
        ("the successor has no room", 1.0, 1.0, 1.0, 0.0, 99, False, False),
        ("the last move has yet to help", 1.0, 1.0, 1.0, 0.0, 100, True, False),
        ("it has stopped, so neither counts", 1.6, 1.6, 1.6, 0.0, 0, True, True),
        ("it has stopped, and so has the successor", 1.6, 1.6, 1.6, 1.5, 100, False, False),
    ],
)
def test_the_rule(case, wait_s, delay_s, lag_s, their_lag_s, room, cooling, moves):
    successor = Condition(True, False, 0, 100, room, lag_s=their_lag_s)
    assert should_move(Plight(100, wait_s, delay_s, lag_s), successor, False, cooling) == moves, case


@pytest.mark.parametrize(
    ("case", "wait_s", "batch_s", "room", "draining", "cooling", "moves"),
    [
        ("a round takes 2.4 s", 1.6, 0.6, 100, False, False, True),
        ("no wait shows it", 1.4, 0.6, 100, False, False, False),
        ("a cold cache, and a round that fits", 4.0, 0.45, 100, False, False, False),
        ("the successor has no room", 1.6, 0.6, 99, False, False, False),
        ("the successor is leaving", 1.6, 0.6, 100, True, False, False),
        ("the last move has yet to help", 1.6, 0.6, 100, False, True, False),
    ],
)
def test_a_verifier_with_too_few_turns(case, wait_s, batch_s, room, draining, cooling, moves):
    own = Plight(100, wait_s, load=Load(32, batch_s, 100, 100))
    assert should_move(own, Condition(True, draining, 0, 100, room, batches=QUICK), False, cooling) == moves, case


@pytest.mark.parametrize(("wait_s", "moves"), [(1.6, False), (2.1, True)])
def test_a_crowd_that_lenders_serve_in_time_is_not_moved_in_haste(wait_s, moves):
    own = Plight(900, wait_s, load=Load(64, 0.085, 900, 1800), pooled=True)
    assert should_move(own, Condition(True, False, 0, 900, 900, batches=QUICK), False, False) == moves


@pytest.mark.parametrize(
    ("reached", "cooling", "moves"), [(True, False, True), (False, False, False), (True, True, False)]
)
def test_silent_phones_move_the_cell_only_to_a_server_that_hears_them(reached, cooling, moves):
    assert should_move(Plight(100, 0.1, unreached=True), Condition(True, False, 0, 100, 0), reached, cooling) == moves


@pytest.mark.parametrize(
    ("cooldown_s", "led_s", "next_s"), [(0, 3, 5), (5, 6, 10), (40, 90, 80), (40, 101, 5), (400, 1, 600)]
)
def test_the_cooldown(cooldown_s, led_s, next_s):
    assert next_cooldown_s(cooldown_s, led_s, doubling=True) == next_s


def test_a_planned_move_carries_it_until_the_cell_has_been_well_for_a_minute():
    assert [next_cooldown_s(40, led_s, doubling=False) for led_s in (41, 101)] == [40, 0]


class Clock:
    computed_s = 0.0

    def cpu_s(self):
        return self.computed_s


@pytest.mark.parametrize(
    ("late_s", "own_work", "lost_s"),
    [([0.7], False, 0), ([3600], False, 0), ([0.7, 0.7], False, 1.4), ([0.7, 0.7], True, 0), ([0.1] * 12, False, 1.2)],
)
def test_what_counts_as_time_lost(late_s, own_work, lost_s):
    stalls, now = Stalls(clock := Clock()), 0.0
    for seconds in [0, *late_s]:
        now += 0.02 + seconds
        clock.computed_s += seconds * own_work
        stalls.tick(now, now + 0.02)
    assert stalls.lost_s == pytest.approx(lost_s, abs=0.03)
    assert stalls.stalling == (lost_s > 0)


def test_a_planned_moves_gap_counts_the_successors_running_batch():
    plain_s = gap_s(0.01, 0.0, batch_s=0.3, running_s=0.3)
    assert plain_s == pytest.approx(0.85)
    assert gap_s(0.01, 0.0, 0.3, running_s=0.7) == pytest.approx(plain_s + 0.4)


@pytest.mark.parametrize(
    ("case", "own", "every", "their_round_s", "wait_s"),
    [
        ("an idle successor", 24, 24, 0.0, 1.8),
        ("one with a few turns of its own", 24, 24, 0.3, 1.875),
        ("a successor that is busy with guests", 24, 24, 0.9, 2.25),
        ("the primary's other cells take longer", 24, 48, 0.3, 2.25),
        ("helpers check every session", 0, 0, 0.9, 0.9),
    ],
)
def test_a_planned_move_counts_the_successors_own_round(case, own, every, their_round_s, wait_s):
    assert Load(8, 0.3, own, every).longest_wait_s(0.9, their_round_s) == pytest.approx(wait_s), case


@pytest.mark.parametrize(("guests", "fits"), [(2, True), (20, False)])
def test_a_planned_move_counts_the_last_turn_on_a_full_helper(guests, fits):
    own = Plight(guests, 0.6, load=Load(2, 0.1), hosts=[Load(2, 0.1, guests, 24)])
    assert timely(own, 1.3, overdue=True) == fits


@pytest.mark.parametrize(
    ("case", "wait_s", "may_pass", "moves"),
    [
        ("the move fits", 1.4, True, True),
        ("only staying can be in time", 1.7, True, False),
        ("staying cannot be either", 1.7, False, True),
        ("staying has been late", 2.1, True, True),
    ],
)
def test_a_primary_that_is_short_of_cpu_makes_no_move_that_would_itself_be_late(case, wait_s, may_pass, moves):
    own = Plight(100, wait_s, 1.5, 1.5, may_pass=may_pass)
    assert should_move(own, Condition(True, False, 0, 100, 100, resumes_s=0.2), False, False) == moves, case
