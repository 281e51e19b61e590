"""A move that its rider never heard of, and that restored disks forgot.

She vouches, truly, that she was shown no more than this cell has, so the reply goes on here. But the other cell holds
a copy that it thinks is whole. Each departure is therefore also noted apart from its session, where no later rank can
replace it. When a disk brings back the note of a reply that is no longer there, that cell is told where it is.
"""

from draftcell.engine.seating.ledger import Ledger, save_marks
from draftcell.protocol.limits import MAX_NAME_CHARS
from draftcell.protocol.peer import Departure, Recall
from draftcell.sessions.session import Session


def goes_further(copy: Session, recall: Recall) -> bool:
    """Such a copy may have been shown, and agrees with all else that was. So it stays until the reply catches up."""
    return len(held := copy.tokens.tobytes()) > len(recall.tokens) and held.startswith(recall.tokens)


class Recalls(Ledger):
    OWNER = "departures".ljust(MAX_NAME_CHARS + 1)

    def handed_on(self, session: bytes, left: Departure) -> None:
        self._note(session, left.question, left)

    def _report(self, session: bytes, left: Departure) -> Recall | None:
        primary, cell = self._scheduler.primary, self._context.cell
        if (copy := self._table.get(session)) is None or not primary.doubt.whole(copy):
            return None
        if copy.left and copy.left.cell == left.cell:
            return None
        if not (copy.left or copy.moves):  # a departure leads only to a copy with more moves than its own
            copy.moves = 1
            save_marks(self._scheduler, copy)
        onward = copy.left or Departure(cell, copy.touched, copy.moves - 1, len(copy.tokens), copy.rank, taken=True)
        moves = max(left.moves, left.had) + 1
        return Recall(left.cell, session, left.question, False, cell, moves, copy.tokens.tobytes(), onward)
