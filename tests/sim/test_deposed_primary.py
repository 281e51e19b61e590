"""A primary that wakes after a takeover may still send acks, but only for tokens that its successor has."""

import pytest
from simulated import LONG, Probe, running, stored

from draftcell.protocol.phone import Ack
from draftcell.settings import ControlSettings


def sent_on_waking(paused_while, order):
    """A process that wakes reads its links in an `order` that is drawn. This policy saves each token at once."""
    sim = running({"count": 1, "join_s": 900}, for_s=1, control=ControlSettings(policy="verifier-only"))
    old, probe = sim.primary(), Probe(sim)
    session = probe.ask(LONG)
    sim.run_for(1)

    def made():
        return len(old.node.copies[0].table.get(session).tokens)

    before = made()
    sim.run_until(lambda: made() > before, 1, "the next batch to end", step_s=0.0002)
    sim.run_for(0.03 * (paused_while == "verifying"))
    wake, saved = sim.faults.inject("pause", old), made()
    sim.run_until(lambda: sim.primary() is not old and sim.serving(), 3, "a takeover")
    sim.run_for(1)
    acks = len(probe.all(Ack))
    sim.world.rng.seed(order)
    wake()
    sim.run_for(1)
    late = [token for ack in probe.all(Ack)[acks:] for token in ack.tokens]
    withheld = paused_while == "saving" and not late
    assert probe.tokens() == stored(sim, LONG)[: saved - withheld]
    return late


@pytest.mark.parametrize("paused_while", ["saving", "verifying"])
def test_it_sends_what_was_saved_before_its_pause_and_nothing_that_it_makes_afterwards(paused_while):
    assert any(sent_on_waking(paused_while, order) for order in range(8)) == (paused_while == "saving")


@pytest.mark.parametrize("paused_at_s", [1 + step * 0.03 for step in range(8)])
def test_it_never_sends_the_tokens_that_it_had_gathered_and_not_saved(paused_at_s):
    sim = running({"count": 1, "join_s": 900}, for_s=1)
    old, probe = sim.primary(), Probe(sim)
    session = probe.ask(LONG)
    sim.run_for(paused_at_s)
    wake = sim.faults.inject("pause", old)
    sim.run_for(0.05)  # for a write that was on its way
    saved = min(len(sim.machines[name].node.copies[0].table.get(session).tokens) for name in ("s1", "s2"))
    sim.run_until(lambda: sim.primary() is not old and sim.serving(), 3, "a takeover")
    wake()
    sim.run_for(1)
    assert 0 < len(probe.tokens()) <= saved
    assert probe.tokens() == stored(sim, LONG)[: len(probe.tokens())]
