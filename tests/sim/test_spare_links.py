"""A planned move earns no extra time, so every admitted phone must have its link to the successor by then."""

from simulated import fleet


def test_a_drain_among_weak_phones_that_keep_arriving_leaves_none_without_a_spare_link():
    riders = {"count": 80, "reply_tokens": 3000, "draft_tokens_s": 5}
    arriving = riders | {"count": 90, "join_s": [4, 26], "channel": [0.05, 0.1], "round_trip_ms": 300}
    sim = fleet({"max_batch": 16, "fixed_ms": 100}, riders, arriving, seed=4, uplink={"capacity_mbit_s": 4})
    sim.run_for(6)
    old = sim.primary()
    sim.faults.inject("drain")
    sim.run_until(lambda: sim.primary() is not old, 17, "the handover")
    sim.conclude()
