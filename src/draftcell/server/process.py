"""The server process: real sockets, disk and signals around a node."""

import asyncio
import contextlib
import gc
import os
import secrets
import signal
import sys
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from draftcell.cell.node import Node
from draftcell.disk.erasure_file import ErasureLog
from draftcell.disk.folder import DataFolder
from draftcell.engine.batch_event import batch_event
from draftcell.errors import UserError
from draftcell.history import History
from draftcell.models.base import Job, Verified, Verifier
from draftcell.models.load import files_for_phones
from draftcell.net.clock import RealClock
from draftcell.net.credentials import is_loopback
from draftcell.net.process import crash, stop_signal
from draftcell.net.security import Security
from draftcell.net.websocket import WebSocketNetwork, listen
from draftcell.net.wheel import Wheel
from draftcell.ports import Dialled, Network, Receiver
from draftcell.protocol.limits import MAX_DRAFT_TOKENS, MAX_MESSAGE_BYTES
from draftcell.records.binding import Binding
from draftcell.records.client import CellRecords, open_store
from draftcell.records.store import Store
from draftcell.replication.context import logger
from draftcell.server.admin import admin_app, admin_port
from draftcell.server.candidates_file import former_candidates
from draftcell.server.corpus import CorpusLoader, glance
from draftcell.server.directory import check_file
from draftcell.server.front.port import PhonePort
from draftcell.server.front.wire import Options
from draftcell.server.host import HostChecks
from draftcell.server.peer_access import PeerAccess
from draftcell.server.provider import Provider
from draftcell.server.reload import Reloader, most_padding
from draftcell.server.stopping import Stopping, ask_for_time
from draftcell.server.trial import TrialRecord
from draftcell.server.unstamped import check_sessions
from draftcell.settings import Fleet, check_addresses, load_fleet
from draftcell.streams import finish_log

CLOCK_SLOT_S = 0.00005
COLLECT_EVERY_S = 300.0
DIAL_WITHIN_S = 2.0
PLACED_WITHIN_S = 3.0


@dataclass(frozen=True)
class Launch:
    fleet_file: Path
    name: str
    data: Path
    listen: str | None = None
    history: Path | None = None
    via: dict[str, str] = field(default_factory=dict)  # peer's name to host:port


class Detour:
    """A network that reaches some URLs at other addresses."""

    def __init__(self, network: Network, urls: dict[str, str]) -> None:
        self._network = network
        self._urls = urls

    def dial(self, url: str, receiver: Receiver) -> Dialled:
        return self._network.dial(self._urls.get(url, url), receiver)


async def run_server(launch: Launch) -> None:
    fleet = load_fleet(launch.fleet_file)
    server = fleet.server(launch.name)
    if server is None:
        names = ", ".join(server.name for server in fleet.servers)
        raise UserError(f"{launch.fleet_file}: servers: none is named {launch.name}; the names are {names}")
    if not fleet.records.etcd and Path(fleet.records.sqlite).resolve().is_relative_to(launch.data.resolve()):
        raise UserError(f"records.sqlite must lie outside the data folder {launch.data}, or the two are lost together")
    if fleet.corpus:
        glance(fleet.corpus)
    for path in fleet.publish.values():
        check_file(Path(path))
    check_addresses(fleet)
    host, security = launch.listen or server.host, Security(fleet)
    security.credentials.check_listening(host)
    if not (fleet.tls or fleet.plaintext or is_loopback(host)):
        raise UserError(f"on {host}, tokens and prompts would travel unencrypted: set [tls], or plaintext = true")
    provider = Provider(launch.name, security.credentials.riders, launch.data)
    provider.start(fleet.riders)
    asyncio.get_running_loop().set_exception_handler(crash)
    early = {signal.SIGHUP: stop_signal(signal.SIGHUP)}  # signals that are kept until the start is over
    ending = asyncio.Event()
    async with contextlib.AsyncExitStack() as stack:
        clock = Wheel(CLOCK_SLOT_S)
        most_bytes = MAX_MESSAGE_BYTES + MAX_DRAFT_TOKENS * most_padding(fleet)
        phones = PhonePort(clock, partial(_phone_options, host, server.port, most_bytes))
        stack.push_async_callback(phones.close)
        node, store, binding = await _build_node(launch, fleet, security, clock, stack, ending)
        texts = files_for_phones(fleet.model.name, node.resources.verifier.text)  # before it has a cell to stall
        corpus, checks = CorpusLoader(launch.name, node.resources), node.host_concerns
        node.host_concerns = lambda: (*checks(), *corpus.concerns(), *provider.concerns())
        stack.callback(asyncio.create_task(provider.follow()).cancel)
        stack.callback(asyncio.create_task(corpus.start()).cancel)
        reloader = Reloader(launch.fleet_file, node, security, store, phones, corpus, provider, launch.listen is None)
        app = admin_app(node, security.credentials, reloader.reload, phones.pid)
        access = PeerAccess(launch.name, security.credentials)
        peers = partial(listen, tls=security.server_tls, authorized=access.allows)
        early[signal.SIGTERM] = stop_signal(signal.SIGTERM)  # since it may lead a cell from here on
        with _listening_on(host):
            stack.callback(security.add(await peers(host, server.peer_port, node.accept_peer)).close)
        await _until_placed(node)
        stack.push_async_callback(phones.close)  # again, since an open port must close before the folder does
        await phones.open(node.resources.fleet, node.accept_phone, node.resources.loop)
        await phones.publish(node.resources.fleet, texts)
        reloader.open_directory()
        with _listening_on(host):  # last, since whoever is told that it serves must find the phones' port open
            await stack.enter_async_context(admin_port(app, host, server.admin_port, security))
        logger.info("%s: listening for phones at %s", launch.name, fleet.phone_url(server))
        _tune_interpreter()
        await _until_stopped(node, reloader, binding, ending, [number for number in early if early[number].is_set()])


