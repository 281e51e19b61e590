"""A primary and a standby are lost together, among busy stations whose verifiers have caches."""

import pytest
from simulated import fleet, flowing


@pytest.mark.parametrize("standby", ["s1", "s2"])
@pytest.mark.parametrize(("lend", "prefill_token_ms"), [(False, 0.5), (True, 2.5)])
def test_every_reply_resumes_in_time(lend, prefill_token_ms, standby):
    verifier = {"max_batch": 8, "fixed_ms": 60, "prefill_token_ms": prefill_token_ms, "cache_tokens": 100_000}
    riders = [{"cell": cell, "count": 25, "prompt_bytes": [200, 800], "reply_tokens": [100, 400]} for cell in range(4)]
    sim = fleet(verifier, *riders, servers=4, lend=lend, losses=2)
    sim.run_for(18)
    assert {phone // 25 for phone in flowing(sim)} == {0, 1, 2, 3}
    for name in "s0", standby:
        sim.faults.inject("kill", sim.machines[name])
    sim.run_for(4)
    sim.conclude()


def stations(cells, servers, verifier, riders):
    verifier = {"max_batch": 8, "fixed_ms": 60, "prefill_token_ms": 2.5, "cache_tokens": 100_000} | verifier
    riders = {"count": 25, "prompt_bytes": [200, 800], "reply_tokens": [100, 400]} | riders
    return fleet(verifier, *(riders | {"cell": cell} for cell in range(cells)), servers=servers, lend=True, losses=2)


def lose_two(sim, at_s):
    sim.run_to(at_s)
    for name in "s0", "s1":
        sim.faults.inject("kill", sim.machines[name])
    sim.run_for(4)
    sim.conclude()


def test_in_a_pool_of_seven():
    lose_two(stations(7, 7, {}, {}), 20)


def test_while_a_helper_stays_drained():
    sim = stations(4, 5, {}, {})
    sim.run_for(1)
    sim.machines["s4"].node.drain()
    lose_two(sim, 21)


def test_among_caches_that_are_full():
    riders = {"count": 12, "prompt_bytes": 3000, "reply_tokens": 200}
    lose_two(stations(4, 4, {"prefill_token_ms": 0.5, "cache_tokens": 8000}, riders), 10)
