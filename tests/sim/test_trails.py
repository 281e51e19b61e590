"""A copy that a move left behind is only a prefix. Engines waver, so a position that is made twice shows."""

from itertools import product
from math import inf

import pytest
from msgspec.structs import replace
from sim.test_erasures_spread import put
from sim.test_later_replies import stamped
from sim.test_moves_between_cells import EAST, SESSION, WEST, begin, fleet, held, leave, part, resume
from simulated import LONG, Probe

from draftcell.cell.departures import Departures
from draftcell.engine.seating.arrivals import Arrivals
from draftcell.engine.seating.migration import Migration
from draftcell.engine.seating.receipts import CLERK
from draftcell.engine.seating.session_manager import SessionManager
from draftcell.engine.seating.trail import Fate, fate
from draftcell.protocol import phone as wire
from draftcell.protocol.marks import ONLY_SAVED
from draftcell.protocol.peer import Departure, Fetch
from draftcell.sessions.erasures import owner


def visit(sim, cell, shown, from_cell):
    probe = resume(Probe(sim, cell=cell), shown, from_cell)
    sim.run_for(1)
    assert probe.tokens()
    return shown + leave(sim, probe)


def moved(sim):
    early = leave(sim, begin(sim))
    return early, visit(sim, 4, early, from_cell=0)


def never_taken(sim):
    """Cell 0 hands the reply to cell 4, and its answer is lost."""
    early = leave(sim, begin(sim))
    heal = sim.faults.cut(list(product(WEST, EAST)))
    unheard = resume(Probe(sim, cell=4), early, from_cell=0)
    sim.run_for(0.3)
    assert not leave(sim, unheard)
    heal()
    sim.run_for(3)
    assert sim.primary(0).node.copies[0].table.get(SESSION).left
    return early


@pytest.mark.parametrize("fault", [None, "kill", "power_cut"])
@pytest.mark.parametrize("by", ["ask", "resume"])
def test_the_first_cell_gives_the_whole_reply_to_a_phone_that_names_no_other(by, fault):
    sim = fleet()
    shown = visit(sim, 2, moved(sim)[1], from_cell=4)
    if fault:
        sim.faults.inject(fault)()
        sim.run_for(5)
    again = Probe(sim)
    again.ask(LONG) if by == "ask" else resume(again, [])
    sim.run_for(1)
    assert again.all(wire.Ack)[0].tokens[: len(shown)] == shown
    shown = leave(sim, again)
    assert visit(sim, 2, shown[:3], from_cell=0)[: len(shown)] == shown


@pytest.mark.parametrize("cell", [2, 4])
def test_a_phone_that_names_an_earlier_cell_gets_the_whole_reply(cell):
    sim = fleet()
    early, shown = moved(sim)
    assert visit(sim, cell, early, from_cell=0)[: len(shown)] == shown


def test_a_copy_that_was_handed_on_is_not_served_while_the_next_cell_is_silent():
    sim = fleet()
    early, _ = moved(sim)
    part(sim)
    back = resume(Probe(sim), early)
    assert "cell 4 has not answered" in back.wait_for(wire.Wait).reason
    assert not back.all(wire.Admit | wire.Error)


@pytest.mark.parametrize("cell", [0, 2, 4])
def test_a_reply_that_the_next_cell_never_took_goes_on_anywhere(cell):
    sim = fleet()
    visit(sim, cell, never_taken(sim), from_cell=0)


def expired_only_in_its_last_cell():
    sim = fleet(retention_s=15)
    early, shown = moved(sim)
    wake = sim.faults.inject_into("pause", [sim.machines[name] for name in WEST])
    sim.run_for(10)
    wake()
    sim.run_until(lambda: sim.primary(4).node.copies[4].table.get(SESSION) is None, 15, "the reply to expire")
    assert 0 < len(held(sim, 0)) < len(shown)
    return sim, early


@pytest.mark.parametrize(("cell", "from_cell"), [(0, None), (0, 4), (4, 0), (2, 0)])
def test_a_reply_that_has_expired_in_its_last_cell_is_not_resumed_from_an_earlier_one(cell, from_cell):
    sim, early = expired_only_in_its_last_cell()
    for tokens in ([], early):
        assert resume(Probe(sim, cell=cell), tokens, from_cell).wait_for(wire.Error).code == "unknown_session"


