"""A mark that was made under a short retention does not bind a copy that was served under a later, longer one."""

import pytest
from msgspec.structs import replace
from sim.test_early_expiry import SHORT
from sim.test_expiry_by_line import QUIET, holders
from simulated import Probe, running, stored

from draftcell.protocol import phone as wire
from draftcell.protocol.peer import encode
from draftcell.replication import log_format
from draftcell.sessions import lines

LONGER_S = 60


def edit(sim, edition, retention_s):
    sim.reload(replace(sim.fleet, edition=edition, retention_s=retention_s))
    sim.run_for(1)


def answer(sim):
    (probe := Probe(sim)).ask(SHORT)
    probe.finish()
    probe.send(wire.Leave())
    sim.run_for(0.5)
    return probe.tokens()


def forgotten(edition):
    """Only s2, which stays off, knows of the longer retention and the reply. The others then serve for 20 s."""
    sim = running(QUIET, servers=3, retention_s=15, for_s=3)
    edit(sim, edition, 15)
    first, values = sim.fleet, dict(sim.store.values)
    folders = {name: sim.machines[name].folder.copy() for name in ("s0", "s1")}
    edit(sim, "2-b", LONGER_S)
    shown, starts = answer(sim), {name: sim.faults.kill(machine) for name, machine in sim.machines.items()}
    sim.fleet, sim.store.values, sim.store.tampered = first, values, True
    for name, folder in folders.items():
        sim.machines[name].folder.contents = folder
        starts[name]()
    sim.run_for(22)
    assert sim.serving()
    return sim, shown, starts["s2"]


@pytest.mark.parametrize("edition", ["", "1-a"])
@pytest.mark.parametrize("power_cut", [False, True])
def test_the_server_that_knows_better_keeps_its_replies_for_the_longer_retention(edition, power_cut):
    sim, shown, start = forgotten(edition)
    edit(sim, "2-b", LONGER_S)
    restart = sim.faults.inject_into("kill", [sim.machines["s0"], sim.machines["s1"]] * power_cut)
    start(), restart()
    sim.run_for(10)
    sim.faults.inject("power_cut")()
    sim.run_for(10)
    assert stored(sim, SHORT) == shown and len(holders(sim, SHORT)) == 3
    sim.run_for(LONGER_S - 20)
    assert holders(sim, SHORT) == []


def test_a_later_edition_that_shortens_it_again_binds_that_server_too():
    sim = running(QUIET, servers=3, retention_s=15, for_s=3)
    edit(sim, "2-b", 900)
    answer(sim)
    start = sim.faults.kill(sim.machines["s2"])
    edit(sim, "3-c", 15)
    sim.run_for(20)
    assert holders(sim, SHORT) == ["s2"]
    sim.watch.give_up()  # it would judge the expired reply by the next retention
    edit(sim, "4-d", 900)
    start()
    sim.run_for(5)
    assert holders(sim, SHORT) == []


@pytest.mark.parametrize(
    ("theirs", "twin"),
    [
        ((50, 34, 1, 15), (50, 0)),
        ((950, lines.CLOSED, 1, 15), (950, 49)),
        ((50, 34, 2, 15), (50, 0)),  # a restored store gave the number again
        ((50, 34, 3, 15), None),
        ((950, 49, 1, 900), None),
        ((50, 50), None),  # as for a removed cell
    ],
)
def test_which_marks_are_overruled(theirs, twin):
    assert lines.overruled({7: (20, 0)}, {7: theirs}, (2, 900)).get(7, (0, None))[1] == twin


def test_a_standing_that_names_no_retention_is_read():
    old = {"record": None, "whole": True, "clock": 9, "progress": (1, 2), "lines": {7: (20, 4)}}
    assert log_format.decode(encode(old)) == log_format.Standing(None, True, 9, (1, 2), lines={7: (20, 4)})
