"""A reply does not expire while its phone goes on asking for it, at any position and through any cell."""

import pytest
from sim.test_moves_between_cells import begin, fleet, leave, part, resume
from sim.test_scripted_histories import RETENTION_S
from sim.test_vouching import Doubted
from simulated import Probe

from draftcell.engine.limits import Limit
from draftcell.engine.seating.session_manager import SessionManager
from draftcell.protocol import phone as wire


def test_a_restarted_app_that_waits_out_a_doubt_gets_its_whole_reply():
    history = Doubted()
    history.ask(1)
    history.power_cut()
    history.keeps_waiting(RETENTION_S - 1, position=0)
    history.sim.run_for(4)
    assert history.request(0) == "served"


def test_the_missing_servers_copy_is_kept_for_a_restarted_app():
    history = Doubted()
    history.ask(1)
    history.sim.run_for(8)
    history.power_cut(folders={})
    history.keeps_waiting(RETENTION_S - 1, position=0)
    history.sim.run_for(4)
    history.ends_by_itself()


@pytest.mark.parametrize("cell", [0, 4])
def test_a_reply_is_kept_while_it_waits_for_room(cell, monkeypatch):
    sim = fleet(retention_s=RETENTION_S)
    shown, waiting = leave(sim, begin(sim)), Probe(sim, cell=cell)
    sim.run_for(1)
    with monkeypatch.context() as full:
        full.setattr(SessionManager, "_make_room", lambda *_: Limit.RESUMES)
        for _ in range(RETENTION_S):
            resume(waiting, shown, from_cell=0)
            sim.run_for(2)
    assert waiting.all(wire.Wait) and not waiting.all(wire.Admit | wire.Error)
    assert resume(waiting, shown, from_cell=0).wait_for(wire.Ack).position == len(shown)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="expired-while-asking.md")
def test_a_reply_is_kept_while_its_rider_waits_in_a_cell_that_is_cut_off():
    sim = fleet(retention_s=RETENTION_S)
    shown, heal, waiting = leave(sim, begin(sim)), part(sim), Probe(sim, cell=4)
    for _ in range(RETENTION_S):
        resume(waiting, shown, from_cell=0)
        sim.run_for(2)
    heal()
    assert isinstance(resume(waiting, shown, from_cell=0).wait_for(wire.Admit | wire.Error, 10), wire.Admit)
