"""A folder on the device, in which a phone's places outlast the app. The event loop never waits for its disk."""

import asyncio
import fcntl
import logging
import os
import tempfile
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from hashlib import sha256
from pathlib import Path

from draftcell.client.stored_places import LONGEST_RETENTION_S

SUFFIX = ".places"
MOST_UNWRITTEN = 1024  # changes that wait for a disk that is stalled or full
LOCK_TRIES, LOCK_TRY_S = 400, 0.005  # a process that holds the lock for longer has been suspended

Change = Callable[[bytes], bytes]

log = logging.getLogger(__name__)


def _usual_folder() -> Path:
    with suppress(RuntimeError):  # a service's user may have no home
        return Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state", "draftcell")
    return Path(os.devnull)  # in which nothing can be written


def _changed(data: bytes, changes: list[Change]) -> bytes:
    for change in changes:
        data = change(data)
    return data


@contextmanager
def _locked(folder: Path) -> Iterator[None]:
    """Against other processes, which would otherwise undo each other's changes."""
    handle = os.open(folder, os.O_RDONLY)
    try:
        for _ in range(LOCK_TRIES):
            try:
                fcntl.flock(handle, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                time.sleep(LOCK_TRY_S)
        yield
        fcntl.flock(handle, fcntl.LOCK_UN)  # closing is not enough if the process has forked meanwhile
    finally:
        os.close(handle)


class _Writer:
    """Owns this process's changes to one folder, until they are written.

    Its thread runs only while there is work, and the process waits for it before it exits. A change that could not be
    written is tried again with the next one to its file.
    """

    def __init__(self, folder: Path) -> None:
        self.sweep_due = False
        self.thread: threading.Thread | None = None
        self._folder = folder
        self._mutex = threading.Lock()
        self._unwritten: deque[tuple[Path, Change]] = deque(maxlen=MOST_UNWRITTEN)
        self._due: set[Path] = set()
        self._warned = False

    def add(self, path: Path, change: Change) -> None:
        with self._mutex, suppress(RuntimeError):  # no thread starts while the interpreter is exiting
            self._unwritten.append((path, change))
            self._due.add(path)
            if self.thread is None:
                thread = threading.Thread(target=self._run, name="draftcell places", daemon=False)
                thread.start()
                self.thread = thread

    def unwritten(self, path: Path) -> list[Change]:
        with self._mutex:
            return [change for each, change in self._unwritten if each == path]

    def _run(self) -> None:
        while (path := self._next_due()) is not None:
            changes = self.unwritten(path)
            try:
                self._write(path, changes)
            except OSError as error:
                if not self._warned:
                    log.warning("a later run of this app will not know where its replies are: %s", error)
                self._warned = True
            else:
                with self._mutex:
                    left = [each for each in self._unwritten if each[1] not in changes]
                    self._unwritten = deque(left, MOST_UNWRITTEN)

    def _next_due(self) -> Path | None:
        with self._mutex:
            if self._due:
                return self._due.pop()
            self.thread = None
            return None

    def _write(self, path: Path, changes: list[Change]) -> None:
        self._folder.mkdir(0o700, parents=True, exist_ok=True)
        with _locked(self._folder):
            self._sweep()
            data = _changed(path.read_bytes() if path.exists() else b"", changes)
            with tempfile.NamedTemporaryFile(dir=self._folder, suffix=SUFFIX, delete=False) as draft:
                try:
                    draft.write(data)
                    draft.close()
                    Path(draft.name).replace(path)
                except OSError:
                    Path(draft.name).unlink()
                    raise

    def _sweep(self) -> None:
        """Delete the files of riders who have not come back, once all of their replies have expired."""
        if not self.sweep_due:
            return
        self.sweep_due = False
        for path in self._folder.glob(f"*{SUFFIX}"):
            with suppress(OSError):
                if path.stat().st_mtime < time.time() - LONGEST_RETENTION_S:
                    path.unlink()


_writers: dict[Path, _Writer] = {}
os.register_at_fork(after_in_child=_writers.clear)  # a child has none of their threads


class FolderStorage:
    """Has one file for each rider, which only its owner can read. The default is ~/.local/state/draftcell."""

    def __init__(self, folder: Path | None = None) -> None:
        self._folder = folder or _usual_folder()
        self._writer.sweep_due = True

    def read(self, rider: str, done: Callable[[bytes], object]) -> None:
        """It has this process's earlier changes, and does not wait for them to be written."""
        loop, path = asyncio.get_running_loop(), self._path(rider)
        changes = self._writer.unwritten(path)

        def run() -> None:
            try:
                data = path.read_bytes()
            except OSError:
                data = b""
            with suppress(RuntimeError):  # the loop has been closed
                loop.call_soon_threadsafe(done, _changed(data, changes))

        threading.Thread(target=run, name="draftcell places", daemon=True).start()

    def update(self, rider: str, change: Change) -> None:
        self._writer.add(self._path(rider), change)

    def wait_for_writes(self) -> None:
        if (thread := self._writer.thread) is not None:
            thread.join()

    @property
    def _writer(self) -> _Writer:
        return _writers.setdefault(self._folder, _Writer(self._folder))

    def _path(self, rider: str) -> Path:
        return self._folder / (sha256(rider.encode(errors="replace")).hexdigest()[:32] + SUFFIX)
