"""Whether this cell took each reply that was handed to it. It decides once, and saves that with what follows from it.

The cell that handed the reply on may stand still for longer than this one keeps the reply, and would then think its own
copy whole. So a take is reported, and its receipt kept, until that cell has saved the report.
"""

from draftcell.engine.seating.ledger import Ledger
from draftcell.protocol.limits import MAX_NAME_CHARS
from draftcell.protocol.peer import Departure, Question, Taken
from draftcell.sessions.session import Session

CLERK = "receipts".ljust(MAX_NAME_CHARS + 1)  # which no phone can be named


class Receipts(Ledger):
    OWNER = CLERK

    def took(self, session: bytes, question: Question) -> bool | None:
        """None if this cell has not decided, or that has expired."""
        return left.taken if (left := self._noted(session, question)) else None

    def take(self, session: bytes, question: Question, source: int) -> None:
        self._tell(self._decide(session, question, source))

    def refuse(self, session: bytes, question: Question) -> None:
        self._decide(session, question, self._context.cell)

    def _decide(self, session: bytes, question: Question, to_tell: int) -> Session:
        cell, stamp, migration = question
        return self._note(session, question, Departure(to_tell, stamp, 0, 0, (0, 0), migration, taken=to_tell != cell))

    def _report(self, session: bytes, left: Departure) -> Taken:
        return Taken(left.cell, session, (self._context.cell, left.stamp, left.migration))