@contextlib.contextmanager
def _listening_on(host: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise UserError(f"cannot listen on {host}: {error}") from error


async def _build_node(
    launch: Launch,
    fleet: Fleet,
    security: Security,
    clock: RealClock,
    stack: contextlib.AsyncExitStack,
    ending: asyncio.Event,
) -> tuple[Node, Store, Binding]:
    trial = TrialRecord(launch.data)
    verifier = await trial.load_verifier(fleet.model_of(launch.name), clock, launch.name)
    store = open_store(fleet.records)
    binding = Binding(store, fleet, launch.data, verifier.fingerprint)
    records = CellRecords(store, binding)
    stack.push_async_callback(records.close)
    await binding.start(partial(check_sessions, launch.data, fleet.model, verifier))
    disk = DataFolder(launch.data, fleet.retention_s, partial(_start_again, ending))
    stack.callback(disk.close)
    trial.save()
    headers = partial(security.credentials.headers, "peer", launch.name)
    detours = {fleet.peer_url(s): fleet.url(launch.via[s.name]) for s in fleet.servers if s.name in launch.via}
    security.networks.append(WebSocketNetwork(security.client_tls, headers, within_s=DIAL_WITHIN_S))
    network = Detour(security.networks[-1], detours)
    on_batch = None
    if launch.history is not None:
        number = [server.name for server in fleet.servers].index(launch.name)
        on_batch = partial(_record_batch, History(launch.history), number, verifier, fleet)
    start = secrets.randbits(48) + 1
    erasures = ErasureLog(launch.data)
    stack.callback(asyncio.create_task(erasures.run()).cancel)
    ports = clock, network, disk, erasures, records, verifier, security.credentials
    node = Node(launch.name, start, fleet, *ports, on_batch, former_candidates(launch.data))
    node.compare_engines(trial.agreement)
    stack.callback(node.stop)
    stack.callback(clock.stop)
    (me,) = [server for server in fleet.servers if server.name == launch.name]
    node.host_concerns = HostChecks(security, store, me.host, disk)
    if disk.full:
        for copy in node.copies.values():
            copy.stall()
    disk.keep_stamp = binding.keep_stamp
    disk.in_memory = lambda cell: node.copies[cell].remnant()
    binding.follow(lambda lineage: node.belong_to(lineage.fleet, lineage.generation, store.site))
    return node, store, binding


def _phone_options(host: str, port: int, most_bytes: int, fleet: Fleet) -> Options:
    needs_token = fleet.secret_file is not None
    return Options(host, port, most_bytes, fleet.tls, fleet.origins, needs_token, fleet.download_mbit_s)


async def _until_placed(node: Node) -> None:
    """After a power cut a weak phone has time for one handshake, so let the primary be the first to take phones."""
    restarted = [cell for cell in node.cells.values() if cell.context.copy.record is not None]
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(PLACED_WITHIN_S):
            while "catching up" in (roles := {cell.status().role for cell in restarted}) and "primary" not in roles:
                await asyncio.sleep(0.005)


def _record_batch(
    history: History, server: int, verifier: Verifier, fleet: Fleet, jobs: list[Job], verified: Verified
) -> None:
    if (event := batch_event(verifier, fleet.prefixes, jobs, verified)) is not None:
        history.add(verified.start, "batch", server=server, end=verified.end, **event)
        history.flush()


def _start_again(ending: asyncio.Event) -> None:
    """Become a new process start, as a supervisor would make after a crash. That would forget a SIGTERM."""
    finish_log()
    if ending.is_set():
        os._exit(0)
    os.execv(sys.executable, sys.orig_argv)


def _tune_interpreter() -> None:
    sys.setswitchinterval(0.0005)  # the disk's thread is on every ack's path
    gc.freeze()
    gc.set_threshold(20_000, 50, 100)
    asyncio.get_running_loop().call_later(COLLECT_EVERY_S, _collect)


def _collect() -> None:
    """Each epoch's service is left as a cycle, with its text, and those thresholds would keep it for days."""
    gc.collect()
    asyncio.get_running_loop().call_later(COLLECT_EVERY_S, _collect)


async def _until_stopped(
    node: Node, reloader: Reloader, binding: Binding, ending: asyncio.Event, missed: list[signal.Signals]
) -> None:
    """SIGHUP reloads the fleet file. SIGTERM drains and then stops. SIGINT, or a second SIGTERM, stops at once.

    After a switch of the model there is nothing to drain, and no server that could take it.
    """
    loop, stop = asyncio.get_running_loop(), asyncio.Event()
    stopping: Stopping | None = None
    watches: list[asyncio.Task[None]] = []

    async def reload() -> None:
        try:
            await reloader.reload()
        except UserError as error:
            logger.error("%s: %s", node.me.name, error)

    def drain() -> None:
        nonlocal stopping
        if stopping is not None:
            stop.set()
        stopping = Stopping(node, loop.time())
        ending.set()
        node.drain()
        watches.append(loop.create_task(binding.until_superseded()))
        watches[-1].add_done_callback(lambda _: stop.set())

    loop.add_signal_handler(signal.SIGHUP, lambda: loop.create_task(reload()))
    loop.add_signal_handler(signal.SIGTERM, drain)
    loop.add_signal_handler(signal.SIGINT, stop.set)
    for number in missed:
        signal.raise_signal(number)
    while not stop.is_set():
        if stopping is not None:
            if node.drained() or stopping.overdue(loop.time()):
                break
            ask_for_time()
        await asyncio.sleep(0.05)
    for watch in watches:
        watch.cancel()
    logger.info("%s: stopped", node.me.name)
