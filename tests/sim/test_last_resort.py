"""One server keeps stalling, and the verifier of every other has hung."""

import pytest
from simulated import flowing, running


@pytest.mark.parametrize("lend", [False, True])
@pytest.mark.parametrize("servers", [3, 4])
def test_the_cell_goes_back_to_the_one_that_stalls_and_stays(servers, lend):
    sim = running(4, servers=servers, lend=lend, for_s=8)
    stalling = sim.primary()
    for machine in sim.machines.values():
        if machine is not stalling:
            sim.faults.hang_verifier(machine)
    sim.faults.stutter(stalling)
    sim.run_for(15)
    epoch = sim.record(0).epoch
    for _ in range(5):
        assert flowing(sim, 3)
    assert (sim.primary(), sim.record(0).epoch) == (stalling, epoch)
