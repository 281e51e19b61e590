import numpy as np
import pytest

from draftcell.engine.deadlines import Line, due, spare_s


@pytest.mark.parametrize(
    ("left_s", "chunk_s", "backlog_s", "count"),
    [
        ([], 0, 0, 0),
        ([1.0] * 20, 0, 0, 0),  # there is time for nine more batches
        ([0.15, 1.0, 1.0], 0, 0, 1),  # the next batch would end too late for one
        ([-3.0] * 9, 0, 0, 4),
        ([0.35] * 9, 0, 0, 1),  # a wave, of which two later batches can take eight
        ([0.35] * 12, 0, 0, 4),
        ([0.35] * 4, 0.1, 9.0, 4),  # batches with prefill take twice as long
        ([0.35] * 4, 0.1, 0.1, 0),  # but only while the backlog lasts
        ([np.inf] * 9, 0.1, 1.0, 0),
    ],
)
def test_how_many_are_due(left_s, chunk_s, backlog_s, count):
    assert due(np.array(left_s), 4, 0.1, chunk_s, backlog_s) == count


@pytest.mark.parametrize(
    ("left_s", "expected_s"),
    [([], np.inf), ([0.5], 0.4), ([0.05], -0.05), ([0.5] * 4, 0.4), ([0.5] * 5, 0.3), ([0.2] + [0.9] * 20, 0.1)],
)
def test_how_much_time_is_spare(left_s, expected_s):
    assert spare_s(np.array(left_s), 4, 0.1) == pytest.approx(expected_s)


@pytest.mark.parametrize("seed", range(20))
def test_a_wave_of_deadlines_is_met_even_if_others_take_every_spare_slot_and_second(seed):
    rng, slots, now = np.random.default_rng(seed), 8, 0.0
    batches = np.maximum(np.sort(rng.integers(1, 20, 90)), 1 + np.arange(90) // slots)
    deadlines = batches * 0.03 + 1e-6
    while len(deadlines):
        more_s = max(spare_s(deadlines - now, slots, 0.03) - 1e-9, 0.0) * rng.random() * (seed % 2)
        count = due(deadlines - now, slots, 0.03, more_s, more_s)
        now += 0.03 + more_s
        assert (deadlines >= now).all()
        deadlines = deadlines[count:]


def cell(*seats):
    return np.arange(len(seats)), np.array(seats).reshape(-1, 3).T


@pytest.mark.parametrize(("own_left_s", "own_turns"), [(1.0, 0), (0.15, 2)])
def test_sessions_that_resume_go_first_unless_that_would_break_a_promise(own_left_s, own_turns):
    own, resuming = cell(*[(0.1, 0.1, own_left_s)] * 2), cell(*[(-1.0, 1.8, 2.4)] * 10)
    assert [len(seats) for seats in Line([own, resuming], 0.0, 0).due(4, 0.1, 0, 0)] == [own_turns, 4 - own_turns]


@pytest.mark.parametrize(("overdue", "expected_s"), [(4, 0.07), (5, -0.7)])
def test_overdue_sessions_that_fit_in_the_batch_do_not_starve_a_recovery(overdue, expected_s):
    line = Line([cell(*[(-0.5, -0.5, -0.5)] * overdue)], 0.0, 0)
    assert line.spare_s(4, 0.1, paced=True, late_s=0.07) == pytest.approx(expected_s)


def test_a_delay_and_the_running_batch_take_from_the_spare_time():
    waiting = [cell(*[(0.5, 0.5, 1.0)] * 4)]
    spares_s = [Line(waiting, *rest).spare_s(4, 0.1, paced=True) for rest in [(0, 0), (0, 1), (0.1, 4)]]
    assert spares_s == pytest.approx([0.4, 0.3, 0.2])


@pytest.mark.parametrize(("resuming", "behind"), [(0, False), (4, False), (5, True)])
def test_a_line_is_behind_once_those_who_want_a_turn_now_need_a_second_batch(resuming, behind):
    own = cell(*[(0.1, 0.1, 0.6)] * 20)
    assert Line([own, cell(*[(-1.0, 1.8, 2.4)] * resuming)], 0.0, 0).behind(4) == behind
