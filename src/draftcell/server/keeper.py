"""Which settings a server runs: its fleet file's, or after the first `draftcell apply`, the latest edition's."""

import asyncio
import random
from collections.abc import Awaitable, Callable, Iterator
from contextlib import suppress
from typing import Literal

import msgspec

from draftcell.disk.files import write_durably
from draftcell.editions.edition import Edition, FleetFile
from draftcell.editions.edits import address, losses, sparing
from draftcell.editions.shelf import FILE_NAME, LOOK_EVERY_S, Shelf, kept_edition, pack
from draftcell.errors import UserError
from draftcell.protocol.admin import Concern
from draftcell.records.client import opened
from draftcell.records.lineage import Lineage, decoded, read_stamp
from draftcell.records.store import EDITION, LINEAGE, Store, StoreError
from draftcell.replication.context import logger
from draftcell.server.config import Config, Launch, check_config
from draftcell.server.preflight import check_model, check_program
from draftcell.server.reload import needs_restart, until_restart
from draftcell.server.signals import Signals
from draftcell.settings import Fleet

JOIN_EVERY_S = 2.0

Order = Literal["settings", "check", "take", "reload", "restart"]
Obey = Callable[[Order, bytes], Awaitable[str]]


class Keeper:
    """Owns the edition in force, and its copy in the data folder, from which a start needs no record store."""

    def __init__(self, launch: Launch, signals: Signals) -> None:
        self.running = False
        self._launch, self._name, self._signals = launch, launch.name, signals
        self._path = launch.data / FILE_NAME
        self._file = FleetFile(launch.fleet_file)
        self._one_at_a_time = asyncio.Lock()
        self._seen: object = None  # the store's mark, when nothing was left to do about it
        self._pending = self._problem = self._unkept = self._spared = ""
        kept = kept_edition(launch.data)
        self._edition = kept if kept and kept.id else self._own_settings(kept)

    def _own_settings(self, last: Edition | None) -> Edition:
        """A start takes every edit of the fleet file but those that delete. To refuse it would darken its cells."""
        file, edited = self._file, Edition(self._file.shared)
        if last:
            last.settings.pop("riders", None)  # which is invalid if the secret has been turned off since
        if not (last and file.shared and (lost := losses(file.fleet(last), file.fleet(edited)))):
            return edited
        self._spared, spared = _unnamed(file, lost), Edition(sparing(last.settings, file.shared, lost))
        try:
            file.fleet(spared)
        except UserError:  # a cell has lost its home too
            return Edition({})
        logger.warning("%s: %s", self._name, self._spared)
        return spared

    async def first_fleet(self) -> Fleet:
        said = ""
        while True:
            if self._edition.settings:
                if (fleet := self._file.fleet(self._edition)).server(self._name) or not fleet.edition:
                    return fleet
                why = f"edition {fleet.edition} has no server of this name"
            else:
                why = self._spared or f"{self._file.path} has only this machine's credentials"
            if not await self.fetch():
                if (why := f"{why}, and {self._problem}") != said:
                    logger.warning("%s: waiting for the fleet's settings: %s", self._name, said := why)
                await asyncio.sleep(JOIN_EVERY_S * random.uniform(0.5, 1.5))

    async def fetch(self) -> bool:
        """For a server that cannot start with what it has. True if the store had a later edition."""
        try:
            async with opened(self._file.own.records) as store:
                found = await Shelf(store, self._file.own).read()
        except StoreError as error:
            self._problem = f"the record store does not answer: {error}"
            return False
        if found.edition and found.edition.follows(self._edition):
            self._edition, self._problem, self._spared = found.edition, "", ""
            return True
        locked = found.value and not found.edition
        self._problem = "its secret does not open the store's" if locked else "nobody has run `draftcell apply` since"
        return False

    def follow(self, config: Config, store: Store, reload: Callable[[Fleet], Awaitable[str]]) -> asyncio.Task[None]:
        """Call once the start is over, and so the folder is known to be this fleet's."""
        self._config, self._store, self._reload, self._problem, self.running = config, store, reload, "", True
        return asyncio.create_task(self._follow())

    async def _follow(self) -> None:
        first = True
        while True:
            async with self._one_at_a_time:
                with suppress(UserError):  # it is a concern
                    await self._look()
                await self._keep()
            if first and self._pending and not self._unkept:  # it has missed an edition, and holds nothing yet
                self._signals.restart()
            first = False
            await asyncio.sleep(LOOK_EVERY_S * random.uniform(0.5, 1.5))

    def concerns(self) -> Iterator[Concern]:
        pending = self._pending and f"its new {self._pending} waits for `draftcell restart`"
        return (Concern("settings", text) for text in (self._problem, self._spared, self._unkept, pending) if text)

    async def obey(self, order: Order, body: bytes = b"") -> str:
        """Returns the edition in force as JSON, or what applies only later."""
        if order == "settings":
            return msgspec.json.encode(self._edition).decode()
        if order == "restart":
            await check_program()
            file = FleetFile(self._file.path)
            check_config(self._launch, file.fleet(self._to_run(file)))
            self._signals.restart()
            return ""
        if order == "check":
            return await self._check(decoded(body, Edition))
        async with self._one_at_a_time:
            try:
                return await (self._read_again() if order == "reload" else self._take_given(decoded(body, Edition)))
            except UserError as error:
                raise UserError(f"{error}; nothing was reloaded") from error

    def _to_run(self, file: FleetFile) -> Edition:
        """Only `apply` can be told that a deletion is meant, so no edit of the server's own file may make one."""
        if self._edition.id:
            return self._edition
        if lost := losses(file.fleet(self._edition), file.fleet(edited := Edition(file.shared))):
            raise UserError(_unnamed(file, lost))
        return edited

    async def _check(self, edition: Edition | None) -> str:
        if edition is None:
            raise UserError("this is no edition")
        if (fleet := FleetFile(self._file.path).fleet(edition)).server(self._name) is None:
            return ""
        me, model, running = check_config(self._launch, fleet), fleet.model_of(self._name), self._config.model
        self._config.security.read_again(fleet, me.host)
        if not me.disk_only and (model.name, model.replies) != (running.name, running.replies):
            await check_model(model)
        await self._config.provider.prepare(fleet.riders)
        return needs_restart(self._config, fleet)

    async def _read_again(self) -> str:
        file, self._seen = FleetFile(self._file.path), None
        with suppress(UserError):  # it is a concern, and must not keep a new certificate out
            if (later := await self._look()) is not None:
                return later
        if file.shared not in ({}, self._file.shared, (edition := self._to_run(file)).settings):
            raise UserError(f"{file.path} was edited, but this fleet's settings now come from `draftcell apply`")
        return await self._take(file, edition)

    async def _take_given(self, edition: Edition | None) -> str:
        """While the record store is down. It gets the edition later, as if it had lost it."""
        if edition is None or not (edition == self._edition or edition.follows(self._edition)):
            raise UserError(f"this is no edit of its edition, {self._edition.id}")
        return await self._take(FleetFile(self._file.path), edition)

    async def _look(self) -> str | None:
        """Bring the store's edition and this one into line. Returns what `_take` did, if that was needed."""
        try:
            if (mark := await self._store.mark(EDITION)) == self._seen:
                return None
            shelf, ours = Shelf(self._store, self._file.own), self._edition
            found, problem, later = await shelf.read(), "", None
            if shelf.holds(found, ours) or not (ours.id or found.value):
                pass
            elif not await self._is_our_store():
                return None
            elif found.edition and found.edition.follows(ours):
                later = await self._take_newer(found.edition)
            elif ours.id and found.sealed.id in ("", ours.id, *ours.past):
                if await shelf.write(found, ours) and found.sealed.id != ours.id:
                    logger.warning("%s: the record store had lost edition %s, and has it again", self._name, ours.id)
            elif found.edition:
                problem = f"edition {found.edition.id} was made with no knowledge of {ours.id}, which this server keeps"
            else:
                problem = f"its secret does not open edition {found.sealed.id}"
        except StoreError:
            return None
        self._seen, self._problem = mark, problem and f"{problem}; run `draftcell apply`"
        return later

    async def _is_our_store(self) -> bool:
        lineage, stamp = decoded(await self._store.read(LINEAGE), Lineage), read_stamp(self._launch.data)
        return lineage is not None and stamp is not None and lineage.fleet == stamp.lineage.fleet

    async def _take_newer(self, edition: Edition) -> str:
        try:
            return await self._take(FleetFile(self._file.path), edition)
        except UserError as error:
            self._problem = f"it cannot take edition {edition.id}: {error}"
            raise

    async def _take(self, file: FleetFile, edition: Edition) -> str:
        fleet = file.fleet(edition)
        pending = needs_restart(self._config, fleet)
        if pending == "records" or (pending and not edition.id):
            raise UserError(f"{pending}: changing this needs a restart")
        later = await self._reload(until_restart(self._config, fleet))
        self._file, self._edition, self._pending, self._seen, self._spared = file, edition, pending, None, ""
        await self._keep()
        me = fleet.server(self._name)
        if pending and me and address(me) != address(self._config.server) and not self._unkept:
            self._signals.restart()  # since no command could reach it now
        return later

    async def _keep(self) -> None:
        try:
            if await asyncio.to_thread(kept_edition, self._launch.data) != self._edition:
                await asyncio.to_thread(write_durably, self._path, pack(self._edition))
            self._unkept = ""
        except OSError as error:
            self._unkept = f"cannot write {self._path}, so it would restart with older settings: {error.strerror}"


def _unnamed(file: FleetFile, lost: list[str]) -> str:
    return (
        f"an edit of {file.path} deletes saved sessions, which only `draftcell apply --deleting {' '.join(lost)}` does"
    )
