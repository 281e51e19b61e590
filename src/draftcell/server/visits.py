"""Riders who have come from another station, while their sessions are fetched from that station's cell.

Any saved copy that is long enough will do, so the old cell's primary and standbys are all asked at once.
"""

from collections.abc import Callable
from dataclasses import dataclass

from draftcell.protocol.peer import Fetch, Fetched, Piece
from draftcell.protocol.phone import Resume
from draftcell.server.callers import Caller
from draftcell.sessions.table import TOKEN_BYTES

ANSWER_WITHIN_S = 1.0


@dataclass
class Visit:
    caller: Caller
    resume: Resume
    until: float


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

    def answered(self, answer: Fetched) -> tuple[Caller, Resume, Piece | None] | None:
        """The visit and the session's copy, once the answers settle it."""
        visit, piece = self._visits.get(answer.phone), answer.piece
        if visit is None or visit.resume.session != answer.session:
            return None
        enough = piece is not None and len(piece.tokens) >= visit.resume.position * TOKEN_BYTES
        if not (enough or answer.final):
            return None
        del self._visits[answer.phone]
        return visit.caller, visit.resume, piece

    def overdue(self, now: float) -> list[tuple[Caller, Resume]]:
        late = [visit for visit in self._visits.values() if now > visit.until]
        for visit in late:
            del self._visits[visit.caller.phone]
        return [(visit.caller, visit.resume) for visit in late]
