"""The rules by which a cell uses the fleet's verifiers, as tables."""

import pytest

from draftcell.engine.lending.helpers import POOL, pool


@pytest.mark.parametrize("size", [2, 8, 32, 40, 400])
def test_a_pool_is_the_whole_fleet_up_to_a_bound_and_a_server_is_in_as_many_pools_as_that(size):
    servers = [f"s{number}" for number in range(size)]
    pools = [pool(servers, home) for home in servers]
    assert {len(set(each)) for each in pools} == {min(size, POOL)}
    assert sum("s1" in each for each in pools) == min(size, POOL)
    assert pools[0][:2] == ["s0", "s1"]
