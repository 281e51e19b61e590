"""A reply does not expire while its phone goes on asking for it, at any position and through any cell."""

from itertools import product

import pytest
from sim.test_moves_between_cells import SESSION, WEST, begin, fleet, leave, part, resume
from sim.test_scripted_histories import RETENTION_S
from sim.test_vouching import Doubted
from simulated import Probe, scenario

from draftcell.engine.limits import Limit
from draftcell.engine.seating.usher import Usher
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.wavering import WaveringTrial
from draftcell.protocol import phone as wire
from draftcell.settings import ControlSettings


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
        full.setattr(Usher, "make_room", lambda *_: Limit.RESUMES)
        for _ in range(RETENTION_S):
            resume(waiting, shown, from_cell=0)
            sim.run_for(2)
    assert waiting.all(wire.Wait) and not waiting.all(wire.Admit | wire.Error)
    assert resume(waiting, shown, from_cell=0).wait_for(wire.Ack).position == len(shown)


def test_a_reply_is_kept_if_only_a_third_server_reaches_both_cells():
    sim = fleet(retention_s=RETENTION_S)
    shown, waiting, table = leave(sim, begin(sim)), Probe(sim, cell=4), sim.primary(0).node.copies[0].table
    sim.store.cut_off(None)
    sim.faults.cut([pair for name in WEST for pair in ((name, "s4"), ("s4", name))])
    for _ in range(RETENTION_S):
        resume(waiting, shown, from_cell=0)
        sim.run_for(2)
    assert table.get(SESSION) is not None or waiting.all(wire.Admit)


@pytest.mark.parametrize(("third", "moves"), [("s6", True), ("s14", True), ("s18", False)])
def test_either_cells_candidate_carries_the_reply_and_any_other_server_keeps_it(third, moves):
    plan = scenario({"count": 1}, {"cell": 8, "count": 1}, servers=19, retention_s=RETENTION_S)
    sim = WaveringTrial(plan, ControlSettings(), Hardware(), seed=1)
    sim.run_for(6)
    shown, waiting, table = leave(sim, begin(sim)), Probe(sim, cell=8), sim.primary(0).node.copies[0].table
    west, east = ([f"s{at}" for at in side if f"s{at}" != third] for side in (range(8), range(8, 19)))
    sim.store.cut_off(None)
    sim.faults.cut([*product(west, east), *product(east, west)])
    for _ in range(2 if moves else RETENTION_S):
        resume(waiting, shown, from_cell=0)
        sim.run_for(2)
    assert table.get(SESSION) is not None and bool(waiting.all(wire.Admit)) == moves


def test_a_reply_is_kept_while_its_rider_waits_in_a_cell_that_is_cut_off():
    sim = fleet(retention_s=RETENTION_S)
    shown, heal, waiting = leave(sim, begin(sim)), part(sim), Probe(sim, cell=4)
    for _ in range(RETENTION_S):
        resume(waiting, shown, from_cell=0)
        sim.run_for(2)
    heal()
    assert isinstance(resume(waiting, shown, from_cell=0).wait_for(wire.Admit | wire.Error, 10), wire.Admit)


@pytest.mark.parametrize(("name", "kept"), [("probe", True), ("stranger", False)])
def test_only_its_own_phone_keeps_a_reply_from_afar_and_only_while_it_asks(name, kept):
    sim = fleet(retention_s=RETENTION_S)
    shown, _, waiting = leave(sim, begin(sim)), part(sim), Probe(sim, cell=4, name=name)
    table = sim.primary(0).node.copies[0].table
    for _ in range(RETENTION_S):
        resume(waiting, shown, from_cell=0)
        sim.run_for(2)
    leave(sim, waiting)
    sim.run_for(RETENTION_S - 3)
    assert (table.get(SESSION) is not None) == kept
    sim.run_for(9)
    assert table.get(SESSION) is None


def test_a_reply_is_kept_while_its_rider_waits_in_a_cell_that_has_forgotten_where_it_went():
    sim = fleet(retention_s=RETENTION_S)
    shown, unheard = leave(sim, begin(sim)), Probe(sim, cell=4)
    resume(unheard, shown, from_cell=0).wait_for(wire.Admit)
    leave(sim, unheard)
    start = sim.faults.kill(away := sim.primary(0))
    for start_empty in [sim.faults.wipe(sim.machines[name]) for name in WEST if name != away.name]:
        start_empty()
    sim.run_for(5)
    waiting = Probe(sim)
    for _ in range(RETENTION_S):
        resume(waiting, shown)
        sim.run_for(2)
    assert waiting.all(wire.Wait) and not waiting.all(wire.Admit | wire.Error)
    leave(sim, waiting)
    start()
    sim.run_for(6)
    assert isinstance(resume(Probe(sim), shown).wait_for(wire.Admit | wire.Error), wire.Admit)
