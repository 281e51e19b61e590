"""The parent's own process: it starts what its workers share, keeps them running, and stops with them."""

import asyncio
import contextlib
import dataclasses
import os
import signal
import socket
from functools import partial
from math import inf

from msgspec.structs import replace

from draftcell.cell.standing import ServerStanding
from draftcell.disk.erasure_file import ErasureLog
from draftcell.disk.folder import share_folder
from draftcell.disk.in_memory import folder_to_open
from draftcell.editions.denials import DenyList
from draftcell.errors import UserError
from draftcell.models.base import Verifier
from draftcell.models.load import files_for_phones
from draftcell.net.gate import listening_socket
from draftcell.net.process import tune_interpreter
from draftcell.net.rider_keys import KeysInUse
from draftcell.net.security import Security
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
from draftcell.server.front.wire import FrontOptions
from draftcell.server.hub.accepted import AcceptedFiles
from draftcell.server.hub.admin import parent_app
from draftcell.server.hub.brief import Brief
from draftcell.server.hub.crew import STARTING, WATCH_EVERY_S, Crew
from draftcell.server.hub.erasures import SharedErasures
from draftcell.server.hub.life import WorkerLife
from draftcell.server.hub.peer_links import HeldLinks, IncomingPeer
from draftcell.server.hub.plan import count_fronts
from draftcell.server.keeper import Keeper
from draftcell.server.signals import Signals
from draftcell.server.trial import TrialRecord
from draftcell.settings import Fleet
from draftcell.verifier.messages import WorkerDemand
from draftcell.verifier.owner import VerifierOwner
from draftcell.verifier.shared import Facts


