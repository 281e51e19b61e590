"""Binding one server's model, data folder and record store to one lineage."""

import asyncio
import logging
import os
import threading
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from draftcell.disk.aside import set_aside
from draftcell.disk.files import NO_ROOM, lock
from draftcell.disk.layout import session_files
from draftcell.disk.preview import has_generation
from draftcell.errors import UserError
from draftcell.records.lineage import Lineage, Stamp, erase_sessions, read_stamp, write_stamp
from draftcell.records.pacing import Backoff
from draftcell.records.registry import SWITCH, Registry
from draftcell.records.store import Identity, OtherStoreError, Store, StoreError
from draftcell.settings import Fleet

log = logging.getLogger(__name__)

LOOK_EVERY_S = 2.0

T = TypeVar("T")


class Binding:
    """Owns the stamp on the data folder, and the identity that every call to the record store must find there."""

    lineage: Lineage

    def __init__(self, store: Store, fleet: Fleet, folder: Path, model: str) -> None:
        self.expected = Identity("", b"")  # matches no store
        self._on_change: Callable[[Lineage], object] = lambda lineage: None
        self._store = store
        self._registry = Registry(store, fleet)
        self._folder = folder
        self._model = model
        self._stamp: Stamp | None = None
        self._stamping = threading.Lock()

    async def start(self, check_sessions: Callable[[], Awaitable[object]]) -> None:
        """Call before the folder is opened. `check_sessions` raises if an unstamped one is another model's."""
        held = lock(self._folder)
        try:
            self._stamp = read_stamp(self._folder)
            if self._stamp is None and not await self._patiently(self._registry.switched):
                await check_sessions()
            self.lineage = await self._patiently(self._join)
            if self.lineage.generation > (self._stamp.lineage.generation if self._stamp else 0):
                self._end_old_sessions()
            elif self._stamp is not None and self._stamp.lineage.model != self._model:
                made = f"its sessions were made by the model [{self._stamp.lineage.model}]"
                raise UserError(f"{made}, and this server runs [{self._model}]. {SWITCH}")
            if self.expected.cluster:
                self._restamp(self.lineage)
                with suppress(StoreError):
                    await self._registry.note_servers(self.expected)
        except (UserError, OSError) as error:
            raise UserError(f"{self._folder}: cannot start: {error}") from None
        finally:
            os.close(held)

    def resume(self, lineage: Lineage, expected: Identity) -> None:
        """For a worker, in place of `start`, which its station has done. Another worker may have renewed it since."""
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
            lineage, found = await self._registry.join(self._model, self._stamp, patient=False)
            if lineage.fleet == self.lineage.fleet and lineage.generation != self.lineage.generation:
                raise UserError("the model has been switched, so restart this server")
            await asyncio.to_thread(self._restamp, lineage)
        except (UserError, OSError) as error:
            raise StoreError(str(error)) from None
        self.lineage, self.expected = lineage, found
        self._on_change(lineage)

    async def until_superseded(self) -> None:
        """Returns once the fleet's model has been switched, which ends every session that this server holds."""
        while True:
            with suppress(StoreError, UserError):
                if await self._registry.supersedes(self.lineage):
                    return
            await asyncio.sleep(LOOK_EVERY_S)

    async def _join(self) -> Lineage:
        try:
            lineage, self.expected = await self._registry.join(self._model, self._stamp, patient=self._stamp is None)
        except StoreError as error:
            if isinstance(error, OtherStoreError) or self._stamp is None or self._stamp.lineage.model != self._model:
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

    def _end_old_sessions(self) -> None:
        """The stamp is from before the last switch, or is lost. It is one small file, so it alone deletes nothing."""
        files, stamp = session_files(self._folder), self._stamp
        if files and has_generation(self._folder, self.lineage.generation):
            log.warning("%s: its stamp was lost or old, but its sessions are of this model", self._folder)
        elif stamp is not None and stamp.lineage.model != self._model:
            erase_sessions(self._folder)
        elif files:
            aside = set_aside(self._folder, files, "model")
            log.warning("%s: none of its sessions is from after the last switch: moved to %s", self._folder, aside.name)

    async def _patiently(self, step: Callable[[], Awaitable[T]]) -> T:
        said, backoff = "", Backoff(LOOK_EVERY_S)
        while True:
            try:
                return await step()
            except StoreError as error:
                if str(error) != said and not isinstance(error, OtherStoreError):
                    said = str(error)
                    log.warning(
                        "waiting to learn this fleet's model from the record store: %s: %s", self._store.name, said
                    )
            backoff.failed()
            await backoff.wait()
