"""Which text survives when two copies of a session differ, as they can only if an engine is not deterministic.

Tokens are shown only once they are on copies that are in step with their primary. So a primary that has inherited
everything holds all that was shown, and whatever differs from it never was. Until then its own disk may be the stale
one. Of the copies that it merges, the one that was in step in the latest epoch agrees with all that was shown.
"""

from collections.abc import Callable
from enum import Enum


class Keep(Enum):
    OURS = "this server's text is kept"
    THEIRS = "the other text is kept, since that copy was in step later"
    BOTH = "both are kept until every disk has been merged"


def keep(inherited: bool, their_epoch: int, latest_epoch: int) -> Keep:
    """Epochs are those in which copies were last in step. `latest_epoch` is the highest that the primary has met."""
    if inherited:
        return Keep.OURS
    return Keep.THEIRS if their_epoch >= latest_epoch else Keep.BOTH


class Disputes:
    """Owns what one primary knows that the rule needs."""

    def __init__(self, own_epoch: int, report: Callable[[bytes, str], object]) -> None:
        self.yielded = 0  # texts of its own that it has given up
        self._inherited = False
        self._unsettled = False
        self._latest_epoch = own_epoch
        self._report = report

    def met(self, epoch: int) -> None:
        self._latest_epoch = max(self._latest_epoch, epoch)

    def keep(self, their_epoch: int) -> Keep:
        return keep(self._inherited, their_epoch, self._latest_epoch)

    def found(self, session: bytes, holder: str, kept: Keep) -> None:
        self._unsettled |= not self._inherited
        self.yielded += kept is Keep.THEIRS
        self._report(session, f"the copy on {holder}; {kept.value}")

    def inherit(self) -> bool:
        """The primary has everything. True if texts differed meanwhile, so that all copies must be compared again."""
        unsettled, self._inherited, self._unsettled = self._unsettled, True, False
        return unsettled
