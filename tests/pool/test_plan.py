"""What a review decides from a snapshot, as tables."""

from collections import Counter
from copy import deepcopy
from math import inf

import numpy as np
import pytest
from msgspec.structs import replace
from pool.snapshots import SPEED, snapshot, verifier

from draftcell.pool.plan import make_plan
from draftcell.pool.risks import Risk
from draftcell.pool.snapshot import NOWHERE
from draftcell.protocol.lending import Rank, Speed

BUSY, FULL, LEAVING = verifier(sessions=100), verifier(sessions=240), verifier(leaving_s=14.0)
SLOW = verifier(replace(SPEED, batch_s=0.3, chunk_s=0.39, turns_s=27))
QUIET = verifier()


def moved(pool):
    return Counter(move.row for move in make_plan(pool).moves)


@pytest.mark.parametrize(
    ("pool", "rows"),
    [
        (snapshot(4, [200] * 8, host=[0, 1, 2, 3] * 2), {}),
        (snapshot(4, [200] * 8, NOWHERE), {0: 2, 1: 2, 2: 2, 3: 2}),
        (snapshot(4, [200] * 8, NOWHERE, lend=False), {0: 8}),
        (snapshot(4, [100] * 2, NOWHERE), {0: 2}),  # not worth a loan
        (snapshot(4, [200] * 8, NOWHERE, {(2, n): 0 for n in range(8)}), {2: 8}),
        (snapshot(3, [200], NOWHERE, {(0, 0): 9, (2, 0): 0}), {2: 1}),  # at home it might wait for the queue
        (snapshot([QUIET, FULL, QUIET], [200] * 8, NOWHERE), {0: 4, 2: 4}),
        (snapshot([QUIET, verifier(room=300), QUIET], [200] * 9, NOWHERE), {0: 4, 1: 1, 2: 4}),
        (snapshot([QUIET, LEAVING, QUIET], [200] * 8, NOWHERE), {0: 4, 2: 4}),
        (snapshot(3, [200] * 8, NOWHERE, admitted=False), {0: 8}),
        (snapshot(3, [200], barred=[(0, 0), (1, 0)], lend=False), {2: 1}),
    ],
)
def test_a_session_stays_where_it_is_cached_or_goes_where_it_would_be_soonest(pool, rows):
    assert moved(pool) == rows


@pytest.mark.parametrize(
    ("lacks", "waited_s", "moves"), [(0, 0.2, True), (0, 1.3, False), (40, 1.0, True), (200, 0.0, False)]
)
def test_a_copy_that_is_nearly_whole_draws_a_session_from_a_leaving_verifier_if_its_wait_fits(lacks, waited_s, moves):
    pool = snapshot([BUSY, LEAVING, QUIET], [300], 1, {(2, 0): lacks}, waited_s=waited_s + 0.05)
    assert moved(pool) == ({2: 1} if moves else {})


@pytest.mark.parametrize(
    ("helper", "host", "rows"),
    [(QUIET, 0, {1: 8}), (BUSY, 0, {}), (SLOW, 0, {}), (QUIET, 1, {0: 12}), (BUSY, 1, {0: 37})],
)
def test_whole_copies_go_half_way_to_evening_out_the_turns(helper, host, rows):
    warm = {(row, n): 0 for row in (0, 1) for n in range(40)}
    assert moved(snapshot([QUIET, helper], [20] * 40, host, warm)) == rows


@pytest.mark.parametrize(
    ("others", "count", "host", "rows"),
    [
        ([0, 0], 200, 0, {}),
        ([0, 0], 200, 1, {0: 121}),
        ([200, 200], 400, 0, {1: 50, 2: 50}),
        ([400, 400], 400, 0, {}),
        ([0, 200], 300, 2, {0: 125}),
    ],
)
def test_with_no_caches_only_a_full_verifier_gives_sessions_away(others, count, host, rows):
    verifiers, warm = [QUIET, *(verifier(sessions=n) for n in others)], {...: 0}
    assert moved(snapshot(verifiers, [20] * count, host, warm, caches=False)) == rows


@pytest.mark.parametrize(("left_s", "rows"), [(3.0, {1: 2}), (1.0, {})])
def test_an_heir_sheds_the_cached_sessions_that_it_has_no_turns_for_while_they_can_wait(left_s, rows):
    assert moved(snapshot([QUIET, BUSY], [100] * 6, most_sessions=4, left_s=left_s)) == rows


def test_a_long_queue_gives_away_no_text_whose_prefill_has_begun():
    lacks, queued = {(1, 0): 300, (1, 1): 300, (1, 2): 300, (1, 3): 60}, {(1, n): Rank.URGENT for n in range(4)}
    assert make_plan(snapshot(2, [300] * 4, 1, lacks, queued, left_s=[2, 2.1, 2.2, 2.3])).moves == [(2, 0, False)]


