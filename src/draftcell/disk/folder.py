"""A server's data folder. Its cells share the lock, the writer process and the slow work, and no write."""

import asyncio
import fcntl
import logging
import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from math import inf
from pathlib import Path
from typing import NamedTuple

from draftcell.disk import layout
from draftcell.disk.aside import UNREAD, delete_set_aside, set_aside, strays_in
from draftcell.disk.cell_files import CellFiles
from draftcell.disk.cell_queue import RETRY_EVERY_S, WARN_EVERY_S, CellQueue
from draftcell.disk.conversion import convert
from draftcell.disk.files import is_full, leads_to, lock, reopen, sync_found, unusable
from draftcell.disk.reader import SegmentReader
from draftcell.disk.threads import watched
from draftcell.disk.writer import Writer
from draftcell.errors import UserError
from draftcell.ports import ArchiveReader, Compaction, Stored

log = logging.getLogger(__name__)

CLOSE_WITHIN_S = 5.0
CHECK_AFTER_S = 5.0  # phones resume first
CHECK_REST = 20  # the checking thread rests for this many times as long as it worked
LOOK_FOR_ROOM_EVERY_S = 1.0


class FolderPart(NamedTuple):
    """What one worker has of a folder that its parent has opened by `share_folder`."""

    holds: Callable[[int], bool]  # by cell
    life: int  # a file that the writer keeps open too, so that the next worker can wait until both have gone


def share_folder(path: Path, retention_s: int) -> int:
    """Take the folder alone, convert it, and then let workers in. Returns the lock, which keeps other servers out."""
    held = lock(path)
    try:
        sync_found(path)
        convert(path, retention_s)
        fcntl.flock(held, fcntl.LOCK_SH)
    except OSError as error:
        raise unusable(path, error) from None
    return held


