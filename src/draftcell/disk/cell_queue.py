"""One cell's writes. They are synced a group at a time, and the loop never waits for that.

The writer process takes the usual small appends. A thread takes everything else, and whatever that process failed at.
A write that is made again puts the same bytes in the same place, so it does not matter how far the first try got.
"""

import asyncio
import logging
import marshal
import socket
import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from math import inf
from queue import SimpleQueue
from typing import NamedTuple

from draftcell.disk.cell_files import NO_CHANGE, CellFiles
from draftcell.disk.files import NO_ROOM
from draftcell.disk.overwrite import Survivors, decoded
from draftcell.disk.threads import watched
from draftcell.errors import BrokenPromiseError, UserError
from draftcell.ports import Compaction

log = logging.getLogger(__name__)

RETRY_EVERY_S = 0.25
OVERWRITE_AGAIN_S = 5.0  # after a failure, as on a file system that copies on write
RESCUE_TRIES = 8
SLOW_S, WARN_EVERY_S = 0.3, 10.0
MOST_QUEUED_BYTES = 256 << 20
WRITE_OVERHEAD_BYTES = 256
MOST_REQUEST_BYTES = 150_000  # the socket holds this much, so sending never waits
ANSWER_BYTES = 256


class QueuedWrite(NamedTuple):
    entries: list[bytes]
    compaction: Compaction | None
    size_bytes: int
    done: Callable[[], object]


