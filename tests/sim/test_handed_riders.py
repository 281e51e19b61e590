"""A planned move waits for neither the phones nor a prefill: the last primary hands its riders on as they are."""

import msgspec
import pytest
from msgspec.structs import replace
from sim.test_notices import App
from simulated import LONG, Probe, events, fleet, flowing, running, stored, target

from draftcell.cell.handover.riders import HandedRiders, resumes
from draftcell.client.phone import Phone
from draftcell.engine.seating.session_manager import SessionManager
from draftcell.protocol import phone as wire

SLOW = {"max_batch": 4, "fixed_ms": 300, "prefill_token_ms": 2.5, "cache_tokens": 24_000}


def drain(sim):
    old = sim.primary()
    old.node.drain()
    sim.run_until(lambda: sim.primary() is not old and sim.serving(), 12, "a handover")


def home_after_a_pause(sim, within_s):
    home, repair = sim.primary(), sim.faults.inject("pause")
    sim.run_for(6)
    repair()
    sim.run_for(1)
    sim.run_until(lambda: sim.primary() is home, within_s, "the return home")


@pytest.mark.parametrize("round_trip_ms", [0, 100], ids=["near", "with acks held"])
def test_a_reply_goes_on_from_its_start_though_its_phone_has_not_resumed(round_trip_ms):
    sim = running(station_round_trip_ms=round_trip_ms)
    probe = Probe(sim)
    probe.ask(LONG)
    drain(sim)
    sim.run_for(2)
    (again,) = [at for at, message in enumerate(probe.heard) if isinstance(message, wire.Admit)][1:]
    before = sum(len(ack.tokens) for ack in probe.heard[:again] if isinstance(ack, wire.Ack))
    del probe.heard[:again]  # as if the last primary's acks had been lost
    assert len(probe.tokens()) > before + 2
    assert probe.tokens() == target(LONG)[: len(probe.tokens())]


def test_a_phone_takes_the_answers_that_were_asked_for_it(monkeypatch):
    sim = running({"count": 2, "reply_tokens": 3000})
    monkeypatch.setattr(HandedRiders, "repeats", lambda riders, link, message, now: isinstance(message, wire.Resume))
    drain(sim)
    sim.run_for(0.5)
    assert len(flowing(sim, 1)) == 2


@pytest.mark.parametrize("asked", [replace(LONG, seed=5), LONG], ids=["another request", "the same"])
def test_an_app_that_restarts_as_its_cell_moves_is_sent_only_its_own_reply_under_its_ticket(asked):
    sim = running()
    links = {name: Probe(sim, machine) for name, machine in sim.machines.items()}
    links["s0"].ask(LONG)
    drain(sim)
    sim.run_for(0.3)
    app = links[sim.primary().name]
    app.resume(LONG, 0) if asked == LONG else app.ask(asked)
    sim.run_for(1)
    tokens = [token for ack in app.all(wire.Ack) if ack.ticket == 1 for token in ack.tokens]
    assert tokens and tokens == target(asked)[: len(tokens)]


@pytest.mark.parametrize("word", [wire.Leave(), wire.Ask(2, replace(LONG, seed=5))], ids=["it left", "it asked anew"])
def test_a_phone_that_has_spoken_for_itself_is_not_resumed(monkeypatch, word):
    sim = running()
    spares = {name: Probe(sim, machine) for name, machine in sim.machines.items()}
    spares["s0"].ask(LONG)
    with monkeypatch.context() as late:
        late.setattr(HandedRiders, "resume", lambda riders, now: None)
        drain(sim)
        (probe := spares[sim.primary().name]).send(word)
        sim.run_for(0.2)
    sim.run_for(2)
    assert {ack.ticket for ack in probe.all(wire.Ack)} == ({2} if isinstance(word, wire.Ask) else set())


def test_with_no_caches_a_full_cell_drains_into_its_pool_and_the_helpers_keep_their_sessions():
    riders = [{"cell": cell, "count": count, "reply_tokens": 3000} for cell, count in enumerate((36, 30, 30, 30))]
    sim = fleet({"max_batch": 4, "fixed_ms": 120}, *riders, servers=4, lend=True)
    sim.run_for(6)
    drain(sim)
    assert sim.primary().node.resources.checked() < 60
    sim.conclude()


