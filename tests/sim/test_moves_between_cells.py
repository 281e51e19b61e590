"""A rider's move takes its text from the old cell's confirmed primary. Engines waver, so a repeated position shows."""

from array import array
from itertools import product

import pytest
import simulated
from msgspec.structs import replace
from simulated import LONG, Probe, scenario

from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.wavering import WaveringTrial
from draftcell.protocol import phone as wire
from draftcell.sessions.running_hash import hash_of
from draftcell.settings import ControlSettings

SESSION = wire.session_id("probe", LONG)
WEST, EAST = ["s0", "s1", "s2", "s3"], ["s4", "s5", "s6", "s7"]


def fleet(**keys):
    """Cells 0 and 4 share no server."""
    cells = [{"cell": cell, "count": 1} for cell in (0, 2, 4)]
    sim = WaveringTrial(scenario(*cells, servers=8, **keys), ControlSettings(), Hardware(), seed=1)
    sim.run_for(6)
    return sim


def part(sim):
    return sim.faults.cut([*product(WEST, EAST), *product(EAST, WEST)])


def begin(sim):
    probe = Probe(sim)
    probe.ask(LONG)
    sim.run_for(1)
    return probe


def resume(probe, tokens, from_cell=None, session=SESSION):
    probe.send(wire.Resume(1, session, len(tokens), 0, from_cell, hash_of(array("I", tokens))))
    return probe


def held(sim, cell):
    return sim.primary(cell).node.copies[cell].table.get(SESSION).tokens.tolist()


def agree(one, other):
    return one[: len(other)] == other[: len(one)]


def leave(sim, probe):
    probe.send(wire.Leave())
    sim.run_for(0.2)
    return probe.tokens()


def diverge(sim):
    """The rider never hears cell 0 admit her, so she asks at cell 4 too, and each cell begins a text of its own."""
    first = begin(sim)
    (second := Probe(sim, cell=4)).ask(LONG)
    sim.run_for(2)
    leave(sim, first)
    return [], second


def test_the_old_cell_stops_the_reply_though_it_never_heard_the_phone_leave():
    sim = fleet()
    first = begin(sim)
    second = resume(Probe(sim, cell=4), [], from_cell=0)
    sim.run_for(3)
    assert len(second.tokens()) > 2 * len(first.tokens())
    assert agree(second.tokens(), first.tokens())
    assert held(sim, 0) == first.tokens()


def test_a_phone_that_has_not_left_after_all_is_told_to_resume():
    sim = fleet()
    first = begin(sim)
    resume(Probe(sim, cell=4), [], from_cell=0).wait_for(wire.Admit)
    first.wait_for(wire.Wait)
    had = first.tokens()
    resume(first, had)
    sim.run_for(1)
    assert len(first.tokens()) > len(had) + 5


def test_a_chain_of_moves_commits_each_position_once():
    sim = fleet()
    shown, from_cell = begin(sim).tokens(), 0
    for cell in (2, 4, 0, 4, 2, 0):
        probe = resume(Probe(sim, cell=cell), shown[:3], from_cell)
        sim.run_for(1)
        now_shown = shown[:3] + probe.tokens()
        assert agree(now_shown, shown)
        assert len(now_shown) > len(shown)
        shown, from_cell = now_shown, cell
    assert not any(cell.context.differences for m in sim.machines.values() for cell in m.node.cells.values())


def test_a_cell_does_not_go_on_from_its_own_older_copy_while_the_last_cell_is_silent():
    sim = fleet()
    shown = leave(sim, begin(sim))
    second = resume(Probe(sim, cell=4), shown, from_cell=0)
    sim.run_for(2)
    shown += leave(sim, second)
    heal = part(sim)
    back = resume(Probe(sim), [], from_cell=4)
    assert "cell 4 has not answered" in back.wait_for(wire.Wait).reason
    assert not back.all(wire.Admit)
    heal()
    sim.run_for(3)
    resume(back, [], from_cell=4).wait_for(wire.Ack)
    assert back.tokens()[: len(shown)] == shown


