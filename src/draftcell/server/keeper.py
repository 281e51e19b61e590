"""Which settings a server runs: its fleet file's, or after the first `draftcell apply`, the latest edition's."""

import asyncio
import random
from collections.abc import Awaitable, Callable, Iterator
from contextlib import suppress
from typing import Literal

import msgspec

from draftcell.admin.client import AdminClient
from draftcell.admin.groups import leaving, needed, neighbours
from draftcell.disk.files import write_durably
from draftcell.editions.denials import denials_of
from draftcell.editions.edition import Edition, FleetFile
from draftcell.editions.edits import address
from draftcell.editions.shelf import FILE_NAME, LOOK_EVERY_S, kept_edition, pack
from draftcell.errors import UserError
from draftcell.protocol.admin import Concern
from draftcell.records.client import opened
from draftcell.records.lineage import decoded
from draftcell.records.store import ANSWER_WITHIN_S, Store, StoreError
from draftcell.replication.context import logger
from draftcell.server import own_file
from draftcell.server.config import Config, Launch
from draftcell.server.later import Deny, EditionProgress, EditionQuestion, LaterEditions
from draftcell.server.outgoing import Outgoing, OutgoingFile
from draftcell.server.preflight import check_credentials, check_program, check_start
from draftcell.server.reload import needs_restart, until_restart
from draftcell.server.signals import Signals
from draftcell.server.store_copy import StoreCopy
from draftcell.server.store_growth import StoreGrowth
from draftcell.settings import Fleet, ServerSettings, edition_number

JOIN_EVERY_S = 2.0
DRAIN_EVERY_S = 0.1
MOST_ASKED = 2  # other servers, for an edition

Order = Literal["settings", "check", "take", "reload", "restart", "catch up", "stay"]
Obey = Callable[[Order, bytes], Awaitable[str]]


