"""Binding one server's data folder and record store to one lineage."""

import asyncio
import logging
import os
import threading
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Protocol, TypeVar

from draftcell.disk.files import NO_ROOM, lock
from draftcell.errors import UserError
from draftcell.records.lineage import Lineage, Stamp, read_stamp, write_stamp
from draftcell.records.pacing import Backoff
from draftcell.records.registry import Registry
from draftcell.records.store import Identity, OtherStoreError, Store, StoreError
from draftcell.settings import Fleet

log = logging.getLogger(__name__)

LOOK_EVERY_S = 2.0
SITE_WAITS_S = 0.3  # for the store at a restart, since a site can serve without it
UPGRADE_FIRST = "Put [model] back, finish the upgrade, and then run `draftcell switch-model`"

T = TypeVar("T")


class OldSessions(Protocol):
    """Those of an earlier release in the data folder, if there are any."""

    model: str  # this server's, as that release would have named it

    async def objection(self, stamp: Stamp | None) -> str: ...

    def convert(self) -> None: ...


class Binding:
    """Owns the stamp on the data folder, and the identity that every call to the record store must find there."""

    lineage: Lineage

    def __init__(self, store: Store, fleet: Fleet, folder: Path, name: str = "") -> None:
        self.expected = Identity("", b"")  # matches no store
        self._on_change: Callable[[Lineage], object] = lambda lineage: None
        self._store = store
        self._registry = Registry(store, fleet, name)
        self._folder = folder
        self._on_site = any(name in cell.site for cell in fleet.cells)
        self._stamp: Stamp | None = None
        self._stamping = threading.Lock()

    async def start(self, old: OldSessions) -> None:
        """Call before the folder is opened. The old stamp says what made its sessions, so they are converted first."""
        held = lock(self._folder)
        try:
            self._stamp = read_stamp(self._folder)
            if objection := await old.objection(self._stamp):
                if not await self._patiently(partial(self._registry.allows, old.model)):
                    raise UserError(f"{objection}, and this server runs [{old.model}]. {UPGRADE_FIRST}")
                log.warning("%s: %s, so none of them can go on from this copy", self._folder, objection)
            self.lineage = await self._patiently(self._join)
            old.convert()
            if self.expected.cluster:
                self._restamp(self.lineage)
                with suppress(StoreError):
                    await self._registry.note_servers(self.expected)
        except (UserError, OSError) as error:
            raise UserError(f"{self._folder}: cannot start: {error}") from None
        finally:
            os.close(held)

    def resume(self, lineage: Lineage, expected: Identity) -> None:
        """For a worker, in place of `start`, which its parent has done. Another worker may have renewed it since."""
        self._stamp = read_stamp(self._folder) or Stamp(lineage, self._store.place)
        self.lineage = self._stamp.lineage
        if self.lineage == lineage:
            self.expected = expected

    def keep_stamp(self) -> None:
        """Write the stamp again if it has been deleted or changed. Any thread may call this."""
        with self._stamping:
            if self._stamp is not None and read_stamp(self._folder) != self._stamp:
                write_stamp(self._folder, self._stamp)

    def follow(self, on_change: Callable[[Lineage], object]) -> None:
        """Call back with the lineage now, and whenever it or the store's site may have changed."""
        self._on_change = on_change
        on_change(self.lineage)

    async def probe(self, expected: Identity | None) -> None:
        """A store that answers may have been restored to another site."""
        await self._store.probe(expected)
        with suppress(OSError):
            self._on_change(self.lineage)

    async def renew(self) -> None:
        """The store is not as expected. Follow a change that leaves this server's sessions valid, and no other."""
        try:
            lineage, found = await self._registry.join(self._stamp, patient=False)
            await asyncio.to_thread(self._restamp, lineage)
        except (UserError, OSError) as error:
            raise StoreError(str(error)) from None
        self.lineage, self.expected = lineage, found
        self._on_change(lineage)

    async def _join(self) -> Lineage:
        try:
            async with asyncio.timeout(SITE_WAITS_S if self._on_site and self._stamp else None):
                lineage, self.expected = await self._registry.join(self._stamp, patient=self._stamp is None)
        except (StoreError, TimeoutError) as error:
            if isinstance(error, OtherStoreError) or self._stamp is None:
                raise
            return self._stamp.lineage  # a restart does not wait for the store, which is checked at its first answer
        return lineage

    def _restamp(self, lineage: Lineage) -> None:
        with self._stamping:
            if (stamp := Stamp(lineage, self._store.place)) != self._stamp:
                try:
                    write_stamp(self._folder, stamp)
                except OSError as error:
                    if error.errno not in NO_ROOM:  # otherwise `keep_stamp` or the next start writes it
                        raise
                self._stamp = stamp

    async def _patiently(self, step: Callable[[], Awaitable[T]]) -> T:
        said, backoff = "", Backoff(LOOK_EVERY_S)
        while True:
            try:
                return await step()
            except StoreError as error:
                if str(error) != said and not isinstance(error, OtherStoreError):
                    said = str(error)
                    log.warning("waiting to learn its fleet from the record store: %s: %s", self._store.name, said)
            backoff.failed()
            await backoff.wait()
