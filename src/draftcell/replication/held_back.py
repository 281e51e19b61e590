"""Unfinished replies that a standby has dropped for an erasure, although they began after it (`sessions.births`).

A standby cannot tell whether its copy is whole, and the servers that could tell it may have dropped theirs. So the
text leaves its table and its disk, and only memory keeps it. If the primary lives, it spares the reply itself. If not,
this server may succeed it, and learn that it had missed no write (`Inheritance.missed_nothing`). Only then does the
text come back.
"""

from draftcell.protocol.peer import Piece, Progress
from draftcell.sessions import lines
from draftcell.sessions.births import KnownBirths
from draftcell.sessions.table import Table


class HeldBack:
    """Owns those texts for one cell, for as long as its copy takes no further write."""

    def __init__(self, table: Table, births: KnownBirths) -> None:
        self._table = table
        self._births = births
        self._pieces: list[Piece] = []
        self._progress: Progress = (0, 0)  # of the copy, when it dropped them

    def add(self, dropped: list[Piece], progress: Progress) -> None:
        """Keep those whole pieces that are shown to be later than their erasures."""
        self.review(progress)
        self._progress = progress
        self._pieces += filter(self._outlives_erasures, dropped)

    def review(self, progress: Progress) -> None:
        """Let go of what has expired or been erased since, and of everything once the copy has moved on."""
        if progress != self._progress:
            self._pieces = []
        living = (piece for piece in self._pieces if not lines.expired(piece.touched, self._table.marks))
        self._pieces = list(filter(self._outlives_erasures, living))

    def take(self, progress: Progress) -> list[Piece]:
        self.review(progress)
        pieces, self._pieces = self._pieces, []
        return pieces

    def _outlives_erasures(self, piece: Piece) -> bool:
        """Names in the piece any erasures that came before it, and says whether no other is left."""
        if piece.head is None:
            return False
        self._births.spare(self._table.erasures, piece.head, piece, self._births.text_age_s(piece))
        return not self._table.erased(piece.head.phone, piece)
