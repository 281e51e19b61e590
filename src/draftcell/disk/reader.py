"""Reads of one cell's archive. None waits for a write or a sync."""

from collections import Counter
from collections.abc import Callable, Collection

import numpy as np

from draftcell.disk import index
from draftcell.disk.cell_files import CellFiles
from draftcell.disk.index import BLOCK, Row
from draftcell.disk.open_file import CorruptError
from draftcell.disk.segment import Segment
from draftcell.ports import Listing
from draftcell.protocol.peer import Piece
from draftcell.sessions.table import TOKEN_BYTES


class SegmentReader:
    """Fills `ArchiveReader`. It reports damage before it raises, since the copy now has a hole in it."""

    def __init__(self, files: CellFiles, damaged: Callable[[], object]) -> None:
        self._files = files
        self._damaged = damaged

    def find(self, session: bytes) -> Piece | None:
        key = index.key(session)
        found = self._read(lambda each: index.with_keys(each.rows, [key]) if index.has_key(each.rows, key) else [])
        return next((piece for piece in found if piece.session == session), None)

    def confirm_absent(self, session: bytes) -> None:
        """The rows are in memory, so no damage can hide one."""

    def listing(self, seconds: Collection[int]) -> Listing:
        return {piece.session: (len(piece.tokens) // TOKEN_BYTES, piece.touched) for piece in self.touched_in(seconds)}

    def touched_in(self, seconds: Collection[int]) -> list[Piece]:
        def choose(segment: Segment) -> list[Row]:
            wanted = [second - segment.since for second in seconds if segment.since <= second < segment.until]
            return _having(segment.rows, "second", wanted)

        return self._read(choose)

    def report_missing(self, second: int) -> None:
        raise CorruptError(f"{self._files.path} lacks a session of second {second}")

    def miscounted(self, counts: dict[int, int], since: int) -> list[int]:
        found: Counter[int] = Counter()
        for segment in self._files.segments:
            seconds, numbers = np.unique(segment.rows["second"], return_counts=True)
            pairs = zip(seconds.tolist(), numbers.tolist(), strict=True)
            found.update({segment.since + s: n for s, n in pairs if s != BLOCK and segment.since + s >= since})
        return list(dict(counts.items() ^ found.items()))

    def owned_by(self, owner: bytes) -> list[Piece]:
        return self._read(lambda segment: _having(segment.rows, "owner", [index.key(owner)]))

    def latest(self, since: int, most: int) -> list[Piece]:
        last: list[tuple[Segment, Row]] = []
        for segment in self._files.segments:
            if segment.until > since:
                rows = segment.rows
                rows = rows[rows["second"] >= max(since - segment.since, 0)]
                rows = rows[rows["second"].argsort()[::-1]]
                firsts = np.sort(np.unique(rows["owner"], return_index=True)[1])[:most]
                last += [(segment, row) for row in rows[firsts].tolist()]
        by_owner: dict[int, tuple[Segment, Row]] = {}
        for segment, row in sorted(last, key=lambda each: -each[0].since - each[1][2]):
            by_owner.setdefault(row[3], (segment, row))
        chosen = list(by_owner.values())[:most]
        return self._read(lambda wanted: [row for segment, row in chosen if segment is wanted])

    def _read(self, choose: Callable[[Segment], list[Row]]) -> list[Piece]:
        pieces = []
        for segment in self._files.segments:
            if rows := choose(segment):
                pieces += segment.pieces(rows)
                if segment.damaged:
                    self._damaged()
                    raise CorruptError(self._files.damage)
        return pieces


def _having(rows: np.ndarray, column: str, values: list[int]) -> list[Row]:
    return rows[np.isin(rows[column], values)].tolist() if values else []
