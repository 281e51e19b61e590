"""The server process: real sockets, disk and signals around a node."""

import asyncio
import contextlib
import secrets
import signal
from functools import partial
from typing import NamedTuple

from draftcell.cell.node import Node
from draftcell.cell.standing import ServerStanding
from draftcell.disk.erasure_file import ErasureLog
from draftcell.disk.folder import DataFolder
from draftcell.disk.in_memory import folder_to_open
from draftcell.editions.denials import DenyList
from draftcell.engine.batch_event import batch_event
from draftcell.engine.runner import OnBatch
from draftcell.errors import UserError
from draftcell.history import History
from draftcell.models.absent import NoVerifier
from draftcell.models.base import Job, Verified, Verifier
from draftcell.models.load import files_for_phones
from draftcell.net.clock import RealClock
from draftcell.net.process import tune_interpreter
from draftcell.net.websocket import WebSocketNetwork, listen
from draftcell.net.wheel import Wheel
from draftcell.ports import Acceptor, Dialled, ErasureFile, Network, Receiver
from draftcell.protocol.workers import ONE, Workers
from draftcell.records.binding import Binding
from draftcell.records.client import CellRecords, open_store
from draftcell.records.identity import CheckedStore
from draftcell.records.lineage import Lineage
from draftcell.records.store import Store
from draftcell.replication.context import logger
from draftcell.server.admin import admin_app, admin_port
from draftcell.server.adoption import Adoption
from draftcell.server.candidates_file import former_candidates, mend_candidates
from draftcell.server.config import Config
from draftcell.server.corpus import CorpusLoader
from draftcell.server.crowding import follow_crowding
from draftcell.server.dates import DateCheck
from draftcell.server.front.port import PhonePort, attach
from draftcell.server.host import HostChecks
from draftcell.server.keeper import Keeper, Obey
from draftcell.server.keeping_up import KeepingUp
from draftcell.server.moderator import HttpModerator
from draftcell.server.peer_access import PeerAccess
from draftcell.server.reload import ReloadablePort, Reloader
from draftcell.server.signals import Signals
from draftcell.server.stopping import Draining, Stopping, ask_for_time
from draftcell.server.trial import TrialRecord
from draftcell.settings import Fleet

CLOCK_SLOT_S = 0.00005
DIAL_WITHIN_S = 2.0
PLACED_WITHIN_S = 3.0


class NodeParts(NamedTuple):
    """What a node runs on. A server of one process owns them, and a worker has shares of its parent's."""

    verifier: Verifier
    store: Store
    binding: Binding
    records: CellRecords
    disk: DataFolder
    erasures: ErasureFile


class Detour:
    """A network that reaches some URLs at other addresses."""

    def __init__(self, network: Network, urls: dict[str, str]) -> None:
        self._network = network
        self._urls = urls

    def dial(self, url: str, receiver: Receiver) -> Dialled:
        return self._network.dial(self._urls.get(url, url), receiver)


