"""The rules by which a cell uses the fleet's verifiers, as tables."""

import numpy as np
import pytest

from draftcell.engine.lending.helpers import POOL, pool
from draftcell.engine.lending.overflow import ROUND_S, spill
from draftcell.engine.recovery.bounds import most_peak, prefill_s, recoverable, slow_standbys


@pytest.mark.parametrize("size", [2, 8, 32, 40, 400])
def test_a_pool_is_the_whole_fleet_up_to_a_bound_and_a_server_is_in_as_many_pools_as_that(size):
    servers = [f"s{number}" for number in range(size)]
    pools = [pool(servers, home) for home in servers]
    assert {len(set(each)) for each in pools} == {min(size, POOL)}
    assert sum("s1" in each for each in pools) == min(size, POOL)
    assert pools[0][:2] == ["s0", "s1"]


@pytest.mark.parametrize(
    ("heirs", "warm", "tokens"),
    [(1, 0, 1000), (2, 0, 2000), (7, 0, 9000), (7, 2000, 7000), (7, 9000, 5250), (31, 0, 45_000)],
)
def test_the_cold_text_that_may_be_grows_with_the_heirs_and_allows_for_losing_one(heirs, warm, tokens):
    assert recoverable(np.full(heirs, 1000.0), np.full(heirs, float(warm)), 3.0) == pytest.approx(tokens)


@pytest.mark.parametrize(
    ("tokens", "longest", "start_s", "seconds"),
    [
        (0, 0, [1, 1], 0),
        (2000, 100, [0, 0], 1),
        (2000, 1500, [0, 0], 1.5),
        (2000, 100, [0, 1], 1.5),
        (500, 1, [0, 1], 0.5),
    ],
)
def test_verifiers_share_a_prefill_but_not_one_text(tokens, longest, start_s, seconds):
    assert prefill_s(tokens, longest, np.full(2, 1000.0), np.array(start_s, float)) == pytest.approx(seconds)


@pytest.mark.parametrize(
    ("seconds", "roomy", "lend", "slow"),
    [
        ([0.1, 0.3], [True, True], False, [False, False]),
        ([0.1, 4.5], [True, True], False, [False, True]),
        ([0.1, 0.3], [False, True], False, [True, False]),
        ([2.2, 4.5], [False, True], False, [False, True]),  # room is of no use to one that could not prefill in time
        ([0.1, 4.5], [True, True], True, [False, True]),
        ([9.0, 14.0], [True, True], True, [False, False]),
    ],
)
def test_which_standby_lets_the_other_take_over(seconds, roomy, lend, slow):
    assert slow_standbys(seconds, roomy, lend, 2.4) == slow


@pytest.mark.parametrize(
    ("rounds", "taken", "round_s"),
    [
        ([1, 0, 0], [0, 0], 1),
        ([1.5, 0.5, 0.5], [0.25, 0.25], 1),
        ([2, 1, 1], [1 / 3, 1 / 3], 4 / 3),
        ([3, 0, 3], [1, 0], 2),
        ([2], [], 2),
    ],
)
def test_an_overloaded_server_evens_out_the_rounds_and_otherwise_keeps_its_turns(rounds, taken, round_s):
    spilled, level_s = spill(np.array(rounds, float) * ROUND_S * 100, np.full(len(rounds), 100.0))
    assert (spilled / ROUND_S / 100).tolist() == pytest.approx(taken)
    assert level_s / ROUND_S == pytest.approx(round_s)


@pytest.mark.parametrize(
    ("peaks", "cold", "most"),
    [
        ([0, 0, 0], 0, 1200),
        ([400, 400, 400], 0, 400),  # each text needs room for its copy
        ([400, 400, 400], 100, 580),  # but for what may be cold
        ([0, 900, 900], 100, 100),  # and that much is always allowed
    ],
)
def test_a_pool_keeps_room_for_the_copies_that_its_replies_will_need(peaks, cold, most):
    assert most_peak(np.array(peaks, float), 1000 - np.array(peaks, float), cold) == pytest.approx(most)
