"""A data folder for work that is done before the server starts."""

from collections import deque
from collections.abc import Callable
from pathlib import Path

from draftcell.disk import layout
from draftcell.disk.cell_files import CellFiles
from draftcell.disk.reader import SegmentReader
from draftcell.ports import ArchiveReader, Compaction, Stored


class WaitingDisk:
    """Fills `Disk` with no thread. Nothing is written until `finish`."""

    def __init__(self, path: Path) -> None:
        self.unread = False
        self.strays: list[str] = []
        self._path = path
        self._cells: dict[int, CellFiles] = {}
        self._writes: deque[tuple[CellFiles, list[bytes], Compaction | None, Callable[[], object]]] = deque()

    def load(self) -> dict[int, Stored]:
        return {cell: self._files(cell).open(check_all=True) for cell in layout.cells_in(self._path)}

    def archive(self, cell: int) -> ArchiveReader:
        return SegmentReader(self._files(cell), lambda: None)

    def append(self, cell: int, entries: list[bytes], done: Callable[[], object]) -> None:
        self._writes.append((self._files(cell), entries, None, done))

    def compact(self, cell: int, entries: list[bytes], compaction: Compaction, done: Callable[[], object]) -> None:
        self._writes.append((self._files(cell), entries, compaction, done))

    def sweep(self, older_than_s: float, done: Callable[[], object], unread_s: float) -> None:
        raise NotImplementedError("only a running server sweeps")

    def give_up_unread(self, cell: int) -> None:
        self._files(cell).give_up_unread()

    def lacks_room(self, cell: int) -> bool:
        return False  # `finish` raises instead

    def finish(self) -> None:
        while self._writes:
            files, entries, compaction, done = self._writes.popleft()
            files.commit(entries, compaction)
            files.tidy()
            if compaction is not None:
                files.sweep()
            done()

    def _files(self, cell: int) -> CellFiles:
        return self._cells.setdefault(cell, CellFiles(layout.cell_folder(self._path, cell)))
