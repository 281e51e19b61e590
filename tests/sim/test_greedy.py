"""One phone that keeps within every limit, and does its worst, slows only itself."""

from functools import partial

import pytest
from msgspec.structs import replace
from simulated import Probe, epochs, longest_gap_s, scenario, tokens_s
from warm import shared

from draftcell.lab.phones.greedy import GreedyPhone
from draftcell.lab.scenario.spec import draw_phones
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.trial import Trial
from draftcell.models.standin.words import Words
from draftcell.protocol import phone as wire
from draftcell.settings import ControlSettings

RIDERS = 20
NAMED = {"one": "a" * 125_000, "two": "b" * 125_000}


def busy_cell():
    plan = scenario({"count": RIDERS, "reply_tokens": 3000}, max_batch=16, fixed_ms=30)
    plan = replace(plan, verifier=replace(plan.verifier, prefill_token_ms=0.1))
    sim = Trial(plan, ControlSettings(), Hardware(), seed=1)
    sim.run_for(4)
    return sim


def greedy(sim, habit):
    spec = replace(draw_phones(sim.scenario)[0], phone="greedy", channel=1.0, round_trip_ms=10)
    url = sim.fleet.phone_url(sim.fleet.server(sim.primary().name))
    return GreedyPhone(sim.world, partial(sim.stations[0].dial, spec), url, 0, "greedy", habit)


def sent_bytes(sim, kind):
    sizes = []
    sim.watch.listeners.append(lambda _, sent: isinstance(sent, kind) and sizes.append(len(wire.encode(sent))))
    return sizes


@pytest.mark.parametrize("habit", ["blocks", "prompts", "switches"])
def test_its_prefill_takes_a_small_part_of_the_verifier(habit):
    sim, riders = shared(busy_cell), range(RIDERS)
    before, since_s, phone = tokens_s(sim, riders), sim.now_s, greedy(sim, habit)
    sim.run_for(10)
    assert tokens_s(sim, riders, for_s=15) > 0.8 * before  # it has a tenth for prefill, and a rider's turns
    assert longest_gap_s(sim, since_s) < 1.2 and epochs(sim) == 1
    assert phone.admissions > 2


def test_others_keep_their_usual_turns_while_a_reply_that_it_went_back_to_is_prefilled():
    sim = shared(busy_cell)
    phone = greedy(sim, "switches")
    sim.run_until(lambda: phone.admissions == 2, 40, "both sessions")
    slowest = min(tokens_s(sim, range(RIDERS), for_s=1) for _ in range(20))
    assert slowest > 3 * RIDERS and phone.admissions > 2


def test_its_quotes_take_a_small_part_of_the_server(monkeypatch):
    sim, decoded = busy_cell(), []
    probe = Probe(sim, name="greedy")
    probe.ask(wire.Request("?", 0, 8192))
    while len(probe.tokens()) < 1000:
        probe.send(wire.Alive())
        sim.run_for(1)
    probe.link.close()
    monkeypatch.setattr(Words, "piece", lambda words, token: decoded.append(token) or b"word")
    greedy(sim, "quotes")
    sim.run_for(5)
    assert 8000 < len(decoded) < 250_000  # which is half a second


def test_it_cannot_have_the_named_prefixes_sent_again_and_again():
    sim = shared(busy_cell)
    sim.reload(replace(sim.fleet, prefixes=NAMED))
    sim.run_for(2)
    offers = sent_bytes(sim, wire.Prefixes)
    phone = greedy(sim, "hellos")
    sim.run_for(20)
    assert 0 < sum(offers) < 20 * 1.2e6
    phone.stop()
    sim.run_for(1)
    Probe(sim, name="greedy").ask(wire.Request("?", 0, 1))


def test_changed_prefixes_reach_every_link_gradually_and_one_that_asks_at_once():
    sim = shared(busy_cell)
    probes = [Probe(sim, name=f"idle-{number}", prefixes=0) for number in range(200)]
    sim.run_for(3)
    offers = sent_bytes(sim, wire.Prefixes)
    sim.reload(replace(sim.fleet, prefixes=NAMED))
    probes[-1].send(wire.Ask(1, wire.Request("?", 0, 1)))
    sim.run_for(0.3)
    assert sum(offers) < 20e6 and probes[-1].all(wire.Prefixes)
    sim.run_for(5)
    assert [[offer.texts for offer in probe.all(wire.Prefixes)] for probe in probes] == [[NAMED]] * 200


def test_a_short_turn_follows_a_long_one_and_a_long_one_resumes_after_its_seat_is_gone():
    sim, long = busy_cell(), wire.Request("x" * 100_000, 0, 3000)
    probe = Probe(sim)
    probe.send(wire.Ask(1, long))
    probe.wait_for(wire.Admit, within_s=15)
    probe.send(wire.Leave())
    sim.run_for(1)
    probe.heard.clear()
    probe.ask(wire.Request("And on Sundays?", 0, 5))
    probe.resume(long, 0)
    sim.run_for(1)
    assert not probe.all(wire.Refuse | wire.Wait)
