"""A phone may repeat a resume at any time, as it does at each change of link."""

import random

import pytest
from simulated import LONG, Probe, events, fleet, flowing, running, target

from draftcell.engine.seating.connections import PhoneConnection
from draftcell.engine.seating.pending import HELD_S
from draftcell.lab.sim.machine import Hardware
from draftcell.protocol import phone as wire

SHORT = wire.Request(LONG.prompt, 1, 200)


class Obedient(Probe):
    """It resumes whenever it is told that it has no seat."""

    text = ()

    def received(self, data):
        super().received(data)
        if isinstance(message := self.heard[-1], wire.Ack):
            self.text = [*self.text[: message.position], *message.tokens]
        elif isinstance(message, wire.Wait):
            self.resume(SHORT, len(self.text))


@pytest.fixture(params=["today's phones", "phones of 0.4.0"])
def any_phones(request, monkeypatch):
    if "0.4.0" in request.param:  # they take a `Wait` for an ack
        monkeypatch.setattr(wire.to_client, "decode", wire.to_client._decode)


@pytest.mark.parametrize("batch_ms", [30, 500])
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


def test_a_running_reply_that_goes_back_to_an_older_link_is_not_refused():
    sim = fleet({"max_batch": 8, "fixed_ms": 30}, {"count": 1})
    sim.run_for(15)
    older = Probe(sim)
    sim.run_for(0.2)
    Probe(sim).ask(LONG)
    older.resume(LONG, 0)
    sim.run_for(1)
    assert not older.all(wire.Refuse)


def test_an_older_link_has_the_reply_back_once_it_has_repeated_its_resume():
    sim = running(1, fixed_ms=30, for_s=2)
    older = Obedient(sim)
    sim.run_for(0.2)
    (newer := Probe(sim)).ask(SHORT)
    older.resume(SHORT, 0)
    sim.run_until(lambda: older.text, 0.4, "tokens on the older link", step_s=0.01)
    older.finish()
    assert older.text == target(SHORT) and not older.all(wire.Refuse) + newer.all(wire.Refuse)


def test_two_live_apps_with_one_session_take_turns_and_both_get_the_reply_at_its_usual_pace():
    sim = running(1, fixed_ms=30, for_s=2)
    apps = Obedient(sim), Obedient(sim)
    apps[0].ask(SHORT)
    apps[1].resume(SHORT, 0)
    sim.run_for(7)
    for app in apps:
        assert app.text == target(SHORT) and not app.all(wire.Refuse) and len(app.all(wire.Wait)) < 30
        app.heard.clear()
    sim.run_for(1)
    assert not any(app.all(wire.Answer) for app in apps)


def test_a_phone_whose_seat_a_late_resume_takes_has_it_back_at_once(any_phones):
    sim = running({"count": 1, "reply_tokens": 3000}, for_s=3)
    session = sim.riders[0].phone.session
    (late := Probe(sim, name="0")).send(wire.Resume(session.ticket, session.id, 0))
    late.wait_for(wire.Wait, within_s=0.6)
    assert flowing(sim, 0.5) == {0} and not events(sim, "refuse")
    sim.conclude()


def test_a_link_that_answers_every_challenge_at_once_sets_off_no_storm(monkeypatch):
    sim = running(1, fixed_ms=30, for_s=2)
    older = Obedient(sim)
    sim.run_for(0.2)
    Probe(sim).ask(SHORT)
    monkeypatch.setattr(PhoneConnection, "ping", lambda *link: None)  # so it never proves itself
    older.resume(SHORT, 0)
    sim.run_for(2)
    assert 4 <= len(older.all(wire.Wait)) <= 9


@pytest.mark.parametrize("stalls", [False, True])
@pytest.mark.parametrize("every_s", [0.01, 0.15, 0.6])
def test_an_ask_that_is_repeated_on_any_link_is_never_refused_while_its_admission_is_late(every_s, stalls):
    sim, rng = running(1, hardware=Hardware(sync_s=0.2), for_s=3), random.Random(1)
    links = [Probe(sim) for _ in range(2)]
    sim.run_for(0.2)
    for step in range(int(4 / every_s)):  # the quickest overdraws its account
        if stalls and not step % int(1.3 / every_s):
            sim.world.after(0.25, sim.faults.pause(sim.primary()))
        (links[1 - step] if step < 2 else rng.choice(links)).send(wire.Ask(1, LONG))
        sim.run_for(every_s)
    assert any(link.tokens() for link in links) and not any(link.all(wire.Refuse) for link in links)


def apart():
    sim = running({"count": 2, "reply_tokens": 3000}, {"cell": 4, "count": 1}, servers=8, for_s=3)
    return sim, sim.faults.cut([(f"s{a}", f"s{b}") for a in range(8) for b in range(8) if (a < 4) != (b < 4)])


def test_a_rider_whose_old_cell_is_slow_to_answer_waits_and_is_not_refused(any_phones):
    sim, heal = apart()
    sim.move(0, 4)
    sim.run_for(1.5)
    heal()
    assert 0 in flowing(sim) and not events(sim, "refuse")
    assert sim.primary(4).node.cells[4].meter.refusals["other"]
    sim.conclude()


@pytest.mark.parametrize(("cut_s", "served"), [(3, True), (HELD_S + 2, False)])
def test_a_resume_is_tried_again_until_its_phone_would_have_repeated_it(cut_s, served):
    sim, heal = apart()
    Probe(sim).ask(LONG)
    (moved := Probe(sim, cell=4)).resume(LONG, 0, from_cell=0)
    sim.run_for(cut_s)
    told = len(moved.all(wire.Wait))
    sim.run_for(2)
    assert told > 0 and (len(moved.all(wire.Wait)) > told) == served
    heal()
    sim.run_for(5)
    assert bool(moved.tokens()) == served
