"""Files that a server keeps open. Writes go on succeeding after one is deleted, replaced or cut, so each is watched."""

import os
import secrets
import weakref
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from threading import Thread
from zlib import crc32

from draftcell.disk.files import DAMAGED, look, reopen, sync
from draftcell.disk.writer_process import version, write_all

STEP_BYTES = 1 << 20
BLOCK_BYTES = 4096
SPARE_FILES = 8  # so that a crowd of connections, using up the limit on open files, cannot stop a write

_spares: list[int] = []


class CorruptError(Exception):
    """A file does not hold what was written to it."""


class OpenFile:
    """Owns one descriptor. It is closed once no thread refers to it, so a read never meets a closed file."""

    def __init__(self, path: Path, flags: int = 0) -> None:
        with suppress(IndexError):
            os.close(_spares.pop())
        self.descriptor = os.open(path, os.O_RDWR | flags, 0o600)
        weakref.finalize(self, _close, self.descriptor)
        _keep_spares()
        self.path = path
        self.unread = False  # the disk has failed to read a part of it
        self.salt = crc32(path.name.encode())
        self.seen = version(os.fstat(self.descriptor))  # as this server left it

    @property
    def size(self) -> int:
        return self.seen[-1]

    def in_place(self) -> bool:
        """Whether its name leads to it, and nothing else has changed it."""
        return (found := look(self.path)) is not None and version(found) == self.seen

    def accept_changes(self) -> bool:
        """True if something else has changed it. The caller must then check what it holds."""
        before, self.seen = self.seen, version(os.fstat(self.descriptor))
        return before != self.seen

    def read(self, place: int, size: int) -> bytes:
        """A block that the disk cannot read comes as zeros, and so costs only its own frames."""
        try:
            return os.pread(self.descriptor, size, place)
        except OSError as error:
            if error.errno not in DAMAGED:
                raise
        if (first := place // BLOCK_BYTES) >= (last := (place + size - 1) // BLOCK_BYTES):
            self.unread = True
            return bytes(size)
        middle = (first + last + 1) // 2 * BLOCK_BYTES
        return self.read(place, middle - place) + self.read(middle, place + size - middle)

    def write(self, parts: list[tuple[int, bytes]], size: int | None = None) -> None:
        """Write each part at its place, give the file that size, and sync.

        Call it again after an error. That dirties the same pages, which a second sync alone would not write.
        """
        self.write_unsynced(parts, size)
        self.sync()

    def write_unsynced(self, parts: list[tuple[int, bytes]], size: int | None = None) -> None:
        untouched = version(os.fstat(self.descriptor)) == self.seen
        try:
            for place, data in parts:
                write_all(self.descriptor, place, data)
            if size is not None:
                os.ftruncate(self.descriptor, size)
        finally:
            if untouched:  # our own change must not hide another's
                self.accept_changes()

    def write_again(self, since: int) -> None:
        """Make the next sync write all that it holds from that place on, as far as the disk can read it."""
        for place in range(since, self.size, STEP_BYTES):
            data = self.read(place, STEP_BYTES)
            if not self.unread:
                self.write_unsynced([(place, data)])

    def sync(self) -> None:
        os.fdatasync(self.descriptor)

    def put_back(self) -> None:
        """Give its name to a copy, and go on with that."""
        copy = OpenFile(self.path.with_name(f"{self.path.name}.new"), os.O_CREAT | os.O_TRUNC)
        for place in range(0, self.size, STEP_BYTES):
            write_all(copy.descriptor, place, self.read(place, STEP_BYTES))
        os.fdatasync(copy.descriptor)
        seen = version(os.fstat(copy.descriptor))
        if version(os.fstat(self.descriptor)) != self.seen:
            raise OSError("its files keep being disturbed")
        copy.path.replace(self.path)
        sync(self.path.parent)
        reopen(self.descriptor, os.dup(copy.descriptor))
        self.seen = seen


def new_file(folder: Path, name: str) -> OpenFile:
    """The name gets a random part, so that no rider knows the file's salt, and then says whose file it is."""
    return OpenFile(folder / f"{name}-{secrets.token_hex(4)}.{folder.name}", os.O_CREAT | os.O_EXCL)


@contextmanager
def syncing(files: list[OpenFile]) -> Iterator[None]:
    """Sync the files side by side while the block runs. Acks wait behind them, so it should take one sync's time."""
    errors: list[Exception] = []

    def run(file: OpenFile) -> None:
        try:
            file.sync()
        except Exception as error:
            errors.append(error)

    # An executor's threads would keep a server whose disk hangs from exiting.
    threads = [Thread(target=run, args=[file], daemon=True) for file in files]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        for thread in threads:
            thread.join()
    if errors:
        raise errors[0]


def sync_folder(folder: Path) -> None:
    with suppress(IndexError):
        os.close(_spares.pop())
    sync(folder)
    _keep_spares()


def _close(descriptor: int) -> None:
    os.close(descriptor)
    _keep_spares()


def _keep_spares() -> None:
    with suppress(OSError):
        while len(_spares) < SPARE_FILES:
            _spares.append(os.open(os.devnull, os.O_RDONLY))
