"""A file that names the last write. SQLite takes a log that is missing or cut short for one that ended there.

It is written after each commit, so it is never ahead of what was synced. No write waits for it to be synced too, so
after a power cut it may be a few seconds behind.
"""

import os
import weakref
import zlib
from contextlib import suppress
from pathlib import Path

from draftcell.storage.entries import PLACE, Place

FILE_NAME = "last-write"


def sealed(place: Place) -> bytes:
    return (body := PLACE.pack(*place)) + zlib.crc32(body).to_bytes(4)


class LastWrite:
    """Owns the open file, until no thread refers to it."""

    def __init__(self, folder: Path) -> None:
        self._file = os.open(folder / FILE_NAME, os.O_CREAT | os.O_RDWR, 0o600)
        weakref.finalize(self, os.close, self._file)

    def read(self) -> Place | None:
        """None if it is empty or damaged."""
        data = os.pread(self._file, PLACE.size + 4, 0)
        place = Place(*PLACE.unpack_from(data.ljust(PLACE.size)))
        return place if sealed(place) == data else None

    def note(self, place: Place) -> None:
        with suppress(OSError):  # what it held before is still true
            os.pwrite(self._file, sealed(place), 0)

    def clear(self) -> None:
        os.ftruncate(self._file, 0)

    def sync(self) -> None:
        os.fsync(self._file)
