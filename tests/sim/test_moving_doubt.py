"""A doubt can pass from a site's home to its paused disk, while the record still lists that disk with a short copy."""

import pytest
from msgspec.structs import replace
from sim.test_expiry_by_line import QUIET
from simulated import LONG, Probe, running, stored

from draftcell.lab.sim.findings import TextError
from draftcell.protocol.phone import Ack, Refuse, Wait, session_id
from draftcell.replication.stored_record import StoredRecord


def in_doubt_of_the_home():
    """Only the home has the reply's last tokens, and it is cut off. Returns what was shown, and the cut's repair."""
    sim = running(QUIET, servers=5, for_s=3, stations=[{"server": 0, "site_disk": True}])
    home, disk = sim.machines["s0"], sim.machines["s0-disk"]
    (probe := Probe(sim)).ask(LONG)
    sim.run_for(0.5)
    mend_backhaul = sim.faults.inject_into("backhaul_cut", [home])
    sim.run_for(2)
    rejoin = sim.faults.inject_into("partition", [home])
    sim.faults.inject_into("wipe", [disk])()
    mend_backhaul()
    sim.run_until(lambda: sim.record(0).unmerged == ("s0",) and sim.serving(), 8, "a recovery without the home")
    sim.run_for(2)
    assert len(stored(sim, LONG)) < len(probe.tokens())
    return sim, probe.tokens(), rejoin


def in_doubt_of_the_disk():
    """The home's tokens have been merged, but the disk has slept through that. Returns how to wake it."""
    sim, shown, rejoin = in_doubt_of_the_home()
    wake = sim.faults.inject_into("pause", [sim.machines["s0-disk"]])
    rejoin()
    sim.run_until(lambda: sim.record(0).unmerged == ("s0-disk",), 8, "the doubt to move", step_s=0.001)
    assert [member.name for member in sim.record(0).on_site] == ["s0-disk"]
    return sim, shown, wake


@pytest.mark.parametrize("cut", [False, True], ids=["the primary and the home die", "the site is cut off"])
def test_the_disks_short_copy_is_never_served_as_whole(cut):
    sim, shown, wake = in_doubt_of_the_disk()
    home, primary = sim.machines["s0"], sim.machines[sim.record(0).primary.name]
    repair = sim.faults.inject_into("backhaul_cut", [home]) if cut else sim.faults.inject_into("kill", [home, primary])
    wake()
    sim.run_until(sim.serving, 8, "the cell to be served")
    (probe := Probe(sim)).resume(LONG, 0)
    probe.wait_for(Refuse | Wait)
    assert not probe.all(Ack)
    repair()
    sim.run_until(lambda: sim.whole() and not sim.record(0).unmerged, 20, "the doubt to end")
    assert stored(sim, LONG)[: len(shown)] == shown


def test_a_record_that_lists_such_a_disk_and_ends_the_doubt_is_caught(monkeypatch):
    sim, _, rejoin = in_doubt_of_the_home()
    swap = StoredRecord.swap

    def swap_with_no_doubt(stored, record, *callbacks):
        swap(stored, replace(record, unmerged=()) if record.unmerged == ("s0-disk",) else record, *callbacks)

    monkeypatch.setattr(StoredRecord, "swap", swap_with_no_doubt)
    sim.faults.inject_into("pause", [sim.machines["s0-disk"]])
    rejoin()
    with pytest.raises(TextError, match="listed s0 and s0-disk, which lacks tokens shown"):
        sim.run_for(8)


def test_so_is_a_short_site_disk_while_the_doubt_is_of_another_server():
    sim, _, _ = in_doubt_of_the_home()
    sim.machines["s0-disk"].node.copies[0].table.get(session_id("probe", LONG)).tokens.pop()
    sim.faults.inject("kill")
    with pytest.raises(TextError, match="listed s0 and s0-disk, which lacks tokens shown"):
        sim.run_for(3)
