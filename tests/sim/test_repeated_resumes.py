"""A phone may repeat a resume at any time, as it does at each change of link."""

import pytest
from simulated import LONG, Probe, fleet

from draftcell.protocol import phone as wire

KNOWN = pytest.mark.xfail(strict=True, reason="journal/bugs/repeated-resume-loses-its-turn.md")


@pytest.mark.parametrize("batch_ms", [30, pytest.param(500, marks=KNOWN)])
def test_a_phone_that_repeats_its_resume_still_gets_tokens(batch_ms):
    def held():
        return max((ack.position + len(ack.tokens) for ack in probe.all(wire.Ack)), default=0)

    sim = fleet({"max_batch": 8, "fixed_ms": batch_ms}, {"count": 1})
    sim.run_for(15)
    probe = Probe(sim)
    probe.ask(LONG)
    for _ in range(20):
        probe.resume(LONG, held())
        sim.run_for(0.3)
    assert held() >= 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/running-reply-is-refused.md")
def test_a_running_reply_that_goes_back_to_an_older_link_is_not_refused():
    sim = fleet({"max_batch": 8, "fixed_ms": 30}, {"count": 1})
    sim.run_for(15)
    older = Probe(sim)
    sim.run_for(0.2)
    Probe(sim).ask(LONG)
    older.resume(LONG, 0)
    sim.run_for(1)
    assert not older.all(wire.Refuse)
