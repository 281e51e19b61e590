"""A copy that its disk cannot clean goes once the cell is known to have all of it, and no sooner."""

import pytest
from msgspec.structs import replace
from sim.test_expiry_by_line import QUIET, ask_and_leave, resumable
from simulated import running

from draftcell.ports import Stored
from draftcell.protocol.peer import Member, Record
from draftcell.replication.surplus import supersedes
from draftcell.sessions.erasures import owner

SERVED = Record(3, 9, Member("a", 1), (Member("b", 1),), dated=100, candidates=("a", "b", "c"))


@pytest.mark.parametrize(
    ("change", "superseded"),
    [
        ({}, True),
        ({"candidates": ("a", "b"), "former": (("c", 5),)}, True),
        ({"dated": 101}, False),
        ({"quorum": 2}, False),
        ({"unmerged": ("d",)}, False),
        ({"candidates": ("a", "b")}, False),
        ({"added": ("c",)}, False),
        ({"lapsed": ("c",)}, False),
    ],
)
def test_only_an_unbroken_line_of_takeovers_supersedes_a_copy(change, superseded):
    assert supersedes(replace(SERVED, **change), "c", in_step_dated=100) == superseded


def fill_disk(sim, name):
    folder = sim.machines[name].folder
    folder.full = True
    folder.stick()


def erase_somebody_else(sim):
    sim.call(sim.primary(), lambda: sim.primary().node.erasures.add(owner("other") + bytes(8)))


def held_by(sim, name):
    return len(sim.machines[name].node.copies[0].table)


@pytest.mark.parametrize("servers", [3, 4])
@pytest.mark.parametrize("name", ["s0", "s2"], ids=["the primary's", "a standby's"])
def test_a_full_disk_drops_its_copy_for_an_erasure_and_fills_again(servers, name):
    sim = running(QUIET, servers=servers)
    ask_and_leave(sim)
    fill_disk(sim, name)
    sim.run_for(12)
    assert held_by(sim, name)  # nothing has to go yet
    erase_somebody_else(sim)
    sim.run_for(12)
    assert not held_by(sim, name) and resumable(sim)
    sim.machines[name].folder.unstick()
    sim.run_for(12)
    assert held_by(sim, name) and resumable(sim)


def test_a_full_disk_drops_its_copy_although_it_was_slow_to_hear_that_its_stream_had_ended():
    sim = running(QUIET)
    ask_and_leave(sim)
    fill_disk(sim, "s1")
    sim.run_for(1.5)
    wake = sim.faults.inject_into("pause", [sim.machines["s1"]])
    sim.run_for(2)
    wake()
    erase_somebody_else(sim)
    sim.run_for(12)
    assert not held_by(sim, "s1") and resumable(sim)


@pytest.mark.parametrize("afterwards", ["nothing", "doubt", "takeover"])
def test_a_full_disk_drops_its_copy_once_a_recovery_has_merged_it(afterwards):
    sim = running(QUIET, servers=4)
    ask_and_leave(sim)
    fill_disk(sim, "s2")
    start = sim.faults.kill(sim.machines["s3"])
    sim.faults.inject_into("kill", [sim.machines["s0"], sim.machines["s1"]])()
    if afterwards != "doubt":
        start()
    sim.run_for(12)
    if afterwards == "takeover":
        sim.faults.inject("kill")
        sim.run_for(3)
    assert held_by(sim, "s2") and bool(sim.record(0).unmerged) == (afterwards == "doubt")
    erase_somebody_else(sim)
    sim.run_for(15)
    assert not held_by(sim, "s2") and held_by(sim, sim.primary().name)


def test_a_full_disk_gives_up_a_copy_that_a_recovery_went_on_without_only_once_the_cell_has_it():
    sim = running(QUIET)
    ask_and_leave(sim)
    sim.watch.erased.update(sim.primary().node.copies[0].table.sessions)  # the operator will give them up
    fill_disk(sim, "s2")
    wake = sim.faults.inject_into("pause", [sim.machines["s2"]])
    sim.faults.inject_into("wipe", [sim.machines["s0"], sim.machines["s1"]])()
    sim.run_for(8)
    sim.call(sim.primary(), lambda: sim.primary().node.recover(0, ["s2"]))
    sim.run_for(5)
    assert not sim.record(0).unmerged
    wake()
    erase_somebody_else(sim)
    sim.run_for(15)
    assert not held_by(sim, "s2") and held_by(sim, "s0") and held_by(sim, "s1") and resumable(sim)


def test_a_full_disk_drops_its_copy_although_it_has_restarted_since_a_recovery_merged_it():
    sim = running(QUIET, servers=4)
    ask_and_leave(sim)
    fill_disk(sim, "s2")
    sim.faults.inject_into("kill", [sim.machines[name] for name in ("s0", "s1", "s3")])()
    sim.run_for(12)
    sim.faults.inject("kill", sim.machines["s2"])()
    fill_disk(sim, "s2")
    sim.run_for(5)
    assert held_by(sim, "s2")
    erase_somebody_else(sim)
    sim.run_for(20)
    assert not held_by(sim, "s2") and resumable(sim)


def test_a_full_disk_keeps_its_copy_while_only_the_primary_has_another():
    sim = running(QUIET)
    ask_and_leave(sim)
    fill_disk(sim, "s1")
    sim.run_for(12)
    start = sim.faults.kill(sim.machines["s2"])
    sim.run_for(3)
    sim.call(sim.machines["s1"], lambda: sim.machines["s1"].node.erasures.add(owner("other") + bytes(8)))
    sim.run_for(15)
    assert held_by(sim, "s1")
    start()
    sim.run_for(15)
    assert not held_by(sim, "s1") and resumable(sim)


def fail_to_read(monkeypatch, sim, name):
    """Its next start finds nothing readable. Returns the cells whose unread files it then gives up."""
    folder, given_up = sim.machines[name].folder, []
    monkeypatch.setattr(folder, "load", lambda: {0: Stored([], intact=False, unread=True)})
    monkeypatch.setattr(folder, "give_up_unread", given_up.append)
    return given_up


ROLES = pytest.mark.parametrize(
    ("servers", "name"), [(3, "s0"), (3, "s2"), (6, "s5")], ids=["home", "standby", "spare"]
)


@ROLES
def test_unread_files_go_if_the_cell_was_served_all_along(monkeypatch, servers, name):
    sim = running(QUIET, servers=servers)
    ask_and_leave(sim)
    given_up, start = fail_to_read(monkeypatch, sim, name), sim.faults.kill(sim.machines[name])
    sim.run_for(3)
    start()
    sim.run_for(12)
    assert given_up == [0]


@pytest.mark.parametrize("away_s", [0, 8], ids=["with it", "in doubt of it"])
@ROLES
def test_unread_files_stay_if_the_cell_was_recovered(monkeypatch, servers, name, away_s):
    sim = running(QUIET, servers=servers)
    ask_and_leave(sim)
    given_up, start = fail_to_read(monkeypatch, sim, name), sim.faults.kill(sim.machines[name])
    sim.faults.inject_into("kill", [each for each in sim.machines.values() if each.name != name])()
    sim.run_for(away_s)
    start()
    sim.run_for(15)
    assert sim.whole() and not given_up
