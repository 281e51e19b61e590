"""Whether a cell in doubt has its latest notice, for which no phone can vouch.

The record has that notice's rank. It may be out of date, since notices are published without the store if need be. But
each was saved on two disks, so a census that lacks one has it unless another has lost it. A census that finds an
emptied or spoilt disk therefore supposes a notice above all that it has (`claims`).
"""

from draftcell.protocol.peer import OPERATOR, Rank, Wait
from draftcell.replication.doubt import Doubt
from draftcell.replication.membership import Membership
from draftcell.sessions import lines, waits
from draftcell.sessions.erasures import owner
from draftcell.sessions.table import Table


class NoticeRank:
    """Owns what one primary's records say of the notice."""

    def __init__(self, table: Table, membership: Membership, doubt: Doubt) -> None:
        self.latest = self._inherited = membership.record.notice
        self.settled = False  # no missing server can have a later notice
        self._table = table
        self._membership = membership
        self._doubt = doubt
        self._waited_in = 0  # a stamp

    def lacks(self, rank: Rank) -> bool:
        """The store works, and has yet to hear of that notice."""
        return self._membership.record.notice < rank and not self._membership.trouble

    def doubts(self, rank: Rank) -> bool:
        """Whether a missing server may have a later notice than the one of that rank."""
        return bool(self._doubt.missing) and rank < self._inherited

    def saved(self, rank: Rank) -> None:
        """That is the latest on the cell's disks. Call this at every tick in which the cell is served."""
        self.latest = max(self.latest, rank) if self._doubt.missing else rank
        self.settled = not self.doubts(rank)
        if self._doubt.missing:  # the missing server's may be current, so it must not expire
            table = self._table
            wait = Wait(waits.LATEST_NOTICE, owner(OPERATOR), 0, None, table.line)
            if self._waited_in != table.clock:
                self._waited_in, entries = table.clock, waits.begun(table.waits, wait, lines.marks_of(table.lines))
                table.meet_waits(dict.fromkeys(entries, lines.second_of(table.clock)))
