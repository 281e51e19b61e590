"""Whatever moves a leaving verifier's text counts towards the one pace of its drain."""

from sim import test_prefill as cached
from sim.test_pool import live, prefilled_s, wide
from warm import shared


def test_text_that_fills_a_successors_batches_counts_towards_the_pace():
    sim = shared(wide)
    sessions, text_s, since_s = live(sim), cached.live_s(sim), sim.now_s
    sim.primary().node.drain()
    sim.run_for(3)
    assert prefilled_s(sim, since_s, sessions) < 0.47 * text_s
