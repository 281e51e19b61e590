"""A site keeps its cell served when both of its machines have some trouble."""

import pytest
from sim.test_site_disk import DISK, HOME, SITE, cut, sited
from simulated import flowing


def test_a_cut_off_site_goes_on_after_a_power_cut_has_torn_a_write_on_both_disks():
    sim = sited()
    cut(sim)
    sim.run_for(3)
    for name in SITE:
        start = sim.faults.inject("kill", sim.machines[name])
        sim.machines[name].folder.contents[0].intact = False
        start()
    sim.run_for(4)
    assert len(flowing(sim, 0.9)) == 6


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("servers", [3, 5])
@pytest.mark.parametrize(("drained", "lost"), [(DISK, HOME), (HOME, DISK)])
def test_a_drained_machine_does_the_sites_part_once_the_other_is_lost(drained, lost, servers, fault):
    sim = sited(servers=servers)
    sim.machines[drained].node.drain()
    sim.run_until(sim.machines[drained].node.drained, 10, "the drain")
    sim.run_for(8)
    sim.faults.inject(fault, sim.machines[lost])
    sim.run_for(3.9 if lost == HOME else 1)
    assert len(flowing(sim, 0.9)) == 6
