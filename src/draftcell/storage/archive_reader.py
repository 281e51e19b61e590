"""Reads of the archive. They have a connection of their own, so none waits for a write or a sync."""

import json
import sqlite3
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from functools import cache
from typing import TypeVar

from draftcell.ports import Listing
from draftcell.protocol.peer import Piece
from draftcell.sessions import texts
from draftcell.storage import id_sums
from draftcell.storage.entries import CorruptError, checking
from draftcell.storage.segments import Row, Segment, Segments, owner_key

T = TypeVar("T")

ROWS = "FROM segments CROSS JOIN sessions ON segment = segments.id WHERE cell = ?"
# Rows are in the order of their ids, so finding a second scans its whole segment. One scan serves all the seconds.
IN_SECONDS = (
    "AND EXISTS (SELECT 1 FROM json_each(?2) WHERE since <= value AND value < until) "
    "AND touched IN (SELECT value FROM json_each(?2))"
)
# A row's checksum is read only if a search finds the row, and a damaged segment number hides it and those after it.
UNREACHABLE = (
    "SELECT (SELECT count(*) FROM sessions) - total(segment = segments.id) "
    "FROM segments CROSS JOIN sessions ON segment = segments.id"
)
BESIDE = " UNION ALL ".join(
    f"SELECT * FROM (SELECT * FROM sessions WHERE segment = ?1 AND id {side} ?2 ORDER BY id {order} LIMIT 1)"
    for side, order in (("<", "DESC"), (">", "ASC"))
)
CHECKED_A_STEP = 100
READ_AHEAD_BYTES = 1 << 20
SESSION_COST_BYTES = 2000  # checking one takes as long as checking this much more text


class SegmentReader:
    """Fills `ArchiveReader` for one cell. It reports damage before it raises, since the copy now has a hole in it."""

    def __init__(
        self,
        db: Callable[[], sqlite3.Connection],
        segments: Segments,
        cell: int,
        damaged: Callable[[CorruptError], object],
    ) -> None:
        self._db = db
        self._segments = segments
        self._cell = cell
        self._damaged = damaged

    def find(self, session: bytes) -> Piece | None:
        with self._reporting():
            rows = self._search(session)
            found = read_rows(self._db(), self._segments, rows) if rows else []
        return max(found, key=lambda piece: piece.touched, default=None)

    def confirm_absent(self, session: bytes) -> None:
        """An id that was damaged before the start is in the sums. A search for it ends next to it, though."""
        with self._reporting():
            self._search(session)
            db, unchecked = self._db(), [segment.span.segment for segment in self._ours() if not segment.checked]
            rows = [row for number in unchecked for row in db.execute(BESIDE, (number, session))]
            _read_each(db, self._segments, rows, Segment.unpacked)

    def listing(self, seconds: Collection[int]) -> Listing:
        query = f"SELECT sessions.id, length, touched {ROWS} {IN_SECONDS}"
        with self._reporting():
            rows = self._db().execute(query, (self._cell, json.dumps(list(seconds))))
            return {session: (length, touched) for session, length, touched in rows}

    def touched_in(self, seconds: Collection[int]) -> list[Piece]:
        return self._pieces(f"SELECT sessions.* {ROWS} {IN_SECONDS}", json.dumps(list(seconds)))

    def report_missing(self, second: int) -> None:
        with self._reporting():
            raise CorruptError(f"the index has lost or changed a row of cell {self._cell}, second {second}")

    def miscounted(self, counts: dict[int, int], since: int) -> list[int]:
        """Two sums show that all is well, in much less time than counting by second takes."""
        rows, values = f"{ROWS} AND touched >= ?", (self._cell, since)
        sums = sum(counts.values()), sum(second * count for second, count in counts.items())
        with self._reporting():
            if self._db().execute(f"SELECT count(*), total(touched) {rows}", values).fetchone() == sums:
                return []
            found = self._db().execute(f"SELECT touched, count(*) {rows} GROUP BY touched", values)
            return list(dict(counts.items() ^ set(found)))

    def owned_by(self, owner: bytes) -> list[Piece]:
        return self._pieces(f"SELECT sessions.* {ROWS} AND owner = ?", owner_key(owner))

    def latest(self, since: int, most: int) -> list[Piece]:
        columns = "segment, sessions.id, max(touched), length, owner, place, sessions.size"
        recent = "AND until > ?2 AND touched >= ?2 GROUP BY owner ORDER BY 3 DESC LIMIT ?3"
        return self._pieces(f"SELECT {columns} {ROWS} {recent}", since, most)

    def _ours(self) -> list[Segment]:
        return [segment for segment in self._segments.open.copy().values() if segment.span.cell == self._cell]

    def _search(self, session: bytes) -> list[Row]:
        """The session's rows. A write may be committed meanwhile, so the sums from before and after it both do."""
        before, (bucket, *bounds) = {each: each.id_sums for each in self._ours()}, id_sums.bucket(session)
        query = f"SELECT sessions.* {ROWS} AND sessions.id BETWEEN ? AND ?"
        rows = self._db().execute(query, (self._cell, *bounds)).fetchall()
        ids: dict[int, list[bytes]] = {}
        for row in rows:
            ids.setdefault(row[0], []).append(row[1])
        for segment, earlier in before.items():
            total = id_sums.sum_of(ids.get(segment.span.segment, []))
            if total != earlier[0].item(bucket) and total not in [sums[bucket] for sums in earlier + segment.id_sums]:
                raise CorruptError(f"the index of {segment.span.file_name} has lost or changed a row")
        return [row for row in rows if row[1] == session]

    def _pieces(self, query: str, *values: object) -> list[Piece]:
        with self._reporting():
            rows = (db := self._db()).execute(query, (self._cell, *values)).fetchall()
            return read_rows(db, self._segments, rows) if rows else []

    @contextmanager
    def _reporting(self) -> Iterator[None]:
        try:
            with checking():
                yield
        except CorruptError as error:
            self._damaged(error)
            raise


