"""What a standby must have shown before a cell leaves a slow primary for it, and how long a home must stay up."""

import pytest

from draftcell.cell.handover import evidence, rule
from draftcell.cell.handover.homecoming import Crowds, Homecoming, next_steady_s
from draftcell.cell.handover.lag import Syncs
from draftcell.cell.handover.rule import Load, Plight, should_move
from draftcell.control.estimates.cost import VerifierCost
from draftcell.engine.latest_batches import LatestBatches
from draftcell.protocol.peer import Batches, Condition


def standby(**shown):
    """It is healthy, has no lag, and has room for all."""
    return Condition(True, False, 0, 100, 1000, **shown)


@pytest.mark.parametrize("reason", [rule.SLOW_VERIFIER, rule.OUTPACED])
@pytest.mark.parametrize(
    ("case", "sessions", "theirs", "moves"),
    [
        ("it is three times as quick", 100, Batches(16, 0.05, 0.05, recent=True), True),
        ("it was, but has been idle since", 100, Batches(16, 0.05, 0.05, recent=False), False),
        ("it has never run", 100, Batches(), False),
        ("it is as slow", 100, Batches(16, 0.15, 0.15, recent=True), False),
        ("it is a little quicker", 100, Batches(16, 0.1, 0.1, recent=True), False),
        ("its last batch was as slow", 100, Batches(16, 0.05, 0.15, recent=True), False),
        ("its batches are quick but small", 100, Batches(4, 0.05, 0.05, recent=True), False),
        ("they are small, and so is the cell", 4, Batches(4, 0.05, 0.05, recent=True), True),
        ("they are as slow, but far larger", 100, Batches(64, 0.15, 0.15, recent=True), True),
    ],
)
def test_leaving_a_slow_verifier(case, sessions, theirs, moves, reason):
    own = Plight(sessions, 4.0, 2.0, 2.0, reason, batches=Batches(16, 0.15, 0.2, recent=True))
    assert should_move(own, standby(batches=theirs), False, False) == moves, case


def test_a_verifier_that_has_hung_is_left_with_no_evidence():
    assert should_move(Plight(100, 1.0, 1.0, 1.0, "its verifier has hung"), standby(), False, False)


@pytest.mark.parametrize(
    ("case", "theirs", "moves"),
    [
        ("its round fits", Batches(32, 0.3, 0.3, recent=True), True),
        ("its room is from before it became slow", Batches(32, 0.6, 0.6, recent=True), False),
        ("it has been idle", Batches(32, 0.3, 0.3, recent=False), False),
    ],
)
def test_leaving_a_verifier_with_too_few_turns(case, theirs, moves):
    own = Plight(100, 1.6, load=Load(32, 0.6, 100, 100))
    assert should_move(own, standby(batches=theirs), False, False) == moves, case


@pytest.mark.parametrize(
    ("case", "stalled_s", "our_sync_s", "their_sync_s", "moves"),
    [
        ("a quick disk is stuck", 0.8, 0.0, 0.0, True),
        ("only this disk is slow", 0.8, 0.5, 0.05, True),
        ("all are slow, and this one far slower", 1.6, 1.5, 0.3, True),
        ("all are slow, and this one a little slower", 1.8, 0.4, 0.25, False),
        ("all are as slow, and a write takes ten syncs", 3.3, 0.3, 0.3, False),
        ("all are as slow, and this one is stuck", 3.6, 0.3, 0.3, True),
    ],
)
def test_leaving_a_slow_disk(case, stalled_s, our_sync_s, their_sync_s, moves):
    for reason in rule.SLOW_DISK, rule.STUCK_DISK:
        own = Plight(100, stalled_s, stalled_s, stalled_s, reason, sync_s=our_sync_s)
        assert should_move(own, standby(sync_s=their_sync_s), False, False) == moves, case


@pytest.mark.parametrize(("their_sync_s", "moves"), [(0.0, True), (0.3, False)])
def test_late_confirmations_count_against_the_primary_only_if_the_standbys_disks_are_quick(their_sync_s, moves):
    own = Plight(100, 1.8, 1.8, 1.8, rule.UNCONFIRMED)
    assert should_move(own, standby(sync_s=their_sync_s), False, False) == moves


