"""Requests that the verifier takes a while to look over."""

import pytest
from simulated import Probe, flowing, running, target

from draftcell.lab.sim.verifier import Accelerator
from draftcell.models.base import UNVETTED
from draftcell.protocol import phone as wire
from draftcell.protocol.limits import TOO_OFTEN

SLOW = wire.Request("slow", 1, 5)


@pytest.fixture
def held(monkeypatch):
    """The answers that the verifier still owes, for requests whose prompt is "slow"."""
    owed = []

    def vet(verifier, request, done, context_tokens=0):
        return owed.append(done) if request.prompt == "slow" else done("", 0.0)

    monkeypatch.setattr(Accelerator, "vet", vet)
    return owed


def test_others_are_served_meanwhile_and_the_reply_then_follows(held):
    probe = Probe(sim := running(6))
    probe.send(wire.Ask(1, SLOW))
    assert len(flowing(sim)) == 6 and not probe.all(wire.Admit)
    held.pop()("", 0.01)
    probe.finish()
    assert probe.tokens() == target(SLOW)


def test_a_phone_has_one_request_vetted_at_a_time_and_pays_for_one_that_it_gave_up(held):
    probe = Probe(sim := running(2))
    for ticket in (1, 2, 3):
        probe.send(wire.Ask(ticket, SLOW))
        sim.run_for(0.2)
    (done,) = held
    done("grammar is not supported", 0.5)
    refusal = probe.wait_for(wire.Refuse)
    assert (refusal.ticket, refusal.reason, len(held)) == (3, TOO_OFTEN, 1)
    assert not probe.all(wire.Error)


def test_an_objection_reaches_the_phone(held):
    probe = Probe(sim := running(2))
    probe.send(wire.Ask(1, SLOW))
    sim.run_until(lambda: held, 2, "the request to arrive")
    held.pop()("grammar is not supported", 0.0)
    assert probe.wait_for(wire.Error) == wire.Error(1, "bad_request", "grammar is not supported")


def test_a_request_that_the_verifier_could_not_look_at_may_be_made_again(held):
    probe = Probe(sim := running(2))
    probe.send(wire.Ask(1, SLOW))
    sim.run_until(lambda: held, 2, "the request to arrive")
    held.pop()(UNVETTED, 0.0)
    assert probe.wait_for(wire.Refuse).reason == UNVETTED
    assert not probe.all(wire.Error)
