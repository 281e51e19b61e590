"""A fleet of three has lost one standby, so its record lists only the other."""

import pytest
from msgspec.structs import replace
from sim.test_doubt import reaches_the_mark
from sim.test_notices import CLOSED, publish
from sim.test_site_disk import DISK, sited
from simulated import LONG, Probe, doubts, flowing, running

from draftcell.lab.sim.records import RecordClient


def without_s1():
    sim = running(2, servers=3)
    start = sim.faults.inject("kill", sim.machines["s1"])
    sim.run_for(2)
    return sim, start


def covered(servers=3):
    """s1 returns while the store is down. Returns the fleet, and the store's repair."""
    sim = running(2, servers=servers)
    starts = [sim.faults.inject("kill", sim.machines[name]) for name in ("s1", "s3")[: servers - 2]]
    sim.run_for(3)
    assert sim.record(0).lone
    sim.store.swap_late = lambda *swap: None
    mend = sim.store.stop()
    starts[0]()
    sim.run_for(8)
    return sim, mend


@pytest.mark.parametrize("servers", [3, 4])
@pytest.mark.parametrize("fault", ["kill", "pause", "isolate"])
def test_one_that_returns_while_the_store_is_down_stands_in_for_the_other(fault, servers):
    sim, mend = covered(servers)
    sim.faults.inject(fault, sim.machines["s2"])
    assert len(flowing(sim)) == 2
    mend()
    assert len(flowing(sim, 5)) == 2 and sim.record(0).names == ["s0", "s1"]


@pytest.mark.parametrize("fault", ["kill", "wipe"])
def test_the_one_that_was_skipped_does_not_take_over_on_its_own_copy(fault):
    """Only the primary has lost the store, so that standby has no reason to doubt the record."""
    sim, start = without_s1()
    sim.run_for(3)
    sim.store.swap_late = lambda *swap: None
    sim.faults.cut_from_records(sim.machines["s0"])
    start()
    sim.run_for(8)
    heal = sim.faults.inject("partition", sim.machines["s2"])
    (probe := Probe(sim)).ask(LONG)
    sim.run_for(1)
    probe.link.close()
    start = sim.faults.inject("kill", sim.machines["s0"])
    sim.faults.inject(fault, sim.machines["s1"])()
    heal()
    if fault == "wipe":
        doubts(sim, "s0")
    sim.run_for(2)
    start()
    reaches_the_mark(sim, probe)


def test_no_ack_skips_a_standby_that_was_cut_off_before_it_could_agree():
    sim, start = without_s1()
    sim.store.stop()
    heal = sim.faults.inject("partition", sim.machines["s2"])
    start()
    sim.run_for(8)
    assert not flowing(sim)
    heal()
    assert len(flowing(sim, 5)) == 2


def test_nor_one_whose_claim_may_yet_land(monkeypatch):
    sim, start = without_s1()
    sim.run_for(3)
    monkeypatch.setattr(RecordClient, "swap", lambda client, *swap: sim.world.after(0.01, lambda: swap[-1]("silent")))
    wake = sim.faults.inject("pause", sim.machines["s0"])
    start()
    sim.run_for(4)
    wake()
    assert len(flowing(sim, 8)) == 2
    sim.faults.inject("kill", sim.machines["s2"])
    sim.run_for(1)
    assert not flowing(sim)


def test_the_other_takes_over_with_no_doubt():
    sim, start = without_s1()
    sim.faults.inject("kill", sim.machines["s0"])
    start()
    sim.run_for(4)
    assert len(flowing(sim, 0.9)) == 2 and not sim.record(0).unmerged


def test_one_that_returns_stands_in_for_a_site_disk_too():
    sim = sited(2, servers=3)
    start, _ = (sim.faults.inject("kill", sim.machines[name]) for name in ("s1", "s2"))
    sim.run_for(4)
    sim.store.stop()
    start()
    if len(flowing(sim, 8)) != 2:
        pytest.fail("the cell stopped before its disk did")
    sim.faults.inject("kill", sim.machines[DISK])
    assert len(flowing(sim, 4)) == 2


