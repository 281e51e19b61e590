"""Riders who have come from another station, while their sessions are fetched from that station's cell.

The old cell's primary has all that was saved. Its standbys are asked too, so that a rider need not wait for a cell
that is failing over: a reply depends only on its request, so tokens that the phone never got can be made again.

Only a final answer can end a reply in an error. A primary gives one after its standbys have confirmed a write that it
sent after the question came. A deposed primary may still believe that it serves, but never gets that confirmation.
"""

from collections.abc import Callable
from dataclasses import dataclass
from itertools import count

from draftcell.protocol.peer import Fetch, Fetched, Piece
from draftcell.protocol.phone import Resume
from draftcell.server.callers import Caller
from draftcell.sessions.table import Table

ANSWER_WITHIN_S = 1.0


def answer(fetch: Fetch, table: Table, final: bool) -> Fetched:
    session = table.sessions.get(fetch.session)
    piece = session.piece(0) if session is not None and session.head.phone == fetch.phone else None
    return Fetched(fetch.for_cell, fetch.session, fetch.phone, piece, final, fetch.visit)


@dataclass
class Visit:
    number: int
    caller: Caller
    resume: Resume
    until: float
    longest: Piece | None = None
    final: bool = False  # the old cell's confirmed primary has answered


class Visits:
    """Owns the resumes that wait for another cell's answer: one for each link at most."""

    def __init__(
        self, cell: int, epoch: int, holders: Callable[[int], list[str]], send: Callable[[str, Fetch], object]
    ) -> None:
        self._cell = cell
        self._holders = holders
        self._send = send
        self._numbers = count(epoch << 32)
        self._visits: dict[int, Visit] = {}
        self._by_caller: dict[Caller, Visit] = {}

    def fetch(self, caller: Caller, resume: Resume, now: float) -> bool:
        """False if there is no other cell to ask."""
        origin = resume.from_cell
        if origin is None or origin == self._cell or not (holders := self._holders(origin)):
            return False
        visit = Visit(next(self._numbers), caller, resume, now + ANSWER_WITHIN_S)
        self._visits[visit.number] = self._by_caller[caller] = visit
        for name in holders:
            self._send(name, Fetch(origin, resume.session, self._cell, caller.phone, visit.number, resume.position))
        return True

    def cancel(self, caller: Caller) -> None:
        if (visit := self._by_caller.pop(caller, None)) is not None:
            del self._visits[visit.number]

    def answered(self, fetched: Fetched) -> Visit | None:
        """The visit, if this answer settles it."""
        # A server of the last release repeats no number. Its tokens are good, but its answer is never final.
        unnumbered = (visit for visit in self._visits.values() if visit.resume.session == fetched.session)
        visit, piece = self._visits.get(fetched.visit) if fetched.visit else next(unnumbered, None), fetched.piece
        if visit is None or (visit.resume.session, visit.caller.phone) != (fetched.session, fetched.phone):
            return None
        if piece is not None and (visit.longest is None or len(piece.tokens) > len(visit.longest.tokens)):
            visit.longest = piece
        if not (fetched.final and fetched.visit):
            return None
        visit.final = True
        self.cancel(visit.caller)
        return visit

    def overdue(self, now: float) -> list[Visit]:
        late = [visit for visit in self._visits.values() if now > visit.until]
        for visit in late:
            self.cancel(visit.caller)
        return late
