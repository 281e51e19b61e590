"""A server's data folder. Writes are committed a group at a time, and the loop never waits for a sync.

The writer process takes the usual small appends. A thread takes everything else, and whatever that process failed at.
"""

import asyncio
import logging
import os
import sqlite3
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from math import inf
from pathlib import Path
from queue import Empty, SimpleQueue
from typing import NamedTuple

from draftcell.errors import BrokenPromiseError, UserError
from draftcell.ports import ArchiveReader, Compaction, Stored
from draftcell.storage import format1
from draftcell.storage.contents import Change, Contents, session_files
from draftcell.storage.damaged import delete_set_aside, last_set_aside, set_aside, unsalvaged
from draftcell.storage.entries import CorruptError
from draftcell.storage.files import leads_to, lock, reopen, unusable
from draftcell.storage.room import is_full
from draftcell.storage.salvage import salvage
from draftcell.storage.writer import Writer

log = logging.getLogger(__name__)

RETRY_EVERY_S = 0.25
SAVE_TRIES = 8
CLOSE_WITHIN_S = 5.0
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


class Task(NamedTuple):
    """For the writing thread."""

    group: list[Write]
    committed: bool = False  # but perhaps to files that a restart would not read


class DataFolder:
    """Fills `Disk`. It owns the folder's lock, and the process and threads that write, check and delete files.

    A write is done only once a restart would read it. Files that are deleted, moved or replaced are still open, so
    they are written out again, and writes wait meanwhile.

    Damage that is found after the start leaves a hole in a copy that others count on. The files are then set aside,
    what memory holds is saved in their place, and `restart` is called, which must end this life of the server.
    The next start takes back whatever else is sound.
    """

    def __init__(self, path: Path, retention_s: int, restart: Callable[[], object]) -> None:
        self.path = path
        self.problem = ""  # why writes fail, while they do
        self.damage = ""  # what the start found
        self.written_again_at = -inf
        self.in_memory: Callable[[], dict[int, bytes]] = dict  # for each cell, an entry that could begin a new log
        self.keep_stamp: Callable[[], object] = lambda: None  # writes the folder's stamp if it is gone; on any thread
        self._restart = restart
        self._loop = asyncio.get_running_loop()
        self._lock = lock(path)
        try:
            with ExitStack() as undo:
                undo.callback(os.close, self._lock)
                self._writer = Writer(path, self._lock, self._writer_died)
                undo.callback(self._writer.close)
                self._contents, self._loaded = self._open(retention_s)
                self._writer.start()
                undo.pop_all()
        except (OSError, sqlite3.Error) as error:
            raise unusable(path, error) from None
        self._waiting: deque[Write] = deque()
        self._writing = False  # a group is under way
        self._in_doubt: list[Write] = []  # that group, while it is with the writer process
        self._queue: SimpleQueue[Task | None] = SimpleQueue()
        self._changing = threading.Lock()  # held while the thread changes files
        self._abandoned = False  # the open files have been set aside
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
            self._look()

    def close(self) -> None:
        """Finish the queued writes if the disk allows. No more callbacks are made."""
        self._closing.set()
        self._sweeper.shutdown(wait=False)
        self._writer.close()
        while self._waiting and not self._in_doubt:
            self._queue.put(Task(self._take()))
        self._queue.put(None)
        self._thread.join(CLOSE_WITHIN_S)

    def _open(self, retention_s: int, just_written: bool = False) -> tuple[Contents, dict[int, Stored]]:
        contents = Contents(self.path, self._lock)
        try:
            if contents.open() == 1:
                log.info("%s: upgrading the data folder to format 2", self.path)
                intact = contents.note_losses()
                self._report(contents.lost)
                contents.settle()
                contents.close()
                format1.upgrade(self.path, self._lock, retention_s, intact)
                return self._open(retention_s)
            loaded = contents.start()
        except CorruptError as error:
            if just_written:
                contents.close()
                raise UserError(f"{self.path}: its disk does not keep what is written ({error})") from None
            if is_full(self.path):  # it could take nothing back, and a recovery would go on with its empty copy
                contents.close()
                raise UserError(f"{self.path}: the data folder is corrupt ({error}), and its disk is full") from None
            self._set_aside(error)  # before closing, since closing would play SQLite's log into the evidence
            contents.close()
            return self._open(retention_s, just_written=True)
        except BaseException:
            contents.close()
            raise
        if asides := unsalvaged(self.path):
            contents.close()
            for each in asides:
                salvage(each, self._lock, retention_s)
            return self._open(retention_s, just_written=True)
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
        log.error("%s: moved its files to %s", self.damage, aside)

    def _damaged(self, error: CorruptError) -> None:
        if self._closing.is_set():
            return
        with self._changing:
            self._abandoned = True
            self._closing.set()
            self._writer.close()
            self._contents.watch.regrow_index()
            for _ in range(SAVE_TRIES):
                try:
                    self._set_aside(error)
                    self._save_memory()
                    break
                except (CorruptError, FileNotFoundError):  # whatever did the damage is still at work
                    time.sleep(RETRY_EVERY_S)
                except (OSError, sqlite3.Error) as failure:
                    log.error("cannot save the running sessions to %s: %s", self.path, failure)
                    break
            else:
                log.error("cannot save the running sessions to %s: its files keep being disturbed", self.path)
        self._waiting.clear()
        self._queue.put(None)
        self._restart()

    def _writer_died(self) -> None:
        """A cut to the index of SQLite's log kills it. If other files were cut too, memory may be all that is left."""
        if self._contents.watch.written(commits=None):
            raise BrokenPromiseError("the writer process ended during a write, which may or may not be saved")
        try:
            if not self._contents.watch.read_back:
                raise CorruptError("its files were disturbed during a write")
            committed = self._contents.shows(self._in_doubt[-1].change.place)
        except (CorruptError, sqlite3.Error) as error:
            self._damaged(CorruptError(str(error)))
        else:  # the thread writes the files again, and syncs them, before it confirms the group
            self._queue.put(Task(self._in_doubt, committed))
            self._in_doubt = []

    def _save_memory(self) -> None:
        """The other disks may have met the same accident."""
        with closing(Contents(self.path, self._lock)) as contents:
            contents.open()
            contents.start()
            if changes := [contents.appending(cell, entry) for cell, entry in self.in_memory().items()]:
                contents.commit(changes)

    def _look(self) -> None:
        """A cell that waits writes nothing, and its files matter most. The thread looks, if it may be scrubbing."""
        if not self._writing and not (self._scrubbed.is_set() and self._contents.watch.in_place()):
            self._writing = True
            self._queue.put(Task([], committed=True))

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
        if group[-1].change.compaction is None and self._scrubbed.is_set() and self._contents.watch.untouched():
            statements = [write.change.statement for write in group]
            if self._writer.write(statements, group[-1].change.place, self._written):
                self._in_doubt = group
        if not self._in_doubt:
            self._queue.put(Task(group))

    def _take(self) -> list[Write]:
        """What is waiting, as far as the first compaction."""
        group = [self._waiting.popleft()]
        while self._waiting and group[-1].change.compaction is None:
            group.append(self._waiting.popleft())
        return group

    def _written(self, took_s: float | None) -> None:
        group, self._in_doubt = self._in_doubt, []
        in_place = self._contents.committed_elsewhere(None if took_s is None else group[-1].change.place)
        if took_s is not None and in_place:
            self._finish(group, took_s)
        else:
            self._queue.put(Task(group, committed=took_s is not None))

    def _call_back(self, callback: Callable[..., object], *arguments: object) -> None:
        if not self._closing.is_set():
            self._loop.call_soon_threadsafe(callback, *arguments)

    def _finish(self, group: list[Write], took_s: float) -> None:
        if took_s > SLOW_S and time.monotonic() >= self._warn_at:
            self._warn_at = time.monotonic() + WARN_EVERY_S
            log.warning("a write to %s took %.2f s", self.path, took_s)
        if self._contents.replaced:
            self._follow_new_files()
        self._writing = False
        self._write_next()
        for write in group:
            self._queued_bytes -= write.size_bytes
            if not self._closing.is_set():
                write.done()

    def _follow_new_files(self) -> None:
        while self._contents.replaced:
            self._contents.replaced.pop().close()
        self._writer.close()
        if not self._closing.is_set():
            with suppress(OSError):  # the thread then makes every write
                self._writer = Writer(self.path, self._lock, self._writer_died)
                self._writer.start()

    # The writing thread.

    def _write(self) -> None:
        while True:
            with suppress(Empty):
                task = self._queue.get(timeout=None if self._scrubbed.is_set() else RETRY_EVERY_S)
                if task is None or not self._commit(*task):
                    break
            self._scrub()
        self._scrub()
        self._closing.wait()
        self._checker.join()
        with self._changing:
            self._contents.watch.regrow_index()
            self._contents.close()
            os.close(self._lock)

    def _scrub(self) -> None:
        if not self._scrubbed.is_set():
            # After an error it is tried again, and the next write reports that.
            with self._changing, suppress(OSError, sqlite3.Error):
                if not self._abandoned and self._contents.watch.untouched() and self._contents.scrub():
                    self._scrubbed.set()

    def _commit(self, group: list[Write], committed: bool) -> bool:
        while True:
            began = time.monotonic()
            try:
                with self._changing:
                    if self._abandoned:
                        return False
                    self._mend()
                    if not committed:
                        self._contents.commit([write.change for write in group])
                        committed = True
                        self._mend()
                break
            except (OSError, sqlite3.Error, CorruptError, UserError) as error:
                code = getattr(error, "sqlite_errorcode", 0) & 0xFF
                if isinstance(error, CorruptError) or code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB):
                    self._call_back(self._damaged, CorruptError(str(error)))
                elif not self.problem:
                    log.error("cannot write to %s (%s): nothing more is saved here until it works", self.path, error)
                self.problem = f"cannot write to the data folder: {error}"
                if self._closing.wait(RETRY_EVERY_S):
                    return False
        if self.problem:
            log.warning("writing to %s works again", self.path)
            self.problem = ""
        if group and (compaction := group[-1].change.compaction) is not None and compaction.scrub:
            self._scrubbed.clear()
        self._call_back(self._finish, group, time.monotonic() - began)
        return True

    def _mend(self) -> None:
        if self._contents.watch.in_place():
            return
        if not leads_to(self.path, self._lock):
            reopen(self._lock, lock(self.path))
        self.keep_stamp()
        self._contents.write_again()
        self.written_again_at = time.monotonic()
        log.error("%s: something deleted, moved or changed its files, so the server wrote them again", self.path)
        if not self._contents.watch.in_place():
            raise OSError("its files keep being disturbed")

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
        with suppress(OSError, UserError):  # the next sweep tries again
            self._contents.sync_last_write()
            if leads_to(self.path, self._lock):
                self.keep_stamp()
        while not self._closing.is_set():
            if not self._scrubbed.wait(RETRY_EVERY_S):
                self._call_back(self._look)
            else:
                try:
                    self._contents.delete_files()
                    delete_set_aside(self.path, older_than_s)
                except OSError as error:
                    log.warning("cannot delete expired files from %s: %s", self.path, error)
                    self._closing.wait(WARN_EVERY_S)
                else:
                    self._call_back(done)
                    return
