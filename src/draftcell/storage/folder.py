"""A server's data folder. One thread commits whatever is queued, so the loop never waits for the disk."""

import asyncio
import fcntl
import itertools
import logging
import os
import sqlite3
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue
from typing import NamedTuple

from draftcell.errors import BrokenPromiseError, UserError
from draftcell.storage.damaged import delete_set_aside, set_aside
from draftcell.storage.entries import CorruptError, Entry, EntryFile

log = logging.getLogger(__name__)

FILE_NAME = "entries.sqlite"
RETRY_EVERY_S = 0.25
CLOSE_WITHIN_S = 5.0
SLOW_S, WARN_EVERY_S = 0.3, 10.0
MOST_QUEUED_BYTES = 256 << 20
WRITE_OVERHEAD_BYTES = 256


class Write(NamedTuple):
    values: str
    size_bytes: int
    done: Callable[[], object]
    scrub: bool


class DataFolder:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.problem = ""  # why writes fail, while they do
        self._loop = asyncio.get_running_loop()
        self._lock = lock(path)
        try:
            self._file, self._loaded = self._open()
        except (OSError, sqlite3.Error, UserError) as error:
            os.close(self._lock)
            raise error if isinstance(error, UserError) else _unusable(path, error) from None
        self._ids = itertools.count(self._loaded[-1].id + 1 if self._loaded else 1)
        self._queue: SimpleQueue[Write | None] = SimpleQueue()
        self._queued_bytes = 0
        self._warn_at = 0.0
        self._marks: dict[int, int] = {}
        self._sweeper = ThreadPoolExecutor(1, "data folder sweeper")
        self._closing = threading.Event()
        self._writer = threading.Thread(target=self._run, name="data folder", daemon=True)
        self._writer.start()

    def load(self) -> dict[int, list[bytes]]:
        """What the folder held when it was opened. It is handed over once, so as not to be kept in memory twice."""
        cells: dict[int, list[bytes]] = {}
        for entry in self._loaded:
            cells.setdefault(entry.cell, []).append(entry.body)
        self._loaded = []
        return cells

    def append(self, cell: int, entry: bytes, done: Callable[[], object]) -> None:
        self._submit([Entry(next(self._ids), cell, entry)], done)

    def fold(self, cell: int, cold: bytes, hot: bytes, clock: int, mark: int, done: Callable[[], object]) -> None:
        entries = [Entry(next(self._ids), cell, cold, clock, mark)] if cold else []
        entries.append(Entry(next(self._ids), cell, hot, None, None if cold else mark))
        self._submit(entries, done, scrub=not cold or mark != self._marks.get(cell))
        self._marks[cell] = mark

    def sweep(self, older_than_s: float, done: Callable[[], object]) -> None:
        sweeping = self._loop.run_in_executor(self._sweeper, delete_set_aside, self.path, older_than_s)
        sweeping.add_done_callback(lambda _: done())

    def close(self) -> None:
        """Finish the queued writes if the disk allows. No more callbacks are made."""
        if self._closing.is_set():
            return
        self._closing.set()
        self._sweeper.shutdown(wait=False)
        self._queue.put(None)
        self._writer.join(CLOSE_WITHIN_S)

    def _open(self) -> tuple[EntryFile, list[Entry]]:
        file = EntryFile(self.path / FILE_NAME)
        try:
            entries = file.start()
        except CorruptError as error:
            # Moved before closing, since closing would play the log into the evidence.
            aside = set_aside(self.path, sorted(self.path.glob(FILE_NAME + "*"), reverse=True))
            file.close()
            log.error("the data folder is corrupt (%s): moved its files to %s and starting empty", error, aside)
            file = EntryFile(self.path / FILE_NAME)
            entries = file.start()
        except BaseException:
            file.close()
            raise
        os.fsync(self._lock)
        return file, entries

    def _submit(self, entries: list[Entry], done: Callable[[], object], scrub: bool = False) -> None:
        size_bytes = sum(len(entry.body) for entry in entries) + WRITE_OVERHEAD_BYTES
        self._queued_bytes += size_bytes
        if self._queued_bytes > MOST_QUEUED_BYTES:
            raise BrokenPromiseError(f"{self.path}: over {MOST_QUEUED_BYTES >> 20} MiB are waiting for the disk")
        self._queue.put(Write(",".join(entry.sql() for entry in entries), size_bytes, done, scrub))

    def _run(self) -> None:
        last = False
        while not last:
            taken = [self._queue.get()]
            taken += [self._queue.get() for _ in range(self._queue.qsize())]
            last = None in taken
            group = [write for write in taken if write is not None]
            if not group or not self._commit(group):
                break
            if not self._closing.is_set():
                self._loop.call_soon_threadsafe(self._finish, group)
        self._file.close()
        os.close(self._lock)

    def _commit(self, group: list[Write]) -> bool:
        while True:
            began = time.monotonic()
            try:
                self._file.write([write.values for write in group])
                if any(write.scrub for write in group):
                    self._file.scrub()
            except sqlite3.Error as error:
                if not self.problem:
                    log.error("cannot write to %s (%s): nothing more is saved here until it works", self.path, error)
                self.problem = f"cannot write to the data folder: {error}"
                if self._closing.wait(RETRY_EVERY_S):
                    return False
            else:
                if (took_s := time.monotonic() - began) > SLOW_S and began >= self._warn_at:
                    self._warn_at = began + WARN_EVERY_S
                    log.warning("a write to %s took %.2f s", self.path, took_s)
                if self.problem:
                    log.warning("writing to %s works again", self.path)
                    self.problem = ""
                return True

    def _finish(self, group: list[Write]) -> None:
        for write in group:
            self._queued_bytes -= write.size_bytes
            if not self._closing.is_set():
                write.done()


def lock(path: Path) -> int:
    """Make the folder durably and lock it. The lock goes when the process does, however it ends."""
    try:
        if not path.exists():
            path.mkdir(0o700, parents=True, exist_ok=True)
            parent = os.open(path.absolute().parent, os.O_RDONLY)
            os.fsync(parent)
            os.close(parent)
        folder = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    except OSError as error:
        raise _unusable(path, error) from None
    try:
        fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError:
        os.close(folder)
        raise UserError(f"{path}: another server is using this data folder") from None
    return folder


def _unusable(path: Path, error: Exception) -> UserError:
    return UserError(f"{path}: cannot use the data folder: {getattr(error, 'strerror', error)}")
