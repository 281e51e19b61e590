"""The rules by which a cell uses the fleet's verifiers, as tables."""

import numpy as np
import pytest

from draftcell.engine.lending.helpers import POOL, pool
from draftcell.engine.lending.overflow import ROUND_S, spill


@pytest.mark.parametrize("size", [2, 8, 32, 40, 400])
def test_a_pool_is_the_whole_fleet_up_to_a_bound_and_a_server_is_in_as_many_pools_as_that(size):
    servers = [f"s{number}" for number in range(size)]
    pools = [pool(servers, home) for home in servers]
    assert {len(set(each)) for each in pools} == {min(size, POOL)}
    assert sum("s1" in each for each in pools) == min(size, POOL)
    assert pools[0][:2] == ["s0", "s1"]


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
