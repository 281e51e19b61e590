"""With caches, the text that a loss would leave cold stays within what the budget of a wait has time to prefill."""

import pytest
from sim.test_two_losses import ONE_TOO_MANY, ROOMS
from simulated import fleet

from draftcell.engine.seating import capacity


def test_replies_resume_among_busy_heirs():
    verifier = {"max_batch": 16, "fixed_ms": 120, "per_token_ms": 1.5, "jitter": 0.5, "prefill_token_ms": 0.855}
    riders = {"prompt_bytes": [100, 900], "prefix": "trips", "join_s": [0, 5]}
    groups = [riders | {"cell": cell, "count": count} for cell, count in enumerate((93, 112, 37))]
    sim = fleet(verifier | {"cache_tokens": 58_500}, *groups, lend=True, prefix_bytes={"trips": 1872})
    sim.run_for(15)
    sim.faults.inject("pause")
    sim.run_for(3)
    sim.conclude()


@pytest.mark.parametrize("lend", [True, False])
def test_replies_that_have_grown_since_admission_resume_in_time(lend):
    verifier = {"max_batch": 8, "fixed_ms": 200, "jitter": 0.3, "prefill_token_ms": 1.7, "cache_tokens": 80_000}
    groups = [{"cell": cell, "count": 50, "prompt_bytes": [100, 900] if cell else [30, 300]} for cell in range(3)]
    sim = fleet(verifier, *groups, lend=lend)
    sim.run_for(13)
    sim.faults.inject("kill")
    sim.run_for(2)
    sim.conclude()


def lose_a_primary_and_then_a_helper(sim, at_s):
    sim.run_for(at_s)
    sim.faults.inject("kill")
    sim.run_for(3)
    sim.faults.inject("pause", cell=3)
    sim.conclude()


@pytest.mark.parametrize("losses", ROOMS)
def test_turns_go_on_when_a_helper_is_lost_3_s_after_a_failover(losses):
    verifier = {"max_batch": 16, "fixed_ms": 20, "per_token_ms": 0.4, "prefill_token_ms": 0.4, "cache_tokens": 62_500}
    replies = [[0, 16], [50, 129], [90, 424], [100, 1000]]
    riders = {"prompt_bytes": [100, 900], "join_s": [0, 8], "reply_tokens": replies}
    groups = [riders | {"cell": cell, "count": count} for cell, count in enumerate((200, 37, 37, 75))]
    sim = fleet(verifier | {"jitter": 0.1}, *groups, lend=True, servers=4, seed=2, losses=losses)
    lose_a_primary_and_then_a_helper(sim, at_s=22)


def test_replies_resume_just_after_crowds_have_come_to_the_heirs():
    verifier = {"max_batch": 8, "fixed_ms": 200, "prefill_token_ms": 1.7, "cache_tokens": 80_000}
    crowds = [{"cell": cell, "count": 50, "join_s": [8, 8.5], "prompt_bytes": 8} for cell in (1, 2)]
    sim = fleet(verifier, {"count": 50, "prompt_bytes": [100, 300]}, *crowds, lend=True)
    sim.run_for(9.5)
    sim.faults.inject("kill")
    sim.conclude()


def lose_a_small_helper_just_after_a_failover(seed, losses):
    verifier = {"max_batch": 8, "fixed_ms": 20, "per_token_ms": 0.8, "prefill_token_ms": 0.8, "cache_tokens": 31_000}
    riders = {"prompt_bytes": [100, 900], "join_s": [0, 8]}
    groups = [riders | {"cell": cell, "count": count} for cell, count in enumerate((100, 19, 19, 37))]
    sim = fleet(verifier | {"jitter": 0.1}, *groups, lend=True, servers=4, seed=seed, losses=losses)
    lose_a_primary_and_then_a_helper(sim, at_s=20)


@pytest.mark.parametrize("seed", range(2, 8))
def test_turns_go_on_when_a_small_helper_is_lost_just_after_a_failover(seed):
    lose_a_small_helper_just_after_a_failover(seed, losses=2)


@ONE_TOO_MANY
def test_so_they_do_with_room_for_one_loss():
    for seed in range(2, 8):
        lose_a_small_helper_just_after_a_failover(seed, losses=1)


def test_a_slow_helper_is_given_no_session_whose_turn_its_loss_would_make_late():
    verifier = {"max_batch": 8, "fixed_ms": 300, "jitter": 0.3, "prefill_token_ms": 1, "cache_tokens": 40_000}
    readers = [{"cell": cell, "count": 3, "prompt_bytes": 2000, "reply_tokens": 2} for cell in (1, 2)]
    sim = fleet(verifier, {"count": 40, "prompt_bytes": [100, 300], "reply_tokens": [5, 30]}, *readers, lend=True)
    sim.run_for(11)
    sim.faults.inject("pause", sim.machines["s1"])
    sim.conclude()


