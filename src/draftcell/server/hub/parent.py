"""The parent's own process: it starts what its workers share, keeps them running, and stops with them."""

import asyncio
import contextlib
import os
import signal
import socket
from functools import partial

from msgspec.structs import replace

from draftcell.disk.erasure_file import ErasureLog
from draftcell.disk.folder import share_folder
from draftcell.errors import UserError
from draftcell.models.base import Verifier
from draftcell.models.load import files_for_phones
from draftcell.net.gate import listening_socket
from draftcell.net.wheel import Wheel
from draftcell.protocol.phone import File
from draftcell.protocol.workers import Workers
from draftcell.records.binding import Binding
from draftcell.records.client import opened
from draftcell.replication.context import logger
from draftcell.server import process
from draftcell.server.admin import admin_port
from draftcell.server.adoption import Adoption
from draftcell.server.config import Config
from draftcell.server.crowding import follow_crowding
from draftcell.server.front import SHARED
from draftcell.server.front.port import PhonePort
from draftcell.server.front.wire import Options
from draftcell.server.hub.admin import parent_app
from draftcell.server.hub.brief import Brief
from draftcell.server.hub.erasures import SharedErasures
from draftcell.server.hub.life import Life
from draftcell.server.hub.peer_links import Caller, HeldLinks
from draftcell.server.hub.plan import count_fronts
from draftcell.server.keeper import Keeper
from draftcell.server.signals import Signals
from draftcell.server.stopping import ask_for_time
from draftcell.server.trial import TrialRecord
from draftcell.settings import Fleet
from draftcell.verifier.messages import Demand
from draftcell.verifier.owner import Owner
from draftcell.verifier.shared import Facts

WATCH_EVERY_S = 0.1
HUNG_S = 5.0  # its standbys have taken its cells long before
START_WITHIN_S = 120.0
MOST_FAILED_STARTS = 3  # in a row, after which the whole server ends, as one without workers would have
WHOLE_WITHIN_S = 3.0


