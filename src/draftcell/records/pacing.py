"""How hard one server may press the record store.

A whole fleet calls at once after a power cut, and a call that is given up costs the store as much as any other. So the
slower the store is, the less each server must send, and the longer it must wait.
"""

import asyncio
import random
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from draftcell.records.store import ANSWER_WITHIN_S, TRY_FOR_S, StoreError

FIRST_PAUSE_S = 0.05
LONGEST_PAUSE_S = 0.8  # which a failover may lose after the store is back
LONGEST_CALL_S = 30.0


class StorePace:
    """Owns how long the store takes: over the newest read that it has answered, or the newest write if that is longer.

    An answer counts even if its caller has left. Silence does not, so a store that is down is soon found out.
    """

    def __init__(self) -> None:
        self._newest = dict.fromkeys((False, True), (0.0, 0.0))  # when each was sent, and how long it took

    def answered(self, write: bool, sent_at: float, now: float) -> None:
        self._newest[write] = max(self._newest[write], (sent_at, now - sent_at))

    @property
    def late_s(self) -> float:
        """No call is sent again before it has been ignored for this long."""
        return 3 * max(took_s for _, took_s in self._newest.values())

    @property
    def patience_s(self) -> float:
        return min(max(TRY_FOR_S, 2 * self.late_s), LONGEST_CALL_S)


class Backoff:
    """Owns a pause that doubles with each failure in a row. It is drawn afresh each time, so servers drift apart."""

    def __init__(self, longest_s: float = LONGEST_PAUSE_S) -> None:
        self._longest_s = longest_s
        self._pause_s = self._until = 0.0

    def failed(self) -> None:
        self._pause_s = min(2 * self._pause_s or FIRST_PAUSE_S, self._longest_s)
        self._until = asyncio.get_running_loop().time() + self._pause_s * random.uniform(0.5, 1)

    def succeeded(self) -> None:
        self._pause_s = self._until = 0.0

    async def wait(self) -> None:
        await asyncio.sleep(max(self._until - asyncio.get_running_loop().time(), 0))


class Lane:
    """Owns the turns of one kind of call. A call's time starts with its turn, so none is sent only to be given up."""

    def __init__(self, at_once: int) -> None:
        self._turns = asyncio.Semaphore(at_once)
        self._backoff = Backoff()
        self._failed_at = 0.0

    @asynccontextmanager
    async def turn(self) -> AsyncIterator[None]:
        """A call waits for as long as those before it succeed."""
        loop = asyncio.get_running_loop()
        came_at = loop.time()
        async with self._turns:
            if self._failed_at > came_at + ANSWER_WITHIN_S:
                raise TimeoutError
            await self._backoff.wait()
            try:
                yield
            except (StoreError, TimeoutError):
                self._failed_at = loop.time()
                self._backoff.failed()
                raise
            self._backoff.succeeded()
