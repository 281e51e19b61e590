"""Whether the pages that a restart would read from SQLite's two files are those that were committed.

A file's time cannot show a change that is made during one of our own writes, so a file that changes is read back.
"""

import os
from contextlib import ExitStack
from pathlib import Path

import numpy as np

from draftcell.storage import wal
from draftcell.storage.wal import HEADER, PAGE_BYTES

# Each file is read only this far, to bound the pause. Whatever empties or overwrites a file begins at its front.
MOST_PAGES = 4096
MOST_BYTES = MOST_PAGES * PAGE_BYTES
PAGES_A_READ = 256


class Readback:
    """Owns the log as it was committed, a sum of each page, and a descriptor of each file."""

    def __init__(self, main: str, log: str) -> None:
        with ExitStack() as undo:
            self._main, self._wal = (undo.enter_context(Path(path).open("rb", 0)).fileno() for path in (main, log))
            self._sums = self._read_sums()
            self._begin_log(os.pread(self._wal, HEADER.size, 0))
            self._follow_log()
            self._files = undo.pop_all()

    def holds(self, commits: int | None, main_changed: bool) -> bool:
        """True if the files differ from what the last call found by just that many commits, or any if it is None."""
        front = os.pread(self._wal, max(len(self._front), HEADER.size), 0)
        if begun_anew := front[: HEADER.size] != self._header:  # the main file must then have all that the log had
            self._begin_log(front[: HEADER.size])
        elif self._front != front or self._last != os.pread(self._wal, len(self._last), self._end - len(self._last)):
            return False
        if commits not in (self._follow_log(), None):
            return False
        return not (begun_anew or main_changed) or bool((self._logged | (self._read_sums() == self._sums)).all())

    def close(self) -> None:
        """This drops the locks that SQLite holds on the main file, so its connections must be done with."""
        self._files.close()

    def _begin_log(self, header: bytes) -> None:
        self._header, self._sound = header, wal.sound_header(header)
        self._front = bytearray(header)
        self._last, self._end = b"", HEADER.size  # the last commit's last frame, and where that ends
        self._logged = np.zeros(MOST_PAGES, bool)  # a restart takes these pages from the log

    def _follow_log(self) -> int:
        """Returns how many commits it has gained."""
        commits = list(wal.commits_after(self._wal, self._header, self._end, self._last)) if self._sound else []
        for frames in commits:
            self._front += frames.tobytes()[: MOST_BYTES - len(self._front)]
            self._last, self._end = frames[-1].tobytes(), self._end + frames.size
            for frame, total in zip(frames, _sums(frames[:, wal.PAGE]), strict=True):
                if (page := int.from_bytes(frame[wal.NUMBER]) - 1) < MOST_PAGES:
                    self._sums[page], self._logged[page] = total, True
        return len(commits)

    def _read_sums(self) -> np.ndarray:
        sums = np.zeros(MOST_PAGES, np.uint64)
        for first in range(0, MOST_PAGES, PAGES_A_READ):
            data = os.pread(self._main, PAGES_A_READ * PAGE_BYTES, first * PAGE_BYTES)
            count = len(data) // PAGE_BYTES
            pages = np.frombuffer(data, np.uint8, count * PAGE_BYTES).reshape(-1, PAGE_BYTES)
            sums[first : first + count] = _sums(pages)
            if count < PAGES_A_READ:
                break
        return sums


def _sums(pages: np.ndarray) -> np.ndarray:
    sums: np.ndarray = pages.view(np.uint64).sum(axis=1)
    return sums
