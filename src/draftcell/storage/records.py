"""The cell records, in etcd or in a SQLite file."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from typing import TypeVar

from draftcell.settings import RecordSettings
from draftcell.storage.store import ANSWER_WITHIN_S, Store, StoreError

T = TypeVar("T")


class CellRecords:
    """Fills `ports.Records` from a store."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._loop = asyncio.get_running_loop()
        self._calls: set[asyncio.Task[None]] = set()
        self._closed = False

    def read(self, cell: int, done: Callable[[bytes | None], object], failed: Callable[[str], object]) -> None:
        self._start(partial(self._store.read, cell), done, failed)

    def swap(
        self,
        cell: int,
        old: bytes | None,
        new: bytes,
        done: Callable[[bool], object],
        failed: Callable[[str], object],
    ) -> None:
        self._start(partial(self._store.swap, cell, old, new), done, failed)

    async def close(self) -> None:
        self._closed = True
        for call in self._calls:
            call.cancel()
        await asyncio.gather(*self._calls, return_exceptions=True)
        await self._store.close()

    def _start(
        self, ask: Callable[[], Awaitable[T]], done: Callable[[T], object], failed: Callable[[str], object]
    ) -> None:
        # Callbacks run outside the task, so that what they raise reaches the loop's handler at once.
        async def answer() -> None:
            try:
                async with asyncio.timeout(ANSWER_WITHIN_S):
                    value = await ask()
            except (StoreError, TimeoutError) as error:
                reason = f"{self._store.name}: {str(error) or 'no answer in time'}"
                self._loop.call_soon(failed, reason)
            else:
                self._loop.call_soon(done, value)

        if not self._closed:
            call = self._loop.create_task(answer())
            self._calls.add(call)
            call.add_done_callback(self._calls.discard)


def open_records(settings: RecordSettings) -> CellRecords:
    """Call inside the loop. Only the chosen store is imported."""
    if settings.etcd:
        from draftcell.storage.etcd import EtcdStore

        return CellRecords(EtcdStore(settings))
    from draftcell.storage.sqlite import SqliteStore

    return CellRecords(SqliteStore(settings.sqlite))
