"""A data folder on a disk that is too full to open it. It is only read, so that its server can give its copies.

SQLite needs room even to read, for the index of its log. Here it keeps that index in memory.
"""

import asyncio
import logging
import os
import sqlite3
import threading
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from math import inf
from pathlib import Path

from draftcell.errors import UserError
from draftcell.ports import ArchiveReader, Compaction, Stored
from draftcell.storage import last_write, wal
from draftcell.storage.archive_reader import SegmentReader, check_sessions
from draftcell.storage.archive_writer import SCHEMA
from draftcell.storage.contents import check_main_file, load_segments, lost_writes
from draftcell.storage.damaged import delete_set_aside, unsalvaged
from draftcell.storage.entries import FILE_NAME, FORMAT, CorruptError, Logs, check_schema, check_structure, checking
from draftcell.storage.files import lock, look, unusable
from draftcell.storage.folder import DataFolder
from draftcell.storage.room import is_full
from draftcell.storage.segments import Segments

log = logging.getLogger(__name__)

LOOK_EVERY_S = 1.0


class FullFolder:
    """Fills `Disk`, and finishes no write. Once there is room it calls `restart`, which must end this life."""

    def __init__(self, path: Path, retention_s: int, restart: Callable[[], object]) -> None:
        self.path = path
        self.damage = ""  # what the start found
        self.written_again_at = -inf
        self._held = ExitStack()
        with self._held:
            self._held.callback(os.close, folder_file := lock(path))
            self._segments = Segments(path, folder_file)
            self._held.callback(self._segments.close)
            try:
                with checking():
                    self._loaded = self._read()
            except (OSError, sqlite3.Error) as error:
                raise unusable(path, error) from None
            except CorruptError as error:
                raise UserError(f"{path}: the data folder is corrupt ({error}), and its disk is full") from None
            self._held = self._held.pop_all()
        log.error(
            "%s: its disk is full, so the server gives what it holds, and saves nothing until there is room", path
        )
        if self.damage:
            log.error("%s. Check the disk.", self.damage)
        self._restart = restart
        self._loop = asyncio.get_running_loop()
        self._closing = threading.Event()
        threading.Thread(target=self._await_room, args=[retention_s], name="full data folder", daemon=True).start()

    def load(self) -> dict[int, Stored]:
        loaded, self._loaded = self._loaded, {}
        return loaded

    def archive(self, cell: int) -> ArchiveReader:
        return SegmentReader(lambda: self._db, self._segments, cell, lambda error: None)  # which then raises it

    def append(self, cell: int, entry: bytes, done: Callable[[], object]) -> None:
        pass

    def compact(self, cell: int, compaction: Compaction, done: Callable[[], object]) -> None:
        pass

    def sweep(self, older_than_s: float, done: Callable[[], object]) -> None:
        pass

    def close(self) -> None:
        self._closing.set()
        self._held.close()

    def _read(self) -> dict[int, Stored]:
        if asides := unsalvaged(self.path):
            raise CorruptError(f"its sound sessions are still in {asides[0].name}")
        main = self.path / FILE_NAME
        commits, frames = wal.commit_frames(main), wal.sound_frames(main)
        db, version = None, 0
        if check_main_file(self.path):
            db = self._held.enter_context(closing(_connect(main, frames)))
            (version,) = db.execute("PRAGMA user_version").fetchone()
        if db is None or not version:
            db = self._held.enter_context(closing(_blank()))
        elif version != FORMAT:
            raise UserError(f"{self.path}: the data folder has format {version}, not {FORMAT}, and its disk is full")
        self._db = db
        check_schema(db, SCHEMA)
        check_structure(db)
        entries = (logs := Logs()).read(db)
        load_segments(db, self._segments)
        for _ in check_sessions(db, self._segments):
            pass
        last = last_write.LastWrite(self.path).read() if look(self.path / last_write.FILE_NAME) else None
        self.damage = lost_writes(main, commits, frames, logs.reach(last))
        return {cell: Stored(each, not self.damage) for cell, each in entries.items()}

    def _await_room(self, retention_s: int) -> None:
        while not self._closing.wait(LOOK_EVERY_S):
            with suppress(OSError):
                delete_set_aside(self.path, retention_s)
            if not is_full(self.path) and not self._closing.is_set():
                self._loop.call_soon_threadsafe(self._start_again)
                return

    def _start_again(self) -> None:
        if not self._closing.is_set():
            log.warning("%s: its disk has room, so the server starts again", self.path)
            self._restart()


def open_folder(path: Path, retention_s: int, restart: Callable[[], object]) -> DataFolder | FullFolder:
    with suppress(UserError):
        return DataFolder(path, retention_s, restart)
    # If the disk is not full, the error comes again, unless room has been made since.
    return (FullFolder if is_full(path) else DataFolder)(path, retention_s, restart)


def _connect(main: Path, frames: int) -> sqlite3.Connection:
    """A log without a sound commit is passed over, or SQLite would make it if it is missing, and then delete it.

    An exclusive connection keeps the index in memory. It takes no lock, which a file that is only read cannot have.
    """
    how = "mode=ro&vfs=unix-none" if frames else "immutable=1"
    db = sqlite3.connect(f"{main.absolute().as_uri()}?{how}", uri=True, isolation_level=None)
    db.executescript("PRAGMA locking_mode = EXCLUSIVE; PRAGMA temp_store = MEMORY")
    return db


def _blank() -> sqlite3.Connection:
    db = sqlite3.connect(":memory:", isolation_level=None)
    db.executescript(";".join(SCHEMA))
    return db