@pytest.mark.parametrize("fault", ["kill", "pause", "isolate"])
def test_a_move_during_the_old_cells_failover_is_served_as_soon_as_that_ends(fault):
    sim = fleet()
    first, old = begin(sim), sim.primary()
    sim.faults.inject(fault, old)
    moved = resume(Probe(sim, cell=4), [], from_cell=0)
    moved.wait_for(wire.Ack, within_s=0.9)
    assert sim.primary() is not old
    assert moved.tokens()[: len(first.tokens())] == first.tokens()


def test_a_cell_that_went_on_with_nobody_reading_gives_way_when_the_rider_returns():
    sim = fleet()
    early, second = diverge(sim)
    shown = early + leave(sim, second)
    assert not agree(held(sim, 0), shown)
    back = resume(Probe(sim), early, from_cell=4)
    back.wait_for(wire.Wait)
    resume(back, early, from_cell=4).wait_for(wire.Ack)
    assert (early + back.tokens())[: len(shown)] == shown


def test_a_move_that_tcp_delivers_late_replaces_no_text():
    sim = fleet()
    late = Probe(sim, cell=4)
    early, second = diverge(sim)
    shown = early + leave(sim, second)
    assert not agree(held(sim, 0), shown)
    resume(late, early, from_cell=0)
    sim.run_for(1)
    assert held(sim, 4)[: len(shown)] == shown


def test_a_move_that_tcp_delivers_late_replaces_no_text_although_its_link_had_answered_a_ping():
    sim = fleet()
    early, unread = diverge(sim)
    leave(sim, unread)
    late = resume(Probe(sim, cell=4), early, from_cell=0)
    late.wait_for(wire.Wait)
    current = resume(Probe(sim, cell=4), early)
    sim.run_for(1)
    shown = early + leave(sim, current)
    assert not agree(held(sim, 0), shown)
    resume(late, early, from_cell=0)
    sim.run_for(1)
    assert held(sim, 4)[: len(shown)] == shown


@pytest.mark.parametrize("away", ["s1", "s2", "s3"])
def test_a_disk_that_missed_a_move_in_the_same_epoch_does_not_bring_back_the_other_text(away):
    sim = fleet()
    early, second = diverge(sim)
    shown = early + leave(sim, second)
    start = sim.faults.inject("kill", sim.machines[away])
    sim.run_for(1)
    sim.watch.excuse(wire.session_id("probe", LONG))  # her own text replaces a longer one, which she never took
    back = resume(Probe(sim), shown, from_cell=4)
    back.wait_for(wire.Ack)
    shown += leave(sim, back)
    sim.faults.inject("power_cut")()
    sim.run_for(2)
    start()
    sim.run_until(sim.serving, 5, "a recovery")
    sim.run_for(1)
    assert held(sim, 0)[: len(shown)] == shown


def test_a_move_that_is_repeated_keeps_the_tokens_that_are_on_their_way_to_the_phone():
    sim = fleet()
    early = begin(sim).tokens()
    second = resume(Probe(sim, cell=4), early, from_cell=0)
    sim.run_for(1)
    shown = early + second.tokens()
    assert len(shown) > len(held(sim, 0))
    resume(second, early, from_cell=0)
    sim.run_for(1)
    assert held(sim, 4)[: len(shown)] == shown


@pytest.mark.parametrize("old_cell_answers", [True, False])
def test_naming_another_cell_tells_a_phone_nothing_of_anothers_session(old_cell_answers):
    sim = fleet()
    owner = begin(sim)
    if not old_cell_answers:
        part(sim)
    answers = []
    for cell, from_cell in ((0, 4), (4, 0)):
        for session in (SESSION, bytes(wire.SESSION_ID_BYTES)):
            guess = resume(Probe(sim, name=f"eve{len(answers)}", cell=cell), owner.tokens()[:1], from_cell, session)
            sim.run_for(1.5)
            answers.append([message for message in guess.heard if not isinstance(message, wire.Status)])
        assert answers[-1] == answers[-2] != []
    assert not owner.all(wire.Refuse | wire.Wait)


def without_cell_0(sim):
    whole = sim.fleet
    sim.reload(replace(whole, cells=whole.cells[1:]))
    return whole