def test_asking_for_such_a_reply_starts_it_over_on_every_copy():
    sim, early = expired_only_in_its_last_cell()
    start = sim.faults.kill(next(each for each in sim.members(0) if each is not sim.primary()))
    sim.run_for(0.5)
    sim.watch.excuse(SESSION)  # cell 0 gives up text that it acknowledged
    (again := Probe(sim)).ask(LONG)
    sim.run_until(again.tokens, 1, "a first token", step_s=0.002)
    assert len(shown := leave(sim, again)) < len(early)
    start()
    sim.run_for(3)
    sim.faults.inject("power_cut")()
    sim.run_for(5)
    assert held(sim, 0)[: len(shown)] == shown and len(held(sim, 0)) < len(early)


@pytest.mark.parametrize("keyed", [False, True])
def test_a_late_erasure_takes_a_reply_that_an_ask_with_its_key_started_over(keyed):
    """An ask with no key has brought its prompt anew, so that reply stays."""
    request = replace(LONG, circle=wire.Circle(bytes(16), key=b"one")) if keyed else LONG
    sim, session = fleet(retention_s=15), wire.session_id("probe", request)
    (first := Probe(sim)).ask(request)
    sim.run_for(1)
    moving = resume(Probe(sim, cell=4), leave(sim, first), 0, session)
    sim.run_for(1)
    leave(sim, moving)
    erasure = stamped(sim)
    wake = sim.faults.inject_into("pause", [sim.machines[name] for name in WEST])
    sim.run_for(10)
    wake()
    sim.run_until(lambda: sim.primary(4).node.copies[4].table.get(session) is None, 15, "the reply to expire")
    sim.watch.excuse(session)
    (again := Probe(sim)).send(wire.Ask(1, replace(request, prompt=ONLY_SAVED) if keyed else request))
    sim.run_until(again.tokens, 1, "a first token")
    leave(sim, again)
    put(sim.store, erasure)
    sim.run_until(lambda: erasure in sim.primary(0).node.erasures, 10, "the erasure")
    assert (sim.primary(0).node.copies[0].table.get(session) is None) == keyed


def test_a_reply_is_kept_while_its_rider_waits_for_answers_that_are_lost(monkeypatch):
    sim = fleet(retention_s=15)
    early, waiting = leave(sim, begin(sim)), Probe(sim, cell=4)
    with monkeypatch.context() as lossy:
        lossy.setattr(sim.primary(4).node.cells[4].service.session_manager, "fetched", lambda *_: None)
        for _ in range(12):
            resume(waiting, early, from_cell=0)
            sim.run_for(2)
    assert not waiting.all(wire.Admit | wire.Error)
    assert resume(waiting, early, from_cell=0).wait_for(wire.Ack).position == len(early)


def test_a_cell_that_says_it_never_took_a_reply_does_not_take_it_from_a_late_answer(monkeypatch):
    sim, late = fleet(), []
    early, manager = leave(sim, begin(sim)), sim.primary(4).node.cells[4].service.session_manager
    with monkeypatch.context() as slow:
        slow.setattr(manager, "fetched", lambda answer, now: late.append(answer))
        given_up = resume(Probe(sim, cell=4), early, from_cell=0)
        sim.run_until(lambda: late, 1, "cell 0's answer", step_s=0.002)
        resume(Probe(sim), early).wait_for(wire.Ack)
    manager.fetched(late[0], sim.primary(4).node.cells[4].context.clock.time())
    assert not given_up.all(wire.Admit)
    assert sim.primary(4).node.copies[4].table.get(SESSION) is None


def test_a_second_fetch_on_one_link_replaces_the_first():
    sim = fleet()
    early, heal = leave(sim, begin(sim)), part(sim)
    waiting = resume(Probe(sim, cell=4), early, from_cell=0)
    sim.run_for(0.2)
    cell = sim.primary(4).node.cells[4]
    second = Migration(cell.connections["probe"][0], wire.Resume(1, SESSION, len(early), from_cell=0))
    cell.service.session_manager.migrations.fetch(second, cell.context.clock.time())
    assert cell.service.session_manager.migrations.overdue(inf) == [second]
    heal()
    resume(waiting, early, from_cell=0).wait_for(wire.Ack, within_s=5)


def test_a_text_that_a_third_cell_began_does_not_replace_the_reply_that_moved():
    sim = fleet()
    _, shown = moved(sim)
    (again := Probe(sim, cell=2)).ask(LONG)
    sim.run_for(1)
    assert resume(Probe(sim, cell=4), leave(sim, again), from_cell=2).wait_for(wire.Error).code == "text_differs"
    assert held(sim, 4) == shown


