"""The servers of a cell tell each other the date, so that no birth rests on one clock (`sessions.known_dates`).

Each link's greeting has it too, since a site that has just started leads without the store.
"""

from collections.abc import Callable

from draftcell.protocol.erasures import Today
from draftcell.protocol.peer import Member, PeerMessage, Record
from draftcell.replication.copies import StoredCopies
from draftcell.replication.timing import ANSWER_S, AUDIT_S


def partners(me: str, record: Record | None) -> tuple[Member, ...]:
    """A primary tells its standbys, and they tell it. Those links are open anyway."""
    if record is None or me not in record.holders:
        return ()
    if record.primary.name == me:
        return record.standbys
    return (record.primary,)


class DateTelling:
    """Owns who has been told lately."""

    def __init__(self, name: str, copies: StoredCopies, send: Callable[[str, PeerMessage], object]) -> None:
        self._name = name
        self._copies = copies
        self._send = send
        self._told: set[tuple[int, Member]] = set()  # by cell, since each may be with another worker
        self._look_at = self._again_at = 0.0

    def tick(self, now: float) -> None:
        """Tell each new partner at once, and all of them now and then."""
        if now < self._look_at:
            return
        self._look_at = now + ANSWER_S
        if now >= self._again_at:
            self._again_at = now + AUDIT_S
            self._told.clear()
        for cell, copy in self._copies.items():
            for member in partners(self._name, copy.record):
                if (cell, member) not in self._told:
                    self._told.add((cell, member))
                    self._send(member.name, Today(cell, self._copies.dates.for_peers()))