def test_an_idle_home_holds_its_copies_back_so_that_a_tight_move_fits():
    riders = [{"cell": cell, "count": count, "reply_tokens": 600} for cell, count in enumerate((5, 4, 4))]
    sim = fleet(SLOW | {"fixed_ms": 350}, *riders, lend=False, station_round_trip_ms=110)
    sim.run_for(8)
    home_after_a_pause(sim, 15)
    sim.conclude()


def test_a_cell_goes_home_though_its_pool_makes_no_copies(monkeypatch):
    sim = fleet(SLOW | {"fixed_ms": 200}, {"count": 3, "prompt_bytes": 500, "reply_tokens": 600}, lend=True)
    sim.run_for(6)
    monkeypatch.setattr("draftcell.pool.copies.Copies._order", lambda *_: None)
    home_after_a_pause(sim, 20)
    sim.conclude()


def counted_s_after_a_late_copy(drain_after_s, monkeypatch):
    """None if the move caught an ack on its way. Those saved tokens end the rider's wait, so none of it is counted."""
    sim = running()
    probe = Probe(sim)
    probe.ask(LONG)
    sim.run_for(drain_after_s)
    with monkeypatch.context() as uncached:
        uncached.setattr("draftcell.engine.seating.starts.Starts._start", lambda *_: False)
        drain(sim)
        sim.run_for(0.6)
        for _ in range(2):
            probe.resume(LONG, 0)
        sim.run_for(0.1)
    if probe.tokens() != stored(sim, LONG):
        return None
    service, now = sim.primary().node.cells[0].service, sim.primary().node.cells[0].context.clock.time()
    service.session_manager.starts.advance(now)
    return service.scheduler.deadlines.counted_s(now)[service.scheduler.seats.by_phone["probe"].number]


def test_a_late_copy_of_an_older_resume_does_not_restart_a_handed_riders_wait(monkeypatch):
    runs = [counted_s_after_a_late_copy(1 + 0.013 * step, monkeypatch) for step in range(4)]
    counted_s = [each for each in runs if each is not None]
    assert len(counted_s) > 1 and min(counted_s) > 0.5


def test_a_riders_wait_is_handed_on_whole_though_it_has_just_repeated_its_resume():
    sim = running(fixed_ms=500)
    probe, cell = Probe(sim), sim.primary().node.cells[0]
    probe.ask(LONG)
    sim.run_until(probe.tokens, 2, "a token", step_s=0.01)
    sim.run_for(0.3)
    probe.resume(LONG, len(probe.tokens()))
    sim.run_for(0.1)
    assert resumes(cell.service.scheduler, cell.context.clock.time())["probe"].waited_ms > 350


OTHER = replace(LONG, prompt="Where is the lift?", max_tokens=20)


def asking(sim, request):
    app = App(sim)
    app.session = app.phone.ask(request, app)
    return app


def test_a_restarted_app_that_a_moving_cell_has_refused_is_not_handed_its_last_runs_reply(monkeypatch):
    sim, tick = running(2, for_s=2), SessionManager.tick
    first, old = asking(sim, LONG), sim.primary()
    sim.run_for(4)
    first.phone.vanish()
    with monkeypatch.context() as shut:
        shut.setattr(SessionManager, "tick", lambda *arguments: tick(*arguments[:4], True))
        sim.run_for(0.2)
        second = asking(sim, OTHER)
        sim.run_for(3)
        old.node.drain()
        sim.run_until(lambda: sim.primary() is not old and sim.serving(), 3, "a handover")
    sim.run_for(8)
    assert second.session.tokens == target(OTHER)


