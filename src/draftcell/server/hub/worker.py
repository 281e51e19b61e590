"""A worker's own process. It is a new start of the server for its cells, so after a restart it vouches for nothing."""

import asyncio
import contextlib
import os
import select
import socket
import sys
from collections.abc import Callable
from functools import partial
from typing import cast

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from msgspec.structs import replace

from draftcell.cell.node import Node
from draftcell.disk.folder import DataFolder, FolderPart
from draftcell.editions.denials import DenyList
from draftcell.models.base import RequestReader, Verified
from draftcell.models.load import STAND_IN, load_verifier
from draftcell.net.process import crash, tune_interpreter
from draftcell.net.security import Security
from draftcell.net.wheel import Wheel
from draftcell.ports import Receiver
from draftcell.protocol.admin import ServerStatus
from draftcell.protocol.phone import File
from draftcell.records.binding import Binding
from draftcell.records.client import CellRecords, open_store
from draftcell.server import process
from draftcell.server.admin import admin_app
from draftcell.server.config import Config
from draftcell.server.front.port import SILENT_S, FrontEnd, attach
from draftcell.server.front.process import main
from draftcell.server.front.wire import encode
from draftcell.server.hub import DAMAGED
from draftcell.server.hub.brief import Brief
from draftcell.server.hub.channel import Channel, WaitingChannel
from draftcell.server.hub.peer_links import PassedLink
from draftcell.server.hub.reader import ParentReader
from draftcell.server.keeper import Obey
from draftcell.server.reload import Reloader
from draftcell.settings import Fleet, ModelSettings
from draftcell.streams import finish_log
from draftcell.verifier.messages import Slice, WorkerDemand, WorkerTerms
from draftcell.verifier.shared import SharedVerifier

NO_FRONT = 0  # as a process id, since the parent reports on the fronts

decode = msgspec.msgpack.Decoder(Verified).decode


class FromWorker:
    """The parent, as the ports that it fills for a worker: `OwnerPort`, `ErasureFile` and `ReloadablePort`."""

    def __init__(self, channel: Channel, brief: Brief, fronts: list[FrontEnd]) -> None:
        self.files = brief.files
        self._channel = channel
        self._erasures = brief.erasures
        self._fronts = fronts

    def submit(self, given: Slice) -> None:
        self._channel.tell("submit", encode(given))

    def demand(self, demand: WorkerDemand) -> None:
        self._channel.tell("demand", demand)

    def load_erasures(self) -> bytes:
        return self._erasures

    def save_erasures(self, packed: bytes, done: Callable[[], object]) -> None:
        saving = self._channel.ask("save_erasures", packed)
        saving.add_done_callback(lambda saved: saved.exception() or done())

    async def reload(self, fleet: Fleet) -> None:
        self.files = await self._channel.ask("take_on", fleet)
        for front in self._fronts:
            front.follow(fleet)