@pytest.mark.parametrize(
    ("pool", "columns"),
    [
        (snapshot(32, [200] * 50), []),  # a wide pool needs none
        (snapshot(3, [200] * 9), []),
        (snapshot(3, [200] * 11, to_come=[10] * 9 + [900, 800], reserve=False), [9, 10]),  # the longest to live
        (snapshot(3, [200] * 11, to_come=[10] * 9 + [900, 800]), [9, 9, 10, 10]),
        (snapshot(32, [200, 3000], reserve=False), [1]),
        (snapshot(32, [200, 3000]), [1, 1]),  # the standby that has the first copy may be lost too
        (snapshot(32, [200, 3000], suspect=[False, True]), []),
        (snapshot([BUSY, *[QUIET] * 31], [200, 900], host=5), [1]),
        (snapshot([QUIET, *[verifier(free=0)] * 2], [200] * 20), []),
    ],
)
def test_text_is_copied_only_as_far_as_a_loss_needs(pool, columns):
    assert sorted(column for _, column in make_plan(pool).orders) == columns


@pytest.mark.parametrize(("barred", "ready"), [([], False), ([(1, 0)], True)])
def test_a_planned_move_waits_only_for_the_texts_that_the_successor_may_have(barred, ready):
    assert make_plan(snapshot(3, [3000], barred=barred, successor="s1")).move.fits == ready


def test_no_copy_goes_to_a_verifier_that_must_not_have_the_text():
    assert make_plan(snapshot(3, [3000], barred=[(1, 0)])).orders == {(2, 0): Rank.NEEDED}


def test_a_text_of_another_engine_is_copied_against_its_hosts_loss_even_without_lending():
    pool = snapshot(3, [3000], 1, {(1, 0): 0}, barred=[(0, 0)], lend=False)
    assert make_plan(pool).orders == {(2, 0): Rank.NEEDED}


def test_an_idle_standby_copies_what_nothing_needs():
    assert make_plan(snapshot(3, [200], idle=[False, False, True])).orders == {(2, 0): Rank.SPARE}


def test_a_quick_standby_tops_a_copy_up_only_once_that_is_worth_an_order():
    verifiers = [verifier(Speed(0.01, 0.11, turns_s=25_000, tokens_s=100_000)) for _ in range(3)]
    lacks = {(2, column): 100 if column < 20 else 10 for column in range(500)}
    plan = make_plan(snapshot(verifiers, [200] * 500, lacks=lacks, idle=[False, False, True], reserve=False))
    assert plan.orders and all(column < 20 for _, column in plan.orders)
    plan = make_plan(snapshot(verifiers, [200] * 500, lacks=lacks, idle=[False, False, True]))
    assert max(column for row, column in plan.orders if row == 2) < 20  # with a reserve, the other standby copies too


@pytest.mark.parametrize(
    ("strained", "length", "hosted", "holds"),
    [(True, 100, 0, True), (False, 100, 0, False), (True, 400, 0, False), (True, 100, 1, False)],
)
def test_a_strained_primarys_plan_holds_while_a_seconds_tokens_fit_its_only_loss(strained, length, hosted, holds):
    verifiers = [verifier(Speed(0.01, 0.11, turns_s=25_000, tokens_s=100_000)) for _ in range(3)]
    host = [hosted] + [0] * 499
    pool = snapshot(verifiers, [length] * 500, host, lend=False, tokens_s=60.0, most_sessions=900, strained=strained)
    plan = make_plan(pool)
    assert not plan.failover.pressing and plan.holds(500) == holds


@pytest.mark.parametrize(
    ("count", "tokens_s", "hurried", "outgrown"), [(20, 200, False, False), (25, 5, True, False), (25, 200, True, True)]
)
def test_as_a_failover_nears_its_limit_copies_go_first_and_replies_may_not_outrun_them(
    count, tokens_s, hurried, outgrown
):
    plan = make_plan(snapshot(3, [200] * count, tokens_s=tokens_s, reserve=False))
    assert (plan.hurried.any(), plan.outgrown) == (hurried, outgrown)


@pytest.mark.parametrize(("count", "hurried", "outgrown"), [(10, False, False), (20, True, False), (25, True, True)])
def test_with_a_reserve_copies_go_first_sooner(count, hurried, outgrown):
    plan = make_plan(snapshot(3, [200] * count, tokens_s=200))
    assert (plan.hurried.any(), plan.outgrown) == (hurried, outgrown)


@pytest.mark.parametrize(("left_s", "least", "most"), [(14, 0, 0), (10, 15, 25), (0, 40, 40)])
def test_a_drain_moves_its_text_at_a_pace_that_falls_to_nothing(left_s, least, most):
    pool = snapshot([BUSY, verifier(leaving_s=left_s), *[BUSY] * 10], [50] * 40, 1)
    assert least <= list(make_plan(pool).orders.values()).count(Rank.NEW) <= most