async def run_alone(config: Config, keeper: Keeper, signals: Signals) -> None:
    """A server with no workers."""
    launch, fleet = config.launch, config.fleet
    async with contextlib.AsyncExitStack() as stack:
        clock = Wheel(CLOCK_SLOT_S)
        phones = PhonePort(clock, config.phone_options)
        stack.push_async_callback(phones.close)
        trial = TrialRecord(launch.data)
        held = await _take_holdings(config, trial, clock, stack, signals)
        node = start_node(config, clock, held, keeper.obey, stack, batch_recorder(config, held.verifier))
        node.succeed(signals.standing())
        signals.standing = lambda: node.standing
        disk_only = config.server.disk_only
        # Before it has a cell to stall.
        texts = {} if disk_only else files_for_phones(config.model.name, held.verifier.text)
        reloader = follow_files(config, node, held.store, phones, stack)

        async def deny(denials: DenyList) -> None:
            try:
                await reloader.deny(denials)
            finally:
                await phones.allow_origins(node.resources.fleet)

        keeper.attach(config, CheckedStore(held.store, held.binding.expected), deny)
        checks = node.host_concerns
        node.host_concerns = lambda: (*checks(), *keeper.concerns())
        app = admin_app(node, config.security.credentials, keeper.obey, phones.pid)
        signals.catch(signal.SIGTERM)  # since it may lead a cell from here on
        await listen_for_peers(config, node.accept_peer, stack)
        await until_placed(node)
        stack.push_async_callback(phones.close)  # again, since an open port must close before the folder does
        if not disk_only:
            attach([phones], node.accept_phone, node.resources.loop, clock)
            await phones.listen(node.resources.fleet)
            await phones.publish(node.resources.fleet, texts)
            reloader.open_directory()
        crowding = follow_crowding([phones.pid], list, partial(setattr, node, "crowded"))
        stack.callback(asyncio.create_task(crowding).cancel)
        keeper.draining, keeper.drained = lambda: node.resources.draining, node.drained
        for task in keeper.follow(reloader.reload):
            stack.callback(task.cancel)
        # Last, since whoever is told that it serves must find the phones' port open.
        await stack.enter_async_context(admin_port(app, config.host, config.server.admin_port, config.security))
        job = "running as a site disk" if disk_only else f"listening for phones at {fleet.phone_url(config.server)}"
        logger.info("%s: %s", launch.name, job)
        tune_interpreter()
        signals.catch(signal.SIGINT)
        await until_stopped(launch.name, node, keeper.obey, signals)


async def listen_for_peers(config: Config, accept: Acceptor, stack: contextlib.AsyncExitStack) -> None:
    security, access = config.security, PeerAccess(config.launch.name, config.security.credentials)
    port = await listen(config.host, config.server.peer_port, accept, tls=security.server_tls, authorized=access.allows)
    stack.callback(security.add(port).close)


def follow_files(
    config: Config, node: Node, store: Store, phones: ReloadablePort, stack: contextlib.AsyncExitStack
) -> Reloader:
    launch, provider = config.launch, config.provider
    corpus, checks = CorpusLoader(launch.name, node.resources), node.host_concerns
    node.host_concerns = lambda: (*checks(), *corpus.concerns(), *provider.concerns())
    stack.callback(asyncio.create_task(provider.follow()).cancel)
    stack.callback(asyncio.create_task(corpus.start()).cancel)
    return Reloader(config, node, store, phones, corpus)


async def _take_holdings(
    config: Config, trial: TrialRecord, clock: RealClock, stack: contextlib.AsyncExitStack, signals: Signals
) -> NodeParts:
    launch, fleet = config.launch, config.fleet
    verifier = NoVerifier() if config.server.disk_only else await trial.load_verifier(config.model, clock, launch.name)
    store = open_store(fleet.records, config.number)
    data = stack.enter_context(folder_to_open(launch.data, signals.restart))
    binding = Binding(store, fleet, data, launch.name)
    records = CellRecords(store, binding)
    stack.push_async_callback(records.close)
    await binding.start(Adoption(data, fleet.retention_s, config.model, verifier))
    disk = DataFolder(data, fleet.retention_s, signals.start_again)
    stack.callback(disk.close)
    trial.save()
    erasures = ErasureLog(data)
    stack.callback(asyncio.create_task(erasures.run()).cancel)
    return NodeParts(verifier, store, binding, records, disk, erasures)


def new_start() -> int:
    return secrets.randbits(48) + 1