class Keeper:
    """Owns the edition in force, and its copy in the data folder, from which a start needs no record store."""

    def __init__(self, launch: Launch, signals: Signals) -> None:
        self.running = False
        self._going = 0  # orders to restart that have only the other servers left to check
        self.draining: Callable[[], bool] = bool
        self.drained: Callable[[], bool] = bool
        self._launch, self._name, self._signals = launch, launch.name, signals
        self._path = launch.data / FILE_NAME
        self._file, kept = FleetFile(launch.fleet_file), kept_edition(launch.data)
        self._edition, self._spared = (kept, "") if kept and kept.id else own_file.for_start(self._file, kept)
        self._later = LaterEditions(launch.data, self._file, self._edition)
        self._one_at_a_time = asyncio.Lock()
        self._attached, self._news = asyncio.Event(), asyncio.Event()
        self._model_changed = asyncio.Event()  # at some time since the start
        self._pending = self._problem = self._unkept = ""
        self._postponed = ""  # of an edition that it heard of before `apply` could tell it, and so has yet to report
        if self._spared:
            logger.warning("%s: %s", self._name, self._spared)

    async def first_fleet(self) -> Fleet:
        self._attached.clear()
        said = ""
        while True:
            if self._edition.settings:
                if (fleet := self._file.fleet(self._edition)).server(self._name) or not fleet.edition:
                    self._later.rebase(self._file, self._edition, None)
                    # A start must not fail for a later provider's missing keys, so that one comes just after it.
                    denials = self._later.denials()._replace(riders=fleet.riders)
                    self._later.rebase(self._file, self._edition, denials)
                    return denials.over(fleet)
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
                found = await StoreCopy(self._name, self._launch.data, store, self._file.own).read(self._edition)
        except StoreError as error:
            self._problem = f"the record store does not answer: {error}"
            return False
        if found.edition and found.edition.follows(self._edition):
            self._edition, self._problem, self._spared = found.edition, "", ""
            return True
        locked = found.value and not found.edition
        self._problem = "its secret does not open the store's" if locked else "nobody has run `draftcell apply` since"
        return False

    def attach(self, config: Config, store: Store, deny: Deny) -> None:
        """Call before the phones' port opens, and once the folder is known to be this fleet's."""
        self._config, self._later.deny, self._problem = config, deny, ""
        self._copy = StoreCopy(self._name, self._launch.data, store, self._file.own)
        self._growth = StoreGrowth(store)
        self._current_at = config.launch.outgoing.edition if config.launch.outgoing else 0
        self._compare_model(config.fleet)
        self._attached.set()

    def _compare_model(self, fleet: Fleet) -> None:
        self._outdated = self._config.model != fleet.model_of(self._name)
        if self._outdated:
            self._model_changed.set()
        else:
            self._current_at = edition_number(fleet.edition)

    def follow(self, reload: Callable[[Fleet], Awaitable[str]]) -> list[asyncio.Task[None]]:
        """Call once the start is over."""
        self._reload, self.running = reload, True
        return [asyncio.create_task(each) for each in (self._follow(), self._follow_drain(), self._growth.watch())]

    async def _follow(self) -> None:
        idle = not self._outdated  # it holds nothing yet, and has no turn to await in a change of model
        while True:
            async with self._one_at_a_time:
                self._news.clear()
                with suppress(UserError):  # it is a concern
                    self._postponed = await self._look() or ""
                await self._settle(restart=idle and bool(self._pending))
            idle = False
            with suppress(TimeoutError):
                await asyncio.wait_for(self._news.wait(), LOOK_EVERY_S * random.uniform(0.5, 1.5))

    async def _follow_drain(self) -> None:
        """In a change of model, a drain decides which model the next start loads, and when that is."""
        before = False, False
        await self._model_changed.wait()
        while True:
            await asyncio.sleep(DRAIN_EVERY_S)
            if before != (before := (self.draining(), self.draining() and self.drained())) and self._outdated:
                async with self._one_at_a_time:
                    await self._settle()

    async def _settle(self, restart: bool = False) -> None:
        """A restart would end a drain, so one that is overdue waits for that."""
        await self._keep()
        overdue = self._edition.overdue_at.get(self._name, 0) > self._current_at and not self.draining()
        if (restart or overdue) and not self._unkept:
            self._signals.restart()

    def concerns(self) -> Iterator[Concern]:
        unsealed = self._edition.id and "the record store's settings await its new secrets" * self._copy.resealing
        for text in filter(None, (self._problem, self._copy.problem, self._spared, self._unkept, unsealed)):
            yield Concern("settings", text, undone=True, unsaved=text == self._unkept)
        if (self._going or self._signals.again) and not self.draining():
            yield Concern("settings", "it is about to restart", leaving=True)
        if pending := self._pending or "model" * self._outdated:
            yield Concern("settings", f"its new {pending} waits for `draftcell restart`")
        yield from self._growth.concerns()

    async def obey(self, order: Order, body: bytes = b"") -> str:
        """Returns the edition in force or an `EditionProgress` as JSON, or what applies only later."""
        if order == "settings":
            return msgspec.json.encode(self._edition).decode()
        if order == "catch up":
            return msgspec.json.encode(await self._catch_up(msgspec.json.decode(body, type=EditionQuestion))).decode()
        if order == "stay":
            if self._signals.ending:
                raise UserError(f"{self._name} is stopping or restarting, so run this again once it is back")
            return ""
        if order == "restart":
            await check_program()
            file = await self._read_file()
            await check_start(self._config, fleet := file.fleet(self._to_run(file)))
            await check_credentials(self._config, fleet)
            await self._restart_unless_needed()
            return ""
        if order == "check":
            return await self._check(decoded(body, Edition))
        async with self._one_at_a_time:
            try:
                later = await (self._read_again() if order == "reload" else self._take_given(decoded(body, Edition)))
            except UserError as error:
                raise UserError(f"{error}; nothing was reloaded") from error
            finally:
                await self._keep()
        return later or self._postponed

    async def _restart_unless_needed(self) -> None:
        """A drain may have begun since the command looked. Each announces itself and then looks, so one gives way.

        Silence alone stops nothing, since the command has judged that, and may reach admin ports that a server cannot.
        """
        fleet, self._going = self._file.fleet(self._edition), self._going + 1
        try:
            async with AdminClient(fleet, reader=self._config.security.credentials) as admin:
                up = {} if self.draining() else await neighbours(admin, fleet, self._name)
            if (others := [name for name in up if leaving(up[name])]) and (why := needed(fleet, up).get(self._name)):
                raise UserError(f"{why}, and {others[0]} is draining")
            self._signals.restart()
        finally:
            self._going -= 1

    async def _read_file(self) -> FleetFile:
        """A large fleet takes tens of milliseconds to parse or check, so the thread that runs batches does neither."""
        return await asyncio.to_thread(FleetFile, self._file.path)

    def _to_run(self, file: FleetFile) -> Edition:
        return self._edition if self._edition.id else own_file.for_reload(file, self._edition)

    async def _check(self, edition: Edition | None) -> str:
        if edition is None:
            raise UserError("this is no edition")
        file = await self._read_file()
        fleet = await asyncio.to_thread(file.fleet, edition)
        if (me := fleet.server(self._name)) is None:
            return ""
        await check_start(self._config, fleet)
        self._config.security.read_again(fleet, me.host)
        await self._config.provider.prepare(fleet.riders)
        return needs_restart(self._config, fleet)

    async def _catch_up(self, question: EditionQuestion) -> EditionProgress:
        """Find a later edition wherever that is quickest, and put its denials in force. The rest may take longer."""
        await self._attached.wait()
        if not (question.servers or question.store or question.others or self._later):
            return EditionProgress(self._later.obeyed, bool(self._problem))
        fleet = self._file.fleet(self._edition)
        servers = [*filter(None, map(fleet.server, question.servers))][:MOST_ASKED]
        rivals = [*filter(None, map(fleet.server, self._rivals(question)))]
        servers += random.sample(rivals, min(len(rivals), MOST_ASKED))
        asked = [asyncio.create_task(self._ask(fleet, server)) for server in servers]
        if question.servers or rivals or question.store:
            asked.append(asyncio.create_task(self._ask(fleet, None)))
        for answer in asyncio.as_completed(asked):
            if self._learn(await answer):
                self._news.set()
                break
        for task in asked:
            task.cancel()
        with suppress(UserError):  # it becomes a concern, as the whole edition is tried
            await self._later.enforce()
        return EditionProgress(self._later.obeyed, bool(self._problem), self._rivals(question), self._later.retention_s)

    def _rivals(self, question: EditionQuestion) -> list[str]:
        return [name for name, edition in question.others.items() if not self._later.knows(edition)]

    async def _ask(self, fleet: Fleet, server: ServerSettings | None) -> Edition | None:
        """For the edition of that server, or of the store."""
        with suppress(StoreError, UserError):
            if server is None:
                return (await self._copy.read(self._edition)).edition
            async with AdminClient(fleet, reader=self._config.security.credentials, audience="admin") as admin:
                return await admin.get(server, "/settings", Edition, ANSWER_WITHIN_S)
        return None

    def _learn(self, edition: Edition | None) -> bool:
        if edition is not None:
            try:
                return self._later.add(edition)
            except UserError as error:
                self._problem = f"it cannot take edition {edition.id}: {error}"
        return False

    async def _read_again(self) -> str:
        file = await self._read_file()
        with suppress(UserError):  # it is a concern, and must not keep a new certificate out
            if (later := await self._look()) is not None:
                return later
        edition = await asyncio.to_thread(self._to_run, file)
        if file.shared not in ({}, self._file.shared, edition.settings):
            raise UserError(f"{file.path} was edited, but this fleet's settings now come from `draftcell apply`")
        return await self._take(file, edition)

    async def _take_given(self, edition: Edition | None) -> str:
        """While the record store is down. It gets the edition later, as if it had lost it."""
        if edition is None or not (edition == self._edition or edition.follows(self._edition)):
            raise UserError(f"this is no edit of its edition, {self._edition.id}")
        self._learn(edition)
        return await self._take_newer(edition)

    async def _look(self) -> str | None:
        """Bring the store's edition and this one into line. Returns what `_take` did, if that was needed."""
        self._learn(await self._copy.mend(self._edition))
        if newer := self._later.next:
            return await self._take_newer(newer)
        if self._later:
            await self._later.enforce()
        return None

    async def _take_newer(self, edition: Edition) -> str:
        try:
            await self._later.enforce()
            later, self._problem = await self._take(await self._read_file(), edition), ""
        except UserError as error:
            self._problem = f"it cannot take edition {edition.id}: {error}"
            raise
        return later

    async def _take(self, file: FleetFile, edition: Edition) -> str:
        fleet = await asyncio.to_thread(file.fleet, edition)
        pending, me = needs_restart(self._config, fleet), fleet.server(self._name)
        if pending == "records" or (pending and not edition.id):
            raise UserError(f"{pending}: changing this needs a restart")
        if pending and me and edition != self._edition:  # the next start will have no other
            await check_start(self._config, fleet)
        if self._later:
            fleet = self._later.denials().over(fleet)
        later = await self._reload(until_restart(self._config, fleet))
        self._file, self._edition, self._pending, self._spared = file, edition, pending, ""
        self._compare_model(fleet)
        self._later.rebase(file, edition, denials_of(fleet))
        await self._later.enforce()
        await self._keep()
        self._copy.use(file.own)
        if self._copy.resealing and self._learn(await self._copy.mend(edition)):
            self._news.set()
        moved = me and address(me) != address(self._config.server)  # so no command could reach it now
        await self._settle(restart=bool(edition.id and moved))
        return later

    async def _keep(self) -> None:
        config, outgoing = self._config, OutgoingFile(self._launch.data)
        needed = self._outdated and not (self.draining() and self.drained())  # by some reply, perhaps
        try:
            if needed and not config.server.disk_only:  # first, or a start could find only the new model
                await asyncio.to_thread(outgoing.keep, Outgoing(config.model, config.pilot, edition=self._current_at))
            if await asyncio.to_thread(kept_edition, self._launch.data) != self._edition:
                await asyncio.to_thread(write_durably, self._path, pack(self._edition))
            if not needed:
                await asyncio.to_thread(outgoing.drop)
            await self._later.keep()
            self._unkept = ""
        except OSError as error:
            self._unkept = f"cannot write {self._path}, so it would restart with older settings: {error.strerror}"
