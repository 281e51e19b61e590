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
    sim.run_for(4)
    assert len(flowing(sim, 0.9)) == 2


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_other_candidates_recover_a_cell_whose_standbys_cannot_reach_the_store(fault):
    sim = running(2, servers=5, for_s=3)
    repairs = [sim.faults.inject("cut_from_records", standby) for standby in sim.members()[1:]]
    repairs.append(sim.faults.inject(fault))
    sim.run_for(4)
    assert len(flowing(sim, 0.9)) == 2
    for repair in repairs:
        repair()
    sim.conclude()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_spares_that_recover_a_cell_do_not_wait_for_the_standbys_that_called_on_them(fault):
    """No reserve could take over instead, since the store is cut off from it too."""
    sim = running(2, servers=6, for_s=6)
    record = sim.record(0)
    for member in (*record.standbys, record.reserve):
        sim.faults.inject("cut_from_records", sim.machines[member.name])
    sim.faults.inject(fault)
    sim.run_for(4)
    assert len(flowing(sim, 0.5)) == 2


def test_a_standby_that_has_lost_the_store_and_a_living_primary_leaves_the_spares_at_rest():
    sim = running(2, servers=7, for_s=3)
    epoch, spare = sim.record(0).epoch, sim.machines["s6"]
    sim.faults.inject("cut_from_records", sim.machines["s1"])
    sim.faults.inject("cut_from_records")
    sim.faults.cut([("s0", "s1")])
    sim.run_for(6)
    assert spare.node.cells[0].calm(spare.process.time())
    assert len(flowing(sim)) == 2 and sim.record(0).epoch == epoch
