"""Whatever moves a leaving verifier's text counts towards the one pace of its drain."""

import pytest
from sim import test_prefill as cached
from sim.test_pool import live, prefilled_s, wide
from simulated import events, fleet
from warm import shared


def test_text_that_fills_a_successors_batches_counts_towards_the_pace():
    sim = shared(wide)
    sessions, text_s, since_s = live(sim), cached.live_s(sim), sim.now_s
    sim.primary().node.drain()
    sim.run_for(3)
    assert prefilled_s(sim, since_s, sessions) < 0.47 * text_s


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="draining-cell-refuses-riders.md")
def test_a_cell_takes_new_riders_while_its_drain_waits():
    riders = {"count": 20, "reply_tokens": [100, 300], "think_s": 1}
    sim = fleet({"max_batch": 4, "fixed_ms": 100}, riders, station_round_trip_ms=300)
    sim.run_for(12)
    sim.faults.inject("drain")
    sim.run_for(15)
    assert not events(sim, "refuse", 12) + events(sim, "wait", 12)
