"""Whether a cell in doubt has its latest notice, for which no phone can vouch.

The record has that notice's rank. It may be out of date, since notices are published without the store if need be.
Each was saved on two disks, but nothing shows that a restarted disk is not an old one. A census that lacks a server
therefore supposes a notice above all that it has (`claims`).

A notice never expires. So a server that the doubt has done without still holds back the notice, and nothing else.
"""

from draftcell.protocol.peer import OPERATOR, AwaitedText, Rank
from draftcell.replication.doubt import Doubt
from draftcell.replication.holders import Former
from draftcell.replication.membership import Membership
from draftcell.sessions import lines, waits
from draftcell.sessions.erasures import owner
from draftcell.sessions.table import Table


class NoticeRank:
    """Owns what one primary's records say of the notice."""

    def __init__(self, table: Table, membership: Membership, doubt: Doubt, former: Former) -> None:
        self.latest = self._inherited = membership.record.notice
        self.lapsed = membership.record.lapsed
        self._former = former
        self._table = table
        self._membership = membership
        self._doubt = doubt
        self._waited_in = 0  # a stamp

    def lacks(self, rank: Rank) -> bool:
        """The store works, and has yet to hear of that notice."""
        return self._membership.record.notice < rank and not self._membership.trouble

    def doubts(self, rank: Rank) -> bool:
        """Whether a missing server may have a later notice than the one of that rank."""
        return bool(self._doubt.missing or self.lapsed) and rank < self._inherited

    def suppose_later(self) -> None:
        """The census has left out a server that the claim had not."""
        self.latest = self._inherited = max(self._inherited, (self._membership.record.term, 0))

    def saved(self, rank: Rank) -> None:
        """That is the latest on the cell's disks. Call this at every tick in which the cell is served."""
        self.lapsed = tuple(name for name in self.lapsed if self.doubts(rank) and name not in self._former.heard)
        unheard = self._doubt.missing or self.lapsed
        self.latest = max(self.latest, rank) if unheard else rank
        if unheard:  # the missing server's may be current, so it must not expire
            table = self._table
            wait = AwaitedText(waits.LATEST_NOTICE, owner(OPERATOR), 0, None, table.line)
            if self._waited_in != table.clock:
                self._waited_in, entries = table.clock, waits.begun(table.waits, wait, lines.marks_of(table.lines))
                table.meet_waits(dict.fromkeys(entries, lines.second_of(table.clock)))
