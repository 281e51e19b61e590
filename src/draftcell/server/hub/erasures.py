"""The data folder's one file of erasures, which the parent writes for all of its workers."""

import asyncio
from collections.abc import Callable

from draftcell.ports import ErasureFile
from draftcell.sessions.erasures import unpack


class SharedErasures:
    def __init__(self, file: ErasureFile, pass_on: Callable[[bytes], object]) -> None:
        self.known = file.load_erasures()  # in the order of their coming
        self._each = set(unpack(self.known))
        self._file = file
        self._pass_on = pass_on

    async def save(self, packed: bytes) -> None:
        """Return once all of these are synced, whichever worker brought them first."""
        fresh = [each for each in unpack(packed) if each not in self._each]
        self._each.update(fresh)
        if new := b"".join(fresh):
            self.known += new
            self._pass_on(new)
        self._file.save_erasures(new, (synced := asyncio.Event()).set)
        await synced.wait()