def start_node(
    config: Config,
    clock: RealClock,
    held: NodeParts,
    obey: Obey,
    stack: contextlib.AsyncExitStack,
    on_batch: OnBatch | None,
    worker: tuple[Workers, int] = (ONE, 0),
) -> Node:
    launch, fleet, security = config.launch, config.fleet, config.security
    verifier, store, binding, records, disk, erasures = held
    headers = partial(security.credentials.headers, "peer", launch.name)
    urls = {server.name: fleet.peer_url(server) for server in fleet.servers}
    detours = {urls.get(key) or fleet.url(key): fleet.url(address) for key, address in launch.via.items()}
    security.networks.append(WebSocketNetwork(security.client_tls, headers, within_s=DIAL_WITHIN_S))
    network = Detour(security.networks[-1], detours)
    ports = clock, network, disk, erasures, records, verifier, security.credentials
    former = former_candidates(launch.data)
    node = Node(launch.name, new_start(), fleet, *ports, on_batch, former, worker, config.model)
    node.succeed(ServerStanding(piloted=config.pilot))
    stack.callback(node.stop)
    stack.callback(clock.stop)
    if disk.full:
        for copy in node.copies.values():
            copy.stall()

    def keep_small_files() -> None:
        binding.keep_stamp()
        mend_candidates(launch.data, former)

    disk.keep_stamp = keep_small_files
    disk.knows_erasures = lambda: bool(node.erasures)
    disk.in_memory = lambda cell: node.copies[cell].remnant()
    stack.callback((keeping_up := KeepingUp(node, obey)).start().cancel)
    dates = DateCheck(node, security.credentials, keeping_up.dated)
    stack.callback(asyncio.create_task(dates.run()).cancel)
    checks = HostChecks(security, store, config.server.host, disk)
    moderator = node.resources.moderator = HttpModerator(launch.name, lambda: node.resources.fleet)
    stack.push_async_callback(moderator.close)
    node.host_concerns = lambda: (*checks(), *dates.concerns(), *moderator.concerns())

    def bound(lineage: Lineage) -> None:
        node.belong_to(lineage.fleet, lineage.generation, store.site)
        if binding.expected.cluster:
            keeping_up.store_answers()

    binding.follow(bound)
    return node


async def until_placed(node: Node) -> None:
    """After a power cut a weak phone has time for one handshake, so let the primary be the first to take phones."""
    restarted = [cell for cell in node.cells.values() if cell.context.copy.record is not None]
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(PLACED_WITHIN_S):
            while "catching up" in (roles := {cell.status().role for cell in restarted}) and "primary" not in roles:
                await asyncio.sleep(0.005)


def batch_recorder(config: Config, verifier: Verifier) -> OnBatch | None:
    if config.launch.history is None:
        return None
    return partial(_record_batch, History(config.launch.history), config.number, verifier, config.fleet)


def _record_batch(
    history: History, server: int, verifier: Verifier, fleet: Fleet, jobs: list[Job], verified: Verified
) -> None:
    """A history with a gap would mislead the checker, so it ends at the first write that fails."""
    if history.closed or (event := batch_event(verifier, fleet.prefixes, jobs, verified)) is None:
        return
    try:
        history.add(verified.start, "batch", server=server, end=verified.end, **event)
        history.flush()
    except OSError as error:
        logger.error("%s: cannot write its history, which ends here: %s", fleet.servers[server].name, error.strerror)
        with contextlib.suppress(OSError):
            history.close()


async def reload_and_log(name: str, obey: Obey) -> None:
    try:
        await obey("reload", b"")
    except UserError as error:
        logger.error("%s: %s", name, error)


async def until_stopped(name: str, node: Draining, orders: Obey, signals: Signals) -> None:
    """SIGHUP reloads the fleet file. SIGTERM drains and then stops. SIGINT, or a second SIGTERM, stops at once."""
    loop, stop, signalled = asyncio.get_running_loop(), asyncio.Event(), asyncio.Event()
    stopping: Stopping | None = None
    watches: list[asyncio.Task[None]] = []

    def drain() -> None:
        nonlocal stopping
        if stopping is not None:
            stop.set()
        stopping = Stopping(node, loop.time())
        node.drain()

    async def obey() -> None:
        while number := await signals.get():
            if number == signal.SIGHUP:
                watches.append(loop.create_task(reload_and_log(name, orders)))
            else:
                drain() if number == signal.SIGTERM else stop.set()
                signalled.set()

    watches.append(loop.create_task(obey()))
    while not stop.is_set():
        if stopping is not None:
            if node.drained() or stopping.overdue(loop.time()):
                break
            ask_for_time()
            await asyncio.sleep(0.05)
        else:
            await signalled.wait()
    for watch in watches:
        watch.cancel()
    logger.info("%s: stopped", name)