def test_an_unmarked_copy_is_not_served_for_a_reply_that_its_last_cell_lacks():
    sim, early = expired_only_in_its_last_cell()
    sim.primary().node.copies[0].table.hold(SESSION).left = None  # as 0.5.0 left it
    assert resume(Probe(sim), early, from_cell=4).wait_for(wire.Error).code == "unknown_session"


@pytest.mark.parametrize("fault", [None, "kill", "power_cut"])
def test_a_reply_whose_report_is_lost_is_known_to_have_expired_after_any_outage(fault, monkeypatch):
    sim = fleet(retention_s=15)
    monkeypatch.setattr(Departures, "taken", lambda *_: None)
    early, _ = moved(sim)
    starts = [sim.faults.kill(sim.machines[name]) for name in WEST[:3]]
    if fault == "kill":
        sim.faults.kill(sim.primary(4))()
    sim.run_for(40)
    assert sim.primary(4).node.copies[4].table.get(SESSION) is None
    for start in starts:
        start()
    if fault == "power_cut":
        sim.faults.inject(fault)()
    sim.run_for(5)
    assert held(sim, 0) and resume(Probe(sim), early).wait_for(wire.Error | wire.Admit).code == "unknown_session"


def test_a_lost_report_is_sent_again_and_its_receipt_then_expires(monkeypatch):
    sim = fleet(retention_s=15)
    with monkeypatch.context() as lossy:
        lossy.setattr(Departures, "taken", lambda *_: None)
        moved(sim)
        sim.faults.kill(sim.primary(4))()
    sim.run_until(lambda: sim.primary(0).node.copies[0].table.get(SESSION).left.taken, 12, "the report")
    sim.run_for(20)
    assert not sim.primary(4).node.copies[4].table.owned_by({owner(CLERK)})


def test_an_answer_that_is_lost_just_before_a_long_outage_costs_no_reply():
    sim = fleet(retention_s=15)
    early = never_taken(sim)
    starts = [sim.faults.kill(sim.machines[name]) for name in WEST]
    sim.faults.kill(sim.primary(4))()
    sim.run_for(20)
    for start in starts:
        start()
    sim.run_for(5)
    visit(sim, 0, early, from_cell=None)


@pytest.mark.parametrize("crash", [False, True])
def test_a_question_that_waits_out_a_pause_costs_no_reply(crash):
    sim = fleet(retention_s=15)
    early = leave(sim, begin(sim))
    resume(Probe(sim, cell=4, name="other"), [], from_cell=0).wait_for(wire.Error)  # so the link is open
    wake = sim.faults.inject_into("pause", [sim.machines[name] for name in WEST])
    away = resume(Probe(sim, cell=4), early, from_cell=0)
    sim.run_for(0.3)
    leave(sim, away)
    if crash:
        sim.faults.kill(sim.primary(4))()
    sim.run_for(20)
    wake()
    sim.run_for(3)
    assert sim.primary(0).node.copies[0].table.get(SESSION).left
    visit(sim, 0, early, from_cell=None)


def test_a_copy_that_began_apart_does_not_pass_for_one_that_never_arrived():
    sim = fleet()
    (first := Probe(sim, cell=2)).ask(LONG)
    sim.run_for(0.2)
    there = resume(Probe(sim, cell=4), leave(sim, first), from_cell=2)
    there.wait_for(wire.Admit)
    leave(sim, there)
    sim.watch.excuse(SESSION)  # cell 0 has no trace of that text
    never_taken(sim)
    primary, left = sim.primary(4).node.cells[4].service.primary, sim.primary(0).node.copies[0].table.get(SESSION).left
    assert fate(primary, "probe", wire.Resume(1, SESSION, left.length), left) is Fate.UNTAKEN


def test_a_question_that_comes_by_two_ways_gets_the_reply_by_both(monkeypatch):
    sim, sent = fleet(), []
    leave(sim, begin(sim))
    cell, clock = sim.primary(0).node.cells[0], sim.primary(4).node.copies[4].table.clock
    monkeypatch.setattr(Departures, "_send", lambda self, service, sender, fetch, answer: sent.append(answer.piece))
    departures = Departures(cell.context, sim.primary(0).node.resources, bool)
    for sender in "s4", "s1":
        departures.asked(sender, Fetch(0, SESSION, 4, "probe", 7, clock=clock), cell.service, cell.context.clock.time())
    sim.run_for(1)
    assert sent[0] is not None and sent == [sent[0]] * 2


