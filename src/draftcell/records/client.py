"""The cell records, in etcd or in a SQLite file."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from functools import partial
from typing import NamedTuple, TypeVar

from draftcell.errors import UserError
from draftcell.ports import ErasureWrite, Reading, StoredErasures
from draftcell.records.binding import Binding
from draftcell.records.identity import CheckedStore
from draftcell.records.pacing import Lane
from draftcell.records.store import Identity, OtherStoreError, Store, StoreError
from draftcell.settings import RecordSettings

T = TypeVar("T")

SWAPS_AT_ONCE = 4


class PendingRead(NamedTuple):
    cell: int
    done: Callable[[Reading], object]
    failed: Callable[[str], object]


class CellRecords:
    """Fills `ports.RecordsAndErasures` from a store, which must go on being the one that `binding` expects."""

    def __init__(self, store: Store, binding: Binding | None = None) -> None:
        self._binding = binding
        self._renewing = asyncio.Lock()
        self._store = store
        self._loop = asyncio.get_running_loop()
        self._calls: set[asyncio.Task[None]] = set()
        self._closed = False
        self._reading, self._swapping, self._probing, self._erasing = Lane(1), Lane(SWAPS_AT_ONCE), Lane(1), Lane(1)
        self._unsent: list[PendingRead] = []

    def read(self, cell: int, done: Callable[[Reading], object], failed: Callable[[str], object]) -> None:
        """All the reads that are asked for before the next turn share one call."""

        def close() -> list[PendingRead]:
            if self._unsent is reads:
                self._unsent = []
            return reads

        def answered(readings: list[Reading]) -> None:
            for read, reading in zip(reads, readings, strict=True):
                read.done(reading)

        def ask() -> Awaitable[list[Reading]]:
            return self._renewed(partial(self._store.look_at, [read.cell for read in close()]))

        (reads := self._unsent).append(PendingRead(cell, done, failed))
        if len(reads) == 1:
            self._start(self._reading, ask, answered, lambda reason: [read.failed(reason) for read in close()])

    def probe(self, done: Callable[[str], object]) -> None:
        self._start(
            self._probing, partial(self._renewed, (self._binding or self._store).probe), lambda _: done(""), done
        )

    def swap(
        self,
        cell: int,
        old: Reading,
        new: bytes,
        done: Callable[[bool], object],
        failed: Callable[[str], object],
    ) -> None:
        self._start(self._swapping, lambda: self._store.swap(cell, old, new, self._expected()), done, failed)

    def read_erasures(
        self, parts: list[int], done: Callable[[StoredErasures], object], failed: Callable[[str], object]
    ) -> None:
        self._start(self._erasing, lambda: self._store.read_erasures(parts, self._expected()), done, failed)

    def write_erasures(
        self, write: ErasureWrite, done: Callable[[bool], object], failed: Callable[[str], object]
    ) -> None:
        self._start(self._erasing, lambda: self._store.write_erasures(write, self._expected()), done, failed)

    async def close(self) -> None:
        self._closed = True
        for call in self._calls:
            call.cancel()
        await asyncio.gather(*self._calls, return_exceptions=True)
        await self._store.close()

    def _expected(self) -> Identity | None:
        return None if self._binding is None else self._binding.expected

    async def _renewed(self, ask: Callable[[Identity | None], Awaitable[T]]) -> T:
        """Swaps do not look into a changed store, since one that fails is always followed by a read."""
        expected = self._expected()
        try:
            return await ask(expected)
        except OtherStoreError:
            if self._binding is None:
                raise
            async with self._renewing:
                if self._expected() == expected:
                    await self._binding.renew()
        return await ask(self._expected())

    def _start(
        self, lane: Lane, ask: Callable[[], Awaitable[T]], done: Callable[[T], object], failed: Callable[[str], object]
    ) -> None:
        # Callbacks run outside the task, so that what they raise reaches the loop's handler at once.
        async def answer() -> None:
            try:
                async with lane.turn():
                    value = await ask()
            except (StoreError, TimeoutError) as error:
                reason = f"{self._store.name}: {str(error) or 'no answer in time'}"
                self._loop.call_soon(failed, reason)
            except asyncio.CancelledError:
                if not self._closed:  # a library passed its own on, and a cell makes no further call until it hears
                    self._loop.call_soon(failed, f"{self._store.name}: the call was cancelled")
                raise
            else:
                self._loop.call_soon(done, value)

        if not self._closed:
            call = self._loop.create_task(answer())
            self._calls.add(call)
            call.add_done_callback(self._calls.discard)


def open_store(settings: RecordSettings, number: int = 0) -> Store:
    """Call inside the loop. Only the chosen store is imported."""
    if settings.etcd:
        from draftcell.records.etcd import EtcdStore

        return EtcdStore(settings, number)
    from draftcell.records.sqlite import SqliteStore

    return SqliteStore(settings.sqlite)


@asynccontextmanager
async def opened(settings: RecordSettings) -> AsyncIterator[Store]:
    store = CheckedStore(open_store(settings))
    try:
        yield store
    finally:
        await store.close()


@asynccontextmanager
async def opened_for_command(settings: RecordSettings) -> AsyncIterator[Store]:
    """A server tries a silent store again, and an operator's command leaves that to the operator."""
    async with opened(settings) as store:
        try:
            yield store
        except StoreError as error:
            raise UserError(f"the record store does not answer, so run this again: {store.name}: {error}") from None
