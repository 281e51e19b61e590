"""What the live page shows: the last two minutes second by second, each phone as it is now, and the log."""

import asyncio
import logging
import re
from collections import deque
from typing import NamedTuple

from msgspec import Struct

from draftcell.cell.cell import Cell
from draftcell.cell.node import Node
from draftcell.control.policy import Policy
from draftcell.protocol.admin import ServerStatus
from draftcell.protocol.limits import WHOLE_UPLINK
from draftcell.replication.context import logger

SAMPLE_EVERY_S = 1.0
KEPT_SAMPLES = 120
KEPT_EVENTS = 50
TAKEOVER = re.compile(r"\S+, cell (\d+): primary in epoch (\d+): (.*)")
RECENT_SAMPLES = 60  # so that a scrape each minute misses no long wait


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
    wait_s: float  # its last wait, or the one that is going on if that is longer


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
    samples: list[Sample]  # only from seconds in which this server led it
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
        cells, before = self._node.cells, self._totals
        self._samples = {number: self._samples.get(number, deque(maxlen=KEPT_SAMPLES)) for number in cells}
        # A second in which this server took over would show as a slump, since another served the rest of it.
        self._totals = {(n, c.service.primary.epoch): self._count(c) for n, c in cells.items() if c.service is not None}
        self._unconfirmed = {key: self._unconfirmed.get(key, deque(maxlen=KEPT_SAMPLES)) for key in self._totals}
        for (number, epoch), new in self._totals.items():
            if (old := before.get((number, epoch))) is not None:
                slots = (new.batches - old.batches) * self._node.resources.verifier.max_batch
                sample = Sample(
                    at=new.at,
                    epoch=epoch,
                    goodput_tokens_s=round((new.tokens - old.tokens) / (new.at - old.at)),
                    fill=_ratio(new.sequences - old.sequences, slots) or 0.0,
                    kept=_ratio(new.accepted - old.accepted, new.drafted - old.drafted),
                    save_s=_ratio(new.saved_s - old.saved_s, new.saves - old.saves),
                    wait_s=round(_wait_s(cells[number]), 3),
                )
                self._unconfirmed[number, epoch].append(sample)
                cells[number].meter.longest_wait_s = 0.0
            # A primary that was paused or cut off may have a successor, and then its slump was nobody's.
            if _confirmed(cells[number]):
                self._samples[number] += self._unconfirmed[number, epoch]
                self._unconfirmed[number, epoch].clear()

    def longest_wait_s(self, cell: Cell) -> float:
        since = self._time() - RECENT_SAMPLES * SAMPLE_EVERY_S
        recent = [sample.wait_s for sample in self._samples.get(cell.settings.id, ()) if sample.at > since]
        return max([_wait_s(cell), *recent])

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
            view.cell, view.phones = cell.settings.id, _phones(cell)
            view.servers = {server.name: fleet.admin_url(server) for server in holders}
            view.samples = list(self._samples.get(view.cell, ()))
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


def _wait_s(cell: Cell) -> float:
    """The longest wait that has just ended, or that was going on when the standbys last confirmed this primary."""
    if cell.service is None:
        return 0.0
    return max(cell.meter.longest_wait_s, cell.service.longest_wait_s(cell.service.primary.fresh_at))


def _phones(cell: Cell) -> list[Phone]:
    if cell.service is None or not _confirmed(cell):
        return []
    now, meter, shares = cell.context.clock.time(), cell.meter, cell.service.shares.shares
    policy = cell.service.scheduler.controller
    agreement = policy.estimates.crowd.agreement.round(3).tolist() if isinstance(policy, Policy) else None
    return [
        Phone(
            seat.phone,
            agreement and agreement[number],
            int(meter.length[number] * 100) / 100,
            shares.get(seat.phone, 0) / WHOLE_UPLINK,
            int(max(now - meter.served_at[number], meter.waited_s[number]) * 100) / 100,
        )
        for number, seat in cell.service.scheduler.seats.by_number.items()
        if seat.running
    ]
