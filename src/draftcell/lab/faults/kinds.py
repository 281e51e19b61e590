"""What each kind of fault does to real processes. Faults may overlap: a harm ends with the last fault that holds it."""

import asyncio
import random
import shutil
import signal
import tempfile
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import (
    AbstractAsyncContextManager,
    AbstractContextManager,
    ExitStack,
    asynccontextmanager,
    contextmanager,
    suppress,
)
from functools import partial
from pathlib import Path
from typing import assert_never

import msgspec
import psutil

from draftcell.disk.writer import PROGRAM as WRITER
from draftcell.lab.cluster.fleet import CUT, RIGGED, RealCluster
from draftcell.lab.cluster.processes import LabProcess
from draftcell.lab.faults import records as fault_records
from draftcell.lab.scenario.spec import Fault
from draftcell.lab.scenario.struck import station_of

DRAIN_WITHIN_S = 30.0
BLOCK_BYTES = 4096
GARBLED_BLOCKS = 8


class Damage:
    def __init__(self, cluster: RealCluster, seed: int) -> None:
        self._cluster = cluster
        self._rng = random.Random(seed)
        self._held: Counter[tuple[str, str]] = Counter()  # by harm and process
        self._first_records: dict[int, bytes | None] = {}

    async def note_record(self, cell: int) -> None:
        """What `rollback_record` will go back to."""
        self._first_records[cell] = await fault_records.read(self._cluster, cell)

    def spared(self, server: str) -> bool:
        return not any(name == server for _, name in +self._held)

    async def copy_folders(self, cell_id: int, fresh: bool) -> Path:
        """Who will be the target is not known yet, so each server that could be is copied. `fresh` copies nothing."""
        cluster = self._cluster
        copies = Path(tempfile.mkdtemp(prefix="rollback-", dir=cluster.folder))
        cell = next(cell for cell in cluster.fleet.cells if cell.id == cell_id)
        for name in [] if fresh else cluster.fleet.candidates(cell):
            # Stopped for the few milliseconds of the copy, which is then what a crash would have left.
            with _writer_paused(cluster.servers[name]), self._paused(name), suppress(FileNotFoundError, shutil.Error):
                await asyncio.to_thread(shutil.copytree, cluster.data(name), copies / name)
        return copies

    def inflict(self, fault: Fault, server: str, copies: Path | None) -> AbstractAsyncContextManager[None]:
        """Entering is the fault, and leaving is the repair."""
        cluster, data = self._cluster, self._cluster.data(server)
        match fault.kind:
            case "kill":
                return self._down([cluster.servers[server]])
            case "drain":
                return self._down([cluster.servers[server]], gently=True)
            case "wipe":
                return self._down([cluster.servers[server]], lambda: _replace(data, None))
            case "rollback":
                return self._down([cluster.servers[server]], lambda: _replace(data, copies))
            case "corrupt":
                return self._down([cluster.servers[server]], lambda: _garble(data, self._rng))
            case "power_cut":
                return self._down(list(cluster.servers.values()))
            case "restart_shaper":
                return self._down([cluster.shapers[fault.cell]])
            case "pause":
                return _awaitable(self._paused(server))
            case "drop_phones":
                return _awaitable(self._on_the_air(fault, signal.SIGUSR1, signal.SIGUSR2))
            case "dead_air":
                return _awaitable(self._on_the_air(fault, signal.SIGRTMIN, signal.SIGRTMIN + 1))
            case "new_address":
                return _awaitable(self._on_the_air(fault, signal.SIGRTMIN + 2))
            case "partition" | "mute" | "deafen":
                return _awaitable(self._holding(fault.kind, server, lambda _: self._tell_relays()))
            case "backhaul_cut":
                return _awaitable(self._cut_off(server))
            case "full_disk" | "slow_disk" | "hang_verifier" | "clock_jump":
                return _awaitable(self._holding(fault.kind, server, lambda _: self._tell_rig(server)))
            case "etcd_down" | "etcd_leader":
                return fault_records.etcd_lost(cluster, leader_only=fault.kind == "etcd_leader")
            case "lose_record":
                return fault_records.record_replaced(cluster, fault.cell, None)
            case "rollback_record":
                return fault_records.record_replaced(cluster, fault.cell, self._first_records[fault.cell])
            case unknown:
                assert_never(unknown)

    @contextmanager
    def _holding(self, harm: str, name: str, switch: Callable[[bool], object]) -> Iterator[None]:
        self._held[harm, name] += 1
        switch(True)
        yield  # a run that is cancelled repairs nothing: all of its processes are about to be killed
        self._held[harm, name] -= 1
        if not self._held[harm, name]:
            switch(False)

    @asynccontextmanager
    async def _down(
        self, children: list[LabProcess], meanwhile: Callable[[], object] = lambda: None, *, gently: bool = False
    ) -> AsyncIterator[None]:
        def switch(child: LabProcess) -> Callable[[bool], object]:
            stop = child.terminate if gently else child.kill
            return lambda down: stop() if down else self._restart(child)

        with ExitStack() as held:
            for child in children:
                held.enter_context(self._holding("down", child.name, switch(child)))
            for child in children:
                await child.ended(DRAIN_WITHIN_S)
            meanwhile()
            yield

    def _restart(self, child: LabProcess) -> None:
        child.start()
        if self._held["pause", child.name]:
            child.process.send_signal(signal.SIGSTOP)
        if child.name in self._cluster.servers:
            self._tell_rig(child.name)

    def _paused(self, server: str) -> AbstractContextManager[None]:
        def switch(paused: bool) -> None:
            self._cluster.servers[server].process.send_signal(signal.SIGSTOP if paused else signal.SIGCONT)
            (self._cluster.paused.add if paused else self._cluster.paused.discard)(server)

        return self._holding("pause", server, switch)

    def _on_the_air(self, fault: Fault, begin: int, end: int = 0) -> AbstractContextManager[None]:
        """The shaper is sent these signals. That of 0 does nothing."""
        shaper = self._cluster.shapers[fault.cell]
        return self._holding(fault.kind, shaper.name, lambda on: shaper.process.send_signal(begin if on else end))

    @contextmanager
    def _cut_off(self, server: str) -> Iterator[None]:
        def switch(name: str, on: bool) -> None:
            self._tell_relays()
            self._tell_rig(name)

        with ExitStack() as held:
            for name in station_of(self._cluster.fleet, server) & self._cluster.servers.keys():
                held.enter_context(self._holding(CUT, name, partial(switch, name)))
            yield

    def _tell_relays(self) -> None:
        held, names = self._held, list(self._cluster.servers)
        silent = {name for name in names if held["partition", name] or held["mute", name]}
        deaf = {name for name in names if held["partition", name] or held["deafen", name]}
        cut = [(source, target) for source in names for target in names if source in silent or target in deaf]
        for station in (station_of(self._cluster.fleet, name) for name in names if held[CUT, name]):
            crossing = (way for way in self._cluster.routes if (way.source in station) != (way.target in station))
            cut += [ends for way in crossing for ends in ((way.source, way.target), (way.target, way.source))]
        for relay in self._cluster.relays:
            relay.tell(msgspec.json.encode(cut))

    def _tell_rig(self, server: str) -> None:
        in_force = [kind for kind in (*RIGGED, CUT) if self._held[kind, server]]
        self._cluster.servers[server].tell(msgspec.json.encode(in_force))


@asynccontextmanager
async def _awaitable(harm: AbstractContextManager[None]) -> AsyncIterator[None]:
    with harm:
        yield


def _replace(data: Path, copies: Path | None) -> None:
    shutil.rmtree(data, ignore_errors=True)
    if copies and (copies / data.name).exists():
        (copies / data.name).rename(data)
    data.mkdir(0o700, exist_ok=True)
    if copies:
        shutil.rmtree(copies)


@contextmanager
def _writer_paused(server: LabProcess) -> Iterator[None]:
    with ExitStack() as stack:
        with suppress(psutil.Error):
            for child in psutil.Process(server.process.pid).children():
                if str(WRITER) in child.cmdline():
                    child.suspend()
                    stack.enter_context(suppress(psutil.Error))
                    stack.callback(child.resume)
        yield


def _garble(data: Path, rng: random.Random) -> None:
    for path in sorted(path for path in data.rglob("*") if path.is_file()):
        blocks = range(path.stat().st_size // BLOCK_BYTES)
        with path.open("r+b") as file:
            for block in rng.sample(blocks, min(len(blocks), GARBLED_BLOCKS)):
                file.seek(block * BLOCK_BYTES)
                file.write(rng.randbytes(BLOCK_BYTES))