@pytest.mark.parametrize(("primary_batch_s", "leave"), [(0.05, True), (0.15, False), (0.0, True)])
def test_guests_leave_a_slow_helper_unless_their_primary_is_as_slow(primary_batch_s, leave):
    assert evidence.guests_had_better_leave(Batches(16, 0.15, 0.15, recent=True), primary_batch_s) == leave


def test_a_disks_usual_sync_leaves_out_queueing_and_one_long_write():
    syncs, now = Syncs(), 0.0
    for synced, ticks in enumerate([15, 15, 15, 90, 15, 1]):
        for tick in range(ticks):
            syncs.tick(now := now + 0.02, synced, stalled_s=0.3 + 0.02 * tick)
    assert syncs.usual_s == pytest.approx(0.3, abs=0.03)


@pytest.mark.parametrize(
    ("case", "took_s", "prefilled", "running", "least_s", "most_s"),
    [
        ("steady", [0.05] * 5, 0, None, 0.05, 0.05),
        ("one slow batch", [0.05] * 4 + [0.6], 0, None, 0.05, 0.6),
        ("one that is still running", [0.05] * 5, 0, 8, 0.05, 0.4),
        ("two in a row", [0.05] * 4 + [0.6], 0, 8, 0.4, 0.6),
        ("the fit puts it all down to prefill", [0.15] * 5, 100, None, 0.05, 0.15),
    ],
)
def test_what_a_verifier_says_of_its_latest_batches(case, took_s, prefilled, running, least_s, most_s):
    cost = VerifierCost(16)
    cost.fixed_s, cost.prefill_token_s = 0.05, 0.001
    latest = LatestBatches(cost)
    for seconds in took_s:
        latest.ended(10.0, seconds, 16, 0, prefilled)
    said = latest.summary(10.5, running)
    assert (said.least_s, said.most_s) == pytest.approx((least_s, most_s)), case
    assert said.recent and not latest.summary(11.5, running).recent


@pytest.mark.parametrize(("steady_s", "stayed_s", "next_s"), [(3, 2, 10), (10, 59, 20), (20, 1, 20), (20, 60, 3)])
def test_the_wait_before_a_return_home(steady_s, stayed_s, next_s):
    assert next_steady_s(steady_s, stayed_s) == next_s


@pytest.mark.parametrize(("returned", "takeover", "steady_s"), [(True, True, 10), (True, False, 3), (False, True, 3)])
def test_only_a_takeover_that_undoes_a_return_counts(returned, takeover, steady_s):
    homecoming = Homecoming()
    homecoming.led(at_home=not returned, now=0.0)
    homecoming.led(at_home=True, now=5.0)
    homecoming.succeeded(takeover, now=7.0)
    assert homecoming.steady_s == steady_s


@pytest.mark.parametrize(
    ("counts", "came_at"),
    [
        ([12, 10, 14, 9, 13, 15], 0),
        ([1000, 985, 1002, 990], 0),
        ([905, 959, 975, 982, 986], 3),
        ([0, 1, 4], 2),
        ([100, 160, 220, 280, 280], 3),
        ([100, 5, 5, 90, 95], 3),
    ],
    ids=["a quiet station", "a busy one", "stragglers", "the first few", "a rush", "the end of a blackout"],
)
def test_a_crowd_is_more_phones_than_come_by_chance(counts, came_at):
    crowds = Crowds(now=0)
    for now, phones in enumerate(counts):
        crowds.note(phones, now)
    assert crowds.came_at == came_at


def test_a_cell_does_not_return_to_a_home_whose_latest_batches_would_make_its_turns_late():
    quick, slow = Batches(1, 0.03, 0.03), Batches(1, 0.6, 0.6)
    assert evidence.too_slow_to_return_to(quick, slow, 3)
    assert not evidence.too_slow_to_return_to(quick, slow, 2)
    assert not evidence.too_slow_to_return_to(slow, slow, 3)  # staying would be no better
