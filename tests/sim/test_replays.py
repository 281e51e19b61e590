"""Each bug that an early seed found is put back, to show that its script still finds it."""

import pytest
from checker import test_checker
from planted import BUGS, planted
from sim import test_found as found
from sim.test_expiry_by_line import from_old_disks
from simulated import running

from draftcell.client.links import Links
from draftcell.engine.seating.session_manager import SessionManager
from draftcell.lab.check.checker import Checker
from draftcell.lab.sim.world import ViolationError
from draftcell.protocol import peer
from draftcell.replication.in_sync import InSyncSet
from draftcell.replication.primary import Primary
from draftcell.replication.streams import Streams


def test_a_clock_that_is_taken_from_a_standby_begins_a_new_second():
    sim = running(servers=2, standbys=1)
    repair = sim.faults.inject("power_cut")
    sim.machines["s0"].folder.contents = {}
    sim.faults.cut_from_records(sim.machines["s1"])
    repair()
    sim.run_until(lambda: sim.record(0).epoch > 1, 4, "a recovery", step_s=0.0001)
    wake = sim.faults.pause(sim.machines["s1"])
    sim.run_for(0.5)
    wake()
    table = sim.primary().node.cells[0].context.copy.table
    sim.run_until(lambda: table.clock > 0, 1, "the merge", step_s=0.001)
    taken = table.clock
    # The new line takes a second to begin in, and pays it back before the next.
    assert sim.run_until(lambda: table.clock > taken + 1, 3, "two seconds more", step_s=0.001) > 1.99


def test_so_does_one_that_is_taken_while_the_cell_is_served():
    sim, start_newer = from_old_disks()
    table = sim.primary().node.copies[0].table
    began = table.clock
    sim.run_until(lambda: table.clock > began, 2, "a second", step_s=0.001)
    sim.run_for(0.3)
    start_newer()
    sim.run_until(lambda: table.clock > began + 100, 2, "the merge", step_s=0.001)
    taken = table.clock
    assert sim.run_until(lambda: table.clock > taken, 2, "a second more", step_s=0.001) > 0.99


def lose_a_fill():
    with pytest.MonkeyPatch.context() as monkeypatch:
        found.test_a_catch_up_starts_again_when_one_of_its_messages_is_lost(peer.Fill, monkeypatch)


def test_weak_phones_resume_in_time_after_a_blink_of_the_power():
    sim = running({"count": 14, "channel": 0.08})
    sim.faults.inject("blackout")()
    sim.conclude()


REPLAYS = {  # by seeds: the script, and the edits that undo the fix
    "27": (lose_a_fill, [(Streams._confirmed, "confirm.seq > catch_up.asked_seq", "False")]),
    "110 274": (
        found.test_a_cell_whose_servers_are_all_draining_is_served,
        [(InSyncSet.muster, " or leaving[:1]", "")],
    ),
    "121 128 202 554 1212 3705": (
        test_weak_phones_resume_in_time_after_a_blink_of_the_power,
        [
            (Links._outdated, "self.known_epoch > epoch", "False"),
            (Links._learn, "status.epoch > self.known_epoch", "False"),
            (Links._tick, "if not self._lines:", "if False:"),
        ],
    ),
    "161": (
        test_so_does_one_that_is_taken_while_the_cell_is_served,
        [(Primary.receive, "self.table.clock > clock", "False")],
    ),
    "521 1085": (
        test_checker.test_a_rider_who_moves_before_being_admitted_belongs_to_the_new_cell,
        [(Checker._move, "reply.admitted_s is not None", "True")],
    ),
    "640": (
        found.test_a_deposed_primary_saves_what_it_had_yet_to_write,
        [(Primary.close, "self.table.touched_since(self.table.clock - 1)", "()")],
    ),
    "704 1771": (
        found.test_a_recovery_on_an_empty_disk_expires_nothing,
        [
            (
                Primary.__init__,
                "copy.record = record",
                "copy.record, copy.table.clock = record, copy.table.clock or int(now)",
            )
        ],
    ),
    "908": (
        found.test_a_recovery_lists_nobody_until_its_own_disk_has_the_merge,
        [(Primary._steer, "self._copy.synced >= self._inheritance.written", "True")],
    ),
    "2360": (
        found.test_a_phone_that_missed_its_last_ack_keeps_its_share_through_two_epochs,
        [(SessionManager._inherit, "if session.head.phone not in", "if not long_over and session.head.phone not in")],
    ),
}


@pytest.mark.parametrize("seeds", REPLAYS)
def test_a_script_fails_without_its_fix(seeds, monkeypatch):
    script, edits = REPLAYS[seeds]
    monkeypatch.setitem(BUGS, seeds, edits)
    with planted(seeds), pytest.raises((AssertionError, ViolationError)):
        script()
