"""The ways in which the simulator can find that text was mistreated, and those that no design could avoid."""

from enum import StrEnum

from draftcell.lab.sim.world import ViolationError


class Harm(StrEnum):
    LOST = "lost"  # acknowledged text is missing or short
    EARLY = "early"  # its servers deleted it before its retention had passed
    OVERDUE = "overdue"  # it is kept long after that
    REVIVED = "revived"  # it had expired, and is back
    ERASED = "erased"  # it is served or on a disk, after its erasure
    WRONG = "wrong"  # no engine made it, or it contradicts what was acknowledged


class Excuse(StrEnum):
    DESTROYED = "every disk that held the text was spoiled or given up"
    TIME_FORGOTTEN = "text outlasted its retention, but no disk that its primary has met saw that time pass"
    REMOVAL_FORGOTTEN = "text went with its removed cell, and every note of that was spoiled"
    USED_IN_TWO_RUNS = "text outlasted its retention, but it was used on both sides of a recovery, and another followed"
    RECOVERIES_MISSED = "text outlasted its retention, but a copy of it that had missed two recoveries came back since"
    ERASURE_FORGOTTEN = "erased text came back, but neither the store nor a disk that its primary has met remembers"
    ERASURE_WON = "an erasure took a session whose primary may not have heard of it"
    WRONG_DATES = "a stale copy won, after a restored store and under wrong dates"


class TextError(ViolationError):
    def __init__(self, harm: Harm, what: str) -> None:
        super().__init__(what)
        self.kind = harm
