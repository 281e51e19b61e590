"""Archived sessions whose seconds have moved (`lines`), while the disk still has them under the old ones.

A move must take effect at once, and rewriting a full archive takes many seconds. So a move is only noted, for each
second, and reads are translated. The rows are then written again a page at a time. Until a second's rows have gone,
nothing else may be archived under it.
"""

from collections import Counter
from collections.abc import Collection, Iterator

from msgspec.structs import replace

from draftcell.ports import ArchiveReader, Listing
from draftcell.protocol.peer import Piece

Moves = dict[int, int]  # by the second that rows are stored under: the later one that they have moved to


def in_order(moves: Moves) -> Iterator[int]:
    """Each comes after the second that its rows go to. The earliest are freed first, as a catch-up begins there."""
    left = dict(moves)
    for second in sorted(moves):
        chain = []
        while second in left:
            chain.append(second)
            second = left.pop(second)
        yield from reversed(chain)


class MovedReader:
    """Fills `ArchiveReader`, in the seconds that sessions have now."""

    def __init__(self, reader: ArchiveReader, moves: Moves) -> None:
        self._reader = reader
        self._moves = moves

    def find(self, session: bytes) -> Piece | None:
        return (piece := self._reader.find(session)) and self._moved(piece)

    def confirm_absent(self, session: bytes) -> None:
        self._reader.confirm_absent(session)

    def listing(self, seconds: Collection[int]) -> Listing:
        return self._listing(self._stored(seconds))

    def touched_in(self, seconds: Collection[int]) -> list[Piece]:
        return list(map(self._moved, self._reader.touched_in(self._stored(seconds))))

    def report_missing(self, second: int) -> None:
        self._reader.report_missing(second)

    def miscounted(self, counts: dict[int, int], since: int) -> list[int]:
        rows = self._listing(self._reader.miscounted({}, self._stored_since(since)))
        found = Counter(second for _, second in rows.values() if second >= since)
        return list(dict(counts.items() ^ found.items()))

    def owned_by(self, owner: bytes, /) -> list[Piece]:
        return list(map(self._moved, self._reader.owned_by(owner)))

    def latest(self, since: int, most: int) -> list[Piece]:
        return list(map(self._moved, self._reader.latest(self._stored_since(since), most)))

    def _moved(self, piece: Piece) -> Piece:
        return replace(piece, touched=self._moves.get(piece.touched, piece.touched))

    def _listing(self, stored: list[int]) -> Listing:
        rows = self._reader.listing(stored).items()
        return {session: (length, self._moves.get(second, second)) for session, (length, second) in rows}

    def _stored(self, seconds: Collection[int]) -> list[int]:
        wanted = set(seconds)
        return [*(wanted - self._moves.keys()), *(old for old, new in self._moves.items() if new in wanted)]

    def _stored_since(self, since: int) -> int:
        return min([since, *(old for old, new in self._moves.items() if new >= since)])
