"""The ways in which the simulator can find that text was mistreated, and those that no design could avoid."""

from enum import StrEnum
from math import sqrt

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
    ERASURE_FORGOTTEN = "erased text came back, but neither the store nor a disk that its primary has met remembers"
    ERASURE_WON = "an erasure took a later session that was too close to it for the clocks, or held earlier text"
    ERASURE_WON_AS_DRAWN = "an erasure took such a session in the fleet that draws late erasures"
    WRONG_DATES = "a stale copy with other tokens won, after a restored store and under dates that disagree"
    UNREAD = "tokens that never reached their phone gave way to the text that it brought from another cell"


# The share of seeds that need each, rounded up (journal/narrow-excuses.md). The others are rarer.
USUAL_SHARES = {
    Excuse.DESTROYED: 0.88,
    Excuse.TIME_FORGOTTEN: 0.33,
    Excuse.ERASURE_WON_AS_DRAWN: 0.35,
    Excuse.ERASURE_WON: 0.08,
    Excuse.WRONG_DATES: 0.05,
    Excuse.ERASURE_FORGOTTEN: 0.04,
}
RARE_SHARE = 0.01
DEVIATIONS = 4


def most_excused(excuse: Excuse, seeds: int) -> int:
    """If more of those seeds need it, something other than chance is at work."""
    usual = USUAL_SHARES.get(excuse, RARE_SHARE) * seeds
    return int(usual + DEVIATIONS * sqrt(usual * (1 - usual / seeds))) + 2


class TextError(ViolationError):
    def __init__(self, harm: Harm, what: str) -> None:
        super().__init__(what)
        self.kind = harm
