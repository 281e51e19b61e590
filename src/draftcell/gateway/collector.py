"""When a gateway looks for garbage. Text that is left in a cycle would outlast its erasure.

A full collection walks every rider's objects, and stops a full gateway for about a second. So it is put off while the
gateway is crowded, unless there is a sign that it is needed:

- The gateway's own code leaves no text in a cycle, which tests check with the collector off.
- A chat template with a macro does leave its messages in one. That cycle is made and dropped while one body is read. So
  a young collection finds it, as long as none runs during that reading and takes it for an old object.
- Any other is likely to come from an error, whose traceback holds the HTTP request. So requests that have ended are
  watched, and one that does not go by itself is such a sign.

See journal/station-gateway.md.
"""

import asyncio
import gc
import time
from collections.abc import Callable, Sequence
from weakref import WeakValueDictionary

from aiohttp import web

from draftcell.gateway.readers import BodyReader

KEEP_ALIVE_S = 65.0  # for an idle connection, which holds its last request. Proxies keep theirs for a minute.
GONE_WITHIN_S = KEEP_ALIVE_S + 10
CROWD = 100  # riders, whose objects take some 50 ms to walk
YOUNG_EVERY_S = 0.1  # so that each has few new objects to walk
FULL_EVERY_S = 300.0
CROWDED_FULL_EVERY_S = 3600.0
# Python's own young collection comes after so many new objects, and would stop a full gateway for 50 ms or more.
COLLECT_AFTER_OBJECTS = 1_000_000


def full_is_due(since_s: float, crowded: bool, suspected: bool) -> bool:
    if crowded and not suspected:
        return since_s >= CROWDED_FULL_EVERY_S
    return since_s >= FULL_EVERY_S


class Collector:
    """Owns the requests that have ended and are still in memory, and the times of the last collections."""

    def __init__(self, readers: Sequence[BodyReader], riders: Callable[[], int]) -> None:
        self._readers = readers
        self._riders = riders
        self._ended: WeakValueDictionary[tuple[float, int], web.Request] = WeakValueDictionary()  # by time, in order
        self._young_at = self._full_at = time.monotonic()
        self._caught_a_reading = False  # the last full collection did, so that body's cycles now count as old

    def watch(self, ended: web.Request) -> None:
        self._ended[time.monotonic(), id(ended)] = ended

    async def keep_collecting(self) -> None:
        """For a process that has loaded all that it keeps. It takes the place of Python's own collections."""
        gc.freeze()
        gc.set_threshold(COLLECT_AFTER_OBJECTS)
        while True:
            await asyncio.sleep(YOUNG_EVERY_S)
            self.collect(time.monotonic())

    def collect(self, now: float) -> None:
        reading = any(reader.busy for reader in self._readers)
        if full_is_due(now - self._full_at, self._riders() >= CROWD, self._suspects_garbage(now)):
            gc.collect()
            self._full_at, self._caught_a_reading = now, reading
        elif not reading:
            gc.collect(1)
            self._young_at = now

    def _suspects_garbage(self, now: float) -> bool:
        earliest_end, _ = next(self._ended.keys(), (now, 0))
        return self._caught_a_reading or now > min(earliest_end, self._young_at) + GONE_WITHIN_S
