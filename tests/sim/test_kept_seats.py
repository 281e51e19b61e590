"""A phone that has been admitted keeps its place, and gains none by what it claims."""

from dataclasses import replace

import pytest
from simulated import LONG, Probe, events, fleet, running

from draftcell.client.links import CALL
from draftcell.engine.limits import Limit
from draftcell.protocol import phone as wire
from draftcell.protocol.limits import FLOOR_SHARE, PROMISED_WAIT_S, SEAT_KEPT_S

GIVEN_UP = wire.Request("A question that was given up", 1, 10)


def test_a_crowd_keeps_its_seats_while_the_radio_is_down():
    sim = running({"count": 12, "reply_tokens": 3000})
    repair = sim.faults.inject("drop_phones")
    sim.run_for(2 * SEAT_KEPT_S)
    assert len(sim.primary().node.cells[0].service.scheduler.seats) == 12
    repair()
    sim.conclude()


@pytest.mark.parametrize("finished", [False, True])
def test_a_late_ask_that_is_refused_takes_no_share(finished):
    sim = running({"count": 20, "join_s": [2, 3]}, max_batch=1, fixed_ms=100, for_s=1)
    old, live = Probe(sim), Probe(sim)
    live.ask(wire.Request(LONG.prompt, 1, 30) if finished else LONG)
    sim.run_for(3)
    if finished:
        live.finish()  # for all that the server knows, the last ack is still on its way
    else:
        live.link.close()
        sim.run_for(0.2)
    old.send(wire.Ask(1, GIVEN_UP))
    old.wait_for(wire.Refuse)
    sim.run_for(1)
    assert sim.stations[0].table.shares.get("probe", 0) >= FLOOR_SHARE


def test_a_reply_that_began_in_the_next_cell_does_not_wait_with_the_newcomers_on_its_return(monkeypatch):
    sim = fleet({"max_batch": 8, "fixed_ms": 40, "prefill_token_ms": 0.1}, 2, 2)
    sim.run_for(3)
    monkeypatch.setattr("draftcell.pool.risks.Risk.admitting", lambda risk, cold: replace(risk, newcomers=(10**9,)))
    first = Probe(sim)
    first.send(wire.Ask(1, LONG))
    sim.run_for(0.5)
    assert not first.all(wire.Admit)
    first.link.close()
    moved = Probe(sim, cell=1)
    moved.resume(LONG, 0, from_cell=0)
    sim.run_for(1)
    back = Probe(sim)
    back.resume(LONG, len(moved.tokens()), from_cell=1)
    sim.run_for(PROMISED_WAIT_S)
    assert moved.tokens() and back.tokens()


def test_a_phone_that_lies_about_its_wait_gets_no_more_turns():
    sim = running(
        {"count": 60, "reply_tokens": 3000, "agreement": 0.01}, max_batch=8, fixed_ms=100, lend=False, for_s=3
    )
    liar = Probe(sim)
    session, held, since_s = liar.ask(LONG), 0, sim.now_s
    while sim.now_s < since_s + 8:
        sim.run_for(0.02)
        if (tokens := len(liar.tokens())) > held:
            held = tokens
            liar.send(wire.Leave())
            liar.send(wire.Resume(1, session, held, waited_ms=5000))
    assert 0 < held < 1.5 * sum(len(row["tokens"]) for row in events(sim, "ack", since_s)) / 60


def test_a_silent_crowds_seats_do_not_keep_its_text_beyond_the_retention():
    sim = running({"count": 12, "reply_tokens": 3000}, retention_s=30)
    for rider in sim.riders.values():
        rider.phone.links.close()  # first, so that it cannot say goodbye
        rider.leave()
    sim.run_for(30 + SEAT_KEPT_S)
    assert sim.primary().node.stored(0) == []


def test_a_phone_that_gives_up_its_seat_after_each_token_gets_no_more_turns():
    sim = running({"count": 60, "reply_tokens": 3000, "agreement": 0.01}, max_batch=8, fixed_ms=100, for_s=3)
    leaver = Probe(sim)
    session, held, since_s = leaver.ask(LONG), 0, sim.now_s
    while sim.now_s < since_s + 30:
        sim.run_for(0.02)
        if (tokens := len(leaver.tokens())) > held:
            held = tokens
            leaver.send(wire.Leave())
            sim.run_for(0.42)
            leaver.send(wire.Resume(1, session, held, waited_ms=420))
    assert 0.5 * sum(len(row["tokens"]) for row in events(sim, "ack", since_s)) / 60 < held
    assert held < 1.1 * sum(len(row["tokens"]) for row in events(sim, "ack", since_s)) / 60


@pytest.mark.parametrize("limit", ["seats", "shares", "cache"])
@pytest.mark.parametrize("silent_s", [SEAT_KEPT_S - 3, SEAT_KEPT_S + 1, 3 * SEAT_KEPT_S])
def test_a_silent_crowd_yields_to_a_rider_in_mid_reply_once_its_usual_time_is_up(monkeypatch, limit, silent_s):
    sim = running({"count": 12, "reply_tokens": 3000}, 1)
    seats = sim.primary().node.cells[0].service.scheduler.seats
    Probe(sim, cell=1).ask(LONG)
    if limit == "seats":
        monkeypatch.setattr("draftcell.engine.seating.capacity.Capacity.for_resumes", lambda _: 12)
    elif limit == "cache":
        monkeypatch.setattr(
            "draftcell.engine.lending.guard.Guard.lacks", lambda *_, **__: None if len(seats) < 12 else Limit.CACHE
        )
    else:
        monkeypatch.setattr("draftcell.engine.seating.seats.MAX_ADMITTED", 12)
    for phone in range(12):
        sim.riders[phone].phone.links.send(CALL)  # or one that was resting would have been silent for longer
    sim.run_for(0.2)
    for phone in range(12):
        sim.riders[phone].phone.links.close()  # first, so that it cannot say goodbye
        sim.riders[phone].leave()
    sim.run_for(silent_s)
    mover = Probe(sim)
    mover.resume(LONG, 0, from_cell=1)
    sim.run_for(1)
    served = bool(mover.tokens()) and sim.stations[0].table.shares.get("probe", 0) >= FLOOR_SHARE
    assert served == (silent_s > SEAT_KEPT_S)
    assert len(seats.by_phone.keys() - {"probe"}) == 12 - served


@pytest.mark.parametrize("every_s", [0.2, 0.4, 0.5])
def test_a_phone_that_keeps_repeating_its_resume_gets_no_more_turns(every_s):
    sim = running({"count": 60, "reply_tokens": 3000, "agreement": 0.01}, max_batch=8, fixed_ms=100, for_s=3)
    repeater = Probe(sim)
    session, held, since_s = repeater.ask(LONG), 0, sim.now_s
    while sim.now_s < since_s + 30:
        sim.run_for(every_s)
        held = max((ack.position + len(ack.tokens) for ack in repeater.all(wire.Ack)), default=0)
        repeater.send(wire.Resume(1, session, held))
    assert 30 / 2 < held < 1.1 * sum(len(row["tokens"]) for row in events(sim, "ack", since_s)) / 60


def test_a_seat_that_is_kept_for_a_phone_that_has_gone_does_not_add_to_its_texts_retention():
    sim = running(1, retention_s=15, for_s=16)
    probe = Probe(sim)
    session = probe.ask(LONG)
    probe.link.close()
    sim.run_for(13)
    table = sim.primary().node.copies[0].table
    assert table.get(session)
    sim.run_for(5)
    assert not table.get(session)
