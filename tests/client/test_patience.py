"""A client gives up only when the cell has failed it."""

import msgspec
import pytest
from client.scripted import SERVERS, World
from simulated import Probe, events, scenario, target

from draftcell.client import RefusedError, Request, UnavailableError
from draftcell.client.api import Reply
from draftcell.client.phone import NoDrafter, Phone
from draftcell.lab.scenario.spec import draw_phones
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.radio import Handset
from draftcell.lab.sim.trial import Trial
from draftcell.protocol import phone as wire
from draftcell.settings import ControlSettings, cell_urls

PATIENCE_S = 15
SERVING = {"type": "Status", "epoch": 1, "serving": True, "servers": SERVERS[:1], "padding": 0}
ADMIT = {"type": "Admit", "ticket": 1, "session": "00" * 12}
LONG_PROMPT = Request("When is the last train? " * 420, 1, 20)  # 2,520 tokens, which take 25 s


def ack(position, tokens):
    return {"type": "Ack", "ticket": 1, "position": position, "tokens": tokens, "finish": 0, "stamp": 0, "order": {}}


def asked(prompt="Hi"):
    world = World()
    reply = Reply(world.clock, world.phone, None, Request(prompt, 1, 100), PATIENCE_S, 1.0)
    world.receive(SERVERS[0], SERVING)
    return world, reply


def gives_up_after_s(world, reply):
    since = world.clock.now
    while world.phone.session is not None and world.clock.now < since + 1000:
        world.wait(100)
    assert isinstance(reply._error, UnavailableError)
    return world.clock.now - since


def test_its_own_suspension_does_not_count():
    world, reply = asked()
    world.receive(SERVERS[0], ADMIT)
    world.wait(5000)
    world.clock.now += 60
    assert gives_up_after_s(world, reply) == pytest.approx(PATIENCE_S - 5, abs=1)


def test_new_orders_are_not_progress():
    world, reply = asked()
    world.receive(SERVERS[0], ADMIT)
    for _ in range(10):
        world.wait(1000)
        world.receive(SERVERS[0], ack(0, []))
    assert gives_up_after_s(world, reply) == pytest.approx(PATIENCE_S - 10, abs=1)


def test_a_prefill_is_waited_for_while_it_advances():
    world, reply = asked()
    for _ in range(40):
        world.wait(1000)
        world.receive(SERVERS[0], ack(0, []))
    world.check_sent([{"type": "Ask"}])
    assert gives_up_after_s(world, reply) == pytest.approx(PATIENCE_S, abs=1)


def test_a_refusal_whose_time_comes_after_its_patience_is_raised_at_once_with_that_time():
    world = World()
    reply = Reply(world.clock, world.phone, None, Request("Hi", 1, 100), PATIENCE_S, 1000)
    world.receive(SERVERS[0], SERVING)
    for wait_ms in 0, 9000:
        world.wait(wait_ms)
        assert reply._error is None
        world.check_sent([{"type": "Ask"}])
        world.receive(SERVERS[0], {"type": "Refuse", "ticket": 1, "retry_ms": 8750, "reason": "the cell is full"})
    assert isinstance(reply._error, RefusedError) and reply._error.retry_s == 8.75


def test_the_time_that_a_long_ask_may_take_to_go_up_does_not_count():
    world, reply = asked("x" * 10_000)
    assert gives_up_after_s(world, reply) == pytest.approx(10_000 / 250 + PATIENCE_S, abs=1)


def slow_to_prefill(**keys):
    plan = scenario({"cell": 0, "count": 1, "join_s": 900}, **keys)
    verifier = msgspec.structs.replace(plan.verifier, prefill_token_ms=10.0, cache_tokens=50_000)
    sim = Trial(msgspec.structs.replace(plan, verifier=verifier), ControlSettings(), Hardware(), seed=1)
    sim.run_for(6)
    return sim


def reply_in(sim, name, request):
    spec = msgspec.structs.replace(draw_phones(sim.scenario)[0], phone=name, channel=1.0)
    phone = Phone(sim.world, Handset(spec, sim.stations[0]), NoDrafter(), cell_urls(sim.fleet, 0), 0, name)
    return Reply(sim.world, phone, None, request, PATIENCE_S, 1000)


def whole(sim, reply):
    sim.run_until(lambda: reply.finish or reply._error, 200, "the reply to end")
    assert reply._error is None
    return reply.tokens


@pytest.mark.parametrize("keys", [{}, {"servers": 5, "lend": True}], ids=str)
def test_prompts_that_take_25_s_to_prefill_are_answered(keys):
    sim, other = slow_to_prefill(**keys), msgspec.structs.replace(LONG_PROMPT, seed=2)
    first, second = reply_in(sim, "ada", LONG_PROMPT), reply_in(sim, "bo", other)
    assert [whole(sim, first), whole(sim, second)] == [target(LONG_PROMPT), target(other)]


def test_a_failover_in_a_long_prefill_only_costs_time():
    sim = slow_to_prefill()
    reply = reply_in(sim, "ada", LONG_PROMPT)
    sim.run_for(12)
    sim.primary().kill()
    assert whole(sim, reply) == target(LONG_PROMPT)


def test_asking_again_on_any_link_does_not_restart_a_prefill():
    sim = slow_to_prefill()
    for _ in range(4):
        probe = Probe(sim)
        for _ in range(2):
            probe.send(wire.Ask(1, LONG_PROMPT))
            sim.run_for(2.5)
        probe.link.close()
        sim.run_for(0.5)
    probe = Probe(sim)
    probe.send(wire.Ask(1, LONG_PROMPT))
    probe.wait_for(wire.Admit, within_s=60)
    probe.finish()
    jobs = [job for row in events(sim, "batch") if row["server"] == 0 for job in row["jobs"]]
    name = wire.session_id("probe", LONG_PROMPT).hex()
    assert sum(prefilled for session, prefilled, *_ in jobs if session == name) == len(LONG_PROMPT.prompt) / 4
