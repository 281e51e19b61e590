"""A server's data folder. Writes are committed a group at a time, and the loop never waits for a sync.

The writer process takes the usual small appends. A thread takes everything else, and whatever that process failed at.
"""

import asyncio
import fcntl
import logging
import os
import sqlite3
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from queue import Empty, SimpleQueue
from typing import NamedTuple

from draftcell.errors import BrokenPromiseError, UserError
from draftcell.ports import ArchiveReader, Compaction, Stored
from draftcell.storage import format1
from draftcell.storage.contents import Change, Contents, session_files
from draftcell.storage.damaged import delete_set_aside, last_set_aside, set_aside
from draftcell.storage.entries import FILE_NAME, CorruptError
from draftcell.storage.writer import Writer

log = logging.getLogger(__name__)

RETRY_EVERY_S = 0.25
CLOSE_WITHIN_S = 5.0
LOCK_TRIES, LOCK_AGAIN_S = 100, 0.005  # for the writer process of a server that has just been killed to end
SLOW_S, WARN_EVERY_S = 0.3, 10.0
MOST_QUEUED_BYTES = 256 << 20
WRITE_OVERHEAD_BYTES = 256
CHECK_AFTER_S = 5.0  # phones resume first
CHECK_STEP_BYTES = 1 << 20
CHECK_REST = 20  # the checking thread rests for this many times as long as it worked


class Write(NamedTuple):
    change: Change
    size_bytes: int
    done: Callable[[], object]


