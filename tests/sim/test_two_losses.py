"""Two of a cell's servers are lost together, among busy stations whose verifiers have caches."""

from math import inf

import pytest
from simulated import fleet, flowing

from draftcell.lab.sim.world import LateError

# A test that shares its warm-up fails with the words of the error, and not the error itself.
LATE = pytest.RaisesExc((LateError, pytest.fail.Exception), match="(resume|fair) was broken")
ONE_TOO_MANY = pytest.mark.xfail(strict=True, raises=LATE, reason="one-loss-too-many.md")
ROOMS = [pytest.param(1, marks=ONE_TOO_MANY), 2]  # the settings of `losses`


def lose_the_primary_and(standby, lend, prefill_token_ms, losses):
    verifier = {"max_batch": 8, "fixed_ms": 60, "prefill_token_ms": prefill_token_ms, "cache_tokens": 100_000}
    riders = [{"cell": cell, "count": 25, "prompt_bytes": [200, 800], "reply_tokens": [100, 400]} for cell in range(4)]
    sim = fleet(verifier, *riders, servers=4, lend=lend, losses=losses)
    sim.run_for(18)
    assert {phone // 25 for phone in flowing(sim)} == {0, 1, 2, 3}
    for name in "s0", standby:
        sim.faults.inject("kill", sim.machines[name])
    sim.run_for(4)
    sim.conclude()


@pytest.mark.parametrize("standby", ["s1", "s2"])
@pytest.mark.parametrize(("lend", "prefill_token_ms"), [(False, 0.5), (True, 2.5)])
def test_every_reply_resumes_in_time(lend, prefill_token_ms, standby):
    lose_the_primary_and(standby, lend, prefill_token_ms, losses=2)


@ONE_TOO_MANY
@pytest.mark.parametrize(("lend", "prefill_token_ms"), [(False, 0.5), (True, 2.5)])
def test_so_it_does_with_room_for_one_loss(lend, prefill_token_ms):
    for standby in "s1", "s2":
        lose_the_primary_and(standby, lend, prefill_token_ms, losses=1)


def stations(cells, servers, verifier, riders, losses):
    verifier = {"max_batch": 8, "fixed_ms": 60, "prefill_token_ms": 2.5, "cache_tokens": 100_000} | verifier
    riders = {"count": 25, "prompt_bytes": [200, 800], "reply_tokens": [100, 400]} | riders
    groups = [riders | {"cell": cell} for cell in range(cells)]
    return fleet(verifier, *groups, servers=servers, lend=True, losses=losses)


def lose_two(sim, at_s):
    sim.run_to(at_s)
    for name in "s0", "s1":
        sim.faults.inject("kill", sim.machines[name])
    sim.run_for(4)
    sim.conclude()


@pytest.mark.parametrize("losses", ROOMS)
def test_in_a_pool_of_seven(losses):
    lose_two(stations(7, 7, {}, {}, losses), 20)


@pytest.mark.parametrize("losses", ROOMS)
def test_while_a_helper_stays_drained(losses):
    sim = stations(4, 5, {}, {}, losses)
    sim.run_for(1)
    sim.machines["s4"].node.drain()
    lose_two(sim, 21)


@pytest.mark.parametrize("losses", ROOMS)
def test_among_caches_that_are_full(losses):
    riders = {"count": 12, "prompt_bytes": 3000, "reply_tokens": 200}
    lose_two(stations(4, 4, {"prefill_token_ms": 0.5, "cache_tokens": 8000}, riders, losses), 10)


@pytest.mark.parametrize("kind", ["kill", "pause"])
@pytest.mark.parametrize("losses", [1, 2])
def test_a_cell_that_loses_both_standbys_keeps_the_2_s(losses, kind):
    sim = stations(1, 5, {}, {}, losses)
    sim.run_to(18)
    for standby in sim.members()[1:]:
        sim.faults.inject(kind, standby)
    sim.run_for(4)
    sim.conclude()


@pytest.mark.parametrize("losses", [1, 2])
def test_so_does_one_whose_standbys_led_busy_cells(losses):
    sim = stations(4, 4, {}, {}, losses)
    sim.run_to(18)
    sim.faults.inject_into("kill", sim.members()[1:])
    sim.run_for(4)
    sim.waits_sooner_s = {0: -inf}  # their own cells lose a primary and a standby or a reserve, as in the tests above
    sim.conclude(waits_from_s=inf)


def test_a_cell_that_stalls_for_3_s_as_it_loses_both_standbys_is_caught():
    sim = stations(1, 5, {}, {"count": 4}, losses=1)
    sim.run_to(6)
    primary, *standbys = sim.members()
    for standby in standbys:
        sim.faults.inject("kill", standby)
    wake = sim.faults.pause(primary)  # which the history does not show
    sim.run_for(3)
    wake()
    sim.run_for(4)
    with pytest.raises(LateError, match="fair was broken"):
        sim.conclude()
