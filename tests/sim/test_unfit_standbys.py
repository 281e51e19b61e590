"""A primary that must leave its cell needs a standby that can serve it."""

import pytest
from simulated import flowing, running


@pytest.mark.parametrize("standbys", [1, 2])
@pytest.mark.parametrize("fault", ["drain", "hang_verifier"])
def test_the_reserve_is_listed_if_no_standby_has_a_working_verifier(fault, standbys):
    sim = running(standbys=standbys, servers=standbys + 2)
    for standby in sim.members()[1:]:
        sim.faults.inject("kill", standby)()
        sim.run_until(lambda standby=standby: standby.process.alive, 1, "a restart", step_s=0.001)
        sim.faults.inject("hang_verifier", standby)
        sim.run_for(6)
    *_, reserve = sim.machines.values()
    assert reserve not in sim.members()
    sim.faults.inject(fault)
    sim.run_until(lambda: sim.primary() is reserve, 5, "the handover")
    assert len(flowing(sim)) == 6
    sim.conclude()


def test_a_spare_recovers_a_cell_whose_record_names_only_a_dead_server_and_a_full_disk():
    sim = running(2, servers=4, for_s=3)
    starts = [sim.faults.inject("kill", sim.machines[name]) for name in ("s1", "s2")]
    sim.run_until(lambda: sim.record(0).holders == ["s0", "s3"], 5, "s3 to be the only standby")
    sim.run_for(1)
    sim.faults.inject("kill")
    sim.faults.inject("full_disk", sim.machines["s3"])
    for start in starts:
        start()
    sim.run_for(10)
    assert len(flowing(sim, 0.9)) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="standbys-that-cannot-reach-the-store.md")
def test_other_candidates_recover_a_cell_whose_standbys_cannot_reach_the_store():
    sim = running(2, servers=5, for_s=3)
    for standby in sim.members()[1:]:
        sim.faults.inject("cut_from_records", standby)
    sim.faults.inject("kill")
    sim.run_for(8)
    assert flowing(sim)
