"""Changes to the archive: sessions are added to segment files, and the index in SQLite says where each one is.

The index is ordered by segment first, so a compaction touches few of its pages, and expiry deletes one range.
It holds no text.
"""

import os
import sqlite3
from collections import Counter
from itertools import groupby

import numpy as np

from draftcell.ports import ArchiveChange
from draftcell.protocol.peer import Head, Piece
from draftcell.sessions import texts
from draftcell.sessions.table import TOKEN_BYTES
from draftcell.storage.archive_reader import read_rows
from draftcell.storage.entries import checking
from draftcell.storage.id_sums import by_bucket, indexed
from draftcell.storage.segments import Segment, Segments, packed

_HOLE = (
    "CREATE TRIGGER {0}_hole AFTER DELETE ON {0} WHEN old.segment IN (SELECT id FROM segments) BEGIN "
    "INSERT INTO holes VALUES (old.segment, old.place, old.size); END"
)
SCHEMA = [
    "CREATE TABLE segments (id INTEGER PRIMARY KEY, cell INTEGER, since INTEGER, until INTEGER, size INTEGER)",
    "CREATE TABLE sessions (segment INTEGER, id BLOB, touched INTEGER, length INTEGER, owner INTEGER, "
    "place INTEGER, size INTEGER, PRIMARY KEY (segment, id)) WITHOUT ROWID",
    "CREATE TABLE texts (segment INTEGER, digest BLOB, uses INTEGER, place INTEGER, size INTEGER, "
    "PRIMARY KEY (segment, digest)) WITHOUT ROWID",
    "CREATE TABLE holes (segment INTEGER, place INTEGER, size INTEGER)",  # deleted, and yet to be overwritten
    _HOLE.format("sessions"),
    _HOLE.format("texts"),
]
DROP_UNUSED_TEXTS = "DELETE FROM texts WHERE uses = 0"