class Parent:
    """Owns the workers, the fronts and the verifier."""

    verifier: Verifier
    owner: Owner
    erasures: SharedErasures

    def __init__(self, config: Config, workers: Workers, keeper: Keeper, stack: contextlib.AsyncExitStack) -> None:
        self.workers, self.keeper = workers, keeper
        self.draining = self.ending = False
        self.start_id = process.new_start()
        self.replaced = 0  # workers
        self._config, self._fleet, self._name = config, config.fleet, config.launch.name
        self._stack = stack
        self._clock = Wheel(process.CLOCK_SLOT_S)
        self._changing = asyncio.Lock()  # the fleet in force
        self._taken_on = False  # in this reload
        self._desks: list[socket.socket] = []
        self.fronts: list[PhonePort] = []
        # First, so that they load beside the model.
        self.lives = [Life(self, number, count_fronts(workers)) for number in range(workers.count)]
        stack.callback(self._kill)
        for _ in range(count_fronts(workers)):
            ours, theirs = socket.socketpair()
            with theirs:
                self.fronts.append(PhonePort(self._clock, self._options, SHARED, theirs))
            self._desks.append(stack.enter_context(ours))
            stack.push_async_callback(self.fronts[-1].close)

    async def start(self, signals: Signals) -> None:
        config, stack = self._config, self._stack
        texts = await self._load()
        signals.catch(signal.SIGTERM)  # since it may lead a cell from here on
        await process.listen_for_peers(config, partial(Caller, self._peers_of), stack)
        await asyncio.gather(*(life.start() for life in self.lives))
        await asyncio.gather(*(life.open(self._desks) for life in self.lives))
        listening_socket(config.host, config.server.port).close()  # fronts would share a port that is taken
        await asyncio.gather(*(front.listen(self._fleet) for front in self.fronts))
        await asyncio.gather(*(front.publish(self._fleet, texts) for front in self.fronts))
        self._tell_all("published", self.fronts[0].files)
        stack.callback(self.keeper.follow(config, self._store, self.reload).cancel)
        port_of_admin = admin_port(parent_app(self), config.host, config.server.admin_port, config.security)
        await stack.enter_async_context(port_of_admin)
        url = self._fleet.phone_url(config.server)
        logger.info("%s: listening for phones at %s, with %d workers", self._name, url, len(self.lives))
        process.tune_interpreter()

    async def until_stopped(self, signals: Signals) -> None:
        """Signals mean what they do to any server. Each worker drains its own cells, and ends when they have gone."""
        signals.catch(signal.SIGINT)
        fronts, tell = [front.pid for front in self.fronts], partial(self._tell_all, "crowded")
        crowding = follow_crowding(fronts, lambda: [life.process.pid for life in self.lives], tell)
        for chore in (self._watch(), self._obey(signals), crowding):
            self._stack.callback(asyncio.create_task(chore).cancel)
        keepers = [asyncio.create_task(self._keep(number)) for number in range(len(self.lives))]
        for keeper in keepers:
            self._stack.callback(keeper.cancel)
        await asyncio.gather(*keepers)
        logger.info("%s: stopped", self._name)

    def brief(self, number: int) -> Brief:
        return Brief(
            self._config.launch,
            self._fleet,
            self._config.model,
            self.workers,
            number,
            self._clock.offset_s,
            Facts.of(self.verifier),
            self.owner.terms(number, Demand()),
            self._binding.lineage,
            self._binding.expected,
            self.erasures.known,
            self.fronts[0].files,
            self.draining,
        )

    async def whole(self) -> list[Life]:
        """Every worker, for a change that must reach them all."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(WHOLE_WITHIN_S):
                while not all(life.admin_port for life in self.lives):
                    await asyncio.sleep(WATCH_EVERY_S)
                return list(self.lives)
        raise UserError("it is stopping" if self.ending else "one of its workers is starting, so try again")

    async def reload(self, fleet: Fleet) -> str:
        """The first worker's last check is to have the parent take the file on. So a bad file changes nothing."""
        first, *others = await self.whole()
        async with self._changing:
            self._taken_on = False
            later = [await first.channel.ask("reload", fleet)]
            asked = (life.channel.ask("reload", fleet) for life in others)
            later += await asyncio.gather(*asked, return_exceptions=True)
        for error in (each for each in later if not isinstance(each, str)):
            raise UserError(f"only some of its workers have reloaded, so reload again. In another: {error}")
        return "; ".join(filter(None, later))

    async def take_on(self, fleet: Fleet) -> dict[str, File]:
        if not self._taken_on:
            security = self._config.security
            newer = security.read_again(fleet, (fleet.server(self._name) or self._config.server).host)
            await self._store.reload(fleet.records)
            for front in self.fronts:
                await front.reload(fleet)
            security.become(newer)
            self._fleet, self._taken_on = fleet, True
        return self.fronts[0].files

    async def _load(self) -> dict[str, bytes]:
        """Returns the model's files for phones."""
        fleet, data, model = self._fleet, self._config.launch.data, self._config.model
        self.verifier = verifier = await (trial := TrialRecord(data)).load_verifier(model, self._clock, self._name)
        self._store = await self._stack.enter_async_context(opened(fleet.records))
        self._binding = Binding(self._store, fleet, data, self._name)
        await self._binding.start(Adoption(data, fleet.retention_s, model, verifier))
        trial.save()
        self._stack.callback(os.close, share_folder(data, fleet.retention_s))
        self.erasures = SharedErasures(file := ErasureLog(data), partial(self._tell_all, "erased"))
        self._stack.callback(asyncio.create_task(file.run()).cancel)
        self.owner = Owner(verifier, self._clock, len(self.lives), process.batch_recorder(self._config, verifier))
        return files_for_phones(model.name, verifier.text)

    async def _keep(self, number: int) -> None:
        failures = 0
        while True:
            life = self.lives[number]
            if not failures:
                await life.channel.closed.wait()
            await life.bury()
            if self.ending:
                return
            logger.warning("%s: worker %d has ended, so another is starting", self._name, number)
            self.replaced += 1
            try:
                await self._replace(number)
                failures = 0
            except UserError as error:
                logger.error("%s: worker %d did not start: %s", self._name, number, error)
                if (failures := failures + 1) == MOST_FAILED_STARTS:
                    raise

    async def _replace(self, number: int) -> None:
        life = self.lives[number] = Life(self, number, len(self.fronts))
        async with self._changing:
            pass  # a reload under way ends first, and no other begins until every worker is ready
        await life.start()
        await life.open(self._desks)
        life.channel.tell("published", self.fronts[0].files)
        if self.ending:
            life.channel.tell("signalled", signal.SIGTERM)

    async def _watch(self) -> None:
        """Rounds are counted, and not time, so that a pause of the whole server ends no worker."""
        while True:
            await asyncio.sleep(WATCH_EVERY_S)
            for front in self.fronts:
                front.read()  # which stands still while a front is silent, as the workers do
            for life in self.lives:
                life.silent_s += WATCH_EVERY_S
                if life.silent_s > (HUNG_S if life.admin_port else START_WITHIN_S) and life.process.poll() is None:
                    logger.error("%s: worker %d has hung, so it is killed", self._name, life.number)
                    life.process.kill()
                    life.silent_s = 0.0
            if self.ending:
                ask_for_time()

    async def _obey(self, signals: Signals) -> None:
        async with asyncio.TaskGroup() as reloads:
            while number := await signals.get():
                if number == signal.SIGHUP:
                    reloads.create_task(process.reload_and_log(self._name, self.keeper.obey))
                    continue
                self.ending = self.draining = True
                for life in filter(lambda life: life.admin_port, self.lives):
                    life.channel.tell("signalled", number)

    def _tell_all(self, name: str, *arguments: object) -> None:
        for life in self.lives:
            if life.started:
                life.channel.tell(name, *arguments)

    def _peers_of(self, number: int) -> HeldLinks | None:
        """A caller that knew an earlier start may ask for a worker that this one lacks. The first puts it right."""
        life = self.lives[number if number < len(self.lives) else 0]
        return life.peers if life.started else None

    def _options(self, fleet: Fleet) -> Options:
        mbit_s = fleet.download_mbit_s / len(self.fronts)
        return replace(self._config.phone_options(fleet), download_mbit_s=mbit_s, workers=self.workers)

    def _kill(self) -> None:
        for life in self.lives:
            life.process.kill()
            life.process.wait()


async def run_parent(config: Config, workers: Workers, keeper: Keeper, signals: Signals) -> None:
    async with contextlib.AsyncExitStack() as stack:
        parent = Parent(config, workers, keeper, stack)
        await parent.start(signals)
        await parent.until_stopped(signals)
