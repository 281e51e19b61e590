"""How much uncopied text a verifier may hold, for one loss or two, and which copies pay."""

import numpy as np
import pytest
from pool.snapshots import SPEED, snapshot

from draftcell.pool import risks
from draftcell.pool.forecast import failover_s, worth_copying
from draftcell.pool.plan import make_plan
from draftcell.protocol.lending import Speed

ROOMS = {"s1": "east", "s2": "east", "s3": "west", "s4": "west"}
GPU = Speed(0.026, 0.088, turns_s=4900, tokens_s=22_000, turns_part=0.5)


def budgets(verifiers, **keys):
    pool = snapshot(verifiers, [], **{"losses": 1, "has_verifier": False} | keys)
    return risks.guest_budgets(pool)[1:], risks.guests_time_s(pool, 1) * pool.rates[1]


def test_each_other_verifier_adds_to_a_budget_and_the_last_one_has_no_limit():
    for verifiers, heirs in (3, 1), (5, 3):
        each, by_one_heir = budgets(verifiers)
        assert each == pytest.approx([heirs * by_one_heir] * (verifiers - 1))
    assert budgets(2)[0] == [np.inf]


def test_a_zones_verifiers_share_what_the_other_zones_could_prefill():
    each, by_one_heir = budgets(5, zone_of=lambda name: ROOMS.get(name, name))
    assert each == pytest.approx([by_one_heir] * 4)


def test_a_pool_that_is_all_in_one_zone_keeps_room_for_one_server():
    assert budgets(5, zone_of=lambda name: "one")[0] == pytest.approx(budgets(5)[0])


def test_room_for_two_losses_leaves_less():
    assert (budgets(5, losses=2)[0] < 0.6 * budgets(5)[0]).all()


def test_the_room_for_a_loss_is_spent_as_far_as_the_living_keep_the_5_s():
    lost = [(f"gone{number}", SPEED) for number in range(9)]
    assert budgets(3, lately_lost=lost[:1])[0][0] == pytest.approx(budgets(4)[0][0], rel=0.01)
    assert budgets(3, lately_lost=lost)[0][0] == pytest.approx(failover_s(SPEED) * 1000, rel=0.01)
    assert budgets(3, lately_lost=lost, losses=2)[0][0] == budgets(3, losses=2)[0][0]


def test_a_helpers_loss_counts_its_zone_and_every_cells_guests():
    alone = snapshot(5, [100] * 20, host=[1, 2] * 10, losses=1)
    zoned = snapshot(5, [100] * 40, host=[1, 2] * 20, losses=1, zone_of=lambda name: ROOMS.get(name, name))
    assert risks.helpers_lost(alone)[1].fits and not risks.helpers_lost(zoned)[1].fits
    alone.stocks[1].uncopied = 3000
    assert not risks.helpers_lost(alone)[1].fits


def test_only_a_copy_in_another_zone_counts():
    lacks = {(2, 0): 0, (3, 1): 10}
    pool = snapshot(5, [100, 100], host=1, lacks=lacks, losses=1, zone_of=lambda name: ROOMS.get(name, name))
    assert risks.copied(pool).tolist() == [0, 90, 0, 0, 0]


@pytest.mark.parametrize(("losses", "copies"), [(1, 0), (2, 4)])
def test_room_for_one_loss_needs_fewer_copies(losses, copies):
    assert len(make_plan(snapshot(3, [200] * 11, losses=losses)).orders) == copies


@pytest.mark.parametrize(
    ("budget", "prompt", "to_come", "worth"),
    [(36_000, 500, 100, False), (36_000, 500, 600, True), (36_000, 30, 100, True), (1500, 500, 100, True)],
)
def test_a_copy_pays_for_a_long_reply_a_short_prompt_or_batches_that_are_nearly_empty(budget, prompt, to_come, worth):
    text = np.array([prompt])
    assert worth_copying(GPU, budget, text, text, np.array([to_come])).tolist() == [worth]
