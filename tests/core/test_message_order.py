"""Acks wait for a write, and refusals and errors do not. A link must still hear them in the order of events."""

from msgspec.structs import replace
from simulated import LONG, Probe, running

from draftcell.lab.sim.machine import Hardware
from draftcell.protocol import phone as wire


def said(probe):
    return [message for message in probe.heard if not isinstance(message, wire.Status)]


def test_nothing_follows_the_error_that_ends_a_reply():
    """A write takes longer than a batch, so an ack is always being held."""
    sim = running(1, fixed_ms=20, hardware=Hardware(sync_s=0.05))
    first, second = Probe(sim), Probe(sim)
    first.ask(LONG)
    sim.run_for(1)
    second.ask(replace(LONG, seed=8))
    sim.run_for(1)
    assert [type(message) for message in said(first)[-2:]] == [wire.Ack, wire.Error]
    assert said(first)[-1].code == "replaced"
