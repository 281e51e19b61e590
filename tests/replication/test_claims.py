"""Who may take a cell, case by case. The record names a as the primary of epoch 5, with b and c."""

import pytest
from msgspec.structs import replace

from draftcell.protocol.peer import NO_PROCESS, Condition, HandoverRequest, Member, Record, Witness
from draftcell.replication.claims import EpochClaim, Poll, decide

A, B, C, D = (Member(name, 1) for name in "abcd")
A2, B2, C2 = (Member(name, 2) for name in "abc")  # after a restart
RECORD = Record(5, 9, A, (B, C))
RECOVERING = Record(6, 10, A2, (Member("b", NO_PROCESS), Member("c", NO_PROCESS)), quorum=2)
LATER = Record(5, 10, A, (C,))


def says(*, lost=True, whole=True, known=None, seats=0, healthy=True, cells=0, room=0, phones=0, lag_s=0.0):
    return Witness(0, 0, known, lost, whole, Condition(healthy, False, seats, phones, room, cells=cells, lag_s=lag_s))


LOST, HEARS, WIPED = says(), says(lost=False), says(whole=False)


def verdict(me, answers, stored=RECORD, waited_s=0.0, **keys):
    return decide(Poll(me, ["a", "b", "c", "d"], 2, stored, answers, waited_s, **keys))


@pytest.mark.parametrize(
    ("me", "answers", "keys", "names", "quorum"),
    [
        (B, {B: LOST, C: LOST}, {}, "bac", 0),
        (C, {B: says(seats=9), C: LOST}, {}, "cab", 0),
        (C, {B: says(healthy=False), C: says(seats=9)}, {}, "cab", 0),
        (C, {B: says(cells=1), C: says(seats=9)}, {}, "cab", 0),
        (C, {B: says(cells=1, room=74, phones=150), C: says(cells=2, room=144)}, {}, "cab", 0),
        (B, {B: says(cells=1, room=74, phones=60), C: says(cells=2, room=144)}, {}, "bac", 0),
        (B, {B: LOST, D: LOST}, {"stored": replace(RECORD, reserve=D), "waited_s": 0.11}, "bac", 0),
        (C, {B: LOST, C: LOST}, {"waited_s": 0.4}, "cab", 0),
        (C, {B: LOST, C: LOST}, {"waited_s": 0.9, "slowest_s": 60}, "cab", 0),
        (B, {B: LOST, A2: LOST}, {}, "bac", 0),
        (B, {B: LOST, D: LOST}, {"waited_s": 0.4}, "bac", 0),
        (B, {B: HEARS}, {"request": HandoverRequest(0, 5, 1, "it is draining")}, "bac", 0),
        (A2, {A2: LOST, B2: LOST, C2: LOST, D: LOST}, {}, "abc", 3),
        (B2, {A2: WIPED, B2: LOST, C2: WIPED, D: WIPED}, {"all_heard_s": 0.1}, "bac", 3),
        (B, {A2: LOST, B: LOST, C: LOST, D: LOST}, {"sure": False, "all_heard_s": 0.1}, "bac", 3),
        (B2, {A2: says(healthy=False, lag_s=2), B2: LOST, C2: LOST, D: LOST}, {"all_heard_s": 0.1}, "bac", 3),
        (A2, {A2: says(known=RECORD), B2: LOST, C2: LOST, D: LOST}, {"stored": None, "gone": frozenset()}, "abc", 3),
    ],
)
def test_a_claim(me, answers, keys, names, quorum):
    record = verdict(me, answers, **keys).record
    assert (record.primary, "".join(record.names), record.quorum) == (me, names, quorum)
    assert record.epoch == {"b": 6, "c": 7, "a": 9}[me.name]


