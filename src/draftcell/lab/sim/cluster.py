"""A scenario's whole fleet, with its shapers and riders, in one virtual world."""

from collections.abc import Callable, Iterator
from functools import partial
from operator import itemgetter
from typing import Any

import msgspec
from msgspec.structs import replace

from draftcell.lab.check.events import KNOWN, Event
from draftcell.lab.phones.rider import Rider
from draftcell.lab.scenario.moves import moves
from draftcell.lab.scenario.spec import PhoneSpec, Scenario, draw_phones
from draftcell.lab.sim.machine import Hardware, Machine
from draftcell.lab.sim.network import Backhaul
from draftcell.lab.sim.publisher import NoticePublisher
from draftcell.lab.sim.radio import Handset, SimShaper
from draftcell.lab.sim.records import RecordStore
from draftcell.lab.sim.world import LateError, World
from draftcell.protocol.peer import Member, Record
from draftcell.settings import Fleet, cell_urls

STEP_S = 0.02
READY_WITHIN_S = 30.0
LAST_ACKS_S = 0.2


class Cluster:
    """Times that are given or recorded count from `begin`."""

    def __init__(self, scenario: Scenario, fleet: Fleet, hardware: Hardware, seed: int) -> None:
        self.scenario = scenario
        self.hardware = hardware
        self.world = World(seed)
        self.backhaul = Backhaul(self.world, hardware.hop_s + scenario.station_round_trip_ms / 2000, hardware.jitter_s)
        self.store = RecordStore(self.world, hardware.record_s)
        self.machines: dict[str, Machine] = {}
        self.stations: dict[int, SimShaper] = {}
        self.riders: dict[int, Rider] = {}
        self.rows: list[dict[str, Any]] = []  # the history, in the order written and by the world's clock
        self.on_machine: Callable[[Machine], object] = lambda machine: None
        self.on_published: Callable[[int, bytes], object] = lambda cell, session: None
        self.start_s = self.world.now
        self.fleet = fleet
        self._staff: set[str] = set()
        self._on_site: dict[tuple[int, int], Record] = {}  # by cell and the count of its stored versions
        self._handsets: dict[int, Handset] = {}

    @property
    def now_s(self) -> float:
        return self.world.now - self.start_s

    def begin(self) -> None:
        """Start every server, wait until each cell is whole, and let the riders in."""
        self.reload(self.fleet)
        self.run_until(self.whole, READY_WITHIN_S, "a new fleet to found its cells", step_s=0.25)
        self.start_s = self.world.now
        for name, text in self.scenario.prefixes.items():
            self.note(self.start_s, "prefix", name=name, text=text)
        for cell in self.stations:
            NoticePublisher(self, cell)
        for spec in draw_phones(self.scenario):
            if spec.cell in self.stations:
                self.add_rider(spec)

    def reload(self, fleet: Fleet) -> None:
        """Give every running server this fleet file, and start whatever is new in it. As in `apply`, it is an edit."""
        known = {*self.fleet.removed, *fleet.removed, *(server.name for server in self.fleet.servers)}
        fleet = replace(fleet, removed=tuple(sorted(name for name in known if fleet.server(name) is None)))
        self.fleet = fleet
        for cell in fleet.cells:
            if cell.id not in self.stations:
                self.stations[cell.id] = SimShaper(cell, fleet.url(cell.shaper or ""), self.backhaul, self.note)
        for machine in self.machines.values():
            self.call(machine, partial(machine.node.reload, fleet))
            self.call(machine, partial(machine.load_corpus, fleet))
        for server in fleet.servers:
            if server.name not in self.machines:
                machine = Machine(server, self.hardware, self.backhaul, self.store, self.note)
                machine.staff = self._staff
                self.machines[server.name] = machine
                self.on_machine(machine)
                machine.start(fleet)

    def call(self, machine: Machine, command: Callable[[], object]) -> None:
        """An operator's command, which waits if the process is paused and is lost if it is dead."""
        machine.process.run(self, command)

    def add_rider(self, spec: PhoneSpec) -> None:
        handset = self._handsets[spec.phone] = Handset(spec, self.stations[spec.cell])
        urls, name = cell_urls(self.fleet, spec.cell), str(spec.phone)
        self._staff.update([name] * spec.group.staff)
        self.riders[spec.phone] = Rider(spec, self.scenario, self.world, handset, urls, name, self.note, self.start_s)
        for at_s, cell in moves(spec, list(self.stations), self.scenario.duration_s):
            self.world.call_at(self.start_s + at_s, partial(self.move, spec.phone, cell))

    def move(self, phone: int, cell: int) -> None:
        if self.riders[phone].phone is not None:
            self._handsets[phone].station = self.stations[cell]
            self.riders[phone].move(cell_urls(self.fleet, cell), cell)

    def note(self, t: float, event: str, **keys: object) -> None:
        self.rows.append({"t": t, "event": event, **keys})

    def taken(self, session: bytes) -> list[int]:
        """What phones were shown of a reply: the last token at each position."""
        name, text = session.hex(), list[int]()
        for row in self.rows:
            if row["event"] == "ack" and row["session"] == name:
                text[row["position"] : row["position"] + len(row["tokens"])] = row["tokens"]
        return text

    def run_to(self, t: float) -> None:
        self.world.run_to(self.start_s + t)

    def run_for(self, seconds: float) -> None:
        self.world.run_to(self.world.now + seconds)

    def run_until(self, ready: Callable[[], object], within_s: float, what: str, step_s: float = STEP_S) -> float:
        """Returns how long it took."""
        began = self.world.now
        while not ready():
            if self.world.now - began > within_s:
                raise LateError(f"at {self.now_s:.2f} s, had waited {within_s:g} s for {what}: {self.describe()}")
            self.run_for(step_s)
        return self.world.now - began

    def running(self) -> set[Member]:
        return {member for machine in self.machines.values() for member in machine.members}

    def record(self, cell: int) -> Record | None:
        """The cell record as it was last written, even if the store has since lost it, or a site's own."""
        versions = self.store.versions[cell]
        stored = msgspec.json.decode(versions[-1], type=Record) if versions else None
        if stored is None or not stored.site:
            return stored
        if (
            (home := self.machines[stored.site[0]]).process.alive
            and (held := home.node.cells.get(cell))
            and held.service
        ):
            self._on_site[cell, len(versions)] = held.service.primary.membership.record
        own = self._on_site.get((cell, len(versions)))
        return own if own and own.epoch > stored.epoch else stored

    def primary(self, cell: int = 0) -> Machine:
        return self.members(cell)[0]

    def members(self, cell: int = 0) -> list[Machine]:
        record = self.record(cell)
        return [self.machines[name] for name in record.names if name in self.machines] if record else []

    def serving(self, cell: int = 0) -> bool:
        status = self.primary(cell).status(cell) if self.record(cell) else None
        return status is not None and status.serving

    def whole(self) -> bool:
        """Every cell is served, with all the standbys that it should have, by running processes, and none is late."""
        for cell in self.fleet.cells:
            record = self.record(cell.id)
            if record is None or record.quorum or record.unmerged or record.site != cell.site:
                return False
            if self.store.values.get(cell.id) != self.store.versions[cell.id][-1]:
                return False
            live = [each.member_for(cell.id) for each in self.members(cell.id) if each.process_for(cell.id).alive]
            if live != list(record.members) or len(live) <= self.fleet.standbys_of(cell) or not self.serving(cell.id):
                return False
            service = self.primary(cell.id).node.cells[cell.id].service
            if service is None or any(name in service.primary.in_sync.late for name in record.names):
                return False
        return True

    def at_home(self) -> bool:
        return self.whole() and all(self.primary(cell.id).name == cell.home for cell in self.fleet.cells)

    def settle(self) -> float:
        return self.run_until(self.at_home, READY_WITHIN_S, "every cell to be whole and at home", step_s=0.25)

    def describe(self) -> str:
        return "; ".join(
            f"cell {row.cell} on {machine}: {row.role} in epoch {row.epoch} {row.waiting_for}".strip()
            for machine in self.machines.values()
            if machine.process.alive
            for row in machine.node.status().cells
            if row.role != "spare"
        )

    def end(self) -> Scenario:
        """The riders leave, and every session is read back. Returns the scenario with the duration that it had."""
        scenario = replace(self.scenario, duration_s=round(self.now_s, 6))
        self.dismiss()
        for cell in self.fleet.cells:
            self.read_back(cell.id)
        return scenario

    def dismiss(self) -> None:
        for rider in self.riders.values():
            rider.leave()
        self.run_for(LAST_ACKS_S)

    def history(self) -> list[dict[str, Any]]:
        rows = [row.copy() for row in sorted(self.rows, key=itemgetter("t"))]
        for row in rows:
            row["t"] = round(row["t"] - self.start_s, 6)
            if "end" in row:
                row["end"] = round(row["end"] - self.start_s, 6)
        return rows

    def read_back(self, cell: int, within_s: float = READY_WITHIN_S) -> None:
        self.run_until(lambda: self.serving(cell), within_s, f"cell {cell} to be served, to read it back")
        for stored in self.primary(cell).node.stored(cell) or []:
            self.note(self.world.now, "stored", session=stored.session, tokens=stored.tokens)


def as_events(rows: list[dict[str, Any]]) -> Iterator[Event]:
    return iter(msgspec.convert([row for row in rows if row["event"] in KNOWN], list[Event]))
