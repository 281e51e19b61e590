"""The session files of a data folder, opened, checked and changed by plain calls that wait for the disk."""

import logging
import os
import sqlite3
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing
from pathlib import Path
from typing import NamedTuple

from draftcell.ports import Compaction, Stored
from draftcell.storage import id_sums, last_write, segments, wal
from draftcell.storage.archive_reader import SegmentReader, check_sessions
from draftcell.storage.archive_writer import DROP_UNUSED_TEXTS, SCHEMA, ArchiveWrite, zero_holes
from draftcell.storage.damaged import copy_aside, scratch, set_aside
from draftcell.storage.entries import (
    FILE_NAME,
    OPEN_LOG,
    CorruptError,
    EntryFile,
    Logs,
    Place,
    check_structure,
    checking,
    connect,
)
from draftcell.storage.files import leads_to, look, sync
from draftcell.storage.last_write import LastWrite
from draftcell.storage.segments import Segment, Segments, Span
from draftcell.storage.watch import SHM, WAL, Watch

log = logging.getLogger(__name__)

SESSION_FILES = (f"{FILE_NAME}*", segments.PATTERN, last_write.FILE_NAME)
CHECKED_AT_START_BYTES = 32 << 20  # about 0.1 s of work; the rest is checked while the server runs


class Change(NamedTuple):
    statement: str  # for the cell's log
    place: Place
    compaction: Compaction | None


