"""A change of model lets the old one's last verifiers go only when no running reply needs them."""

import pytest
from msgspec.structs import replace
from sim.test_engines import BARE, KINDS, NEW, OLD, REQUEST, begun, models_given, new, pilot_at, started
from simulated import Probe, flowing

from draftcell.engine.engines import AWAY_S
from draftcell.lab.check.target import target_reply
from draftcell.lab.sim import switching
from draftcell.protocol import phone as wire

LONG = replace(REQUEST, max_tokens=8000)
ENDLESS = {"count": 1, "reply_tokens": 8000}


def half_changed(sim, *names):
    switching.apply(sim, new(sim))
    for name in names:
        switching.restart(sim, [sim.machines[name]])


def none_goes(sim, names, for_s):
    for _ in range(int(for_s * 10)):
        sim.run_for(0.1)
        assert not [name for name in names if sim.machines[name].node.drained()]


def drain(sim, names):
    for name in names:
        sim.call(sim.machines[name], sim.machines[name].node.drain)


@KINDS
@pytest.mark.parametrize("returns", ["here", "at the next station", "after a failover", "never"])
def test_a_reply_keeps_its_verifiers_while_its_rider_is_away(verifier, returns):
    sim = started(verifier, cells=[{"cell": cell, "count": 1, "reply_tokens": 5} for cell in (0, 1)], servers=6)
    probe = begun(sim, LONG)
    sim.world.after(0, keep_alive := lambda: (probe.send(wire.Alive()), sim.world.after(1, keep_alive)))
    half_changed(sim)
    for name in "s3", "s2", "s1", "s0":
        switching.restart(sim, [sim.machines[name]])
        sim.settle()
        probe.link.close()
        (probe := Probe(sim)).resume(LONG, 0)
    drain(sim, last := ("s4", "s5"))
    none_goes(sim, last, 3)
    probe.send(wire.Leave())
    if returns == "after a failover":
        sim.faults.kill(sim.primary())
    none_goes(sim, last, AWAY_S - 5)
    if returns == "never":
        sim.run_until(lambda: all(sim.machines[name].node.drained() for name in last), 15, "both to be free")
        return
    probe = Probe(sim, cell=(cell := int(returns == "at the next station")))
    probe.resume(LONG, 0, from_cell=0 if cell else None)
    none_goes(sim, last, AWAY_S + 5)
    assert probe.tokens() == target_reply(OLD, LONG)[: len(probe.tokens())] != [] and not probe.all(wire.Wait)


def test_a_silent_cell_frees_no_verifier():
    sim = started(cells=({"count": 1, "reply_tokens": 1200},), servers=6)
    half_changed(sim, "s0", "s1", "s2", "s3")
    sim.settle()
    drain(sim, last := ("s4", "s5"))
    repairs = sim.faults.etcd_down(), sim.faults.pause(sim.primary())
    none_goes(sim, last, 40)
    for repair in repairs:
        repair()
    sim.run_for(5)
    assert flowing(sim) == {0}
    sim.run_until(lambda: all(sim.machines[name].node.drained() for name in last), 200, "both to be free", step_s=1)


def test_a_mark_that_no_primary_knows_of_is_lifted():
    sim = started(cells=({"count": 1, "reply_tokens": 5},), servers=6)
    half_changed(sim, "s0", "s1", "s2", "s3")
    sim.settle()
    (node := sim.machines["s5"].node).lender.texts.count_on(0, True, sim.machines["s5"].process.time())
    drain(sim, ["s5"])
    sim.run_until(node.drained, 8, "its reminder to be answered")


@KINDS
def test_in_a_fleet_of_three_the_old_replies_keep_two_verifiers_and_can_run_out(verifier):
    sim = started(verifier, cells=(ENDLESS, {"count": 2}), servers=3)
    half_changed(sim, "s2")
    drain(sim, ["s1"])
    none_goes(sim, ["s1"], 5)
    assert sim.machines["s1"].node.running_out() and models_given(sim) == {0: {NEW}}


@KINDS
def test_a_request_that_is_repeated_in_its_first_turn_keeps_that_turns_engine(verifier):
    sim = started(verifier | {"fixed_ms": 400}, cells=(1,))
    pilot_at(sim, "s0")
    sim.settle()
    (probe := Probe(sim)).send(ask := wire.Ask(1, request := replace(REQUEST, max_tokens=3)))
    seats = sim.primary().node.cells[0].service.scheduler.seats.by_phone
    sim.run_until(lambda: "probe" in seats and seats["probe"].job, 5, "its first turn", step_s=0.005)
    switching.apply(sim, sim.fleet.model)
    sim.run_for(0.2)
    assert not probe.tokens()
    probe.send(ask)
    probe.finish()
    assert probe.tokens() == target_reply(NEW, request)


def test_an_ask_for_a_saved_reply_whose_engine_has_gone_waits_and_is_not_refused():
    sim = started(BARE, cells=(2,), servers=3)
    begun(sim).send(wire.Leave())
    switching.switch(sim, new(sim))
    for _ in range(2):  # the first makes the cell look for a verifier
        (probe := Probe(sim)).send(wire.Ask(1, REQUEST))
        sim.run_for(3)
    assert probe.all(wire.Admit) and probe.all(wire.Wait) and not probe.all(wire.Refuse)
