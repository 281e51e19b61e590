"""A primary that wakes after a takeover may still send acks, but only for tokens that its successor has."""

import pytest
from simulated import LONG, Probe, running, stored

from draftcell.protocol.phone import Ack


@pytest.mark.parametrize("paused_while", ["saving", "verifying"])
def test_it_sends_what_was_saved_before_its_pause_and_nothing_that_it_makes_afterwards(paused_while):
    sim = running({"count": 1, "join_s": 900}, for_s=1)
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
    wake()
    sim.run_for(1)
    late = [token for ack in probe.all(Ack)[acks:] for token in ack.tokens]
    assert bool(late) == (paused_while == "saving")
    assert probe.tokens() == stored(sim, LONG)[:saved]