class Contents:
    """Owns the open files. One thread may commit and scrub, while a second reads and a third checks."""

    def __init__(self, folder: Path, folder_file: int) -> None:
        self.lost = ""  # what the start found to be missing from the end of the logs
        self.deletable: list[Segment] = []  # taken by whoever has time to delete them
        self.replaced: list[sqlite3.Connection] = []  # for the reading thread to close
        self._folder = folder
        self._folder_file = folder_file
        self._path = folder / FILE_NAME
        self._last: Place | None = None  # that was committed
        self._commits = wal.commit_frames(self._path)  # before SQLite sees it
        self._segments = Segments(folder, folder_file)
        self._logs = Logs()
        self._dropped: list[Segment] = []
        self._connections: list[sqlite3.Connection] = []
        self._watching = ExitStack()
        self._checks: Iterator[int] = iter(())
        self._checking = threading.Lock()

    def open(self) -> int:
        """Returns the format."""
        check_main_file(self._folder)
        with checking():
            self._file = EntryFile(self._path)
            self._connections.append(self._file.db)
            return self._file.format()

    def start(self) -> dict[int, Stored]:
        with checking():
            self._file.start(SCHEMA)
            db = self._file.db
            logs = self._logs.read(db)
            load_segments(db, self._segments)
            self._connect(self._file)
            self._last = self._last_write.read()
            if self._path.stat().st_size < CHECKED_AT_START_BYTES:
                self.check(CHECKED_AT_START_BYTES)
            intact = self.note_losses()
            # The last process may have died between a write and its sync. This makes all of its writes durable.
            self.scrub()
        self._segments.tidy()
        if not logs:  # otherwise the loss is found again, until a write records that the copies are not whole
            self._last_write.clear()
        return {cell: Stored(entries, intact) for cell, entries in logs.items()}

    def note_losses(self) -> bool:
        """False if writes that had been synced are gone."""
        with checking():
            _, frames, _ = self._file.db.execute("PRAGMA wal_checkpoint(PASSIVE)").fetchone()
        self.lost = lost_writes(self._path, self._commits, frames, self._logs.reach(self._last))
        if self.lost:
            self._last = None
            try:  # the start is about to delete what is left of those writes
                copy_aside(self._folder, [self._folder / WAL, *self._segments.untidy()], "log")
            except OSError as error:
                log.warning("%s: cannot set aside what is left of its lost writes: %s", self._folder, error)
        return not self.lost

    def reader(self, cell: int, damaged: Callable[[CorruptError], object]) -> SegmentReader:
        return SegmentReader(self._for_reading, self._segments, cell, damaged)

    def check(self, most_bytes: int) -> bool:
        """Check some more of what was here at the start. False once that is done."""
        with self._checking, checking():
            self.watch.regrow_index()
            for cost_bytes in self._checks:
                if (most_bytes := most_bytes - cost_bytes) <= 0:
                    return True
        return False

    def appending(self, cell: int, entry: bytes) -> Change:
        """Changes must be committed in the order in which they were made."""
        return Change(self._logs.append(cell, entry), self._logs.end(cell), None)

    def compacting(self, cell: int, compaction: Compaction) -> Change:
        statement = self._logs.append(cell, compaction.entry, compaction.rotate, compaction.trim)
        return Change(statement, self._logs.end(cell), compaction)

    def commit(self, changes: list[Change]) -> None:
        """Only the last may be a compaction. After an error nothing has changed, and the call can be made again."""
        statements, (_, place, compaction) = [change.statement for change in changes], changes[-1]
        with checking():
            if compaction is None:
                self._write(statements)
            else:
                write = ArchiveWrite(self._file.db, self._segments, place.cell, compaction.archive)
                self._write([*statements, *write.statements, *[DROP_UNUSED_TEXTS] * compaction.scrub])
                self._dropped += write.committed()
        self._last_write.note(place)
        self._last = place

    def committed_elsewhere(self, last: Place | None) -> bool:
        """The writer process has committed as far as that, or has failed. True if a restart would read it."""
        self._last = last or self._last
        return self.watch.written(commits=0 if last is None else 1)

    def shows(self, place: Place) -> bool:
        """Whether the open files hold that write, which the writer process did not live to report."""
        self.watch.regrow_index()
        with checking():
            (logs := Logs()).read(self._file.db)
        if reached := logs.reach(place):
            self._last = place
        return reached

    def write_again(self) -> None:
        """Put what the open files hold back under their names, and go on with those. It can be repeated after errors.

        A crash at any step leaves no less for a restart to read than there was before.
        """
        ours: list[Watch | Segment] = [self.watch, *self._segments.open.values(), *self._dropped, *self.deletable]
        others = [p for p in session_files(self._folder) if (it := look(p)) and not any(o.owns(it) for o in ours)]
        with scratch(self._folder, "rewrite") as drafts:
            self._copy_and_check(drafts / FILE_NAME)
            self._file.empty_log()
            if others:
                set_aside(self._folder, others, "replaced")
            for segment in self._segments.astray():
                segment.write_again(drafts)
            for name in (WAL, SHM):
                (self._folder / name).unlink(missing_ok=True)
            os.fsync(self._folder_file)
            sync(drafts / FILE_NAME)
            (drafts / FILE_NAME).replace(self._path)
        with ExitStack() as undo:
            file = EntryFile(self._path)
            undo.callback(file.db.close)
            if not file.format():
                raise FileNotFoundError(f"{self._path} has been deleted again")
            file.start(SCHEMA)
            self._connect(file)
            undo.pop_all()
        if self._last is not None:
            self._last_write.note(self._last)

    def sync_last_write(self) -> None:
        self._last_write.sync()

    def settle(self) -> None:
        """Move everything into the main file, so that it can be renamed by itself."""
        self._file.empty_log()

    def scrub(self) -> bool:
        """Leave no trace of what was deleted. False if it must be tried again.

        Segments lose nothing until the index that omits it is in the main file, so damage to SQLite's log cannot
        bring back an index that refers to what is gone.
        """
        try:
            emptied = self._file.checkpoint()
        finally:
            sound = self.watch.written(commits=0)
        if not (emptied and sound):
            return False
        if zero_holes(self._file.db, self._segments):
            self._write(["DELETE FROM holes"])
        while self._dropped:
            self.deletable.append(self._dropped.pop())
        return True

    def delete_files(self) -> None:
        """This can take long, so any thread may do it."""
        while self.deletable:
            self.deletable[0].path.unlink(missing_ok=True)
            del self.deletable[0]

    def close(self) -> None:
        self._checks = iter(())
        self._connections += self.replaced
        while self._connections:
            self._connections.pop().close()
        self._watching.close()
        self._segments.close()

    def _copy_and_check(self, draft: Path) -> None:
        """Whatever deleted the files may delete their copy too. Its checks then say nothing about them."""
        draft.touch(0o600)
        with draft.open("rb") as made:
            try:
                self._file.copy(draft, self._last)
                with checking(), closing(connect(draft)) as db:
                    for _ in check_sessions(db, self._segments):
                        pass
            finally:
                if not leads_to(draft, made.fileno()):
                    raise FileNotFoundError(f"{draft} has been deleted")

    def _write(self, statements: list[str]) -> None:
        commits = 0
        try:
            self._file.write(statements)
            commits = 1
        finally:
            self.watch.written(commits)

    def _for_reading(self) -> sqlite3.Connection:
        self.watch.regrow_index()
        return self._reading

    def _connect(self, file: EntryFile) -> None:
        """Go on with the files that the names lead to now."""
        written = LastWrite(self._folder)
        with ExitStack() as undo:
            # First, since a connection makes any file that is missing.
            watch = undo.enter_context(closing(Watch(self._folder, self._segments)))
            reading, checker = (undo.enter_context(closing(connect(self._path))) for _ in range(2))
            for db in (reading, checker):
                db.executescript(OPEN_LOG)
            os.fsync(self._folder_file)
            undo.pop_all()
        self._file, self._reading, self._last_write, self.watch = file, reading, written, watch
        self._watching.close()
        self._watching.callback(watch.close)
        with self._checking:
            self._checks = self._check_all(checker)
        self.replaced += [db for db in self._connections if db is not file.db]
        self._connections = [file.db, reading, checker]

    def _check_all(self, db: sqlite3.Connection) -> Iterator[int]:
        check_structure(db)
        yield from check_sessions(db, self._segments)


def check_main_file(folder: Path) -> bool:
    """False if the folder is new."""
    filled = {path.name for path in session_files(folder) if path.stat().st_size}
    if FILE_NAME not in filled and filled - {f"{FILE_NAME}-journal"}:  # SQLite would begin anew, and delete its log
        raise CorruptError(f"{FILE_NAME} is missing or empty")
    return FILE_NAME in filled


def load_segments(db: sqlite3.Connection, into: Segments) -> None:
    for *span, size in db.execute("SELECT * FROM segments").fetchall():
        into.load(Span(*span), size, id_sums.indexed(db, span[0]))


def lost_writes(path: Path, commits: list[int] | None, sound_frames: int, reached_last: bool) -> str:
    """Which synced writes are gone from SQLite's log, if any are. A power cut can tear only the last."""
    lost = None if commits is None else sum(frame > sound_frames for frame in commits)
    if lost not in (0, 1):
        return f"{path}-wal is damaged, and its last {f'{lost} ' if lost else ''}writes are lost"
    if not reached_last:
        return f"{path}-wal is damaged, cut short or missing, and its last writes are lost"
    if lost:
        log.warning("%s-wal: its last write is incomplete or damaged, as after a power cut", path)
    return ""


def session_files(folder: Path) -> list[Path]:
    return sorted(path for pattern in SESSION_FILES for path in folder.glob(pattern))