def test_crowds_that_wait_for_admission_do_not_count_as_turns_and_keep_themselves_out():
    verifier = {"max_batch": 8, "fixed_ms": 200, "prefill_token_ms": 1.7, "cache_tokens": 80_000}
    riders = {"count": 50, "prompt_bytes": [100, 900], "reply_tokens": 600}
    sim = fleet(verifier, *(riders | {"cell": cell} for cell in range(3)), lend=True)
    sim.run_for(4)
    assert all(sim.primary(cell).node.resources.loop.running() >= 7 for cell in range(3))


def crowds(*rows):
    """Each row has a cell's count, when they join, and whether prompts and replies are long."""
    return [
        {"cell": cell, "count": count, "join_s": join_s, "prefix": "trips", "channel": [0.2, 1]}
        | {"prompt_bytes": [100, 900] if prompts else [30, 300], "reply_tokens": [100, 600] if replies else [20, 200]}
        for cell, (count, join_s, prompts, replies) in enumerate(rows)
    ]


def test_a_new_primary_passes_on_cached_sessions_that_it_has_no_turns_for():
    verifier = {"max_batch": 4, "fixed_ms": 300, "jitter": 0.3, "per_token_ms": 3.75, "prefill_token_ms": 1}
    groups = crowds((18, [0, 1], 0, 1), (9, [7, 9], 1, 1), (4, [7, 9], 0, 1), (4, [0, 5], 1, 0), (9, [7, 9], 1, 1))
    keys = {"lend": True, "servers": 5, "prefix_bytes": {"trips": 1200}, "seed": 5056}
    sim = fleet(verifier | {"cache_tokens": 6000}, *groups, **keys)
    sim.run_for(8.79)
    sim.faults.inject("pause")
    sim.conclude()


def test_heirs_share_the_cold_text_although_newcomers_wait_on_one():
    verifier = {"max_batch": 8, "fixed_ms": 150, "jitter": 0.1, "per_token_ms": 0.9375, "prefill_token_ms": 1.25}
    groups = crowds((28, [0, 5], 1, 1), (38, [0, 5], 1, 0), (62, [0, 5], 0, 1))
    sim = fleet(verifier | {"cache_tokens": 96_000}, *groups, lend=True, prefix_bytes={"trips": 1200}, seed=5060)
    sim.run_for(9.51)
    sim.faults.inject("hang_verifier")
    sim.conclude()


def test_a_busy_standby_has_turns_for_a_cell_whose_spare_server_is_far_away():
    riders = {"count": 50, "reply_tokens": 600}
    sim = fleet({"max_batch": 4, "fixed_ms": 100}, *(riders | {"cell": cell} for cell in range(4)), servers=5)
    sim.run_for(4)
    sim.faults.inject("kill")
    sim.conclude()


def test_replies_resume_when_a_crowd_has_just_come_to_the_only_warm_standby():
    verifier = {"max_batch": 4, "fixed_ms": 150, "jitter": 0.3, "per_token_ms": 1.875, "prefill_token_ms": 1.25}
    riders = {"prompt_bytes": [100, 900], "reply_tokens": [100, 600]}
    cells = {"count": 42, "join_s": [0, 1], "reply_tokens": [20, 200]}, {"count": 5}, {"count": 11, "join_s": [7, 9]}
    groups = [riders | keys | {"cell": cell} for cell, keys in enumerate(cells)]
    sim = fleet(verifier | {"cache_tokens": 56_000}, *groups, seed=7107)
    sim.run_for(8.59)
    sim.faults.inject("hang_verifier")
    sim.conclude()


def test_newcomers_that_wait_on_an_heir_do_not_starve_its_prefill():
    verifier = {"max_batch": 8, "fixed_ms": 300, "prefill_token_ms": 2.5, "cache_tokens": 48_000}
    groups = [
        {"cell": cell, "count": count, "prompt_bytes": [30, prompt], "round_trip_ms": [10, trip]}
        for cell, (count, prompt, trip) in enumerate([(24, 300, 150), (15, 300, 40), (12, 900, 150)])
    ]
    sim = fleet(verifier, *groups, seed=16)
    sim.run_for(12)
    sim.faults.inject("pause")
    sim.conclude()


def test_newcomers_seated_before_a_failover_get_no_turns_that_the_heir_lacks():
    verifier = {"max_batch": 8, "fixed_ms": 300, "prefill_token_ms": 1, "cache_tokens": 18_300}
    groups = [
        {"cell": cell, "count": 24, "prompt_bytes": [30, prompt], "round_trip_ms": [10, trip]}
        for cell, (prompt, trip) in enumerate([(300, 150), (300, 150), (900, 150), (300, 40)])
    ]
    sim = fleet(verifier, *groups, servers=4, lend=True, seed=147)
    sim.run_for(12)
    repair = sim.faults.inject("pause")
    sim.run_for(9)
    repair()
    heir = sim.primary().node.resources
    for _ in range(40):
        sim.run_for(0.5)
        assert heir.checked() - heir.starting() <= capacity.sessions(heir.cost, after_loss=True)