class DataFolder:
    """Fills `Disk`. It owns the folder's lock, and the process and threads that write, check and delete files.

    Damage that is found after the start leaves a hole in a copy that others count on. The files are then set aside,
    and `restart` is called, which must end this life of the server.
    """

    def __init__(self, path: Path, retention_s: int, restart: Callable[[], object]) -> None:
        self.path = path
        self.problem = ""  # why writes fail, while they do
        self.damage = ""  # what the start found
        self._restart = restart
        self._loop = asyncio.get_running_loop()
        self._lock = lock(path)
        try:
            with ExitStack() as undo:
                undo.callback(os.close, self._lock)
                self._writer = Writer(path / FILE_NAME, self._lock)
                undo.callback(self._writer.close)
                self._contents, self._loaded = self._open(retention_s)
                self._writer.start()
                undo.pop_all()
        except (OSError, sqlite3.Error) as error:
            raise _unusable(path, error) from None
        self._waiting: deque[Write] = deque()
        self._writing = False  # a group is under way
        self._in_doubt = False  # it is with the writer process
        self._queue: SimpleQueue[list[Write] | None] = SimpleQueue()  # for the thread
        self._queued_bytes = 0
        self._warn_at = 0.0
        self._scrubbed = threading.Event()
        self._scrubbed.set()
        self._closing = threading.Event()
        self._sweeper = ThreadPoolExecutor(1, "data folder sweeper")
        self._checker = threading.Thread(target=self._check, name="data folder checker", daemon=True)
        self._thread = threading.Thread(target=self._write, name="data folder", daemon=True)
        self._checker.start()
        self._thread.start()

    def load(self) -> dict[int, Stored]:
        """What the logs held when they were opened. It is handed over once, so as not to be kept in memory twice."""
        loaded, self._loaded = self._loaded, {}
        return loaded

    def archive(self, cell: int) -> ArchiveReader:
        return self._contents.reader(cell, self._damaged)

    def append(self, cell: int, entry: bytes, done: Callable[[], object]) -> None:
        self._submit(self._contents.appending(cell, entry), len(entry), done)

    def compact(self, cell: int, compaction: Compaction, done: Callable[[], object]) -> None:
        self._submit(self._contents.compacting(cell, compaction), len(compaction.entry), done)

    def sweep(self, older_than_s: float, done: Callable[[], object]) -> None:
        if not self._closing.is_set():
            self._sweeper.submit(self._sweep, older_than_s, done)

    def close(self) -> None:
        """Finish the queued writes if the disk allows. No more callbacks are made."""
        self._closing.set()
        self._sweeper.shutdown(wait=False)
        self._writer.close()
        while self._waiting and not self._in_doubt:
            self._queue.put(self._take())
        self._queue.put(None)
        self._thread.join(CLOSE_WITHIN_S)

    def _open(self, retention_s: int) -> tuple[Contents, dict[int, Stored]]:
        contents = Contents(self.path, self._lock)
        try:
            if contents.open() == 1:
                log.info("%s: upgrading the data folder to format 2", self.path)
                intact = contents.note_losses()
                self._report(contents.lost)
                contents.close()
                format1.upgrade(self.path, self._lock, retention_s, intact)
                return self._open(retention_s)
            loaded = contents.start()
        except CorruptError as error:
            self._set_aside(error)  # before closing, since closing would play SQLite's log into the evidence
            contents.close()
            contents = Contents(self.path, self._lock)
            contents.open()
            loaded = contents.start()
        except BaseException:
            contents.close()
            raise
        self._report(contents.lost)
        if not self.damage and (aside := last_set_aside(self.path)) is not None:
            self.damage = f"the data folder was corrupt, and its files were moved to {aside.name}"
        os.fsync(self._lock)
        return contents, loaded

    def _report(self, lost: str) -> None:
        if lost:
            self.damage = lost
            log.error("%s. The server takes them from the other copies. Check its disk.", lost)

    def _set_aside(self, error: CorruptError) -> None:
        aside = set_aside(self.path, session_files(self.path))
        self.damage = f"the data folder is corrupt ({error})"
        log.error("%s: moved its files to %s and starting empty", self.damage, aside)

    def _damaged(self, error: CorruptError) -> None:
        if not self._closing.is_set():
            self._set_aside(error)
            self._closing.set()
            self._writer.close()
            self._waiting.clear()
            self._queue.put(None)
            self._restart()

    def _submit(self, change: Change, size_bytes: int, done: Callable[[], object]) -> None:
        size_bytes += WRITE_OVERHEAD_BYTES
        self._queued_bytes += size_bytes
        if self._queued_bytes > MOST_QUEUED_BYTES:
            raise BrokenPromiseError(f"{self.path}: over {MOST_QUEUED_BYTES >> 20} MiB are waiting for the disk")
        self._waiting.append(Write(change, size_bytes, done))
        self._write_next()

    def _write_next(self) -> None:
        if self._writing or not self._waiting or self._closing.is_set():
            return
        self._writing, group = True, self._take()
        if group[-1].change.compaction is None and self._scrubbed.is_set():
            statements = [write.change.statement for write in group]
            self._in_doubt = self._writer.write(statements, partial(self._written, group))
        if not self._in_doubt:
            self._queue.put(group)

    def _take(self) -> list[Write]:
        """What is waiting, as far as the first compaction."""
        group = [self._waiting.popleft()]
        while self._waiting and group[-1].change.compaction is None:
            group.append(self._waiting.popleft())
        return group

    def _written(self, group: list[Write], took_s: float | None) -> None:
        self._in_doubt = False
        if took_s is None:
            self._queue.put(group)
        else:
            self._finish(group, took_s)

    def _call_back(self, callback: Callable[..., object], *arguments: object) -> None:
        if not self._closing.is_set():
            self._loop.call_soon_threadsafe(callback, *arguments)

    def _finish(self, group: list[Write], took_s: float) -> None:
        if took_s > SLOW_S and time.monotonic() >= self._warn_at:
            self._warn_at = time.monotonic() + WARN_EVERY_S
            log.warning("a write to %s took %.2f s", self.path, took_s)
        self._writing = False
        self._write_next()
        for write in group:
            self._queued_bytes -= write.size_bytes
            if not self._closing.is_set():
                write.done()

    # The writing thread.

    def _write(self) -> None:
        group: list[Write] | None = []
        while group is not None:
            try:
                group = self._queue.get(timeout=None if self._scrubbed.is_set() else RETRY_EVERY_S)
            except Empty:
                group = []
            if group and not self._commit(group):
                break
            if not self._scrubbed.is_set():
                with suppress(OSError, sqlite3.Error):  # it is tried again, and the next write reports the error
                    if self._contents.scrub():
                        self._scrubbed.set()
        self._closing.wait()
        self._checker.join()
        self._contents.close()
        os.close(self._lock)

    def _commit(self, group: list[Write]) -> bool:
        while True:
            began = time.monotonic()
            try:
                self._contents.commit([write.change for write in group])
                break
            except (OSError, sqlite3.Error) as error:
                if getattr(error, "sqlite_errorcode", 0) & 0xFF == sqlite3.SQLITE_CORRUPT:
                    self._call_back(self._damaged, CorruptError(str(error)))
                elif not self.problem:
                    log.error("cannot write to %s (%s): nothing more is saved here until it works", self.path, error)
                self.problem = f"cannot write to the data folder: {error}"
                if self._closing.wait(RETRY_EVERY_S):
                    return False
        if self.problem:
            log.warning("writing to %s works again", self.path)
            self.problem = ""
        if (compaction := group[-1].change.compaction) is not None and compaction.scrub:
            self._scrubbed.clear()
        self._call_back(self._finish, group, time.monotonic() - began)
        return True

    # The checking thread, and the sweeping one.

    def _check(self) -> None:
        rest_s, more = CHECK_AFTER_S, True
        try:
            while more and not self._closing.wait(rest_s):
                began = time.thread_time()
                more = self._contents.check(CHECK_STEP_BYTES)
                rest_s = (time.thread_time() - began) * CHECK_REST
        except CorruptError as error:
            self._call_back(self._damaged, error)
        except sqlite3.Error as error:
            log.error("cannot finish checking %s: %s", self.path, error)

    def _sweep(self, older_than_s: float, done: Callable[[], object]) -> None:
        while not self._closing.is_set():
            if self._scrubbed.wait(RETRY_EVERY_S):
                try:
                    self._contents.delete_files()
                    delete_set_aside(self.path, older_than_s)
                except OSError as error:
                    log.warning("cannot delete expired files from %s: %s", self.path, error)
                    self._closing.wait(WARN_EVERY_S)
                else:
                    self._call_back(done)
                    return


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
    for _ in range(LOCK_TRIES):
        with suppress(OSError):
            fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return folder
        time.sleep(LOCK_AGAIN_S)
    os.close(folder)
    raise UserError(f"{path}: another server is using this data folder")


def _unusable(path: Path, error: Exception) -> UserError:
    return UserError(f"{path}: cannot use the data folder: {getattr(error, 'strerror', error)}")