class DataFolder:
    """Fills `Disk`. It owns the folder's lock, and the process and threads that write, check and delete files.

    Files that are deleted, moved or replaced are still open, so they are written out again, and writes wait meanwhile.
    Damage that is found after the start leaves a hole in a copy that others count on. What memory holds is then saved,
    and `restart` is called, which must end this life of the server.
    """

    def __init__(
        self, path: Path, retention_s: int, restart: Callable[[], object], part: FolderPart | None = None
    ) -> None:
        self.path = path
        self.in_memory: Callable[[int], list[bytes]] = lambda cell: []  # entries that could begin a cell's log anew
        self.keep_stamp: Callable[[], object] = lambda: None  # writes the folder's stamp if it is gone; on any thread
        self.knows_erasures: Callable[[], bool] = lambda: False  # saved or not; on any thread
        self.unread = False
        self.strays: list[str] = []
        self._began_at = time.monotonic()
        self._restart = restart
        self._loop = asyncio.get_running_loop()
        self._part = part
        self._lock = lock(path, shared=part is not None)
        try:
            with ExitStack() as undo:
                undo.callback(os.close, self._lock)
                self._writer = Writer(self._lock, part.life) if part else Writer(self._lock)
                undo.callback(self._writer.close)
                if part is None:
                    sync_found(path)
                    convert(path, retention_s)
                self.full = is_full(path)  # at the start. Writes then wait until there is room.
                if not self.full:
                    self._mark_format()
                files = {cell: CellFiles(layout.cell_folder(path, cell)) for cell in self._cells(True)}
                self._loaded = {cell: each.open() for cell, each in files.items()}
                self._held = undo.pop_all()
        except OSError as error:
            raise unusable(path, error) from None
        self.damage = "; ".join(each.lost for each in files.values() if each.lost)  # what the start found
        if self.damage:
            log.error(
                "%s. The server keeps what is sound, and takes the rest from others. Check its disk.", self.damage
            )
        self._writer.wait_until_started()
        self._room = threading.Event()
        self._queues = {cell: self._new_queue(each) for cell, each in files.items()}
        self._mending = threading.Lock()
        self._closing = threading.Event()
        self._sweeper = ThreadPoolExecutor(1, "data folder sweeper")
        threading.Thread(target=watched(self._loop, self._check), name="data folder checker", daemon=True).start()
        if self.full:
            log.error("%s: its disk is full, so the server gives what it holds, and saves nothing yet", path)
            self._sweeper.submit(watched(self._loop, partial(self._await_room, retention_s)))
        else:
            self._room.set()

    @property
    def problem(self) -> str:
        """Why writes fail, while they do."""
        return max((queue.problem for queue in self._queues.values()), default="")

    @property
    def written_again_at(self) -> float:
        return max((queue.written_again_at for queue in self._queues.values()), default=-inf)

    def load(self) -> dict[int, Stored]:
        """What the logs held when they were opened. It is handed over once, so as not to be kept in memory twice."""
        loaded, self._loaded = self._loaded, {}
        return loaded

    def archive(self, cell: int) -> ArchiveReader:
        return SegmentReader(self._queue(cell).files, self._damaged)

    def append(self, cell: int, entries: list[bytes], done: Callable[[], object]) -> None:
        self._queue(cell).submit(entries, None, done)

    def compact(self, cell: int, entries: list[bytes], compaction: Compaction, done: Callable[[], object]) -> None:
        self._queue(cell).submit(entries, compaction, done)

    def sweep(self, older_than_s: float, done: Callable[[], object], unread_s: float = inf) -> None:
        if not self._closing.is_set():
            tidy = {each: each.look() for each in self._queues.values()}
            self._sweeper.submit(watched(self._loop, partial(self._sweep, tidy, (older_than_s, unread_s), done)))

    def give_up_unread(self, cell: int) -> None:
        self._queue(cell).files.give_up_unread()

    def lacks_room(self, cell: int) -> bool:
        return self._queue(cell).lacks_room

    def close(self) -> None:
        """Finish the queued writes if the disk allows. No more callbacks are made."""
        if self._stop() and self._mending.acquire(timeout=CLOSE_WITHIN_S):
            self._held.close()
            self._mending.release()

    def _cells(self, own: bool) -> list[int]:
        """Of those in the folder, this worker's or the others'."""
        return [cell for cell in layout.cells_in(self.path) if own == (self._part is None or self._part.holds(cell))]

    def _queue(self, cell: int) -> CellQueue:
        if cell not in self._queues:
            self._queues = self._queues | {cell: self._new_queue(CellFiles(layout.cell_folder(self.path, cell)))}
        return self._queues[cell]

    def _new_queue(self, files: CellFiles) -> CellQueue:
        return CellQueue(files, self._writer.link(), self._room, self._mend_top, self._damaged)

    def _stop(self) -> bool:
        """False if the disk hangs."""
        self._closing.set()
        self._sweeper.shutdown(wait=False)
        self._writer.close()
        for queue in self._queues.values():
            queue.close()
        until = time.monotonic() + CLOSE_WITHIN_S
        for queue in self._queues.values():
            queue.thread.join(until - time.monotonic())
        return not any(queue.thread.is_alive() for queue in self._queues.values())

    def _damaged(self) -> None:
        if self._closing.is_set():
            return
        self._stop()
        for cell, queue in self._queues.items():
            queue.rescue(partial(self.in_memory, cell))
            if queue.files.damage:
                log.error("%s, so the server starts again with what is sound. Check its disk.", queue.files.damage)
        self._restart()

    # Other threads.

    def _call_back(self, callback: Callable[[], object]) -> None:
        if not self._closing.is_set():
            self._loop.call_soon_threadsafe(lambda: self._closing.is_set() or callback())

    def _mark_format(self) -> None:
        layout.mark_format(self.path)
        layout.shut_out_older_releases(self.path)

    def _mend_top(self, sweeping: bool = False) -> None:
        with self._mending:
            if sweeping and (self._closing.is_set() or not leads_to(self.path, self._lock)):
                return
            if not leads_to(self.path, self._lock):
                reopen(self._lock, lock(self.path, shared=self._part is not None))
            found = set(layout.session_files(self.path))
            found -= {layout.cell_folder(self.path, cell) for cell in self._cells(False)}
            if strangers := found - {queue.files.path for queue in self._queues.values()}:
                set_aside(self.path, strangers, "replaced")
            self.keep_stamp()
            self._mark_format()

    def _check(self) -> None:
        rest_s = CHECK_AFTER_S
        for queue in self._queues.values():
            steps, more = queue.files.check(), True
            while more and not self._closing.wait(rest_s):
                began = time.thread_time()
                with queue.changing:
                    more = next(steps, None) is not None
                rest_s = (time.thread_time() - began) * CHECK_REST
                if queue.files.damage:
                    return self._call_back(self._damaged)
        return None

    def _sweep(
        self, tidy: dict[CellQueue, threading.Event], ages_s: tuple[float, float], done: Callable[[], object]
    ) -> None:
        with suppress(OSError, UserError):  # the next sweep tries again
            self._mend_top(sweeping=True)
        while not self._closing.is_set():
            try:
                ready = all(each.wait(RETRY_EVERY_S) for each in tidy.values())
                unopened_expired = time.monotonic() - self._began_at > ages_s[1]
                for queue in tidy:
                    queue.files.sweep(unopened_expired)
                delete_set_aside(self.path, *ages_s, self.knows_erasures())
                self.unread = any((self.path / UNREAD).glob("*")) or any(queue.files.unopened for queue in tidy)
                self.strays = strays_in(self.path)
            except OSError as error:
                log.warning("cannot delete expired files from %s: %s", self.path, error)
                self._closing.wait(WARN_EVERY_S)
            else:
                if ready:
                    return self._call_back(self._damaged if any(queue.files.damage for queue in tidy) else done)
        return None

    def _await_room(self, retention_s: int) -> None:
        while not self._closing.wait(LOOK_FOR_ROOM_EVERY_S):
            with suppress(OSError):
                delete_set_aside(self.path, retention_s, retention_s, self.knows_erasures())
            with suppress(OSError):
                if not is_full(self.path):
                    layout.mark_format(self.path)
                    self._room.set()
                    return
