"""Reads of one cell's archive. None waits for a write or a sync."""

from collections.abc import Callable, Collection

import numpy as np

from draftcell.disk import index
from draftcell.disk.cell_files import CellFiles
from draftcell.disk.index import BLOCK, Row
from draftcell.disk.open_file import CorruptError
from draftcell.disk.segment import Segment
from draftcell.ports import Totals
from draftcell.protocol.peer import Piece
from draftcell.sessions.archive import SUM_MODULUS
from draftcell.sessions.lines import line_of


class SegmentReader:
    """Fills `ArchiveReader`. It reports damage before it raises, since the copy now has a hole in it."""

    def __init__(self, files: CellFiles, damaged: Callable[[], object]) -> None:
        self._files = files
        self._damaged = damaged

    def find(self, session: bytes) -> Piece | None:
        key = index.key(session)
        found = self._read(lambda segment: index.with_key(segment.rows, key))
        return next((piece for piece in found if piece.session == session), None)

    def totals(self) -> Totals:
        totals: Totals = {}
        for segment in self._files.segments:
            seconds = (rows := segment.rows)["second"] - BLOCK
            counts, sums = np.bincount(seconds)[1:], np.bincount(seconds, rows["sum"])[1:]
            for second in counts.nonzero()[0].tolist():
                count, total = totals.get(stamp := segment.since + second, (0, 0))
                totals[stamp] = count + int(counts[second]), (total + int(sums[second])) % SUM_MODULUS
        return totals

    def touched_in(self, stamps: Collection[int]) -> list[Piece]:
        def choose(segment: Segment) -> list[Row]:
            wanted = [stamp - segment.since for stamp in stamps if segment.since <= stamp < segment.until]
            return _having(segment.rows, "second", wanted)

        return self._read(choose)

    def owned_by(self, owners: Collection[bytes]) -> list[Piece]:
        return self._read(lambda segment: index.with_owners(segment.rows, owners))

    def latest(self, since: int, most: int) -> list[Piece]:
        last: list[tuple[Segment, Row]] = []
        for segment in self._files.segments:
            if segment.until > since and line_of(segment.since) == line_of(since):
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