@pytest.mark.parametrize(
    ("me", "answers", "keys", "why"),
    [
        (B, {B: LOST}, {"waited_s": 60}, "no other server confirms"),
        (B, {B: LOST, C: HEARS, D: LOST}, {"waited_s": 60}, "no other server confirms"),
        (B, {B: LOST, D: LOST}, {}, "no other server confirms"),
        (B, {B: LOST, D: LOST}, {"waited_s": 0.11}, "no other server confirms"),
        (B, {B: says(cells=1), C: says(seats=9)}, {}, "c is better placed"),
        (B, {A: HEARS, B: LOST, C: LOST}, {"waited_s": 60}, "a still leads"),
        (B, {B: HEARS, C: LOST}, {"waited_s": 60}, ""),
        (B, {B: WIPED, C: LOST}, {"waited_s": 60, "emptied": True}, "needs the copy of a and d"),
        (C, {B: LOST, C: LOST}, {}, "b is better placed"),
        (C, {B: LOST, C: LOST}, {"waited_s": 0.5, "slowest_s": 0.3}, "b is better placed"),
        (D, {B: LOST, C: LOST, D: LOST}, {"waited_s": 60}, "needs the copy of a;"),
        (B, {B: LOST, C: says(known=LATER)}, {"waited_s": 60}, "needs the copy of a and d"),
        (B, {B: LOST, C: LOST, D: LOST}, {"waited_s": 60, "sure": False}, "restored, so recovery needs the copy of a;"),
        (B2, {B2: LOST, C: LOST}, {"waited_s": 60}, "needs the copy of a and d"),
        (B2, {A2: LOST, B2: LOST, C: LOST, D: LOST}, {"waited_s": 60}, "c is better placed"),
        (B2, {B2: LOST}, {"waited_s": 60}, "needs the copy of a and c and d"),
        (B2, {B2: LOST, D: LOST}, {"waited_s": 60, "stored": replace(RECORD, skips=True, reserve=D)}, "of a and c;"),
        (B2, {B2: LOST, C2: WIPED, D: LOST}, {"waited_s": 60}, "needs the copy of a;"),
        (B2, {B2: LOST, C2: LOST, D: LOST}, {"waited_s": 60}, "needs the copy of a;"),
        (A2, {A2: LOST, B2: LOST, C2: LOST}, {"waited_s": 60}, "`draftcell recover --without d`"),
        (A2, {A2: LOST, B2: LOST}, {"waited_s": 60, "gone": frozenset("c")}, "needs the copy of d;"),
        (A2, {A2: LOST}, {"waited_s": 60, "gone": frozenset("bcd")}, "needs a second server"),
        (A2, {A2: LOST, B2: HEARS, C2: LOST}, {"waited_s": 60, "gone": frozenset("d")}, "b still leads"),
        (A2, {A2: LOST}, {"stored": RECOVERING, "waited_s": 60}, "needs the copy of b and c and d"),
        (A, {A: WIPED, B: says(known=RECORD), C: WIPED}, {"stored": None}, "draftcell recover"),
        (A, {A: says(known=RECORD), B: LOST, C: LOST}, {"stored": None, "gone": frozenset()}, "the copy of d;"),
        (A, {A: WIPED, B: WIPED, D: WIPED}, {"stored": None}, "needs c to answer"),
        (A, {A: WIPED, B: WIPED, C: WIPED}, {"stored": None}, "needs d to answer"),
        (B, {A: WIPED, B: WIPED, C: WIPED}, {"stored": None}, "has yet to found"),
    ],
)
def test_a_wait(me, answers, keys, why):
    reason = verdict(me, answers, **keys)
    assert not isinstance(reason, EpochClaim)
    assert why in reason if why else reason == ""


def test_the_home_founds_a_cell_that_nobody_remembers():
    assert verdict(A, {A: WIPED, B: WIPED, C: WIPED, D: WIPED}, stored=None).record == Record(1, 1, A, (B, C))


def test_the_new_epoch_exceeds_any_that_a_witness_has_seen():
    answers = {A2: LOST, B: LOST, C: says(known=replace(RECORD, epoch=8)), D: LOST}
    assert verdict(B, answers, all_heard_s=0.1).record.epoch == 10


def test_a_recovery_without_a_server_leaps_past_the_epochs_that_it_may_have_reached():
    claim = verdict(A2, {A2: LOST, B2: LOST, C2: LOST}, gone=frozenset("d"))
    assert claim.without == {"d"}
    assert claim.record.epoch > RECORD.epoch + 1000


def test_a_standby_that_may_have_been_skipped_needs_another_server_of_the_record():
    record, outsider = replace(RECORD, skips=True, reserve=D), Member("e", 1)
    assert "needs a or c or d" in verdict(B, {B: LOST, outsider: LOST}, record, waited_s=60)
    claim = verdict(B, {B: LOST, D: LOST}, record, waited_s=0.4)
    assert (claim.record.backers, claim.record.skips, claim.absent) == ((A, C, D), True, ("a", "c"))


def test_a_disk_that_is_far_behind_leaves_the_recovery_to_another():
    answers = {A2: LOST, B2: replace(LOST, lines={1: (9, 0)}), C2: replace(LOST, lines={1: (8, 0)}), D: LOST}
    assert "b is better placed" in verdict(A2, answers)


def test_a_standby_with_a_cold_cache_waits_a_moment_to_hear_from_the_other():
    answers = {B: replace(LOST, condition=replace(LOST.condition, cold=True)), A2: LOST}
    assert verdict(B, answers) == "c may have the sessions' text cached"
    assert verdict(B, answers, waited_s=0.4).record.primary == B


@pytest.mark.parametrize(("stored", "absent"), [(RECORD, ("a",)), (Record(6, 10, B, (A, C)), ())])
def test_a_successor_never_counts_itself_absent_when_its_last_claim_landed_late(stored, absent):
    request = HandoverRequest(0, 5, 1, "its disk has stalled", unhealthy=True)
    assert verdict(B, {B: HEARS}, stored, request=request).absent == absent


def test_a_recovery_is_not_left_to_a_server_that_a_restored_store_calls_a_spare():
    """Only c remembers the record that names b, so b runs no election."""
    answers = {A2: WIPED, B: says(known=LATER), C2: says(whole=False, known=Record(5, 11, A, (B, C))), D: LOST}
    assert isinstance(verdict(A2, answers, stored=LATER, all_heard_s=0.1), EpochClaim)


def test_a_standby_that_only_its_silent_primary_could_back_recovers_the_cell_in_doubt():
    record, answers = Record(5, 9, A, (B,), skips=True), {B: LOST, C: LOST, D: LOST}
    claim = verdict(B, answers, record, waited_s=5, ignored_s=5, all_heard_s=5)
    assert claim.record.quorum and claim.record.unmerged == ("a",)
