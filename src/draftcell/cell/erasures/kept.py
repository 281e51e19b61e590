"""One server's set of erasures, and its file."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from draftcell.ports import ErasureFile
from draftcell.sessions.erasures import Erasures


@dataclass
class Unsaved:
    packed: bytes
    number: int
    awaited: int  # writes of cells


class KeptErasures(Erasures):
    """The set that the data folder has, and those that are on their way there."""

    def __init__(self, file: ErasureFile) -> None:
        super().__init__(file.load_erasures())
        self.written = self.synced = 0  # writes
        self._file = file
        self._unsaved: deque[Unsaved] = deque()

    def save(self, new: bytes, after_writes: int) -> Callable[[], None]:
        """Write these once the result has been called that many times, and after those that came before.

        A start drops each session that does not name a saved erasure. So those that it spares must be saved first.
        """
        self.written += 1
        self._unsaved.append(unsaved := Unsaved(new, self.written, after_writes))
        self._save_next()
        return partial(self._one_done, unsaved)

    def _one_done(self, unsaved: Unsaved) -> None:
        unsaved.awaited -= 1
        self._save_next()

    def _save_next(self) -> None:
        while self._unsaved and not self._unsaved[0].awaited:
            unsaved = self._unsaved.popleft()
            self._file.save_erasures(unsaved.packed, partial(setattr, self, "synced", unsaved.number))