def crashes_with_a_take_on_its_disk_alone(sim, shown, from_cell, cell=0):
    """The cell's primary, which has also made a token that nobody saw. Returns its repair."""
    primary, tried = sim.primary(cell), resume(Probe(sim, cell=cell), shown, from_cell)
    context = primary.node.cells[cell].context
    copy, send = context.copy, context.send

    def taken():
        return session.tokens if (session := copy.table.get(SESSION)) and not session.left else []

    with pytest.MonkeyPatch.context() as mute:
        mute.setattr(context, "send", lambda *each: taken() or send(*each))
        sim.run_until(lambda: len(taken()) > len(shown) + 1, 1, "a token", step_s=0.002)
        written = copy.written
        sim.run_until(lambda: copy.synced > written, 1, "its disk", step_s=0.002)
        start = sim.faults.kill(primary)
    sim.run_for(3)
    assert not tried.all(wire.Admit)
    return start


@pytest.mark.parametrize("goes_on_in", [4, 2])
def test_a_take_that_was_never_confirmed_does_not_come_back_as_the_whole_reply(goes_on_in):
    sim = fleet()
    shown, last = (moved(sim)[1], 4) if goes_on_in == 4 else (never_taken(sim), 0)
    start = crashes_with_a_take_on_its_disk_alone(sim, shown, last)
    shown = visit(sim, goes_on_in, shown, from_cell=last)
    start()
    sim.run_for(10)
    assert sim.primary(0).node.copies[0].table.get(SESSION).left
    assert whole_reply_at(sim, 0, shown)


def test_such_a_take_in_a_cell_with_no_trace_of_the_reply_cannot_replace_it():
    sim = fleet()
    start = crashes_with_a_take_on_its_disk_alone(sim, early := leave(sim, begin(sim)), from_cell=0, cell=4)
    shown = visit(sim, 0, early, from_cell=None)
    start()
    sim.run_for(10)
    (again := Probe(sim, cell=4)).ask(LONG)
    sim.run_for(1)
    assert isinstance(resume(Probe(sim), leave(sim, again), from_cell=4).wait_for(wire.Error | wire.Admit), wire.Error)
    assert held(sim, 0) == shown


@pytest.mark.parametrize("vouches", [True, False])
def test_a_cell_in_doubt_fences_a_move_that_it_calls_untaken_on_the_phones_word(monkeypatch, vouches):
    sim = fleet()
    shown = moved(sim)[1]
    node = sim.primary(0).node
    cell, copy = node.cells[0], node.copies[0].table.get(SESSION)
    monkeypatch.setattr(doubt := cell.service.primary.doubt, "missing", ("s1",))
    back, moves = Departure(0, 0, 1, len(shown), (0, 0), 7, copy.moves), copy.moves
    fetch = Fetch(0, SESSION, 4, "probe", 8, len(shown), after=back, vouch=doubt.name * vouches)
    answer = Departures(cell.context, node.resources, bool)._decide(cell.service, fetch, cell.context.clock.time())
    assert answer.untaken == vouches == (node.copies[0].table.get(SESSION).moves > moves + 2)


def backup(sim, cell):
    return {name: machine.folder.copy().get(cell) for name, machine in sim.machines.items()}


def restore(sim, cell, copies):
    """All but its primary, whose repair is returned."""
    members = [each for each in sim.machines.values() if each.node and each.node.copies[cell].table]
    away = sim.primary(cell)
    starts = {each: sim.faults.kill(each) for each in members}
    sim.watch.give_up()
    for machine in (each for each in members if each is not away):
        machine.folder.contents.pop(cell)
        machine.folder.contents |= {cell: copies[machine.name]} if copies.get(machine.name) else {}
        starts[machine]()
    sim.run_for(6)
    assert sim.primary(cell).node.cells[cell].service.primary.doubt.missing == (away.name,)
    return starts[away]


def vouching(sim, cell, shown, from_cell, doubted):
    name, probe = sim.primary(doubted).node.cells[doubted].service.primary.doubt.name, Probe(sim, cell=cell)
    assert name
    probe.send(wire.Resume(1, SESSION, len(shown), 0, from_cell, vouch=name, vouch_there=name))
    sim.run_for(1)
    return probe


def whole_reply_at(sim, cell, shown):
    (again := Probe(sim, cell=cell)).ask(LONG)
    return again.wait_for(wire.Ack).tokens[: len(shown)] == shown