def test_what_a_process_has_agreed_outlasts_its_cells_absence_from_the_fleet_file():
    sim = running(2, {"cell": 1, "count": 1}, servers=3)
    start = sim.faults.inject("kill", sim.machines["s1"])
    sim.run_for(3)
    record, node = sim.record(0), sim.machines["s2"].node
    sim.store.swap_late = lambda *swap: None
    sim.store.stop()
    start()
    sim.run_for(8)
    before = node.cells[0].context
    node.reload(replace(sim.fleet, cells=sim.fleet.cells[1:]))
    node.reload(sim.fleet)
    assert (after := node.cells[0].context) is not before and after.barred is before.barred
    assert after.cover.reserve(record).name == "s1"


def test_a_stand_in_that_has_died_again_blocks_no_takeover():
    """The store is only out of reach. After a break, no cell recovers without two of its servers."""
    sim = running(2, servers=4)
    starts = [sim.faults.inject("kill", sim.machines[name]) for name in ("s1", "s3")]
    sim.run_for(3)
    sim.store.swap_late = lambda *swap: None
    mend = sim.store.cut_off(None)
    starts[0]()
    sim.run_for(8)
    sim.faults.inject("kill", sim.machines["s1"])
    starts[1]()
    sim.run_for(10)
    sim.faults.inject("kill", sim.machines["s0"])
    mend()
    sim.run_for(5)
    assert len(flowing(sim)) == 2


def test_one_that_returns_stands_in_for_a_standby_that_has_restarted():
    sim, start = without_s1()
    sim.store.swap_late = lambda *swap: None
    sim.store.stop()
    sim.faults.inject("kill", sim.machines["s2"])()
    start()
    sim.run_for(10)
    sim.faults.inject("kill", sim.machines["s2"])
    sim.run_for(1)
    assert len(flowing(sim)) == 2


def test_nor_does_one_that_nobody_could_replace():
    sim, mend = covered()
    start = sim.faults.inject("kill", sim.machines["s1"])
    assert len(flowing(sim, 1)) == 2
    assert sim.machines["s2"].node.cells[0].context.cover.reserve(sim.record(0)) is None
    start()
    sim.run_for(4)
    sim.faults.inject("kill", sim.machines["s2"])
    sim.run_for(1)
    assert len(flowing(sim)) == 2
    mend()


@pytest.mark.parametrize("lands", [False, True])
def test_one_stands_in_although_a_swap_may_yet_land(lands, monkeypatch):
    """If it does, the standby must read that record by the agreement too."""
    sim, start = without_s1()
    sim.run_for(3)
    swap, version = RecordClient.swap, sim.record(0).version

    def last_call(client, cell, old, new, done, failed):
        def cut_off(*_):
            sim.faults.cut_from_records(sim.machines["s0"])
            failed("silent")

        monkeypatch.undo()
        swap(client, cell, old, new, cut_off, failed) if lands else sim.world.after(0.01, cut_off)

    monkeypatch.setattr(RecordClient, "swap", last_call)
    publish(sim, CLOSED)
    start()
    sim.run_for(8)
    assert sim.record(0).version == version + lands
    heal = sim.faults.inject("partition", sim.machines["s2"])
    (probe := Probe(sim)).ask(LONG)
    sim.run_for(1)
    assert probe.tokens()
    probe.link.close()
    sim.faults.inject("kill", sim.machines["s0"])
    heal()
    sim.run_for(4)
    reaches_the_mark(sim, probe)


def test_or_the_store_failed_between_the_two_swaps_that_leave_a_standby_alone():
    sim = running(2, servers=3)
    start = sim.faults.inject("kill", sim.machines["s1"])
    sim.run_until(lambda: len(sim.record(0).standbys) == 1, 3, "the first swap", step_s=0.001)
    sim.run_for(0.01)
    sim.store.swap_late = lambda *swap: None
    sim.store.stop()
    start()
    sim.run_for(8)
    assert sim.record(0).skips
    sim.faults.inject("kill", sim.machines["s2"])
    sim.run_for(1)
    assert len(flowing(sim)) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only-listed-standby-fails-without-the-store.md")
def test_a_home_that_returns_stands_in_for_its_disk_under_a_primary_elsewhere():
    sim = sited(2, servers=2)
    start = sim.faults.inject("kill", sim.machines["s0"])
    sim.run_for(6)
    sim.store.stop()
    start()
    if len(flowing(sim, 8)) != 2:
        pytest.fail("the cell stopped before its disk did")
    sim.faults.inject("kill", sim.machines[DISK])
    sim.run_for(1)
    assert len(flowing(sim, 4)) == 2
