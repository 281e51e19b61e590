"""After `drain --erase`, an operator may take the disk away at any moment."""

import pytest
from sim.test_expiry_by_line import ask_and_leave, holders, resumable
from sim.test_removed_cells import without_the_cell
from simulated import flowing, running

from draftcell.errors import UserError


def emptied(servers):
    sim = running(servers=servers)
    machine = sim.machines["s2"]
    machine.node.drain()
    sim.run_until(lambda: machine.node.drained() and not machine.node.indispensable(), 5, "the drain")
    machine.node.discard()
    sim.run_for(1)
    return sim, machine


@pytest.mark.parametrize("fault", ["kill", "drain"])
def test_it_is_sent_no_text_at_a_change_of_primary(fault):
    sim, machine = emptied(5)
    sim.faults.inject(fault, sim.primary())
    sim.run_for(5)
    assert len(flowing(sim)) == 6 and not len(machine.node.copies[0].table)
    machine.node.undrain()
    sim.run_until(lambda: len(machine.node.copies[0].table), 10, "it to hold the cell again")


@pytest.mark.parametrize("record", ["kept", "rolled back"])
def test_it_still_answers_a_recovery(record):
    sim, machine = emptied(3)
    if record == "rolled back":
        sim.store.restore({0: sim.store.versions[0][0]})
    for start in [sim.faults.inject("kill", sim.machines[name]) for name in ("s0", "s1")]:
        start()
    sim.run_for(4)
    assert len(flowing(sim)) == 6 and not len(machine.node.copies[0].table)


def test_a_drained_server_that_still_takes_text_is_the_last_standby_ahead_of_it():
    sim, _ = emptied(4)
    (drained := sim.machines["s3"].node).drain()
    sim.run_until(drained.drained, 5, "the second drain")
    sim.faults.inject("kill", sim.machines["s1"])
    sim.run_for(2)
    assert len(flowing(sim)) == 6


@pytest.mark.parametrize("put_back", [False, True])
def test_it_keeps_a_removed_cells_copy_for_as_long_as_that_could_be_put_back(put_back):
    sim = running(1, 1, servers=6, retention_s=15)
    fleet, machine = sim.fleet, sim.machines["s0"]
    ask_and_leave(sim)
    sim.reload(without_the_cell(fleet))
    machine.node.drain()
    sim.run_until(machine.node.drained, 5, "the drain")
    with pytest.raises(UserError, match="cell 0 has left its fleet file"):
        machine.node.discard()
    if put_back:
        others = [sim.machines[name] for name in holders(sim) if name != "s0"]
        for each, start in [(each, sim.faults.inject("kill", each)) for each in others]:
            del each.folder.contents[0]  # a wipe would also take all three copies of the next cell's latest token
            start()
        assert holders(sim) == ["s0"]
        sim.reload(fleet)
    sim.run_for(8 if put_back else 17)
    machine.node.discard()
    sim.run_for(1)
    assert "s0" not in holders(sim) and (not put_back or resumable(sim))
