"""A server that takes a cell over has prompts to count, and a plug-in's tokenizer may be slow."""

import pytest
from sim import test_prefill as cached
from simulated import Probe, flowing, running, target

from draftcell.lab.sim.verifier import Accelerator
from draftcell.protocol import phone as wire

SLOW = wire.Request("slow to count", 2**40, 300)


@pytest.mark.parametrize("cache", [False, True])
def test_only_its_own_phone_waits_for_a_prompt_to_be_counted_at_a_takeover(monkeypatch, cache):
    uncounted = set()

    def at_hand(verifier, request):
        return request.prompt != SLOW.prompt or verifier not in uncounted

    def guarded(name, requests):
        def call(verifier, *arguments):
            assert all(at_hand(verifier, each) for each in requests(*arguments)), "the loop waits for the tokenizer"
            return original(verifier, *arguments)

        original = getattr(Accelerator, name)
        monkeypatch.setattr(Accelerator, name, call)

    monkeypatch.setattr(Accelerator, "at_hand", at_hand)
    guarded("parts", lambda session, request: [request])
    guarded("submit", lambda jobs, done: [job.request for job in jobs])
    sim = cached.running(6, for_s=8) if cache else running(6)
    uncounted.update(machine.verifier for machine in sim.members()[1:])
    (first := Probe(sim)).ask(SLOW)
    sim.run_for(0.5)
    sim.faults.inject("kill")
    sim.run_for(3)
    (again := Probe(sim)).resume(SLOW, held := len(first.tokens()))
    assert len(flowing(sim)) == 6 and not again.all(wire.Admit)
    uncounted.clear()
    again.wait_for(wire.Admit)
    sim.run_for(2)
    acks = [ack for ack in again.all(wire.Ack) if ack.tokens]
    assert acks and all(ack.tokens == target(SLOW)[ack.position :][: len(ack.tokens)] for ack in acks)
    assert acks[0].position == held


@pytest.fixture
def read(monkeypatch):
    """The prompts that each verifier was last asked to read ahead."""
    read = {}

    def read_ahead(verifier, requests):
        read[verifier] = {request.text for _, request in requests}

    monkeypatch.setattr(Accelerator, "read_ahead", read_ahead, raising=False)
    return read


def test_a_standby_keeps_no_count_for_replies_that_riders_have_left_since_they_would_crowd_out_the_rest(read):
    sim, left = running({"count": 1, "reply_tokens": 3000}), wire.Request("left behind", 1, 3000)
    (probe := Probe(sim)).ask(left)
    sim.run_for(0.5)
    probe.link.close()
    standby = sim.members()[1].verifier
    both = read[standby]
    assert len(both) == 2
    sim.run_for(15)
    assert read[standby] == both - {left.text}
    Probe(sim).resume(left, 0)
    sim.run_for(1)
    assert read[standby] == both


def test_a_standby_has_the_prompts_of_running_replies_read_before_it_takes_over(read):
    sim = running(6)
    Probe(sim).ask(SLOW)
    Probe(sim, name="brief").ask(wire.Request("soon over", 1, 1))
    sim.run_for(0.5)
    for standby in sim.members()[1:]:
        assert read[standby.verifier] & {SLOW.text, "soon over"} == {SLOW.text}
