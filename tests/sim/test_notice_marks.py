"""A notice's mark never reaches the model, and each use of it keeps the notice."""

import pytest
from msgspec.structs import replace
from sim.test_notices import CACHED, CLOSED, OPEN, SYSTEM, App, publish, quiet
from simulated import LONG, Probe, fleet, target

from draftcell.models import notices
from draftcell.protocol.marks import MAX_MARKS
from draftcell.protocol.phone import NOTICE_MARK, Admit, Ask, Compose, Error, Leave, Refuse, Request, Resume


def request_of(blocks):
    return Request(blocks[-1], 7, 10, prefix=tuple(blocks[:-1]))


def answer(app, blocks):
    app.session = app.phone.ask(request_of(blocks), app)
    return app.reply()


def test_a_mark_is_filled_in_wherever_it_stands():
    sim = quiet()
    publish(sim, CLOSED)
    app = App(sim)
    mark = app.notice().spelled
    for blocks in ["Hi. ", mark, "?"], [SYSTEM, "Hi. ", f"{mark}?"], [mark, f" {mark}?"]:
        assert answer(app, blocks) == target(request_of(["".join(blocks).replace(mark, CLOSED)]))
    for blocks in [mark * (MAX_MARKS + 1)], [mark[:9], mark[9:]], [mark[:27], mark[27:]]:
        assert answer(app, blocks) == [] and app.error.code == "bad_request"


def test_a_request_keeps_its_session_after_an_edit_of_the_prefix_before_its_mark():
    sim = quiet()
    publish(sim, CLOSED)
    app = App(sim)
    blocks = SYSTEM, app.notice().spelled, "Lifts?"
    before = answer(app, blocks), app.session.id
    sim.reload(replace(sim.fleet, prefixes={"help": "Be kind. " * 40}))
    app.phone.close()
    app = App(sim)  # or it would quote its first session
    assert (answer(app, blocks), app.session.id) == before


def test_a_replaced_notice_stays_for_the_whole_retention_after_an_early_use():
    sim = quiet(retention_s=45)
    publish(sim, CLOSED)
    app = App(sim)
    mark = app.notice().spelled
    publish(sim, OPEN)
    for idle_s in 12, 42:
        sim.run_for(idle_s)
        assert answer(App(sim, f"rider{idle_s}"), [mark, "?"]) == target(request_of([f"{CLOSED}?"]))


@pytest.mark.parametrize("names_marks", [True, False])
def test_a_replaced_notice_stays_while_a_chat_quotes_it(monkeypatch, names_marks):
    if not names_marks:
        monkeypatch.setattr("draftcell.client.quoting.Compose", lambda *fields, marks: Compose(*fields))
    sim = quiet(retention_s=15)
    publish(sim, CLOSED)
    app = App(sim)
    mark = app.notice().spelled
    publish(sim, OPEN)
    for turn in range(6):
        assert answer(app, [mark, f"{turn}?"])
        sim.run_for(5)
    assert answer(App(sim, "other"), [mark, "?"]) == target(request_of([f"{CLOSED}?"]))


def test_a_request_may_mark_the_notices_of_two_other_cells():
    sim = fleet(CACHED, *({"cell": cell, "count": 1, "join_s": 900} for cell in range(3)))
    versions = [publish(sim, text, cell=cell).version + f"{cell:08x}" for cell, text in [(1, CLOSED), (2, OPEN)]]
    marks = [NOTICE_MARK + version for version in versions]
    assert answer(App(sim), [*marks, "?"]) == target(request_of([f"{CLOSED}{OPEN}?"]))


def test_a_fetched_notice_stays_while_its_request_fetches_others():
    sim = quiet()
    sim.run_until(sim.serving, 10, "a primary")
    board, names = sim.primary().node.board(0), []
    for text in "abc":
        names.append(bytes.fromhex(notices.version_of(saved := notices.checked(b'{"text": "%s"}' % text.encode()))))
        board.brought(saved, names)
        sim.run_for(0.6)
    assert [board.find(name.hex()).text for name in names] == list("abc")


def test_a_replaced_notice_stays_while_a_chat_at_another_cell_quotes_it():
    sim = fleet(CACHED, *({"cell": cell, "count": 1, "join_s": 900} for cell in range(2)), retention_s=15)
    mark, app = f"{NOTICE_MARK}{publish(sim, CLOSED, cell=1).version}{1:08x}", App(sim)
    publish(sim, OPEN, cell=1)
    for turn in range(6):
        answer(app, [mark, f"{turn}?"])
        sim.run_for(5)
    assert answer(App(sim, "other"), [mark, "?"])


@pytest.mark.parametrize("after_s", [2, 35])
def test_a_request_that_is_repeated_while_the_notices_cell_is_silent_gets_its_reply(after_s):
    sim = fleet(CACHED, *({"cell": cell, "count": 1, "join_s": 900} for cell in range(2)))
    blocks = [f"{NOTICE_MARK}{publish(sim, CLOSED, cell=1).version}{1:08x}?"]
    first = answer(app := App(sim), blocks)
    sim.run_for(after_s)
    sim.faults.cut([("s0", "s1"), ("s1", "s0")])
    assert answer(app, blocks) == first == target(request_of([f"{CLOSED}?"]))


def silence(monkeypatch):
    monkeypatch.setattr("draftcell.cell.departures.Departures.asked", lambda *_: None)


def test_so_does_a_restarted_apps_after_a_power_cut(monkeypatch):
    sim = fleet(CACHED, *({"cell": cell, "count": 1, "join_s": 900} for cell in range(2)))
    blocks = [f"{NOTICE_MARK}{publish(sim, CLOSED, cell=1).version}{1:08x}?"]
    first = answer(app := App(sim), blocks)
    app.phone.close()
    silence(monkeypatch)
    sim.faults.inject("power_cut")()
    sim.run_for(5)
    assert answer(App(sim), blocks) == first != []


def test_with_no_copy_of_the_notice_a_request_is_told_to_try_again_whether_it_is_new_or_has_moved_here(monkeypatch):
    sim = fleet(CACHED, *({"cell": cell, "count": 1, "join_s": 900} for cell in range(2)))
    request = replace(LONG, prompt=f"{NOTICE_MARK}{publish(sim, CLOSED, cell=1).version}{1:08x} Lifts?")
    session, moved = Probe(sim, cell=1).ask(request), Probe(sim)
    moved.send(Resume(1, session, 0, from_cell=1))
    moved.wait_for(Admit)
    moved.send(Leave())
    silence(monkeypatch)
    for prompt in request.prompt.replace("Lifts", "Stairs"), request.prompt:
        (again := Probe(sim)).send(Ask(2, replace(request, prompt=prompt)))
        assert isinstance(again.wait_for(Error | Refuse), Refuse)


def test_a_notice_is_fetched_through_a_standby_if_the_two_primaries_are_cut_apart():
    sim = fleet(CACHED, *({"cell": cell, "count": 1, "join_s": 900} for cell in range(2)))
    blocks = [f"{NOTICE_MARK}{publish(sim, CLOSED, cell=1).version}{1:08x}?"]
    sim.faults.cut([("s0", "s1"), ("s1", "s0")])
    assert answer(App(sim), blocks) == target(request_of([f"{CLOSED}?"]))
