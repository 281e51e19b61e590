"""The record store: linearizable, but slow, unreachable or vague about a swap when it pleases."""

from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial

import msgspec

from draftcell.lab.sim.world import Process, World
from draftcell.ports import ErasureWrite, Reading, StoredErasures
from draftcell.protocol.peer import Record
from draftcell.records.store import ERASURE_SUMS
from draftcell.sessions.erasures import unpack

TIMEOUT_S = 2.0
LATEST_LANDING_S = 8.0
ERASURES = -100  # like their sums they are kept among the values, so a restore takes them back too


class RecordStore:
    def __init__(self, world: World, delay_s: float) -> None:
        self.world = world
        self.delay_s = delay_s
        self.values: dict[int, bytes] = {}
        self.versions: defaultdict[int, list[bytes]] = defaultdict(list)  # all that each cell's record has been
        self.snapshots: list[dict[int, bytes]] = []  # all that the whole store has been
        self.outages: Counter[str | None] = Counter()  # by the server that cannot reach it, or None for all
        self.vagueness = 0.0  # the chance that a call times out, though a swap may land all the same
        self.tampered = False  # a record has been lost or rolled back
        self.era = 0  # counts the times that every connection to it was broken
        self.severed: Counter[str] = Counter()  # likewise, for one server's
        self.restored_in = 0  # the era that the last restore began
        self.forgotten: set[bytes] = set()  # the erasures that a restore has ever taken from it
        self.date_error_s = 0.0
        self.answered_at: dict[str, float] = {}  # by server: when it was last given the date
        self.puts: Counter[int] = Counter()
        self.reads = 0
        self.swaps = 0
        self.on_change: Callable[[int, bytes], object] = lambda cell, value: None

    def cut_off(self, name: str | None) -> Callable[[], object]:
        self.outages[name] += 1
        return partial(self.outages.subtract, [name])

    def sever(self, name: str) -> Callable[[], object]:
        """That server's connections break, so it cannot tell afterwards whether the store was restored."""
        self.severed[name] += 1
        return self.cut_off(name)

    def stop(self) -> Callable[[], object]:
        """Every member is killed, so nobody can tell afterwards whether it was restored."""
        self.era += 1
        return self.cut_off(None)

    def date(self) -> float:
        """In whole seconds, like etcd's."""
        return (self.world.date() + self.date_error_s) // 1

    def reading(self, cell: int, name: str = "") -> Reading:
        return Reading(self.values.get(cell), f"{self.era} {self.severed[name]}", self.puts[cell])

    def erasures(self, parts: list[int]) -> StoredErasures:
        listed = (erasure for erasure in unpack(self.values.get(ERASURES, b"")) if erasure[0] in parts)
        return StoredErasures(b"".join(listed), self.values.get(ERASURE_SUMS))

    def write_erasures(self, write: ErasureWrite) -> bool:
        if landed := write.old_sums == self.values.get(ERASURE_SUMS):
            self.values |= {ERASURES: self.values.get(ERASURES, b"") + write.packed, ERASURE_SUMS: write.sums}
            self.snapshots.append(dict(self.values))
        return landed

    def swap(self, cell: int, old: Reading | bytes | None, new: bytes) -> bool:
        """A swap that was sent before a break may still land after it, unless the store was restored."""
        if isinstance(old, Reading):
            if old != self.reading(cell)._replace(era=old.era) or int(old.era.split()[0]) < self.restored_in:
                return False
        elif old != self.values.get(cell):
            return False
        self.values[cell] = new
        self.puts[cell] += 1
        if cell >= 0:
            self.versions[cell].append(new)
            self.snapshots.append(dict(self.values))
            self.on_change(cell, new)
        return True

    def restore(self, values: dict[int, bytes]) -> None:
        """This can also undo a stale swap that landed after an earlier restore, which then is not the latest."""
        self.forgotten |= {*unpack(self.values.get(ERASURES, b""))} - {*unpack(values.get(ERASURES, b""))}
        self.values, self.tampered, self.era = dict(values), True, self.era + 1
        self.restored_in = self.era
        values = {cell: value for cell, value in values.items() if cell >= 0}
        self.puts = Counter({cell: msgspec.json.decode(value).get("puts", 0) for cell, value in values.items()})
        for cell, value in values.items():
            restored, last = (msgspec.json.decode(each, type=Record) for each in (value, self.versions[cell][-1]))
            if restored.newer_than(last):
                self.versions[cell].append(value)

    def swap_late(self, cell: int, old: Reading, new: bytes) -> None:
        if self.outages[None]:
            self.world.after(0.5, partial(self.swap_late, cell, old, new))
        else:
            self.swap(cell, old, new)


class RecordClient:
    """Fills `RecordsAndErasures` for one life of a server."""

    def __init__(self, store: RecordStore, name: str, process: Process) -> None:
        self._store = store
        self._name = name
        self._process = process
        self._rng = store.world.rng

    def read(self, cell: int, done: Callable[[Reading], object], failed: Callable[[str], object]) -> None:
        store = self._store
        store.reads += 1

        def serve() -> Callable[[], object]:
            sums, store.answered_at[self._name] = store.values.get(ERASURE_SUMS, b""), store.world.now
            return partial(done, store.reading(cell, self._name)._replace(erasure_sums=sums, date=store.date()))

        self._call(serve, failed)

    def read_erasures(
        self, parts: list[int], done: Callable[[StoredErasures], object], failed: Callable[[str], object]
    ) -> None:
        self._store.reads += 1
        self._call(lambda: partial(done, self._store.erasures(parts)), failed)

    def write_erasures(
        self, write: ErasureWrite, done: Callable[[bool], object], failed: Callable[[str], object]
    ) -> None:
        self._store.swaps += 1
        self._call(lambda: partial(done, self._store.write_erasures(write)), failed)

    def probe(self, done: Callable[[str], object]) -> None:
        self._store.reads += 1
        self._call(lambda: partial(done, ""), done)

    def swap(
        self, cell: int, old: Reading, new: bytes, done: Callable[[bool], object], failed: Callable[[str], object]
    ) -> None:
        store = self._store
        store.swaps += 1

        def serve() -> Callable[[], object]:
            return partial(done, old.era == store.reading(cell, self._name).era and store.swap(cell, old, new))

        if not self._call(serve, failed) and self._rng.random() < 0.6:
            landing_s = self._rng.choice((self._delay_s(), self._rng.uniform(0, LATEST_LANDING_S)))
            store.world.after(landing_s, partial(store.swap_late, cell, old, new))

    def _call(self, serve: Callable[[], Callable[[], object]], failed: Callable[[str], object]) -> bool:
        """Returns whether the call will be answered."""
        store, process = self._store, self._process
        if store.outages[None] or store.outages[self._name] or self._rng.random() < store.vagueness:
            wait_s = self._rng.choice((self._delay_s(), TIMEOUT_S))
            process.run_after(wait_s, object(), partial(failed, "the record store did not answer"))
            return False
        store.world.after(self._delay_s(), lambda: process.run_after(self._delay_s(), object(), serve()))
        return True

    def _delay_s(self) -> float:
        return self._store.delay_s * self._rng.uniform(0.25, 0.75)
