"""A train brings riders, in mid-reply, to a station whose verifier is full."""

import pytest
from simulated import events, fleet

from draftcell.engine.seating.account import SERVER_PART, STORED_BYTE_S

SLOW = {"max_batch": 4, "fixed_ms": 100}  # 44 seats a cell, and 68 with riders who resume
CACHE = {"prefill_token_ms": 0.1, "cache_tokens": 100_000}
LONG = {"reply_tokens": 1000}
TRAIN = LONG | {"count": 40, "move_s": 6}
FULL = LONG | {"cell": 1, "count": 50}


@pytest.mark.parametrize("lend", [False, True])
@pytest.mark.parametrize("cache", [{}, CACHE], ids=["no cache", "cache"])
def test_a_train_resumes_in_a_full_cell(cache, lend):
    sim = fleet(SLOW | cache, TRAIN, FULL, servers=4, lend=lend)
    sim.run_for(8)
    sim.conclude()


@pytest.mark.parametrize("cache", [{}, CACHE], ids=["no cache", "cache"])
def test_the_old_station_keeps_turns_for_the_riders_that_it_still_checks(cache):
    newcomers = LONG | {"cell": 0, "count": 50, "join_s": [8, 9]}
    sim = fleet(SLOW | cache, TRAIN, FULL, newcomers, servers=4)
    sim.run_for(8)
    guests = sim.primary(1).node.cells[1].service.scheduler.placement.away
    sim.conclude()
    admitted = len({row["phone"] for row in events(sim, "admit", 8)})
    assert guests > 20 and admitted + guests <= 44
    assert admitted < 15 or not cache  # prefill leaves fewer seats


@pytest.mark.parametrize("cache", [{}, CACHE], ids=["no cache", "cache"])
def test_a_train_goes_on_to_a_second_full_cell(cache):
    sim = fleet(SLOW | cache, LONG | {"count": 40}, FULL, FULL | {"cell": 2}, servers=4)
    for cell in (1, 2):
        sim.run_for(6)
        for phone in range(40):
            sim.move(phone, cell)
    sim.conclude()


def test_a_verifier_of_two_slots_is_full_sooner_since_prefill_takes_one():
    riders = {"reply_tokens": [20, 600], "join_s": [0, 3], "draft_tokens_s": 5}
    groups = riders | {"count": 48, "move_s": 8}, riders | {"cell": 1, "count": 66}
    sim = fleet({"max_batch": 2, "fixed_ms": 40} | CACHE, *groups, seed=25, policy="lockstep")
    sim.run_for(12)
    sim.conclude()


def test_a_copy_that_the_old_cell_still_wants_does_not_keep_a_rider_from_its_turns():
    riders = {"reply_tokens": [20, 600], "prompt_bytes": [30, 900], "join_s": [0, 3], "draft_tokens_s": 5}
    train, full = riders | {"count": 33, "move_s": 8}, riders | {"cell": 1, "count": 54}
    newcomers = riders | {"cell": 0, "count": 30, "join_s": [7, 10]}
    sim = fleet(SLOW | CACHE, train, full, newcomers, lend=True, seed=19)
    sim.run_for(12)
    sim.conclude()


def test_a_rider_whose_text_the_old_cell_still_checks_owes_no_prefill():
    rider = {"count": 1, "prompt_bytes": 16_000, "reply_tokens": 4000}
    verifier = {"max_batch": 16, "fixed_ms": 60} | CACHE | {"prefill_token_ms": 0.4}
    sim = fleet(verifier, rider, LONG | {"cell": 3, "count": 9}, servers=6)
    sim.run_for(6)
    sim.move(0, 3)
    sim.run_for(1)
    assert any(row["phone"] == 0 for row in events(sim, "ack", 6.5))
    assert {link.account.prefill_paid_at for link in sim.primary(3).node.cells[3].connections["0"]} == {0}


def test_a_move_is_charged_once_for_storing_its_session():
    sim = fleet(SLOW, LONG | {"count": 1, "prompt_bytes": 100_000}, LONG | {"cell": 1, "count": 1}, servers=4)
    sim.run_for(10)
    moved_at = sim.world.now
    sim.move(0, 1)
    sim.run_for(1)
    assert any(row["phone"] == 0 for row in events(sim, "ack", 10.5))
    (paid_at,) = {link.account.paid_at for link in sim.primary(1).node.cells[1].connections["0"]}
    once_s = 100_000 * STORED_BYTE_S / SERVER_PART
    assert once_s < paid_at - moved_at < 1.5 * once_s
