"""When a gateway looks for garbage. Text that is left in a cycle would outlast its erasure.

The gateway's own code leaves none there, which tests check with the collector off. Its libraries do:

- A chat template with a macro leaves its messages in a cycle, which is made and dropped while one body is read. So a
  young collection finds it, as long as none runs during that reading and takes it for an old object.
- aiohttp would leave a request that it cannot parse or route in one, and there may be others. Only a full collection is
  sure to find those, so it is never put off, though it stops a full gateway for about a second.

See journal/station-gateway.md.
"""

import asyncio
import gc
import time
from collections.abc import Sequence

from draftcell.gateway.readers import BodyReader
from draftcell.net.process import COLLECT_EVERY_S

YOUNG_EVERY_S = 0.1  # so that each has few new objects to walk
# Python's own young collection comes after so many new objects, and would stop a full gateway for 50 ms or more.
COLLECT_AFTER_OBJECTS = 1_000_000


class Collector:
    """Owns the time of the last full collection."""

    def __init__(self, readers: Sequence[BodyReader]) -> None:
        self._readers = readers
        self._full_at = time.monotonic()

    async def keep_collecting(self) -> None:
        """For a process that has loaded all that it keeps. It takes the place of Python's own collections."""
        gc.freeze()
        gc.set_threshold(COLLECT_AFTER_OBJECTS)
        while True:
            await asyncio.sleep(YOUNG_EVERY_S)
            self.collect(time.monotonic())

    def collect(self, now: float) -> None:
        if now >= self._full_at + COLLECT_EVERY_S:
            gc.collect()
            self._full_at = now
        elif not any(reader.busy for reader in self._readers):
            gc.collect(1)