def test_a_move_from_a_cell_that_is_out_of_the_fleet_file_waits_for_it():
    sim = fleet()
    early = leave(sim, begin(sim))
    away = resume(Probe(sim, cell=4), early, from_cell=0)
    sim.run_for(1)
    leave(sim, away)
    resume(back := Probe(sim), early + away.tokens(), from_cell=4)
    sim.run_for(1)
    shown = early + away.tokens() + leave(sim, back)
    whole = without_cell_0(sim)
    moved = resume(Probe(sim, cell=4), early + away.tokens(), from_cell=0)  # the last acks were lost
    sim.run_for(2)
    assert moved.all(wire.Wait) and not moved.all(wire.Refuse | wire.Admit | wire.Error)
    sim.reload(whole)
    sim.run_until(sim.serving, 5, "the cell to be served again")
    resume(moved, [], from_cell=0).wait_for(wire.Ack)
    assert moved.tokens()[: len(shown)] == shown


def test_a_move_from_a_removed_cell_fails_only_once_its_copies_have_been_deleted():
    sim = fleet(retention_s=15)
    shown = leave(sim, begin(sim))
    without_cell_0(sim)
    moved, since_s = Probe(sim, cell=4), sim.now_s
    while not moved.all(wire.Error) and sim.now_s < since_s + 30:
        resume(moved, shown, from_cell=0)
        sim.run_for(2)
    assert 15 < sim.now_s - since_s < 20
    assert moved.all(wire.Error)[0].code == "unknown_session"


def test_a_reply_that_its_last_cell_no_longer_has_is_unknown_though_this_cell_has_its_start():
    sim = fleet()
    early = leave(sim, begin(sim))
    away = resume(Probe(sim, cell=4), early, from_cell=0)
    sim.run_for(1)
    shown = early + leave(sim, away)
    sim.watch.erased.add(SESSION)
    table = sim.primary(4).node.copies[4].table
    table._drop([table.get(SESSION)])  # as when it has expired, while this cell was stopped
    assert resume(Probe(sim), shown, from_cell=4).wait_for(wire.Error).code == "unknown_session"
    assert resume(Probe(sim), shown).wait_for(wire.Error).code == "position_not_saved"


def test_a_rider_can_leave_a_cell_whose_primary_is_no_longer_one_of_its_candidates():
    cells = [{"cell": cell, "count": 1} for cell in (0, 4)]
    sim = WaveringTrial(scenario(*cells, servers=10), ControlSettings(), Hardware(), seed=1)
    sim.run_for(6)
    shown = leave(sim, begin(sim))
    sim.faults.inject("kill", sim.machines["s1"])
    moved_home = replace(sim.fleet.cells[0], home="s1")
    sim.reload(replace(sim.fleet, cells=[moved_home, *sim.fleet.cells[1:]]))
    sim.run_for(2)
    assert sim.primary(0).name not in sim.fleet.candidates(moved_home)
    resume(Probe(sim, cell=4), shown, from_cell=0).wait_for(wire.Ack, within_s=1)
    assert held(sim, 4)[: len(shown)] == shown


@pytest.mark.parametrize("paths", [[("s0", "s4")], [("s4", "s0")], [("s0", "s4"), ("s4", "s0")]], ids=str)
@pytest.mark.parametrize("lend", [True, False])
@pytest.mark.parametrize("prefill_token_ms", [0.0, 0.1])
def test_riders_move_between_two_primaries_that_do_not_reach_each_other(paths, lend, prefill_token_ms):
    riders = {"count": 1, "reply_tokens": 3000}
    verifier = {"max_batch": 8, "fixed_ms": 60, "prefill_token_ms": prefill_token_ms}
    sim = simulated.fleet(verifier, riders | {"cell": 0}, riders | {"cell": 4}, servers=8, lend=lend)
    sim.run_for(6)
    sim.faults.cut(paths)
    sim.move(0, 4)
    sim.move(1, 0)
    sim.run_for(8)
    assert {row["phone"] for row in simulated.events(sim, "ack", sim.now_s - 2)} == {0, 1}
    sim.conclude()
