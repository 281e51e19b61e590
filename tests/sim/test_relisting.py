"""The store may be rolled back, so a change of the standbys counts only once disks have it too."""

from simulated import running

from draftcell.ports import Stored
from draftcell.protocol import phone as wire
from draftcell.replication.session_log import SessionLog


def listed_on_disk(sim, name):
    folder = sim.machines[name].folder
    record = SessionLog(0, folder, sim.world, folder.load().get(0, Stored([])), 900).record
    return record.names


def test_no_ack_does_without_a_dropped_standby_until_the_new_one_has_synced_that_it_was_dropped():
    sim = running(servers=3, standbys=1)
    start = sim.faults.kill(sim.machines["s2"])
    sim.run_until(lambda: not sim.record(0).skips, 5, "the reserve to be dropped")
    sim.faults.pause(sim.machines["s1"])
    sim.run_for(0.5)
    known = []

    def overhear(machine, message):
        if isinstance(message, wire.Ack) and message.tokens and not known:
            known.extend(listed_on_disk(sim, "s2"))

    sim.watch.listeners.append(overhear)
    sim.machines["s2"].folder.sync_s = 0.08
    start()
    sim.run_until(lambda: known, 5, "an ack")
    assert known == ["s0", "s2"]


def test_a_standby_hears_at_once_that_it_was_dropped():
    sim = running()
    sim.faults.cut([("s2", "s0")])
    membership = sim.primary().node.cells[0].replica.role.membership
    sim.run_until(lambda: "s2" not in membership.record.names, 3, "it to be dropped", step_s=0.001)
    sim.run_for(0.02)
    assert listed_on_disk(sim, "s2") == ["s0", "s1"]
