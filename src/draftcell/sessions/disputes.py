"""Which text survives when two copies of a session differ, as they can only if an engine is not deterministic.

Tokens are shown only once they are on copies that are in step with their primary. So a primary that has inherited
everything holds all that was shown, and whatever differs from it never was. Until then its own disk may be the stale
one. Of the copies that it merges, the one that was in step last agrees with all that was shown. The epoch alone cannot
tell which that is, since a rider's move may replace a text within one.
"""

from collections.abc import Callable
from enum import Enum

from draftcell.protocol.peer import Progress


class Keep(Enum):
    OURS = "this server's text is kept"
    THEIRS = "the other text is kept, since that copy was in step later"
    BOTH = "both are kept until every disk has been merged"


def keep(inherited: bool, theirs: Progress, latest: Progress) -> Keep:
    """By how far copies had got when they were last in step. `latest` is the furthest that the primary has met."""
    if inherited:
        return Keep.OURS
    return Keep.THEIRS if theirs >= latest else Keep.BOTH


class Disputes:
    """Owns what one primary knows that the rule needs."""

    def __init__(self, own: Progress, report: Callable[[bytes, str], object]) -> None:
        self.yielded = 0  # texts of its own that it has given up
        self._inherited = False
        self._unsettled = False
        self._latest = own
        self._report = report

    def met(self, theirs: Progress) -> None:
        self._latest = max(self._latest, theirs)

    def keep(self, theirs: Progress) -> Keep:
        return keep(self._inherited, theirs, self._latest)

    def found(self, session: bytes, holder: str, kept: Keep) -> None:
        self._unsettled |= not self._inherited
        self.yielded += kept is Keep.THEIRS
        self._report(session, f"the copy on {holder}; {kept.value}")

    def inherit(self) -> bool:
        """The primary has everything. True if texts differed meanwhile, so that all copies must be compared again."""
        unsettled, self._inherited, self._unsettled = self._unsettled, True, False
        return unsettled
