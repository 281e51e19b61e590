"""For how long each cell has been served, in true time, and which disks were there to see it.

Time is cut into slots. A cell is served in a slot if a running server says that it serves it, and two disks have lately
synced a write of it. Only such slots are numbered, so a set of them is an integer with a bit for each.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from itertools import permutations

from draftcell.lab.sim.cluster import Cluster
from draftcell.lab.sim.erasures import share_erasures
from draftcell.lab.sim.machine import Machine
from draftcell.lab.sim.memory import DiskKnowledge

SLOT_S = 0.25
UNWRITTEN_SLOTS = 10  # for which a server's word is taken, after two disks last synced
SETTLING_SLOTS = 8  # of each spell of service, which a cell may fail to count


class CellServedTime:
    """Of one cell."""

    def __init__(self) -> None:
        self.slots: list[float] = []  # when each was
        self.counted_s = [0.0]  # before each and after the last, as `ServedTime.seconds` counts
        self.steady = 0  # the slots that no cell could fail to count
        self.spell = 0  # how many in a row one primary has now served
        self.primary: tuple[Machine, int] | None = None  # with its epoch
        self.synced: set[Machine] = set()  # since two last had
        self.credit = 0
        self.writers: set[Machine] = set()  # that have synced in this slot
        self.shared_slots = 0  # how many there had been when a second disk last synced for this primary

    def follow(self, primary: tuple[Machine, int] | None) -> None:
        """A primary that stops may have been cut off, so nobody owes the time that only its own disk has seen."""
        writers, self.writers = self.writers, set()
        if self.primary is None:
            self.shared_slots = len(self.slots)
        elif primary != self.primary:
            self.steady &= (1 << self.shared_slots) - 1
            self.shared_slots = len(self.slots)
        elif writers - {self.primary[0]}:
            self.shared_slots = len(self.slots)
        self.spell = self.spell + 1 if primary and primary == self.primary else 0
        self.primary = primary


class ServedTime:
    """A cell that has left the fleet file counts as served, since its copies are then deleted by the wall clock."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._cells: defaultdict[int, CellServedTime] = defaultdict(CellServedTime)
        cluster.world.after(SLOT_S, self._sample)

    def seconds(self, cell: int, until: float) -> float:
        """The service up to `until`, which is by the world's clock.

        A server has only its own clock to go by, so a slot counts for more while a server with a fast one serves.
        """
        service = self._cells[cell]
        return service.counted_s[bisect_right(service.slots, until)]

    def next_slot(self, cell: int) -> int:
        return len(self._cells[cell].slots)

    def spell_s(self, cell: int) -> float:
        return self._cells[cell].spell * SLOT_S

    def steady_s(self, cell: int, since_slot: int, among: int = -1) -> float:
        """The least that the cell can have counted, of those slots."""
        return ((self._cells[cell].steady & among) >> since_slot).bit_count() * SLOT_S

    def synced(self, machine: Machine, cell: int) -> None:
        service = self._cells[cell]
        service.synced.add(machine)
        service.writers.add(machine)
        if len(service.synced) > 1:
            service.synced, service.credit = set(), UNWRITTEN_SLOTS

    def _sample(self) -> None:
        cluster = self._cluster
        removed = cluster.stations.keys() - {cell.id for cell in cluster.fleet.cells}
        rates: dict[int, float] = {}  # of the fastest clock that serves each cell, but no slower than true time
        for machine in cluster.machines.values():
            for cell in served_by(machine):
                rates[cell] = max(rates.get(cell, 1.0), machine.process.rate)
        latest = {cell: (machine, epoch) for machine, cell, epoch in primaries(cluster)}
        for cell in cluster.stations:
            service, slot = self._cells[cell], 1 << self.next_slot(cell)
            served = cell in rates and service.credit > 0
            primary = latest.get(cell) if served else None
            service.follow(primary)
            service.credit -= served
            if served or cell in removed:
                service.slots.append(cluster.world.now)
                service.counted_s.append(service.counted_s[-1] + SLOT_S * rates.get(cell, 1.0))
            if service.spell >= SETTLING_SLOTS:
                service.steady |= slot
            if primary:
                self._witness(primary[0], cell, slot)
        cluster.world.after(SLOT_S, self._sample)

    def _witness(self, primary: Machine, cell: int, slot: int) -> None:
        """A primary and the standbys that are in step with it each know all that any of them does."""
        if primary not in (machines := in_step(self._cluster, cell))[:1]:
            return
        cuts = self._cluster.backhaul.cuts  # a primary that cannot write at all calls nobody late
        share_erasures([each for each in machines if cuts.keys().isdisjoint(permutations([primary.name, each.name]))])
        copies = [each.folder.archive(cell) for each in machines]
        memory = DiskKnowledge.of_all(copy.memory for copy in copies).after(slot)
        for copy in copies:
            copy.memory = memory


def in_step(cluster: Cluster, cell: int) -> list[Machine]:
    """The record's primary and those of its standbys that are not late, if it leads."""
    if (record := cluster.record(cell)) is None:
        return []
    primary = cluster.machines[record.primary.name]
    held = primary.node.cells.get(cell) if record.primary in primary.members else None
    if held is None or held.service is None:
        return []
    listed = (each for each in cluster.members(cell) if not set(each.members).isdisjoint(record.members))
    return [each for each in listed if each.name not in held.service.primary.in_sync.late]


def served_by(machine: Machine) -> dict[int, int]:
    """The cells that it takes itself to be serving, each with its epoch."""
    cells = machine.node.cells.items() if machine.process.alive else ()
    awake = ((number, cell) for number, cell in cells if not machine.process_for(number).paused)
    return {number: cell.service.primary.epoch for number, cell in awake if cell.service and cell.serving}


def primaries(cluster: Cluster) -> Iterator[tuple[Machine, int, int]]:
    """Each server that serves a cell and has no successor, with the cell and the epoch."""
    for machine in cluster.machines.values():
        for cell, epoch in served_by(machine).items():
            if (record := cluster.record(cell)) is not None and epoch >= record.epoch:
                yield machine, cell, epoch
