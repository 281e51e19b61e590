"""Whether a restart would read what this process has written.

Writes and syncs go on succeeding after a file has been deleted, moved, replaced or cut short. So around every write,
each name must still lead to the file that is open, and SQLite's files must be as the write before left them.
"""

import os
from pathlib import Path

from draftcell.storage import last_write
from draftcell.storage.entries import FILE_NAME, WAL_KEPT_BYTES
from draftcell.storage.files import look
from draftcell.storage.segments import Segments

WAL, SHM = f"{FILE_NAME}-wal", f"{FILE_NAME}-shm"


class Watch:
    """Owns what was last seen of the files. Only whoever is making the one write that is under way may call it."""

    def __init__(self, folder: Path, segments: Segments) -> None:
        self.disturbed = False  # for good, since the files must then be written again
        self._segments = segments
        self._paths = [str(folder / name) for name in (FILE_NAME, WAL, SHM, last_write.FILE_NAME)]
        self._seen = [os.stat(path) for path in self._paths]  # noqa: PTH116

    def owns(self, found: os.stat_result) -> bool:
        return any(os.path.samestat(found, seen) for seen in self._seen)

    def untouched(self) -> bool:
        """Call before a write."""
        for path, seen in zip(self._paths[:2], self._seen, strict=False):
            found = look(path)
            self.disturbed |= found is None or _version(found) != _version(seen)
        return not self.disturbed

    def written(self, log_emptied: bool = False) -> bool:
        """Call after a write, even if it failed. True if a restart would read it."""
        least_bytes = (self._seen[0].st_size, 0 if log_emptied else min(self._seen[1].st_size, WAL_KEPT_BYTES), 0, 0)
        for number, path in enumerate(self._paths):
            found = look(path)
            if found is None or not os.path.samestat(found, self._seen[number]) or found.st_size < least_bytes[number]:
                self.disturbed = True
            else:
                self._seen[number] = found
        self.disturbed |= bool(self._segments.astray())
        return not self.disturbed


def _version(found: os.stat_result) -> tuple[int, ...]:
    return found.st_dev, found.st_ino, found.st_size, found.st_mtime_ns