def test_a_whole_reply_that_is_being_sent_again_can_be_handed_on_after_a_month_of_uptime():
    sim, request = running(2, for_s=2), replace(LONG, max_tokens=3)
    probe = Probe(sim)
    probe.ask(request)
    probe.finish()
    probe.send(wire.Leave())
    sim.run_for(1)
    sim.faults.inject("kill")
    sim.run_for(15)
    sim.primary().folder.stick()
    Probe(sim).resume(request, 0)
    sim.run_for(0.1)
    owed = resumes(sim.primary().node.cells[0].service.scheduler, 30 * 86_400)["probe"]
    assert wire.from_phone.decode(msgspec.msgpack.encode(owed)) == owed


def test_a_handed_rider_that_resumes_on_a_new_link_is_not_challenged():
    sim = running()
    Probe(sim).ask(LONG)
    drain(sim)
    sim.run_for(0.3)
    (again := Probe(sim)).resume(LONG, 1)
    sim.run_for(0.2)
    assert again.all(wire.Admit) and not again.all(wire.Refuse | wire.Wait)


def test_a_rider_whose_move_only_the_successor_has_heard_of_is_not_resumed():
    sim = running(2, 2, servers=4)
    links = {name: Probe(sim, machine) for name, machine in sim.machines.items()}
    links["s0"].ask(LONG)
    old, there = sim.primary(), Probe(sim, cell=1)
    sim.run_for(1)
    old.node.cells[0]._departures.asked = lambda *_: None
    there.resume(LONG, len(links["s0"].tokens()), from_cell=0)
    sim.run_for(0.1)
    drain(sim)
    there.wait_for(wire.Admit)
    left = stored(sim, LONG)
    sim.run_for(2)
    assert stored(sim, LONG) == left


def test_the_next_primary_counts_the_move_itself_in_each_wait():
    sim = running({"count": 30, "reply_tokens": 3000}, max_batch=4, station_round_trip_ms=100)
    drain(sim)
    scheduler = sim.primary().node.cells[0].service.scheduler
    sim.run_until(lambda: scheduler.running == 30, 1, "the riders to be started", step_s=0.002)
    shown_at = {row["phone"]: row["t"] - sim.start_s for row in events(sim, "ack")}
    now = sim.primary().node.cells[0].context.clock.time()
    assert scheduler.controller.waits_s(now).max() > sim.now_s - min(shown_at.values()) - 0.25


def test_the_last_primary_keeps_room_for_the_texts_that_it_hands_on():
    sim = fleet(SLOW | {"fixed_ms": 40}, {"count": 2, "reply_tokens": 1000}, lend=True)
    sim.run_for(6)
    repair = sim.faults.inject("pause")
    sim.run_for(3)
    last = sim.primary().node
    repair()
    sim.run_until(lambda: last.cells[0].service is None, 20, "the return home", step_s=0.0002)
    assert last.resources.prefill.budget.least_limit > 2000  # below which a hub may not cut a worker's part
    sim.run_for(0.5)
    sim.conclude()


def test_a_phone_whose_admission_comes_after_the_handover_takes_no_ack_beyond_its_text(monkeypatch):
    """Its repeated ask is slow to arrive, and so is all that the last primary sent."""
    sim, answered, late, gaps = running(2, for_s=2), Phone.answered, [], []
    app = asking(sim, OTHER)
    app.reply()
    app.session = app.phone.ask(LONG, app)
    app.acked = lambda position, tokens: gaps.append(position - len(app.session.tokens))

    def delayed(phone, message, by_primary):
        if phone is app.phone and message.ticket == app.session.ticket:
            late.append(message)
        else:
            answered(phone, message, by_primary)

    with monkeypatch.context() as slow:
        slow.setattr(Phone, "answered", delayed)
        slow.setattr(HandedRiders, "repeats", lambda riders, link, message, now: isinstance(message, wire.Ask))
        sim.run_for(0.3)
        drain(sim)
        sim.run_for(0.6)
        assert app.session.id is None
        for message in late:
            answered(app.phone, message, False)
        sim.run_for(0.6)
    had = len(app.session.tokens)
    sim.run_for(4)
    assert len(tokens := app.session.tokens) > had and tokens == target(LONG)[: len(tokens)]
    assert max(gaps) <= 0
