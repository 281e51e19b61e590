"""A second look at the sessions that an erasure has spared for their dates (`sessions.births`).

A birth may be too late if several dates were ahead at once, or the store's has been put back. A server that finds so
adds an amendment to the set of erasures, so that every copy of that session goes alike.
"""

from typing import NamedTuple

from draftcell.ports import Clock
from draftcell.replication.context import logger
from draftcell.replication.copies import StoredCopies
from draftcell.sessions.births import amendment, born_on, date_of, is_amendment, outlives
from draftcell.sessions.erasures import OWNER_BYTES, Erasures, owner, owners


class Spared(NamedTuple):
    erasure: bytes
    born: float
    at: float  # when this server heard of the erasure, by its steady clock


class SparedSessions:
    """Owns the births that wait to be checked against the store's date. It has none unless an erasure came late."""

    def __init__(self, name: str, erasures: Erasures, copies: StoredCopies, clock: Clock) -> None:
        self._name = name
        self._erasures = erasures
        self._copies = copies
        self._clock = clock
        self._unchecked: list[Spared] = []

    def note(self, new: bytes) -> None:
        """Call once the sessions that these erasures take have gone."""
        now, names = self._clock.time(), owners(new)
        for copy in self._copies.values():
            for session in copy.table.erasable_by(names):
                phone, user = session.head.phone, session.head.request.user
                for erasure in self._erasures.unnamed(phone, session.named, user):
                    born = born_on(session.born, for_user=not erasure.startswith(owner(phone)))
                    if erasure in new and not is_amendment(erasure) and outlives(born, date_of(erasure)):
                        self._unchecked.append(Spared(erasure, born, now))

    def check(self) -> None:
        if not self._unchecked:
            return
        dates, waiting, amendments = self._copies.dates, [], set()
        for spared in self._unchecked:
            if not outlives(dates.corrected(spared.born, spared.at), date_of(spared.erasure)):
                amendments.add(spared.erasure[:OWNER_BYTES] + amendment(spared.born))
            elif not dates.store_heard_since(spared.at):
                waiting.append(spared)
        self._unchecked = waiting
        if self._erasures.add(b"".join(amendments)):
            logger.warning("%s: erasing sessions whose dates were ahead of the record store's", self._name)