class CellQueue:
    """Owns the cell's thread, and its link to the writer process. A write is done only once a restart would read it."""

    def __init__(
        self,
        files: CellFiles,
        link: socket.socket | None,
        room: threading.Event,
        mend_top: Callable[[], object],
        damaged: Callable[[], object],
    ) -> None:
        self.files = files
        self.changing = threading.Lock()  # held by the thread that changes or checks the files
        self.problem = ""  # why writes fail, while they do
        self.lacks_room = False  # that is why
        self.written_again_at = -inf
        self._link = link
        self._room = room  # until this is set, no write is tried
        self._mend_top = mend_top
        self._damaged = damaged
        self._loop = asyncio.get_running_loop()
        self._waiting: deque[QueuedWrite] = deque()
        self._synced: list[QueuedWrite] = []  # and not yet reported
        self._queued_bytes = 0
        self._began: float | None = None  # the group that is under way
        self._with_writer = 0, b""  # how many writes, and their frames
        self._warn_at = 0.0
        self._overwritten_for: Compaction | None = None
        self._overwrite_at = -inf
        self._closing = threading.Event()
        self._turns: SimpleQueue[bool] = SimpleQueue()  # False ends the thread
        run = watched(self._loop, self._run)
        self.thread = threading.Thread(target=run, name=f"writes to {files.path.name}", daemon=True)
        self.thread.start()
        if link is not None:
            self._loop.add_reader(link.fileno(), self._answered, link)

    def submit(self, entries: list[bytes], compaction: Compaction | None, done: Callable[[], object]) -> None:
        size_bytes = sum(map(len, entries)) + WRITE_OVERHEAD_BYTES
        self._queued_bytes += size_bytes
        if self._queued_bytes > MOST_QUEUED_BYTES:
            raise BrokenPromiseError(f"{self.files.path}: over {MOST_QUEUED_BYTES >> 20} MiB are waiting for the disk")
        self._waiting.append(QueuedWrite(entries, compaction, size_bytes, done))
        self._write_next()

    def look(self) -> threading.Event:
        """Find what no write would: any change to an idle cell's files, and files added to a busy one's.

        The result is set once they are tidy.
        """
        tidy = threading.Event()
        if self.files.untidy or (not self.files.in_place() if self._began is None else self.files.strangers()):
            self.submit([], None, tidy.set)
        else:
            tidy.set()
        return tidy

    def close(self) -> None:
        """Call once the writer process has ended. The thread finishes the writes if it can, and calls nothing back."""
        self._closing.set()
        self._drop_link()
        self._turns.put(False)

    def rescue(self, in_memory: Callable[[], list[bytes]]) -> None:
        """Call after `close`. If the files are damaged, save what memory holds: other disks may have met the same."""
        with self.changing:
            for _ in range(RESCUE_TRIES):  # whatever did the damage may still be at work
                with suppress(OSError, UserError):
                    self._commit_all()
                    if self.files.damage:
                        self.files.commit(in_memory(), Compaction(NO_CHANGE, rotate=True))
                    if self.files.in_place():
                        break
                time.sleep(RETRY_EVERY_S)
            else:
                log.error("cannot save the running sessions to %s", self.files.path)
            with suppress(OSError):
                self.files.distrust_indexes()

    def _group(self) -> tuple[int, list[bytes], Compaction | None]:
        """What is waiting, as far as the first compaction. No entry from before a new log may get into it."""
        entries: list[bytes] = []
        for count, (more, compaction, _, _) in enumerate(waiting := self._waiting.copy()):
            if compaction is not None and compaction.rotate and entries:
                return count, entries, None
            if compaction is not None:
                return count + 1, entries + more, compaction
            entries += more
        return len(waiting), entries, None

    def _looking(self, count: int) -> bool:
        """Whether `look` made one of the first writes. The writer process would not list the folder for it."""
        return not all(self._waiting[number].entries for number in range(count))

    def _write_next(self) -> None:
        if self._began is not None or not self._waiting or self._closing.is_set():
            return
        self._began, (count, entries, compaction) = time.monotonic(), self._group()
        plain = compaction is None and not self._looking(count)
        if self._link is not None and plain and (append := self.files.for_writer(entries)):
            with suppress(OSError):
                if len(request := append[1]) < MOST_REQUEST_BYTES:
                    self._link.sendall(len(request).to_bytes(4) + request)
                    self._with_writer = count, append[0]
                    return
        self._turns.put(True)

    def _answered(self, link: socket.socket) -> None:
        (count, data), self._with_writer, seen = self._with_writer, (0, b""), None
        try:
            seen = marshal.loads(link.recv(ANSWER_BYTES))
        except (OSError, EOFError):
            self._drop_link()
        if seen is not None:
            self.files.written_elsewhere(data, seen)
            self._synced += [self._waiting.popleft() for _ in range(count)]
            self._finish()
        elif count:
            self._turns.put(True)

    def _drop_link(self) -> None:
        if self._link is not None:
            self._loop.remove_reader(self._link.fileno())
            self._link.close()
            self._link = None

    def _finish(self) -> None:
        now = time.monotonic()
        if (took_s := now - (self._began or now)) > SLOW_S and now >= self._warn_at:
            self._warn_at = now + WARN_EVERY_S
            log.warning("a write to %s took %.2f s", self.files.path, took_s)
        group, self._synced, self._began = self._synced, [], None
        self._write_next()
        for write in group:
            self._queued_bytes -= write.size_bytes
            if not self._closing.is_set():
                write.done()

    # The thread.

    def _run(self) -> None:
        while self._turns.get():
            while not self._try() and not self._closing.wait(RETRY_EVERY_S):
                pass
            if not self._closing.is_set():
                self._loop.call_soon_threadsafe(self._damaged if self.files.damage else self._finish)
        with self.changing, suppress(OSError, UserError):
            if self._waiting:
                self._commit_all()

    def _try(self) -> bool:
        try:
            with self.changing:
                self._commit(again=bool(self._synced))
        except (OSError, UserError) as error:
            self.lacks_room = not self._room.is_set() or getattr(error, "errno", None) in NO_ROOM
            if self.lacks_room:
                with self.changing, suppress(OSError):
                    self._delete_ahead()
                    self._overwrite_ahead()
            if not self.problem:
                log.error("cannot write to %s (%s): nothing more is saved here until it works", self.files.path, error)
            self.problem = f"cannot write to the data folder: {error}"
            return False
        if self.problem:
            log.warning("writing to %s works again", self.files.path)
            self.problem, self.lacks_room, self._overwritten_for = "", False, None
        return True

    def _delete_ahead(self) -> None:
        """Delete the files that the waiting writes would. Those before one that leaves no session are never made."""
        if self.files.unread:
            return
        waiting = self._waiting.copy()
        emptying = [at for at, write in enumerate(waiting) if write.compaction and write.compaction.empties]
        if emptying:
            for at in range(emptying[-1]):
                self._waiting[at] = waiting[at]._replace(entries=[], compaction=None)
            self.files.abandon()
        elif compactions := [write.compaction for write in waiting if write.compaction]:
            self.files.drop_expired(compactions[-1])

    def _overwrite_ahead(self) -> None:
        """Take what the last waiting purge would delete out of the files, and out of the writes before it."""
        waiting, now = list(self._waiting.copy()), time.monotonic()
        while waiting and not (waiting[-1].compaction and waiting[-1].compaction.purges):
            waiting.pop()
        purge = waiting[-1].compaction if waiting else None
        if purge is None or purge is self._overwritten_for or self.files.unread or now < self._overwrite_at:
            return
        self._overwrite_at = now + OVERWRITE_AGAIN_S
        removed = {session for write in waiting if write.compaction for session in write.compaction.archive.removed}
        entries = {entry: decoded(entry) for write in waiting for entry in write.entries}
        survivors = self.files.overwrite(purge, removed, list(entries.values()))
        if survivors is None:
            return
        for at, write in enumerate(waiting[:-1]):  # or each try would write that text again, as far as it fits
            kept = [entry for entry in write.entries if survivors.need(entries[entry])]
            self._waiting[at] = write._replace(entries=kept, compaction=_adding_only(write.compaction, survivors))
        self._overwritten_for, self._overwrite_at = purge, -inf

    def _commit_all(self) -> None:
        self._mend()
        while self._waiting:
            self._commit()

    def _commit(self, again: bool = False) -> None:
        """`again` means that the last try failed after its sync."""
        count, entries, compaction = self._group()
        self._mend(unless=not (again or self._looking(count)) and self.files.untouched(segments=False))
        if not again:
            self.files.commit(entries, compaction)
            self._synced += [self._waiting.popleft() for _ in range(count)]
        self.files.tidy()
        self._mend(unless=self.files.untouched(segments=True))

    def _mend(self, unless: bool = False) -> None:
        if not self._room.is_set():
            raise OSError("its disk is full")
        if not unless and self.files.mend(self._mend_top):
            self.written_again_at = time.monotonic()
            log.error("%s: something deleted, moved or replaced its files, so they were written again", self.files.path)
            if not self.files.in_place():
                raise OSError("its files keep being disturbed")


def _adding_only(compaction: Compaction | None, survivors: Survivors) -> Compaction | None:
    if compaction is None:
        return None
    added = [piece for piece in compaction.archive.added if piece.session in survivors.sessions]
    return compaction._replace(archive=compaction.archive._replace(added=added))
