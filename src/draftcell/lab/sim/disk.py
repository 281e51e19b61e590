"""A data folder that keeps only what was synced."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from draftcell.lab.sim.world import Callback, Process, World


class Entry(NamedTuple):
    body: bytes
    folded_at: int | None  # set if the entry is cold


Contents = dict[int, list[Entry]]


class Write(NamedTuple):
    cell: int
    entries: list[Entry]
    mark: int | None  # set for a fold
    done: Callback


class Folder:
    """Fills `Disk` for each life of a server. Like the real one, it syncs together whatever has queued up."""

    def __init__(self, world: World, sync_s: float) -> None:
        self.contents: Contents = {}
        self.sync_s = sync_s
        self.on_synced: Callable[[int, bytes], object] | None = None
        self._world = world
        self._process = Process(world)
        self._stuck = 0
        self._queued: list[Write] = []
        self._syncing: list[Write] = []

    @property
    def size_bytes(self) -> int:
        return sum(len(entry.body) for entries in self.contents.values() for entry in entries)

    def copy(self) -> Contents:
        return {cell: list(entries) for cell, entries in self.contents.items()}

    def mount(self, process: Process) -> None:
        self._process = process

    def crash(self) -> None:
        """The writes being synced may or may not have reached the platter. Those behind them are lost."""
        if self._world.rng.random() < 0.5:
            for write in self._syncing:
                self._land(write)
        self._queued, self._syncing = [], []

    def stick(self) -> None:
        self._stuck += 1

    def unstick(self) -> None:
        self._stuck -= 1
        self._start()

    def load(self) -> dict[int, list[bytes]]:
        return {cell: [entry.body for entry in entries] for cell, entries in self.contents.items()}

    def append(self, cell: int, entry: bytes, done: Callback) -> None:
        self._queued.append(Write(cell, [Entry(entry, None)], None, done))
        self._start()

    def fold(self, cell: int, cold: bytes, hot: bytes, clock: int, mark: int, done: Callback) -> None:
        self._queued.append(Write(cell, [*([Entry(cold, clock)] if cold else []), Entry(hot, None)], mark, done))
        self._start()

    def sweep(self, older_than_s: float, done: Callback) -> None:
        self._process.call_at(self._process.time(), done)

    def _start(self) -> None:
        if self._queued and not self._syncing and not self._stuck:
            self._syncing, self._queued = self._queued, []
            self._world.after(self.sync_s * self._world.rng.uniform(0.5, 1.5), partial(self._finish, self._syncing))

    def _finish(self, group: list[Write]) -> None:
        if group is not self._syncing:
            return
        self._syncing = []
        for write in group:
            self._land(write)
        self._start()
        process = self._process
        for write in group:
            process.run(self, write.done)

    def _land(self, write: Write) -> None:
        entries = self.contents.setdefault(write.cell, [])
        if write.mark is not None:
            entries[:] = [entry for entry in entries if entry.folded_at is not None and entry.folded_at >= write.mark]
        entries += write.entries
        if self.on_synced is not None:
            for entry in write.entries:
                self.on_synced(write.cell, entry.body)
