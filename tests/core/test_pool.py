"""The rules by which a cell uses the fleet's verifiers, as tables."""

from collections import Counter

import pytest

from draftcell.engine.lending.helpers import NARROW_POOL, POOL, narrowed, pool


@pytest.mark.parametrize("size", [2, 8, 32, 40, 400])
def test_a_pool_is_the_whole_fleet_up_to_a_bound_and_a_server_is_in_as_many_pools_as_that(size):
    servers = [f"s{number}" for number in range(size)]
    pools = [pool(servers, home) for home in servers]
    assert {len(set(each)) for each in pools} == {min(size, POOL)}
    assert sum("s1" in each for each in pools) == min(size, POOL)
    assert pools[0][:2] == ["s0", "s1"]


VERIFIERS = [f"{room}{number}" for room in "abcde" for number in range(6)]


def room_of(name):
    return name[0]


def test_a_narrowed_pool_has_as_many_of_each_zone_and_cells_spread_over_all_verifiers():
    pools = [narrowed(VERIFIERS, cell, room_of) for cell in range(270)]
    assert all(Counter(map(room_of, each)) == dict.fromkeys("abcde", 2) for each in pools)
    followers = Counter(name for each in pools for name in each)
    assert all(60 < followers[name] < 120 for name in VERIFIERS)


def test_a_small_pool_is_not_narrowed():
    assert narrowed(VERIFIERS[:NARROW_POOL], 7, room_of) == VERIFIERS[:NARROW_POOL]


def test_removing_a_verifier_changes_only_its_own_place_in_a_narrowed_pool():
    for cell in range(50):
        before, after = narrowed(VERIFIERS, cell, room_of), narrowed(VERIFIERS[1:], cell, room_of)
        assert set(before) - set(after) <= {VERIFIERS[0]}
