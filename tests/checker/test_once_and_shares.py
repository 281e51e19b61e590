"""Violations that leave every token right: a position that is committed twice, and a phone with no share."""

import pytest
from checker.test_checker import RIGHT, broken, counts, fault, honest, on_disk, report, stalled
from simulated import running

from draftcell.lab.check.events import AckEvent, MoveEvent, RepairEvent, SharesEvent
from draftcell.lab.sim.world import ViolationError


def commits():
    history = honest()
    for ack in (event for event in history if isinstance(event, AckEvent)):
        ack.fresh = ack.position > 0
    return history


def test_a_position_that_is_committed_twice_is_named_although_its_token_is_the_same(tmp_path):
    again = [*commits(), AckEvent(5.5, 0, "s0", 9, RIGHT[9:10], fresh=True)]
    assert broken(again) == {"once"}
    assert counts(report(on_disk(again, tmp_path))) == counts(report(again))


def test_a_commit_may_be_repeated_after_a_resume_and_may_arrive_after_its_repeat():
    repeats = [AckEvent(5.5, 0, "s0", 4, RIGHT[4:10]), AckEvent(7.5, 0, "s0", 12, RIGHT[12:14])]
    assert broken([*commits(), *repeats, AckEvent(8.96, 0, "s0", 16, RIGHT[16:18])]) == set()


def test_a_primary_that_takes_back_a_token_and_makes_it_again_is_caught():
    sim = running(30)
    seats = sim.primary().node.cells[0].service.scheduler.seats.by_phone.values()
    seat = next(seat for seat in seats if seat.running and seat.job is None and seat.sent > 5)
    del seat.session.tokens[-1:]
    seat.sent -= 1
    with pytest.raises(ViolationError, match=r"once was broken .* committed a second time"):
        sim.conclude()


MOVED = [*honest(), MoveEvent(5.5, 0, 1), SharesEvent(5.6, 0, 1, {"0": 0})]
FULL = SharesEvent(5, 1, 1, {str(phone): 0.001 for phone in range(2, 1002)})


def test_a_rider_who_has_moved_is_owed_a_share_from_its_first_token():
    assert broken([*MOVED, SharesEvent(6.2, 1, 1, {"0": 0.1})]) == set()
    assert broken([*MOVED, SharesEvent(9, 1, 1, {"0": 0.1})]) == {"fair"}


def test_a_cell_whose_every_share_is_taken_is_no_excuse():
    assert broken([*MOVED, FULL]) == {"fair"}


def outage(kind, *shares):
    """From 3.5 s to 12 s, and the phones have tokens again at 14 s."""
    changes = (SharesEvent(t, 0, 1, {"0": share, "1": share}) for t, share in shares)
    return [*stalled(3, 14), fault(3.5, kind), RepairEvent(12, kind, "primary", 0), *changes]


@pytest.mark.parametrize(
    ("history", "promises"),
    [
        (outage("drop_phones", (11, 0), (14, 0.5)), set()),
        (outage("drop_phones", (13, 0), (14, 0.5)), set()),
        (outage("drop_phones", (11, 0)), {"fair"}),  # never given back
        (outage("drop_phones", (11, 0), (15, 0.5)), {"fair"}),  # served without it
        (outage("drop_phones", (5, 0), (14, 0.5)), {"fair"}),  # taken while the seat had to be kept
        (outage("drop_phones", (15, 0), (16, 0.5)), {"fair"}),  # taken after the resume
        (outage("restart_shaper", (14, 0.5)), set()),
        (outage("restart_shaper", (16, 0.5)), {"fair"}),
        (outage("restart_shaper", (12.5, 0.5), (13, 0), (14, 0.5)), set()),
        (outage("restart_shaper", (12.5, 0.5), (13, 0), (15, 0.5)), {"fair"}),
        (outage("restart_shaper", (12.5, 0.5), (15, 0), (16, 0.5)), {"fair"}),
        (outage("restart_shaper"), {"fair"}),
        (outage("restart_shaper", (2, 0), (14, 0.5)), {"fair"}),  # the restart does not undo an earlier shortage
    ],
)
def test_a_long_outage_excuses_a_missing_share_only_until_the_phone_has_resumed(history, promises):
    assert broken(history) == promises
