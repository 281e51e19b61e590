"""What the live page shows: the last two minutes second by second, each phone as it is now, and the log."""

import asyncio
import logging
import re
from collections import deque
from collections.abc import Iterable
from typing import NamedTuple

from msgspec import Struct

from draftcell.cell.cell import Cell
from draftcell.cell.node import Node
from draftcell.protocol.admin import ServerStatus
from draftcell.protocol.limits import WHOLE_UPLINK
from draftcell.replication.context import logger

SAMPLE_EVERY_S = 1.0
PAUSED_S = 2 * SAMPLE_EVERY_S
KEPT_SAMPLES = 120
KEPT_EVENTS = 50
TAKEOVER = re.compile(r"\S+, cell (\d+): primary in epoch (\d+): (.*)")
RECENT_SAMPLES = 60  # so that a scrape each minute misses no long wait
WORST_SAMPLES = 30


class Totals(NamedTuple):
    at: float
    tokens: int
    drafted: int
    accepted: int
    saves: int
    saved_s: float
    batches: int
    sequences: int


class Sample(Struct):
    at: float  # like every time here, by the clock that `View.now` reads
    epoch: int
    goodput_tokens_s: float
    fill: float
    kept: float | None
    save_s: float | None
    wait_s: float


class Phone(Struct, array_like=True):
    name: str
    agreement: float | None
    length: float
    share: float
    wait_s: float  # its longest in the last 30 s, counting one that is going on
    running: bool = True


class Takeover(Struct):
    cell: int
    reason: str


class Event(Struct, omit_defaults=True):
    at: float
    text: str
    took: Takeover | None = None


class CacheUse(Struct):
    used: float  # from 0 to 1
    recovery_s: float | None  # of prefill, if this primary were lost now


class View(Struct):
    """GET /live"""

    now: float
    status: ServerStatus
    about: str
    cell: int | None
    servers: dict[str, str]  # the admin URLs of those that hold the cell
    samples: list[Sample]  # of seconds in which it led the cell; the last are taken back if it turns out not to have
    phones: list[Phone]
    events: list[Event]
    cache: CacheUse | None = None  # if the verifier has one


