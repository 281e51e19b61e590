"""Whether a restart would read what this process has written.

Writes and syncs go on succeeding after a file has been deleted, moved, replaced or cut short. So around every write,
each name must still lead to the file that is open, and SQLite's files must be as the write before left them.
"""

import os
from contextlib import suppress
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

    def regrow_index(self) -> None:
        """Any thread must call this before it uses a connection.

        SQLite maps the index of its log, and touching a part that has been cut off kills the process. One that is all
        zeros it builds again.
        """
        path, seen = self._paths[2], self._seen[2]
        if (found := look(path)) is not None and os.path.samestat(found, seen) and found.st_size < seen.st_size:
            self.disturbed = True
            with suppress(OSError):
                os.truncate(path, seen.st_size)  # by name, since closing a descriptor would drop SQLite's locks

    def untouched(self) -> bool:
        """Call before a write."""
        self.regrow_index()
        for path, seen in zip(self._paths[:2], self._seen, strict=False):
            found = look(path)
            if found is None or _version(found) != _version(seen):
                self.disturbed = True
        return not self.disturbed

    def written(self, log_emptied: bool = False) -> bool:
        """Call after a write, even if it failed. True if a restart would read it."""
        self.regrow_index()
        least_bytes = (self._seen[0].st_size, 0 if log_emptied else min(self._seen[1].st_size, WAL_KEPT_BYTES), 0, 0)
        for number, path in enumerate(self._paths):
            found = look(path)
            if found is None or not os.path.samestat(found, self._seen[number]) or found.st_size < least_bytes[number]:
                self.disturbed = True
            else:
                self._seen[number] = found
        if self._segments.astray():
            self.disturbed = True
        return not self.disturbed


def _version(found: os.stat_result) -> tuple[int, ...]:
    return found.st_dev, found.st_ino, found.st_size, found.st_mtime_ns
