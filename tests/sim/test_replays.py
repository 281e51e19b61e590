"""Each bug that an early seed found is put back, to show that its script still finds it."""

import pytest
from checker import test_checker
from planted import BUGS, planted
from sim import test_found as found
from simulated import running

from draftcell.client.links import Links
from draftcell.engine.seating.kept_seats import KeptSeats
from draftcell.lab.check.checker import Checker
from draftcell.lab.sim.world import ViolationError
from draftcell.protocol import peer
from draftcell.replication.in_sync import InSyncSet
from draftcell.replication.primary import Primary
from draftcell.replication.streams import Streams


def lose_a_fill():
    with pytest.MonkeyPatch.context() as monkeypatch:
        found.test_a_catch_up_starts_again_when_one_of_its_messages_is_lost(peer.Fill, monkeypatch)


def test_weak_phones_resume_in_time_after_a_blink_of_the_power():
    sim = running({"count": 50, "channel": 0.08})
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
            (Links._outdated, "line.url != self._members[0]", "True"),
            (Links._learn, "status.epoch > self.known_epoch", "False"),
            (Links._tick, "if not self._lines:", "if False:"),
            (Links._tick, "self._look_out(now - late_s)", "pass"),  # a later fix, which alone would do here
        ],
    ),
    "521 1085": (
        test_checker.test_a_rider_who_moves_before_being_admitted_belongs_to_the_new_cell,
        [(Checker._move, "reply.admitted_s is not None", "True")],
    ),
    "640": (
        found.test_a_deposed_primary_saves_what_it_had_yet_to_write,
        [(Primary.close, "self.table.touched_since(self.table.clock - 1)", "()")],
    ),
    "908": (
        found.test_a_recovery_lists_nobody_until_its_own_disk_has_the_merge,
        [(Primary._steer, "self._copy.synced >= self._inheritance.written", "True")],
    ),
    "2360": (
        found.test_a_phone_that_missed_its_last_ack_keeps_its_share_through_two_epochs,
        [(KeptSeats.inherit, "if session.head.phone not in", "if not long_over and session.head.phone not in")],
    ),
}


@pytest.mark.parametrize("seeds", REPLAYS)
def test_a_script_fails_without_its_fix(seeds, monkeypatch):
    script, edits = REPLAYS[seeds]
    monkeypatch.setitem(BUGS, seeds, edits)
    with planted(seeds), pytest.raises((AssertionError, ViolationError)):
        script()
