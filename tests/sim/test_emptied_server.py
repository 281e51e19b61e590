"""After `drain --erase`, an operator may take the disk away at any moment."""

import pytest
from simulated import flowing, running


def emptied(servers):
    sim = running(servers=servers)
    machine = sim.machines["s2"]
    machine.node.drain()
    sim.run_until(machine.node.drained, 5, "the drain")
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