class Live(logging.Handler):
    def __init__(self, node: Node) -> None:
        super().__init__(logging.INFO)
        self._node = node
        self._time = asyncio.get_running_loop().time
        self._events: deque[Event] = deque(maxlen=KEPT_EVENTS)
        self._takeovers: dict[int, Event] = {}  # the last of each cell, which outlasts the other events
        self._samples: dict[int, deque[Sample]] = {}
        self._totals: dict[tuple[int, int], Totals] = {}  # by cell and epoch
        self._unconfirmed: dict[tuple[int, int], deque[Sample]] = {}
        self._sampled_at = self._steady_until = 0.0
        self._worst: dict[tuple[int, int], deque[dict[str, float]]] = {}

    def emit(self, record: logging.LogRecord) -> None:
        event = Event(self._time(), record.getMessage())
        self._events.append(event)
        if (found := TAKEOVER.fullmatch(event.text)) and found[2] != "1":
            event.took = Takeover(int(found[1]), found[3])
            self._takeovers[event.took.cell] = event

    async def record(self) -> None:
        logger.addHandler(self)
        try:
            while True:
                self.sample()
                await asyncio.sleep(SAMPLE_EVERY_S)
        finally:
            logger.removeHandler(self)

    def sample(self) -> None:
        cells, before, now = self._node.cells, self._totals, self._time()
        self._steady_until = now + PAUSED_S if now < self._sampled_at + PAUSED_S else now
        self._sampled_at = now
        self._samples = {number: self._samples.get(number, deque(maxlen=KEPT_SAMPLES)) for number in cells}
        # A second in which this server took over would show as a slump, since another served the rest of it.
        self._totals = {_epoch(cell): self._count(cell) for cell in cells.values() if cell.service is not None}
        self._unconfirmed = {key: self._unconfirmed.get(key, deque(maxlen=KEPT_SAMPLES)) for key in self._totals}
        self._worst = {key: self._worst.get(key, deque(maxlen=WORST_SAMPLES)) for key in self._totals}
        for (number, epoch), new in self._totals.items():
            waits = _waits_s(cells[number])
            cells[number].meter.forget_worst()
            self._worst[number, epoch].append(waits)
            if (old := before.get((number, epoch))) is not None:
                slots = (new.batches - old.batches) * self._node.resources.verifier.max_batch
                sample = Sample(
                    at=new.at,
                    epoch=epoch,
                    goodput_tokens_s=round((new.tokens - old.tokens) / (new.at - old.at)),
                    fill=_ratio(new.sequences - old.sequences, slots) or 0.0,
                    kept=_ratio(new.accepted - old.accepted, new.drafted - old.drafted),
                    save_s=_ratio(new.saved_s - old.saved_s, new.saves - old.saves),
                    wait_s=round(max(waits.values(), default=0.0), 3),
                )
                self._unconfirmed[number, epoch].append(sample)
            # A primary that was paused or cut off may have a successor, and then its slump was nobody's.
            if _confirmed(cells[number]):
                self._samples[number] += self._unconfirmed[number, epoch]
                self._unconfirmed[number, epoch].clear()

    def longest_wait_s(self, cell: Cell) -> float:
        """Only waits that were surely this server's doing, so that a failover raises no alert."""
        since, sure = self._time() - RECENT_SAMPLES * SAMPLE_EVERY_S, _confirmed(cell)
        samples = [*self._samples.get(cell.settings.id, ()), *(self._unconfirmed.get(_epoch(cell), ()) if sure else ())]
        latest = _waits_s(cell).values() if sure else ()
        return max([0.0, *latest, *(sample.wait_s for sample in samples if sample.at > since)])

    def view(self, number: int | None) -> View:
        """Without a number, the cell shown is this server's own, or else the first that it holds."""
        node, fleet = self._node, self._node.resources.fleet
        ranked = sorted(node.cells.values(), key=lambda cell: (cell.settings.home != node.me.name, cell.replica.spare))
        cell = next((cell for cell in ranked if number in (None, cell.settings.id)), None)
        about = f"policy {fleet.control.policy}, model {fleet.model.name}, batches of {fleet.model.max_batch}"
        view = View(self._time(), node.status(), about, None, {}, [], [], list(self._events))
        if cell is not None:
            record = cell.replica.record
            holders = filter(None, map(fleet.server, record.names if record else []))
            view.cell = cell.settings.id
            view.servers = {server.name: fleet.admin_url(server) for server in holders}
            view.samples = list(self._samples.get(view.cell, ()))
            # A stall shows as it grows, unless this process has just been paused and so has probably been replaced.
            if _confirmed(cell) or view.now < self._steady_until:
                view.samples += self._unconfirmed.get(_epoch(cell), ())
                view.phones = _phones(cell, self._worst.get(_epoch(cell)))
            if (takeover := self._takeovers.get(view.cell)) and takeover not in view.events:
                view.events.insert(0, takeover)
            if (prefill := node.resources.prefill).needed:
                recovery_s = cell.service.guard.recovery_s if cell.service else None
                view.cache = CacheUse(prefill.cache.held / prefill.cache.limit, recovery_s)
        return view

    def _count(self, cell: Cell) -> Totals:
        meter, batches = cell.meter, self._node.resources.loop.runner.meter
        ours = meter.tokens, meter.drafted, meter.accepted, meter.saves.count, meter.saves.sum
        return Totals(self._time(), *ours, batches.seconds.count, batches.sequences)


def _ratio(part: float, whole: float) -> float | None:
    return round(part / whole, 5) if whole else None


def _confirmed(cell: Cell) -> bool:
    return cell.service is not None and cell.service.primary.serving(cell.context.clock.time())


def _epoch(cell: Cell) -> tuple[int, int]:
    return cell.settings.id, cell.service.primary.epoch if cell.service else 0


def _waits_s(cell: Cell) -> dict[str, float]:
    """Each phone's longest wait since the last sample, counting one that is going on."""
    now, meter = cell.context.clock.time(), cell.meter
    waits = meter.worst_s.copy()
    for number, seat in cell.service.scheduler.seats.by_number.items() if cell.service else ():
        if seat.running:
            waits[seat.phone] = max(waits.get(seat.phone, 0.0), now - meter.served_at[number])
    return waits


def _phones(cell: Cell, worst: Iterable[dict[str, float]] | None) -> list[Phone]:
    if cell.service is None or worst is None:
        return []
    scheduler, shares = cell.service.scheduler, cell.service.shares.shares
    agreement, rows = scheduler.controller.estimates.crowd.agreement.round(3).tolist(), []
    longest_s = _waits_s(cell)
    for waits_s in worst:
        longest_s |= {name: wait_s for name, wait_s in waits_s.items() if wait_s > longest_s.get(name, -1.0)}
    for name, wait_s in longest_s.items():
        row = Phone(name, None, 0.0, shares.get(name, 0) / WHOLE_UPLINK, int(wait_s * 100) / 100, running=False)
        if (seat := scheduler.seats.by_phone.get(name)) is not None and seat.running:
            row.agreement, row.running = agreement[seat.number], True
            row.length = int(cell.meter.length[seat.number] * 100) / 100
        rows.append(row)
    return rows
