"""The session files of a data folder, opened, checked and changed by plain calls that wait for the disk."""

import logging
import sqlite3
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from draftcell.ports import Compaction, Stored
from draftcell.storage import segments, wal
from draftcell.storage.archive_reader import SegmentReader, check_sessions
from draftcell.storage.archive_writer import DROP_UNUSED_TEXTS, SCHEMA, ArchiveWrite, zero_holes
from draftcell.storage.entries import FILE_NAME, CorruptError, EntryFile, Logs, check_structure, checking, connect
from draftcell.storage.segments import Segment, Segments, Span

log = logging.getLogger(__name__)

SESSION_FILES = (f"{FILE_NAME}*", segments.PATTERN)
CHECKED_AT_START_BYTES = 32 << 20  # about 0.1 s of work; the rest is checked while the server runs


class Change(NamedTuple):
    cell: int
    statement: str  # for the cell's log
    compaction: Compaction | None


class Contents:
    """Owns the open files. One thread may commit and scrub, while a second reads and a third checks."""

    def __init__(self, folder: Path, folder_file: int) -> None:
        self.lost = ""  # what the start found to be missing from the end of the logs
        self.deletable: list[Segment] = []  # taken by whoever has time to delete them
        self._path = folder / FILE_NAME
        self._commits = wal.commit_frames(self._path)  # before SQLite sees it
        self._segments = Segments(folder, folder_file)
        self._logs = Logs()
        self._dropped: list[Segment] = []
        self._connections: list[sqlite3.Connection] = []
        self._checks: Iterator[int] = iter(())

    def open(self) -> int:
        """Returns the format."""
        with checking():
            self._file = EntryFile(self._path)
            self._connections.append(self._file.db)
            return self._file.format()

    def start(self) -> dict[int, Stored]:
        with checking():
            self._file.start(SCHEMA)
            db = self._file.db
            logs = self._logs.read(db)
            for *span, size in db.execute("SELECT * FROM segments").fetchall():
                self._segments.load(Span(*span), size)
            self._reading, checker = connect(self._path), connect(self._path)
            self._connections += [self._reading, checker]
            self._checks = self._check_all(checker)
            if self._path.stat().st_size < CHECKED_AT_START_BYTES:
                self.check(CHECKED_AT_START_BYTES)
            intact = self.note_losses()
            # The last process may have died between a write and its sync. This makes all of its writes durable.
            self.scrub()
        self._segments.tidy()
        return {cell: Stored(entries, intact) for cell, entries in logs.items()}

    def note_losses(self) -> bool:
        """False if writes that had been synced are gone. A power cut can tear only the last."""
        with checking():
            _, frames, _ = self._file.db.execute("PRAGMA wal_checkpoint(PASSIVE)").fetchone()
        lost = None if self._commits is None else sum(frame > frames for frame in self._commits)
        if lost == 1:
            log.warning("%s-wal: its last write is incomplete or damaged, as after a power cut", self._path)
        elif lost != 0:
            self.lost = f"{self._path}-wal is damaged, and its last {f'{lost} ' if lost else ''}writes are lost"
        return not self.lost

    def reader(self, cell: int, damaged: Callable[[CorruptError], object]) -> SegmentReader:
        return SegmentReader(self._reading, self._segments, cell, damaged)

    def check(self, most_bytes: int) -> bool:
        """Check some more of what was here at the start. False once that is done."""
        with checking():
            for cost_bytes in self._checks:
                if (most_bytes := most_bytes - cost_bytes) <= 0:
                    return True
        return False

    def appending(self, cell: int, entry: bytes) -> Change:
        """Changes must be committed in the order in which they were made."""
        return Change(cell, self._logs.append(cell, entry), None)

    def compacting(self, cell: int, compaction: Compaction) -> Change:
        return Change(cell, self._logs.append(cell, compaction.entry, compaction.rotate, compaction.trim), compaction)

    def commit(self, changes: list[Change]) -> None:
        """Only the last may be a compaction. After an error nothing has changed, and the call can be made again."""
        statements, (cell, _, compaction) = [change.statement for change in changes], changes[-1]
        if compaction is None:
            self._file.write(statements)
            return
        write = ArchiveWrite(self._file.db, self._segments, cell, compaction.archive)
        self._file.write([*statements, *write.statements, *[DROP_UNUSED_TEXTS] * compaction.scrub])
        self._dropped += write.committed()

    def scrub(self) -> bool:
        """Leave no trace of what was deleted. False if it must be tried again.

        Segments lose nothing until the index that omits it is in the main file, so damage to SQLite's log cannot
        bring back an index that refers to what is gone.
        """
        if not self._file.checkpoint():
            return False
        if zero_holes(self._file.db, self._segments):
            self._file.write(["DELETE FROM holes"])
        while self._dropped:
            self.deletable.append(self._dropped.pop())
        return True

    def delete_files(self) -> None:
        """This can take long, so any thread may do it."""
        while self.deletable:
            self._segments.delete(self.deletable[0])
            del self.deletable[0]

    def close(self) -> None:
        self._checks = iter(())
        while self._connections:
            self._connections.pop().close()
        self._segments.close()

    def _check_all(self, db: sqlite3.Connection) -> Iterator[int]:
        check_structure(db)
        yield from check_sessions(db, self._segments)


def session_files(folder: Path) -> list[Path]:
    return sorted(path for pattern in SESSION_FILES for path in folder.glob(pattern))
