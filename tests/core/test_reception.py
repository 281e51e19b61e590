from itertools import pairwise

from simulated import LONG, Probe, running, target

from draftcell.engine import acks
from draftcell.engine.seating import account
from draftcell.protocol import phone as wire
from draftcell.settings import ControlSettings


def test_a_rider_who_comes_back_gets_all_that_the_other_cell_saved():
    sim = running(2, 2)
    away = Probe(sim)
    away.ask(LONG)
    sim.run_for(1)
    away.send(wire.Leave())
    there = Probe(sim, cell=1)
    there.resume(LONG, 0, from_cell=0)
    sim.run_for(4)
    there.send(wire.Leave())
    back = Probe(sim)
    back.resume(LONG, 1, from_cell=1)
    first = back.wait_for(wire.Ack)
    assert len(there.tokens()) > 2 * len(away.tokens())
    assert first.tokens[: len(there.tokens()) - 1] == there.tokens()[1:]


def test_a_phone_that_keeps_resuming_keeps_its_place():
    sim = running({"count": 120, "reply_tokens": 3000})
    probe = Probe(sim)
    probe.ask(LONG)
    for _ in range(12):
        sim.run_for(0.5)
        probe.resume(LONG, len(probe.tokens()))
    assert len(probe.tokens()) >= 4


def test_a_refused_phone_that_retries_at_once_is_answered_a_few_times_a_second():
    sim = running({"count": 1, "reply_tokens": 3000}, max_batch=1, fixed_ms=700)
    probe = Probe(sim)
    for _ in range(100):
        probe.send(wire.Ask(1, LONG))
        sim.run_for(0.02)
    assert 2 <= len(probe.all(wire.Refuse)) <= 2 / account.REFUSE_EVERY_S + 1


def test_acks_without_an_order_are_gathered_and_none_is_left_behind():
    sim = running(1, fixed_ms=5, control=ControlSettings(policy="verifier-only"))
    request = wire.Request("Hello", seed=3, max_tokens=200)
    probe = Probe(sim)
    probe.ask(request)
    probe.finish()
    shown = [ack for ack in probe.all(wire.Ack) if ack.tokens]
    assert probe.tokens() == target(request)
    assert len(shown[0].tokens) == 1
    assert len(shown) < len(probe.tokens()) / 5
    assert max((b.stamp - a.stamp) % wire.STAMP_MS for a, b in pairwise(shown)) <= 1000 * acks.GATHER_S + 10