@pytest.mark.parametrize("vouches", [True, False])
def test_a_fence_on_a_restored_copy_does_not_hide_a_later_departure(vouches):
    sim = fleet()
    shown, old = moved(sim)[1], backup(sim, 0)
    shown = visit(sim, 2, visit(sim, 0, shown, from_cell=4), from_cell=0)
    start = restore(sim, 0, old)
    tried = resume(Probe(sim), shown, from_cell=2)
    tried.wait_for(wire.Wait)
    leave(sim, tried)
    shown = shown + leave(sim, vouching(sim, 2, shown, None, doubted=0)) if vouches else visit(sim, 2, shown, None)
    start()
    sim.run_for(10)
    assert whole_reply_at(sim, 0, shown)


def tries_in_vain(sim, cell, shown, from_cell):
    with pytest.MonkeyPatch.context() as lossy:
        lossy.setattr(Arrivals, "_take", lambda *_: None)
        tried = resume(Probe(sim, cell=cell), shown, from_cell)
        sim.run_for(0.5)
        leave(sim, tried)


def test_a_cell_that_asks_again_for_a_reply_fences_its_last_primarys_take():
    sim = fleet()
    start = crashes_with_a_take_on_its_disk_alone(sim, shown := moved(sim)[1], from_cell=4)
    tries_in_vain(sim, 0, shown, from_cell=4)
    start()
    sim.run_for(10)
    assert whole_reply_at(sim, 0, visit(sim, 4, shown, from_cell=None))


def test_a_move_that_was_reported_is_not_called_off_on_the_phones_word():
    sim = fleet()
    unheard = resume(Probe(sim), shown := moved(sim)[1], from_cell=4)
    unheard.wait_for(wire.Admit)
    leave(sim, unheard)
    start = restore(sim, 0, {})
    shown += leave(sim, vouching(sim, 4, shown, None, doubted=0))
    start()
    sim.run_for(10)
    assert whole_reply_at(sim, 0, shown)


@pytest.mark.parametrize(("goes_on_in", "both"), [(0, False), (0, True), (2, False)])
def test_a_move_that_its_rider_never_heard_of_and_her_cell_forgot_is_recalled(goes_on_in, both):
    sim = fleet()
    shown, old = leave(sim, begin(sim)), backup(sim, 0)
    (unheard := resume(Probe(sim, cell=4), shown, from_cell=0)).wait_for(wire.Admit)
    leave(sim, unheard)
    start = restore(sim, 0, old)
    shown += leave(sim, vouching(sim, goes_on_in, shown, 0, doubted=0))
    start()
    if both:
        start = restore(sim, 4, {})
        sim.run_for(10)
        start()
    sim.run_for(15)
    tables = (sim.primary(cell).node.copies[cell].table for cell in (0, 4))
    assert all(table.age_s(table.get(SESSION).touched) >= 14 for table in tables)
    assert whole_reply_at(sim, 4, shown)


def test_a_copy_that_an_expired_reply_left_does_not_pass_for_a_take_of_the_next():
    sim, _ = expired_only_in_its_last_cell()
    sim.watch.excuse(SESSION)
    (anew := Probe(sim, cell=4)).ask(LONG)
    sim.run_until(anew.tokens, 1, "a first token", step_s=0.002)
    shown, old = leave(sim, anew), sim.primary(0).node.copies[0].table.hold(SESSION)
    old.moves, old.left = 1, replace(old.left, moves=1)  # as if that reply had begun in cell 4 too
    with pytest.MonkeyPatch.context() as lossy:
        lossy.setattr(SessionManager, "fetched", lambda *_: None)
        tried = resume(Probe(sim), shown, from_cell=4)
        sim.run_for(0.3)
        leave(sim, tried)
    visit(sim, 4, shown, from_cell=None)


def test_a_copy_that_was_taken_back_unheard_and_forgotten_does_not_undo_a_later_move():
    sim = fleet()
    shown, old = leave(sim, begin(sim)), backup(sim, 0)
    tries_in_vain(sim, 4, shown, from_cell=0)
    (unheard := resume(Probe(sim), shown)).wait_for(wire.Admit)
    sim.run_for(0.3)
    leave(sim, unheard)
    start = restore(sim, 0, old)
    shown += leave(sim, vouching(sim, 2, shown, 0, doubted=0))
    start()
    sim.run_for(10)
    assert whole_reply_at(sim, 0, shown)
