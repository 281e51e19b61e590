"""A data folder for work that is done before the server starts."""

from collections import deque
from collections.abc import Callable

from draftcell.ports import ArchiveReader, Compaction, Stored
from draftcell.storage.contents import Contents


class WaitingDisk:
    """Fills `Disk` with no thread: a write is made at once, and its callback at the next `finish`."""

    def __init__(self, contents: Contents) -> None:
        self._contents = contents
        self._callbacks: deque[Callable[[], object]] = deque()

    def load(self) -> dict[int, Stored]:
        return {}

    def archive(self, cell: int) -> ArchiveReader:
        return self._contents.reader(cell, lambda _: None)

    def append(self, cell: int, entry: bytes, done: Callable[[], object]) -> None:
        self._contents.commit([self._contents.appending(cell, entry)])
        self._callbacks.append(done)

    def compact(self, cell: int, compaction: Compaction, done: Callable[[], object]) -> None:
        self._contents.commit([self._contents.compacting(cell, compaction)])
        self._callbacks.append(done)

    def sweep(self, older_than_s: float, done: Callable[[], object]) -> None:
        self._callbacks.append(done)

    def finish(self) -> None:
        while self._callbacks:
            self._callbacks.popleft()()
