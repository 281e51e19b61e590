"""Keeps live sessions from expiring when two lines of primaries meet, as they may after a record store is restored.

A line that began from old disks has an old clock, so the other's expiry mark may be far past all that it has served.
"""

from math import inf

from draftcell.protocol.limits import PROMISED_RESUME_S
from draftcell.protocol.peer import Piece
from draftcell.sessions.table import Table

CARRIED_S = 60
FASTEST_CLOCK = 1.2


class ServiceTime:
    """Owns when this process first and last saw the cell being served."""

    def __init__(self) -> None:
        self._first_clock = 0
        self._last_at = -inf

    def note(self, table: Table, now: float) -> None:
        if self._last_at == -inf:
            self._first_clock = table.clock
        self._last_at = now

    def carry_forward(self, table: Table, their_clock: int, now: float) -> list[Piece]:
        """If another copy's clock is further ahead than time explains, touch the recent sessions. Save the result."""
        if their_clock - table.clock <= PROMISED_RESUME_S + FASTEST_CLOCK * (now - self._last_at):
            return []
        recent = table.touched_since(max(self._first_clock, table.clock - CARRIED_S))
        pieces = [session.piece(0) for session in recent]
        table.clock = their_clock
        for piece in pieces:
            piece.touched = their_clock
            table.merge(piece)
        return pieces