class HubWorker:
    """Owns one node. Its public methods are those that the parent calls."""

    _node: Node
    _verifier: SharedVerifier
    _parent: FromWorker
    _reloader: Reloader

    def __init__(self, stack: contextlib.AsyncExitStack, sockets: tuple[socket.socket, ...]) -> None:
        self.channel = Channel(self)
        self._stack = stack
        self._link, self._waiting, self._life, self._desk, *rest = sockets
        self._clock = Wheel(process.CLOCK_SLOT_S)
        self._fronts = [FrontEnd(self._clock, *pair) for pair in zip(rest[::2], rest[1::2], strict=True)]
        self._peers: dict[int, Receiver] = {}
        self._obey: Obey = partial(self.channel.ask, "obey")
        self._opening: set[asyncio.Task[object]] = set()
        self.stopped = asyncio.Event()

    def start(self, brief: Brief) -> None:
        launch, fleet, clock, stack = brief.launch, brief.fleet, self._clock, self._stack
        clock.offset_s = brief.offset_s
        with brief.accepted.named_by(fleet) as held:
            self._config = config = Config(launch, replace(brief.first, riders=None), Security(held))
            store = open_store(held.records, config.number)
        config.fleet, riders = fleet, config.security.credentials.riders
        riders.use(*brief.rider_keys)
        riders.on_use = partial(self.channel.tell, "has_keys")
        self._parent = parent = FromWorker(self.channel, brief, self._fronts)
        self._verifier = SharedVerifier(parent, self._reader(config.model), brief.facts, brief.terms, clock)
        binding = Binding(store, fleet, launch.data)
        binding.resume(brief.lineage, brief.expected)
        stack.push_async_callback((records := CellRecords(store, binding)).close)
        part = FolderPart(lambda cell: brief.workers.of(cell) == brief.number, self._life.fileno())
        stack.callback((disk := DataFolder(launch.data, fleet.retention_s, partial(_end, DAMAGED), part)).close)
        holdings = process.NodeParts(self._verifier, store, binding, records, disk, parent)
        self._node = process.start_node(config, clock, holdings, self._obey, stack, None, (brief.workers, brief.number))
        self._reloader = process.follow_files(config, self._node, store, parent, stack)
        self._node.succeed(brief.standing)
        self.report()

    async def open(self) -> None:
        """Take phones, and the operator's calls that the parent passes on."""
        node = self._node
        await process.until_placed(node)
        attach(self._fronts, node.accept_phone, node.resources.loop, self._clock)
        for front in self._fronts:
            await front.connect(node.resources.fleet)
            self._stack.callback(front.detach)
        self._clock.run_timer = partial(self._run_timer, self._clock.run_timer)
        app = admin_app(node, self._config.security.credentials, self._obey, NO_FRONT)
        app.middlewares.append(self._reporting)
        await (runner := web.AppRunner(app, access_log=None, shutdown_timeout=0.5)).setup()
        self._stack.push_async_callback(runner.cleanup)
        asyncio.get_running_loop().add_reader(self._desk, self._take_call, cast("web.Server", runner.server))
        tune_interpreter()

    def published(self, files: dict[str, File]) -> None:
        self._parent.files = files
        self._reloader.open_directory()

    def drain(self, stopping: bool = False) -> None:
        self._node.drain(stopping)
        self.report()

    def undrain(self) -> None:
        self._node.undrain()
        self.report()

    def report(self) -> None:
        node, draining = self._node, self._node.resources.draining
        self.channel.tell("stands", node.standing, draining and node.drained(), draining and node.running_out())

    def stop(self) -> None:
        self.stopped.set()

    async def reload(self, fleet: Fleet) -> str:
        later = await self._reloader.reload(fleet)
        self.report()
        return later

    async def deny(self, denials: DenyList) -> None:
        await self._reloader.deny(denials)

    def status(self) -> ServerStatus:
        return self._node.status()

    def verified(self, data: bytes) -> None:
        self._clock.run_timer(partial(self._verifier.verified, decode(data)))

    def invite(self, at: float) -> None:
        self._verifier.invite(at)

    def adopt(self, terms: WorkerTerms) -> None:
        self._verifier.adopt(terms)

    def crowded(self, part: float) -> None:
        self._node.crowded = part

    def erased(self, packed: bytes) -> None:
        self._node.erasures.add(packed)

    def peer_opened(self, number: int, address: str) -> None:
        self._peers[number] = self._node.accept_peer(PassedLink(self.channel, self._peers, number, address))

    def peer_said(self, number: int, data: bytes) -> None:
        if (receiver := self._peers.get(number)) is not None:
            receiver.received(data)

    def peer_closed(self, number: int, reason: str) -> None:
        if (receiver := self._peers.pop(number, None)) is not None:
            receiver.closed(reason)

    def _take_call(self, server: web.Server) -> None:
        for file in socket.recv_fds(self._desk, 1, 1)[1]:
            os.set_inheritable(file, False)
            opening = asyncio.get_running_loop().connect_accepted_socket(server, socket.socket(fileno=file))
            self._opening.add(task := asyncio.create_task(opening))
            task.add_done_callback(self._opening.discard)

    @web.middleware
    async def _reporting(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            return await handler(request)
        finally:
            self.report()

    def _reader(self, model: ModelSettings) -> RequestReader:
        if model.name == STAND_IN:  # which has nothing to load
            return load_verifier(model, self._clock)
        return ParentReader(self.channel, WaitingChannel(self._waiting))

    def _run_timer(self, run: Callable[[Callable[[], object]], object], callback: Callable[[], object]) -> None:
        """Stand still while the parent is silent, so that to the others a paused server is paused as a whole."""
        if (asked_at := self._verifier.asked_at) is not None and self._clock.time() > asked_at + SILENT_S:
            waiting = select.poll()
            waiting.register(self._link, select.POLLIN)
            waiting.poll()
        run(callback)


def _end(status: int = 0) -> None:
    """The parent starts another."""
    finish_log()
    os._exit(status)


async def run(*sockets: socket.socket) -> None:
    asyncio.get_running_loop().set_exception_handler(crash)
    async with contextlib.AsyncExitStack() as stack:
        worker = HubWorker(stack, sockets)
        await worker.channel.open(sockets[0].dup())
        orphaned = asyncio.create_task(worker.channel.closed.wait())
        orphaned.add_done_callback(lambda _: _end())
        await worker.stopped.wait()
    _end()


if __name__ == "__main__":
    main(run, sys.argv[2:])  # after its number, which is there for whoever lists the processes
