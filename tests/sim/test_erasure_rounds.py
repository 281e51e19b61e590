"""`erase` says that it is done only if no server has the rider's text."""

import pytest
from msgspec.structs import replace
from sim.test_expiry_by_line import QUIET, ask_and_leave, backups, restart_from, without_the_last
from simulated import Probe, running

from draftcell.cell.erasure import Erasing
from draftcell.cell.erasure_rounds import ErasureRounds
from draftcell.protocol import phone as wire
from draftcell.protocol.admin import Erased
from draftcell.replication import marks

PRIVATE = wire.Request("private", seed=2, max_tokens=3000)


def play(sim, rounds, absent=()):
    """One round of the command."""
    names, erasure = rounds.begin()
    begun = {name: Erasing(sim.machines[name].node, erasure) for name in names if name not in absent}
    for _ in range(200):  # the last acks are still on their way, and the watch looks as soon as the record changes
        sim.run_for(0.001)
        sim.watch.excuse(wire.session_id("probe", PRIVATE))
    for name in names:
        if name in begun:
            rounds.answered(name, begun[name].answer)
        else:
            rounds.failed(name, f"{name} does not answer")


def done(rounds):
    return not (rounds.has_news or rounds.problems)


def holders(sim):
    return [name for name, machine in sim.machines.items() if b"private" in machine.folder.dump()]


def test_a_session_that_moves_to_a_cell_that_has_already_erased_is_erased_there_again():
    sim = running(1, 1, servers=4)
    Probe(sim).ask(PRIVATE)
    rounds = ErasureRounds("probe", list(sim.machines), [0, 1])
    play(sim, rounds, absent=["s0"])
    sim.run_for(3)
    moved = Probe(sim, cell=1)
    moved.resume(PRIVATE, 0, from_cell=0)
    moved.wait_for(wire.Ack)
    for _ in range(6):
        play(sim, rounds)
        if done(rounds):
            break
    assert done(rounds)
    assert holders(sim) == []
    assert moved.wait_for(wire.Error).code == "unknown_session"


def test_a_session_that_is_on_its_way_between_cells_counts_as_left():
    sim = running(1, {"cell": 4, "count": 1}, servers=8)
    Probe(sim).ask(PRIVATE)
    sim.faults.cut([("s0", "s4")])
    Probe(sim, cell=4).resume(PRIVATE, 0, from_cell=0)
    sim.run_for(0.2)
    rounds = ErasureRounds("probe", list(sim.machines), [0, 4])
    play(sim, rounds)
    play(sim, rounds)
    assert [problem.split(":")[0] for problem in rounds.problems] == ["cell 4 still has a session of the rider on s4"]


def test_a_copy_whose_session_is_later_than_its_primarys_clock_is_reported():
    sim = running(1)
    probe = Probe(sim)
    probe.ask(PRIVATE)
    probe.send(wire.Leave())
    sim.run_for(1)
    sim.faults.inject("partition", apart := sim.machines["s2"])
    sim.run_for(2)
    table = apart.node.copies[0].table
    table.get(wire.session_id("probe", PRIVATE)).touched = table.clock + 1000
    rounds = ErasureRounds("probe", list(sim.machines), [0])
    for _ in range(6):
        play(sim, rounds)
        assert not done(rounds)
    assert "still has a session of the rider on s2" in rounds.problems[0]


def test_a_server_that_failed_is_left_out_only_of_the_round_that_spreads_the_seconds():
    rounds = ErasureRounds("rider", ["a", "b"], [0])
    rounds.begin()
    rounds.answered("a", Erased({0: 7}, 1, {0: 7}))
    rounds.failed("b", "b does not answer")
    names, erasure = rounds.begin()
    assert (names, erasure.before) == (["a"], {0: 7})
    rounds.answered("a", Erased({0: 7}, 0, {0: 7}))
    assert not done(rounds)
    assert rounds.begin()[0] == ["a", "b"]


def finished(sim):
    """The whole command, with the cells that the fleet file has now."""
    rounds = ErasureRounds("probe", list(sim.machines), [cell.id for cell in sim.fleet.cells])
    for _ in range(4):
        play(sim, rounds)
    return rounds


@pytest.mark.parametrize("dropped", [False, True])
@pytest.mark.parametrize("record", ["sound", "missing", "full", "of an earlier line"])
def test_an_erasure_is_done_only_once_a_removed_cells_record_has_it(monkeypatch, record, dropped):
    sim = running(QUIET, QUIET, retention_s=15)
    fleet, before = sim.fleet, sim.store.values[0]
    restart_from(sim, backups(sim))
    ask_and_leave(sim, request := replace(PRIVATE, max_tokens=3))
    sim.run_for(2)
    sim.watch.excuse(wire.session_id("probe", request))
    old = backups(sim)
    assert len(holders(sim)) == 3
    sim.reload(replace(fleet, cells=fleet.cells[1:]))
    sim.run_for(20 if dropped else 1)
    recover = sim.faults.inject("lose_record", sim.machines["s0"]) if record == "missing" else bool
    if record == "of an earlier line":
        sim.store.restore(sim.store.values | {0: before})
    with monkeypatch.context() as patch:
        patch.setattr(marks, "MOST_ERASURES", 0 if record == "full" else marks.MOST_ERASURES)
        refused = [problem for problem in finished(sim).problems if problem.startswith("cell 0 is out of the fleet")]
    assert len(refused) == (record != "sound")
    sim.reload(fleet)
    recover()
    sim.run_until(sim.whole, 10, "the cell to be served")
    assert done(finished(sim))
    restart_from(sim, old)
    sim.run_for(3)
    assert holders(sim) == []


@pytest.mark.parametrize("newest_line", ["held", "wiped"])
def test_a_copy_that_ran_on_leaves_the_record_of_a_removed_cell_to_a_copy_of_its_newest_line(newest_line):
    sim = running(QUIET, QUIET, retention_s=60)
    old = backups(sim)[:-1]
    sim.run_for(20)
    start = without_the_last(sim, old)
    sim.reload(replace(sim.fleet, cells=sim.fleet.cells[1:]))
    for name in ("s0", "s1") if newest_line == "wiped" else ():
        sim.faults.inject("wipe", sim.machines[name])()
    start()
    sim.run_for(8)
    assert done(finished(sim)) == (newest_line == "held")


def test_an_erasure_in_a_removed_cell_whose_sessions_had_all_expired_outlasts_old_disks():
    sim = running(QUIET, QUIET, retention_s=15)
    ask_and_leave(sim, replace(PRIVATE, max_tokens=3))
    fleet, old = sim.fleet, backups(sim)
    sim.run_until(lambda: not any(each.node.copies[0].table for each in sim.machines.values()), 60, "expiry", step_s=1)
    sim.reload(replace(fleet, cells=fleet.cells[1:]))
    sim.run_for(1)
    assert done(finished(sim))
    sim.watch.give_up()
    sim.reload(fleet)
    restart_from(sim, old)
    sim.run_for(3)
    assert holders(sim) == []