class Parent:
    """Owns the fronts, the verifier, and the settings and credentials in force, which each new worker is given."""

    verifier: Verifier
    owner: VerifierOwner
    erasures: SharedErasures

    def __init__(self, config: Config, workers: Workers, keeper: Keeper, stack: contextlib.AsyncExitStack) -> None:
        self.workers, self.keeper = workers, keeper
        self.published = False  # its files, for phones
        self.start_id = process.new_start()
        self._config, self._fleet, self._name = config, config.fleet, config.launch.name
        self._stack = stack
        self._clock = Wheel(process.CLOCK_SLOT_S)
        self._accepted = AcceptedFiles.read(self._fleet)
        self._offered: AcceptedFiles | None = None  # to a reload, until it has taken them on
        with self._accepted.named_by(self._fleet) as held:
            config.security.become(Security(held))
        self._desks: list[socket.socket] = []
        self.fronts: list[PhonePort] = []
        # First, so that they load beside the model.
        self.crew = Crew(
            self._name, workers.count, partial(WorkerLife, self, fronts=count_fronts(workers)), self._desks
        )
        stack.callback(self.crew.kill)
        for _ in range(count_fronts(workers)):
            ours, theirs = socket.socketpair()
            with theirs:
                self.fronts.append(PhonePort(self._clock, self._options, SHARED, theirs))
            self._desks.append(stack.enter_context(ours))
            stack.push_async_callback(self.fronts[-1].close)

    async def start(self, signals: Signals) -> None:
        config, stack = self._config, self._stack
        self._data = stack.enter_context(folder_to_open(config.launch.data, signals.restart))
        texts = await self._load()
        signals.catch(signal.SIGTERM)  # since it may lead a cell from here on
        await process.listen_for_peers(config, partial(IncomingPeer, self._peers_of), stack)
        await self.crew.start()
        self.keeper.attach(config, self._store, self.deny)
        listening_socket(config.host, config.server.port).close()  # fronts would share a port that is taken
        await asyncio.gather(*(front.listen(self._fleet) for front in self.fronts))
        await asyncio.gather(*(front.publish(self._fleet, texts) for front in self.fronts))
        self.published = True
        self.crew.tell("published", self.fronts[0].files)
        self.keeper.draining, self.keeper.drained = self.crew.draining, self.crew.drained
        for task in self.keeper.follow(self.reload):
            stack.callback(task.cancel)
        port_of_admin = admin_port(parent_app(self), config.host, config.server.admin_port, config.security)
        await stack.enter_async_context(port_of_admin)
        url = self._fleet.phone_url(config.server)
        logger.info("%s: listening for phones at %s, with %d workers", self._name, url, self.workers.count)
        tune_interpreter()

    async def until_stopped(self, signals: Signals) -> None:
        """Signals mean what they do to any server. A worker with nothing left stays, since a rider may move to it."""
        crew = self.crew
        signals.catch(signal.SIGINT)
        fronts, tell = [front.pid for front in self.fronts], partial(crew.tell, "crowded")
        crowding = follow_crowding(fronts, lambda: [life.process.pid for life in crew.lives], tell)
        for chore in (self._watch(), crowding):
            self._stack.callback(asyncio.create_task(chore).cancel)
        tasks = [asyncio.create_task(crew.keep(life.number)) for life in crew.lives]
        tasks.append(asyncio.create_task(process.until_stopped(self._name, crew, self.keeper.obey, signals)))
        try:
            await next(asyncio.as_completed(tasks))
        finally:
            for task in tasks:
                task.cancel()
        await crew.stop()

    def brief(self, number: int, standing: ServerStanding) -> Brief:
        return Brief(
            dataclasses.replace(self._config.launch, data=self._data),
            self._fleet,
            self._config.fleet,
            self._accepted,
            self._rider_keys(),
            self.workers,
            number,
            self._clock.offset_s,
            Facts.of(self.verifier),
            self.owner.terms(number, WorkerDemand()),
            self._binding.lineage,
            self._binding.expected,
            self.erasures.known,
            self.fronts[0].files,
            standing._replace(draining=standing.draining or self.crew.ending),
        )

    async def reload(self, fleet: Fleet) -> str:
        """One worker's last check is to have the parent take the file on. So a bad file changes nothing."""
        await self.crew.muster()
        self._offered, later = AcceptedFiles.read(fleet), dict[WorkerLife, str]()

        def others() -> list[WorkerLife]:
            return [life for life in self.crew.ready() if life not in later]

        async def reload_in(life: WorkerLife) -> None:
            later[life] = await life.ask_unless_ended("reload", fleet) or ""

        while self._offered is not None:
            if not others():
                raise UserError(STARTING)
            await reload_in(min(others(), key=lambda life: life.silent_s))
        for error in filter(None, await asyncio.gather(*map(reload_in, others()), return_exceptions=True)):
            raise UserError(f"only some of its workers have reloaded, so reload again. In another: {error}")
        return "; ".join(filter(None, later.values()))

    async def take_on(self, fleet: Fleet) -> dict[str, File]:
        if (files := AcceptedFiles.read(fleet)) != (self._offered or self._accepted):
            raise UserError("a secret or certificate changed during the reload")
        if self._offered is not None:
            security = self._config.security
            with files.named_by(fleet) as held:
                newer = security.read_again(held, (fleet.server(self._name) or self._config.server).host)
                await self._store.reload(held.records)
            for front in self.fronts:
                await front.reload(fleet)
            security.become(newer)
            self._accepted, self._offered = files, None
            self._put_in_force(fleet)
        return self.fronts[0].files

    async def deny(self, denials: DenyList) -> None:
        """Put these over the settings in force. Every process has done all that it can before any error is raised."""
        if (fleet := denials.over(self._fleet)) != self._fleet:
            self._put_in_force(fleet)
        self._config.security.credentials.revoke(denials.revoked)
        steps = [life.ask_unless_ended("deny", denials) for life in self.crew.ready()]
        steps += [front.allow_origins(fleet) for front in self.fronts]
        for error in filter(None, await asyncio.gather(*steps, return_exceptions=True)):
            raise error

    def take_keys(self, keys: KeysInUse) -> None:
        """A worker has them. The provider may be down when the next one starts."""
        if keys.settings == self._fleet.riders and not -inf < keys.asked_at < self._rider_keys().asked_at:
            self._config.security.credentials.riders.use(*keys)

    def _rider_keys(self) -> KeysInUse:
        keys = self._config.security.credentials.riders.in_use
        return keys if keys.settings == self._fleet.riders else KeysInUse(self._fleet.riders, {}, -inf)

    def _put_in_force(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self.crew.brief_again()

    async def _load(self) -> dict[str, bytes]:
        """Returns the model's files for phones."""
        fleet, data, model = self._fleet, self._data, self._config.model
        trial = TrialRecord(self._config.launch.data)
        self.verifier = verifier = await trial.load_verifier(model, self._clock, self._name)
        with self._accepted.named_by(fleet) as held:
            self._store = await self._stack.enter_async_context(opened(held.records))
        self._binding = Binding(self._store, fleet, data, self._name)
        await self._binding.start(Adoption(data, fleet.retention_s, model, verifier))
        trial.save()
        self._stack.callback(os.close, share_folder(data, fleet.retention_s))
        self.erasures = SharedErasures(file := ErasureLog(data), partial(self.crew.tell, "erased"))
        self._stack.callback(asyncio.create_task(file.run()).cancel)
        self.owner = VerifierOwner(
            verifier, self._clock, self.workers.count, process.batch_recorder(self._config, verifier)
        )
        return files_for_phones(model.name, verifier.text)

    async def _watch(self) -> None:
        while True:
            await asyncio.sleep(WATCH_EVERY_S)
            for front in self.fronts:
                front.read()  # which stands still while a front is silent, as the workers do
            self.crew.watch()
            self.verifier.read_ahead(each for life in self.crew.lives for each in life.coming.items())

    def _peers_of(self, number: int) -> HeldLinks | None:
        """A caller that knew an earlier start may ask for a worker that this one lacks. The first puts it right."""
        life = self.crew.lives[number if number < self.workers.count else 0]
        return life.peers if life.started else None

    def _options(self, fleet: Fleet) -> FrontOptions:
        mbit_s = fleet.download_mbit_s / len(self.fronts)
        return replace(self._config.phone_options(fleet), download_mbit_s=mbit_s, workers=self.workers)


async def run_parent(config: Config, workers: Workers, keeper: Keeper, signals: Signals) -> None:
    async with contextlib.AsyncExitStack() as stack:
        parent = Parent(config, workers, keeper, stack)
        await parent.start(signals)
        await parent.until_stopped(signals)
