"""A cell's home is moved so far that none of its new candidates has ever held it."""

import pytest
from msgspec.structs import replace
from sim.test_doubt import reaches_the_mark
from simulated import LONG, Probe, flowing, running, waits_for

from draftcell.cell.former import FormerCandidates
from draftcell.server.candidates_file import FILE_NAME, former_candidates


def at_home(fleet, name):
    return replace(fleet, cells=(replace(fleet.cells[0], home=name),))


def with_a_reply(**keys):
    sim = running(1, **keys)
    probe = Probe(sim)
    probe.ask(LONG)
    sim.run_for(1)
    probe.link.close()
    return sim, probe


def awaited(sim):
    statuses = (machine.status(0) for machine in sim.machines.values())
    return {name for status in statuses if status for name in status.awaited}


@pytest.mark.parametrize("store_down_s", [0, 20])
def test_a_cell_whose_record_is_lost_is_not_founded_again_at_a_far_home(store_down_s):
    sim, probe = with_a_reply(servers=16, retention_s=15)
    wakes = [sim.faults.inject("pause", sim.machines[f"s{number}"]) for number in range(8)]
    recover = sim.faults.inject("lose_record")
    mend = sim.store.cut_off(None)
    sim.reload(at_home(sim.fleet, "s8"))
    sim.run_for(store_down_s)
    mend()
    sim.run_for(5)
    assert not sim.store.values and awaited(sim) == {f"s{number}" for number in range(8)}
    for wake in wakes:
        wake()
    recover()
    sim.run_until(lambda: sim.serving() and sim.primary().name == "s8", 30, "the move to the new home")
    reaches_the_mark(sim, probe)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no new candidate remembers the earlier fleet file")
def test_nor_is_it_founded_again_on_eight_new_servers():
    sim, _ = with_a_reply(servers=16)
    for number in range(8):
        sim.faults.inject("pause", sim.machines[f"s{number}"])
    starts = [sim.faults.inject("wipe", sim.machines[f"s{number}"]) for number in range(8, 16)]
    sim.faults.inject("lose_record")
    sim.store.on_change = lambda cell, value: None  # or the watch would end the run at the founding
    sim.reload(at_home(sim.fleet, "s8"))
    for start in starts:
        start()
    sim.run_for(5)
    assert not sim.store.values


def test_a_former_home_is_merged_when_every_server_of_the_record_has_lost_its_disk():
    sim, probe = with_a_reply(servers=9)
    sim.reload(at_home(sim.fleet, "s1"))
    sim.run_until(lambda: "s0" not in sim.record(0).holders, 30, "the old home to be dropped")
    sim.run_for(1)
    sim.watch.give_up()  # it expects a whole copy among the record's servers
    for start in [sim.faults.inject("wipe", sim.machines[name]) for name in sim.record(0).holders]:
        start()
    sim.run_until(sim.serving, 5, "a recovery")
    reaches_the_mark(sim, probe)


@pytest.mark.parametrize("served_s", [0, 35])
def test_a_recovery_waits_for_a_former_candidate_only_while_its_text_could_be_alive(served_s):
    sim = running(servers=9, retention_s=20)
    sim.reload(at_home(sim.fleet, "s1"))
    sim.run_until(lambda: "s0" not in sim.record(0).holders, 15, "the old home to be dropped")
    sim.run_for(served_s)
    sim.faults.inject("kill", sim.machines["s0"])
    for start in [sim.faults.inject("kill", sim.machines[name]) for name in sim.record(0).holders]:
        start()
    if not served_s:
        waits_for(sim, "s0", for_s=30)
        sim.faults.go_on_without("s0")
    sim.run_for(5)
    assert flowing(sim)


def test_a_server_that_restarts_on_an_edited_file_remembers_the_last_one(tmp_path):
    fleet = running(servers=9, for_s=0).fleet

    def start(home):
        (former := former_candidates(tmp_path)).reload(at_home(fleet, home))
        return former.of(0)

    assert [start("s0"), start("s1"), start("s2")] == [(), ("s0",), ("s1",)]
    (tmp_path / FILE_NAME).write_bytes(b"\xff{")
    assert start("s2") == ()


def test_a_server_that_has_left_the_fleet_file_is_not_awaited():
    fleet, former = running(servers=9, for_s=0).fleet, FormerCandidates()
    former.reload(fleet)
    former.reload(replace(at_home(fleet, "s1"), servers=fleet.servers[1:]))
    assert former.of(0) == ()
