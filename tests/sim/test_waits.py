"""Crowds, faults and outages that once cost admitted phones their 2 s or their 5 s."""

from simulated import events, fleet

CHANNELS = [[0, 0.05], [1, 0.08], [10, 0.35], [50, 0.8], [100, 1.0]]


def test_a_heavy_tree_that_is_caught_by_a_crowd_costs_no_seat():
    fast = {"count": 60, "draft_tokens_s": [30, 60], "agreement": [0.7, 0.9], "reply_tokens": [400, 1000]}
    groups = [group | {"ranked": 3, "channel": CHANNELS} for group in (fast, {"count": 300, "join_s": [5, 7]})]
    uplink = {"capacity_mbit_s": 40, "bytes_per_draft_token": 4000}
    sim = fleet({"max_batch": 64, "fixed_ms": 100}, *groups, uplink=uplink)
    sim.run_for(18)
    sim.conclude()
    assert not events(sim, "refuse")


def test_a_poll_does_not_make_a_lender_forget_the_turns_that_wait_for_its_batch():
    sim = fleet({"max_batch": 16, "fixed_ms": 250}, 88, 88, 88, 6, servers=4, lend=True)
    sim.run_for(9)
    sim.faults.inject("kill")
    sim.run_for(6)
    sim.conclude()
