"""One log of a cell: a file of frames, each a kind and a body, and then zeros."""

import threading
from collections.abc import Iterator
from itertools import chain
from zlib import crc32

from draftcell.disk import frames
from draftcell.disk.open_file import STEP_BYTES, OpenFile

ENTRY, LAST_ENTRY, MANIFEST = b"e", b"E", b"M"  # a write ends with one of the last two
GROWTH_BYTES = 1 << 16  # a sync takes half as long if the file has not grown


class Log:
    """Owns the place of the next write."""

    def __init__(self, file: OpenFile) -> None:
        self.file = file
        self.number = int(file.path.name.split("-")[1])
        self._written = 0, 0  # how many bytes, and their CRC
        self._zeroing = threading.Lock()  # so that a check does not take that for damage

    @property
    def end(self) -> int:
        return self._written[0]

    def read(self) -> tuple[list[bytes], int | None]:
        """Its sound frames, and the first place at which one is skipped or a write is unfinished."""
        data = self.file.read(0, self.file.size).rstrip(b"\0")
        self._written, found = (len(data), crc32(data)), list(frames.scan(data, self.file.salt))
        bodies = [body for _, _, body in found if body]
        unfinished = [len(data)] if bodies and bodies[-1].startswith(ENTRY) else []
        return bodies, next(chain((place for place, _, body in found if not body), unfinished), None)

    def sealed(self, entries: list[bytes], manifest: bytes | None = None) -> bytes:
        """The next write."""
        bodies = [ENTRY + entry for entry in entries]
        if manifest is None:
            bodies[-1] = LAST_ENTRY + entries[-1]
        else:  # twice, since a start that finds none must read every session
            bodies += [MANIFEST + manifest] * 2
        return frames.seal_all(bodies, self.end, self.file.salt)

    def padded(self, data: bytes) -> bytes:
        return data if self.end + len(data) < self.file.size else data + bytes(GROWTH_BYTES)

    def advance(self, data: bytes) -> None:
        """That write has been synced."""
        end, crc = self._written
        self._written = end + len(data), crc32(data, crc)

    def scan(self) -> Iterator[tuple[int, int, bytes | None]]:
        """What `frames.scan` gives for the writes that are done."""
        return frames.scan(self.file.read(0, self.end), self.file.salt)

    def settle(self) -> None:
        """Sync the writes that are done, and cut off what a failed one has left."""
        if self.file.read(self.end, max(self.file.size - self.end, 0)).strip(b"\0"):
            self.file.write_unsynced([], self.end)
        self.file.sync()

    def zero(self, holes: list[tuple[int, int]]) -> None:
        """Overwrite those places and sizes, and sync. The last byte stays, so that a start finds the same end."""
        zeros = [(place, bytes(min(size, self.end - 1 - place))) for place, size in holes]
        with self._zeroing:
            try:
                self.file.write_unsynced(zeros)
            finally:
                self._written = self.end, self._crc(self.end)
        self.file.sync()

    def is_sound(self) -> bool:
        """Any thread may ask, at any time."""
        with self._zeroing:
            end, crc = self._written
            return self._crc(end) == crc

    def _crc(self, end: int) -> int:
        found = 0
        for place in range(0, end, STEP_BYTES):
            found = crc32(self.file.read(place, min(STEP_BYTES, end - place)), found)
        return found
