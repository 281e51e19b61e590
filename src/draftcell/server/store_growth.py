"""Noticing that the record store keeps its old values, long before it is full and no cell can change hands."""

import asyncio
import random
from collections.abc import Iterator
from contextlib import suppress

from draftcell.protocol.admin import Concern
from draftcell.records.store import Store, StoreError

LOOK_EVERY_S = 300.0


class StoreGrowth:
    """Owns the result of the last look."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._problem = ""

    async def watch(self) -> None:
        """The first look waits too, since a whole fleet may be starting, and the store is then at its busiest."""
        while True:
            await asyncio.sleep(LOOK_EVERY_S * random.uniform(0.5, 1.5))
            with suppress(StoreError):  # which is a concern of its own
                self._problem = await self._store.growth()

    def concerns(self) -> Iterator[Concern]:
        if self._problem:
            yield Concern("disk_space", self._problem)
