"""How hard one server may press the record store.

A whole fleet calls at once after a power cut, and a call that is given up costs the store as much as any other. So the
slower the store is, the less each server must send.
"""

import asyncio
import random
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from draftcell.records.store import ANSWER_WITHIN_S, StoreError

FIRST_PAUSE_S = 0.05
LONGEST_PAUSE_S = 0.8  # which a failover may lose after the store is back


class Backoff:
    """Owns a pause that doubles with each failure in a row. It is drawn afresh each time, so servers drift apart."""

    def __init__(self, longest_s: float = LONGEST_PAUSE_S) -> None:
        self._longest_s = longest_s
        self._pause_s = self._until = 0.0

    def failed(self) -> None:
        self._pause_s = min(2 * self._pause_s or FIRST_PAUSE_S, self._longest_s)
        self._until = time.monotonic() + self._pause_s * random.uniform(0.5, 1)

    def succeeded(self) -> None:
        self._pause_s = self._until = 0.0

    async def wait(self) -> None:
        await asyncio.sleep(max(self._until - time.monotonic(), 0))


class Lane:
    """Owns the turns of one kind of call. A call's time starts with its turn, so none is sent only to be given up."""

    def __init__(self, at_once: int) -> None:
        self._turns = asyncio.Semaphore(at_once)
        self._backoff = Backoff()

    @asynccontextmanager
    async def turn(self) -> AsyncIterator[None]:
        async with asyncio.timeout(ANSWER_WITHIN_S + LONGEST_PAUSE_S):
            await self._turns.acquire()
        try:
            await self._backoff.wait()
            async with asyncio.timeout(ANSWER_WITHIN_S):
                yield
            self._backoff.succeeded()
        except (StoreError, TimeoutError):
            self._backoff.failed()
            raise
        finally:
            self._turns.release()