def test_a_drain_leaves_alone_the_replies_that_will_end_in_time():
    assert not make_plan(snapshot([BUSY, verifier(leaving_s=5), *[BUSY] * 9], [50] * 9, 1, to_come=20)).orders


@pytest.mark.parametrize(
    ("helper", "held", "invited"),
    [(QUIET, 100, True), (QUIET, 2000, False), (FULL, 100, False), (SLOW, 100, False), (LEAVING, 100, False)],
)
def test_new_sessions_start_only_on_a_helper_whose_loss_would_fit(helper, held, invited):
    assert make_plan(snapshot([BUSY, helper, BUSY], [held], 1)).invited[1] == invited


@pytest.mark.parametrize(
    ("lacks", "roomy", "lend", "slow"),
    [
        ([100, 300], [True, True], False, [False, False]),
        ([100, 4500], [True, True], False, [False, True]),
        ([100, 300], [False, True], False, [True, False]),
        ([2200, 4500], [False, True], False, [False, True]),  # room is of no use to one that could not prefill in time
        ([100, 4500], [True, True], True, [False, True]),
        ([9000, 14000], [True, True], True, [False, False]),
    ],
)
def test_which_standby_lets_the_other_take_over(lacks, roomy, lend, slow):
    verifiers = [verifier(peak=20_000), *(verifier(room=30_000 * each) for each in roomy)]
    pool = snapshot(verifiers, [20_000], lacks={(1, 0): lacks[0], (2, 0): lacks[1]}, lend=lend)
    assert make_plan(pool).slow[1:].tolist() == slow


@pytest.mark.parametrize(
    ("peaks", "keys", "most"),
    [
        ([0, 0, 0], {}, 60_000),
        ([20_000] * 3, {}, 30_368),  # each text needs room for its copy, but for what may be cold
        ([0, 50_000, 50_000], {}, 5760),  # and that much is always allowed
        ([0, 0], {"reserve": False}, inf),
    ],
)
def test_a_pool_keeps_room_for_the_copies_that_its_replies_will_need(peaks, keys, most):
    pool = snapshot([verifier(peak=peak, room=50_000 - peak) for peak in peaks], [], **keys)
    assert make_plan(pool).most_peak == pytest.approx(most)


@pytest.mark.parametrize(("count", "sessions"), [(1, inf), (10, 163), (25, 64.5)])
def test_the_nearer_a_failover_is_to_its_limit_the_fewer_sessions_its_heirs_may_have(count, sessions):
    assert make_plan(snapshot(3, [200] * count)).most_sessions[1] == sessions


def test_a_plan_changes_nothing_in_its_snapshot():
    pool = snapshot([QUIET, LEAVING, QUIET, BUSY], [2500] * 9, [NOWHERE, 0, 1] * 3, idle=[False, False, True, False])
    before, plan = deepcopy(vars(pool)), make_plan(pool)
    assert plan.moves
    np.testing.assert_equal(vars(pool), before)


@pytest.mark.parametrize(("helpers", "tokens"), [(5, 160), (3, 80)])
def test_the_copies_allow_for_two_helpers_to_be_lost_at_once(helpers, tokens):
    pool = snapshot([BUSY, *[QUIET] * helpers], [tokens] * 20, host=[1, 2] * 10)
    plan = make_plan(pool)
    assert plan.orders or Risk(pool, pool.host > 0, ~np.isin(pool.rows, [1, 2]), plan.lost[1].most_s).fits


@pytest.mark.parametrize(("losses", "keeper", "fits"), [(2, 2, False), (2, 0, True), (1, 2, True)])
def test_with_room_for_two_losses_a_helper_may_be_lost_with_the_one_that_has_its_copies(losses, keeper, fits):
    """A copy at home will do, since the home's loss is a failover."""
    pool = snapshot(6, [2000] * 3, host=1, lacks={(keeper, column): 0 for column in range(3)}, losses=losses)
    risk = make_plan(pool).lost[1]
    assert risk.fits == fits and risk.heirs[keeper] == fits


@pytest.mark.parametrize(("left_s", "row"), [(1.0, 0), (4.0, 1)])
def test_a_lost_helpers_text_goes_to_a_crowded_cache_that_has_it_only_if_any_other_would_be_late(left_s, row):
    pool = snapshot([verifier(room=300), verifier()], [2000], host=-1, lacks={(0, 0): 11}, left_s=left_s)
    assert [move.row for move in make_plan(pool).moves] == [row]


@pytest.mark.parametrize(("host", "worth"), [(0, True), (1, False)])
def test_a_guests_copy_must_save_more_than_that_of_a_text_at_home(host, worth):
    plan = make_plan(snapshot(3, [100] * 8, host=host, to_come=40, losses=1))
    assert (plan.lost[1] if host else plan.failover).worth.all() == worth
