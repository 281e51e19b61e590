"""Whether a restart would read what this process has written.

Writes and syncs go on succeeding after a file has been deleted, moved, replaced, cut or overwritten. So each name
must still lead to the file that is open, no file may change between writes, and each write is read back.
"""

import os
import threading
from contextlib import ExitStack, suppress
from pathlib import Path

from draftcell.storage import last_write
from draftcell.storage.entries import FILE_NAME
from draftcell.storage.files import look, version
from draftcell.storage.readback import Readback
from draftcell.storage.segments import Segments

WAL, SHM = f"{FILE_NAME}-wal", f"{FILE_NAME}-shm"
INDEX_HEADER_BYTES = 96  # both copies; see https://www.sqlite.org/walformat.html


class Watch:
    """Owns what was last seen of the files. Only whoever is making the one write that is under way may call it."""

    def __init__(self, folder: Path, segments: Segments) -> None:
        self.disturbed = False  # for good, since the files must then be written again
        self.read_back = True  # the last write or checkpoint was, whatever became of the index of SQLite's log
        self._segments = segments
        self._paths = [str(folder / name) for name in (FILE_NAME, WAL, SHM, last_write.FILE_NAME)]
        self._seen = [os.stat(path) for path in self._paths]  # noqa: PTH116
        self._regrowing = threading.Lock()
        with ExitStack() as undo:  # the index stays open, since closing a descriptor drops SQLite's locks
            self._index = undo.enter_context(Path(self._paths[2]).open("r+b", 0))
            self._readback = Readback(*self._paths[:2])
            undo.pop_all()

    def owns(self, found: os.stat_result) -> bool:
        return any(os.path.samestat(found, seen) for seen in self._seen)

    def regrow_index(self) -> None:
        """Any thread must call this before it uses a connection.

        SQLite maps the index of its log, and touching a part that has been cut off kills the process. One whose
        header is zeros it builds again, but it would trust any other, and read old pages.
        """
        path, seen = self._paths[2], self._seen[2]
        if (found := look(path)) is not None and os.path.samestat(found, seen) and found.st_size < seen.st_size:
            self.disturbed = True
            with self._regrowing, suppress(OSError):
                if not self._index.closed and os.fstat(self._index.fileno()).st_size < seen.st_size:
                    os.pwrite(self._index.fileno(), bytes(INDEX_HEADER_BYTES), 0)
                    self._index.truncate(seen.st_size)

    def untouched(self) -> bool:
        """Call before a write."""
        self.regrow_index()
        for path, seen in zip(self._paths[:2], self._seen, strict=False):
            found = look(path)
            if found is None or version(found) != version(seen):
                self.disturbed = True
        return not self.disturbed

    def in_place(self) -> bool:
        """Call between writes."""
        if not self.untouched() or self._named() is None:
            self.disturbed = True
        return not self.disturbed

    def written(self, commits: int | None) -> bool:
        """Call after a write or a checkpoint, even if it failed. True if a restart would read all that is committed."""
        self.regrow_index()
        found = self._named()  # first, so that a change which the reading misses is left for `untouched` to find
        main, self.read_back = self._seen[0], False
        if found is not None and found[0].st_size >= main.st_size:
            self._seen = found
            with suppress(OSError):
                self.read_back = self._readback.holds(commits, version(found[0]) != version(main))
        if not self.read_back:
            self.disturbed = True
        return not self.disturbed

    def close(self) -> None:
        self._readback.close()
        with self._regrowing:
            self._index.close()

    def _named(self) -> list[os.stat_result] | None:
        """None unless every name leads to the file that is open."""
        pairs = zip(map(look, self._paths), self._seen, strict=True)
        found = [now for now, seen in pairs if now is not None and os.path.samestat(now, seen)]
        return found if len(found) == len(self._paths) and not self._segments.astray() else None
