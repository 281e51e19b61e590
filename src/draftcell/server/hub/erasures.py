"""The data folder's one file of erasures, which the parent writes for all of its workers.

A worker asks for an erasure to be saved once the replies that it has spared from it are (`cell.erasures.kept`). So the
file takes it only when every worker has asked. One that starts before then is told of it as news.
"""

import asyncio
from collections.abc import Callable

from draftcell.ports import ErasureFile
from draftcell.sessions.erasures import unpack

LOOK_EVERY_S = 0.01


class SharedErasures:
    def __init__(
        self,
        file: ErasureFile,
        pass_on: Callable[[bytes, dict[bytes, float]], object],
        workers: int,
    ) -> None:
        self.known = file.load_erasures()  # in the order of their coming
        self.saved = self.known  # those of them that the file has been given
        self._each = set(unpack(self.known))
        self._file = file
        self._pass_on = pass_on
        self._workers = workers
        self._awaited: dict[bytes, set[int]] = {}  # by unsaved erasure: the workers that have yet to ask
        self._in_order = asyncio.Lock()

    async def save(self, packed: bytes, ages_s: dict[bytes, float], worker: int) -> None:
        """Return once all of these are synced, whichever worker brought them first."""
        erasures = unpack(packed)
        fresh = [each for each in erasures if each not in self._each]
        self._each.update(fresh)
        self._awaited |= {each: set(range(self._workers)) for each in fresh}
        if new := b"".join(fresh):
            self.known += new
            self._pass_on(new, ages_s)
        awaited = [self._awaited[each] for each in erasures if each in self._awaited]
        for workers in awaited:
            workers.discard(worker)
        async with self._in_order:
            while any(awaited):
                await asyncio.sleep(LOOK_EVERY_S)
            for each in fresh:
                del self._awaited[each]
            self.saved += new
            self._file.save_erasures(new, (synced := asyncio.Event()).set)
        await synced.wait()
