"""Text that should be gone, and is still served."""

import pytest
from sim.test_expiry_by_line import QUIET, ask_and_leave, holders, resumable
from sim.test_removed_cells import without_the_cell
from sim.test_storm_checks import site_alone_after_an_erasure
from simulated import running

from draftcell.lab.sim.findings import Excuse


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="restored-site-serves-erased-text.md")
def test_a_cut_off_site_whose_disks_were_restored_serves_no_erased_text():
    sim, _ = site_alone_after_an_erasure(disk_remembers=False)
    sim.run_for(12)
    assert not sim.excused[Excuse.ERASURE_FORGOTTEN]


def test_a_session_that_was_used_on_both_sides_of_a_recovery_keeps_its_age():
    sim = running(QUIET, retention_s=15)
    ask_and_leave(sim)
    old = sim.machines["s2"].folder.copy()
    sim.faults.inject("power_cut")()
    sim.run_until(sim.whole, 5, "a recovery")
    ask_and_leave(sim)
    sim.run_for(10)
    start = sim.faults.inject("power_cut")
    sim.machines["s2"].folder.contents = old
    start()
    sim.run_for(14)
    assert holders(sim) == []


def test_a_jump_of_the_primarys_clock_takes_nothing_from_the_service_before_it():
    sim = running(QUIET, retention_s=15)
    ask_and_leave(sim)
    for _ in range(25):
        sim.faults.inject("clock_jump", sim.machines["s0"])
        sim.run_for(0.9)
    assert holders(sim) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="age-starts-again.md")
def test_servers_that_slept_through_a_removal_serve_none_of_its_sessions():
    sim = running(1, 1, retention_s=15)
    ask_and_leave(sim)
    whole, wake = sim.fleet, sim.faults.inject_into("pause", list(sim.machines.values()))
    sim.reload(without_the_cell(whole))
    sim.run_for(20)
    sim.reload(whole)
    wake()
    sim.run_for(3)
    assert not resumable(sim)
