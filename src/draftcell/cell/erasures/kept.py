"""One server's set of erasures, and its file."""

from functools import partial

from draftcell.ports import ErasureFile
from draftcell.sessions.erasures import Erasures


class KeptErasures(Erasures):
    """The set that the data folder has, and those that are on their way there."""

    def __init__(self, file: ErasureFile) -> None:
        super().__init__(file.load_erasures())
        self.written = self.synced = 0  # writes
        self._file = file
        self.listeners.append(self._save)

    def _save(self, new: bytes) -> None:
        self.written += 1
        self._file.save_erasures(new, partial(setattr, self, "synced", self.written))
