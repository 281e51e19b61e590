"""Riders who have come from another station, while their sessions are fetched from that station's cell.

The old cell's primary has all that was saved. Its standbys are asked too, so that a rider need not wait for a cell
that is failing over: a reply depends only on its request, so tokens that the phone never got can be made again.
"""

from collections.abc import Callable
from dataclasses import dataclass

from draftcell.protocol.peer import Fetch, Fetched, Piece
from draftcell.protocol.phone import Resume
from draftcell.server.callers import Caller

ANSWER_WITHIN_S = 1.0


@dataclass
class Visit:
    caller: Caller
    resume: Resume
    until: float
    longest: Piece | None = None
    final: bool = False  # the old cell's serving primary has answered


class Visits:
    def __init__(self, cell: int, holders: Callable[[int], list[str]], send: Callable[[str, Fetch], object]) -> None:
        self._cell = cell
        self._holders = holders
        self._send = send
        self._visits: dict[str, Visit] = {}

    def fetch(self, caller: Caller, resume: Resume, now: float) -> bool:
        """False if there is no other cell to ask."""
        origin = resume.from_cell
        if origin is None or origin == self._cell or not (holders := self._holders(origin)):
            return False
        self._visits[caller.phone] = Visit(caller, resume, now + ANSWER_WITHIN_S)
        for name in holders:
            self._send(name, Fetch(origin, resume.session, self._cell, caller.phone))
        return True

    def cancel(self, caller: Caller) -> None:
        visit = self._visits.get(caller.phone)
        if visit is not None and visit.caller is caller:
            del self._visits[caller.phone]

    def answered(self, answer: Fetched) -> Visit | None:
        """The visit, if this answer settles it."""
        visit, piece = self._visits.get(answer.phone), answer.piece
        if visit is None or visit.resume.session != answer.session:
            return None
        if piece is not None and (visit.longest is None or len(piece.tokens) > len(visit.longest.tokens)):
            visit.longest = piece
        visit.final = answer.final
        return self._visits.pop(answer.phone) if visit.final else None

    def overdue(self, now: float) -> list[Visit]:
        late = [visit for visit in self._visits.values() if now > visit.until]
        for visit in late:
            del self._visits[visit.caller.phone]
        return late