def check_sessions(db: sqlite3.Connection, segments: Segments) -> Iterator[int]:
    """Read every archived session, the newest segment first. Yields what each step cost, in bytes."""
    if db.execute(UNREACHABLE).fetchone()[0]:
        raise CorruptError("the index has sessions that no segment leads to")
    query = f"SELECT * FROM sessions WHERE segment = ? AND id > ? ORDER BY id LIMIT {CHECKED_A_STEP}"
    for number, segment in sorted(segments.open.copy().items(), reverse=True):
        # Read from end to end first, since a disk is far slower at reading in the order of the index.
        size = segment.size
        for place in range(0, size, READ_AHEAD_BYTES):
            yield len(segment.read(place, min(READ_AHEAD_BYTES, size - place)))
        after = b""
        while rows := db.execute(query, (number, after)).fetchall():
            read_rows(db, segments, rows)
            after = rows[-1][1]
            yield len(rows) * SESSION_COST_BYTES
        segment.checked = True


def read_rows(db: sqlite3.Connection, segments: Segments, rows: list[Row]) -> list[Piece]:
    @cache
    def text(segment: Segment, digest: str) -> str:
        query = "SELECT place, size FROM texts WHERE segment = ? AND digest = ?"
        where = db.execute(query, (segment.span.segment, bytes.fromhex(digest))).fetchone()
        if where is None or texts.digest(found := segment.read(*where).decode(errors="replace")) != digest:
            raise CorruptError(f"a prefix in {segment.span.file_name} fails its checksum")
        return found

    def piece(segment: Segment, row: Row) -> Piece:
        head, finish, tokens = segment.unpacked(row)
        return Piece(row.id, row.touched, 0, tokens, finish, texts.joined(head, lambda name: text(segment, name)))

    return _read_each(db, segments, rows, piece)


def _read_each(
    db: sqlite3.Connection, segments: Segments, rows: list[Row], read: Callable[[Segment, Row], T]
) -> list[T]:
    found = []
    for row in map(Row._make, rows):
        try:
            if (segment := segments.open.get(row.segment)) is not None:
                found.append(read(segment, row))
        except (CorruptError, OSError) as error:
            # The writer may have deleted it since the query. The plus forces a scan, which no damage misleads.
            if row in db.execute("SELECT * FROM sessions WHERE segment = ? AND +id = ?", row[:2]).fetchall():
                raise CorruptError(str(error)) from error
    return found