class ArchiveWrite:
    """One change. Making it writes and syncs the files, which is harmless until its statements are committed."""

    def __init__(self, db: sqlite3.Connection, segments: Segments, cell: int, change: ArchiveChange) -> None:
        self.statements: list[str] = []
        self._db = db
        self._segments = segments
        self._sizes: dict[Segment, int] = {}
        self._removed: dict[Segment, list[bytes]] = {}
        self._added: dict[Segment, list[bytes]] = {}
        ours = [segment for segment in segments.open.values() if segment.span.cell == cell]
        self._expired = [segment for segment in ours if segment.span.until <= change.mark]
        self._drop(_ids(self._expired))
        for segment in ours:
            if segment.span.since < change.mark < segment.span.until:
                self._expire_part(segment, change.mark)
        for session, head in change.removed:
            self._remove(ours, session, head)
        in_order = sorted(change.added, key=lambda piece: piece.touched)
        for since, pieces in groupby(in_order, lambda piece: piece.touched - piece.touched % change.span_s):
            self._add(segments.covering(cell, since, change.span_s), list(pieces))
        self._touched = {*ours, *self._added}
        with checking():
            for segment in self._touched:
                segment.id_sums = [segment.id_sums[0], self._id_sums_after(segment)]

    def committed(self) -> list[Segment]:
        """Returns the segments whose files are no longer needed."""
        for segment, size in self._sizes.items():
            segment.size = size
        for segment in self._touched:
            segment.id_sums = segment.id_sums[1:]
        return [self._segments.open.pop(segment.span.segment) for segment in self._expired]

    def _id_sums_after(self, segment: Segment) -> np.ndarray:
        """A row that the disk has lost stays in them."""
        if segment in self._expired:
            return by_bucket(b"")
        added, sums = self._added.get(segment, []), segment.id_sums[0]
        if named := self._removed.get(segment, []) + added:
            sums = sums - by_bucket(indexed(self._db, segment.span.segment, named)) + by_bucket(b"".join({*added}))
        return sums

    def _drop(self, ids: str) -> None:
        if ids:
            self.statements.append(f"DELETE FROM segments WHERE id IN ({ids})")
            self.statements += [f"DELETE FROM {table} WHERE segment IN ({ids})" for table in ("sessions", "texts")]

    def _expire_part(self, segment: Segment, mark: int) -> None:
        """Marks fall between segments, unless the retention has changed. A long one's file could stay for hours."""
        query = "SELECT * FROM sessions WHERE segment = ? AND touched < ?"
        with checking():
            rows = self._db.execute(query, (segment.span.segment, mark)).fetchall()
            for piece in read_rows(self._db, self._segments, rows):
                if piece.head is not None:
                    self._remove([segment], piece.session, piece.head)

    def _remove(self, segments: list[Segment], session: bytes, head: Head) -> None:
        for segment in segments:
            self._removed.setdefault(segment, []).append(session)
        row = f"FROM sessions WHERE segment IN ({_ids(segments)}) AND id = x'{session.hex()}'"
        if digests := ",".join(f"x'{digest}'" for digest in texts.split(head)[1]):
            used = f"segment IN (SELECT segment {row}) AND digest IN ({digests})"
            self.statements.append(f"UPDATE texts SET uses = uses - 1 WHERE {used}")
        self.statements.append(f"DELETE {row}")

    def _add(self, segment: Segment, pieces: list[Piece]) -> None:
        number, data, rows = segment.span.segment, bytearray(), []
        blocks: dict[str, str] = {}
        uses: Counter[str] = Counter()
        for piece in pieces:
            if piece.head is None:
                raise ValueError("only a whole session can be archived")
            head, used = texts.split(piece.head)
            if used:
                blocks |= used
                uses.update(used.keys())
            key, body = packed(number, piece.session, piece.touched, head, piece.finish, piece.tokens)
            facts = f"{piece.touched:d},{len(piece.tokens) // TOKEN_BYTES},{key}"
            rows.append(f"({number},x'{piece.session.hex()}',{facts},{segment.size + len(data)},{len(body)})")
            data += body
        self._added[segment] = [piece.session for piece in pieces]
        self.statements.append(f"INSERT OR REPLACE INTO sessions VALUES {','.join(rows)}")
        if blocks:
            self._add_texts(segment, blocks, uses, data)
        segment.write(segment.size, bytes(data))
        os.fsync(segment.file)
        size = self._sizes[segment] = segment.size + len(data)
        self.statements.append(f"INSERT OR REPLACE INTO segments VALUES {(*segment.span, size)}")

    def _add_texts(self, segment: Segment, blocks: dict[str, str], uses: Counter[str], data: bytearray) -> None:
        number, digests = segment.span.segment, ",".join(f"x'{digest}'" for digest in blocks)
        query = f"SELECT group_concat(lower(hex(digest))) FROM texts WHERE segment = {number} AND digest IN ({digests})"
        held, rows = set((self._db.execute(query).fetchone()[0] or "").split(",")), []
        for digest, text in blocks.items():
            body = b"" if digest in held else text.encode()
            rows.append(f"({number},x'{digest}',{uses[digest]},{segment.size + len(data)},{len(body)})")
            data += body
        counted = "ON CONFLICT (segment, digest) DO UPDATE SET uses = uses + excluded.uses"
        self.statements.append(f"INSERT INTO texts VALUES {','.join(rows)} {counted}")


def zero_holes(db: sqlite3.Connection, segments: Segments) -> bool:
    """Overwrite what was deleted from the files that stay. False if there was nothing."""
    (listed,) = db.execute("SELECT group_concat(segment || ' ' || place || ' ' || size) FROM holes").fetchone()
    holes = sorted(tuple(map(int, hole.split())) for hole in listed.split(",")) if listed else []
    for number, its_holes in groupby(holes, lambda hole: hole[0]):
        if (segment := segments.open.get(number)) is not None:
            for _, place, size in its_holes:
                segment.write(place, bytes(size))
            os.fsync(segment.file)
    return bool(holes)


def _ids(segments: list[Segment]) -> str:
    return ",".join(str(segment.span.segment) for segment in segments)
