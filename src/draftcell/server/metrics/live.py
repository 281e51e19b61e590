"""What the live page shows: the last two minutes second by second, each phone as it is now, and the log."""

import asyncio
import logging
from collections import defaultdict, deque
from collections.abc import Container
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec import Struct

from draftcell.cell.cell import Cell
from draftcell.cell.node import Node
from draftcell.protocol.admin import ServerStatus
from draftcell.protocol.limits import WHOLE_UPLINK
from draftcell.replication.claims import FOUNDED
from draftcell.replication.context import logger
from draftcell.replication.primary import Primary
from draftcell.server.admin_access import neighbours
from draftcell.server.metrics.outages import Outages
from draftcell.server.metrics.stalled import LastService, under_way

SAMPLE_EVERY_S = 1.0
PAUSED_S = 2 * SAMPLE_EVERY_S
KEPT_SAMPLES = 120
KEPT_EVENTS = 50
KEPT_TAKEOVERS = 10
RECENT_SAMPLES = 60  # so that a scrape each minute misses no long wait
WORST_S = 30


class TermTotals(NamedTuple):
    at: float
    tokens: int
    drafted: int
    accepted: int
    saves: int
    saved_s: float
    batches: int
    sequences: int


class PageSecond(Struct):
    at: float  # like every time here, by the clock that `View.now` reads
    epoch: int
    goodput_tokens_s: float
    fill: float
    kept: float | None
    save_s: float | None
    wait_s: float


class PhoneRow(Struct, array_like=True):
    name: str
    agreement: float | None
    length: float
    share: float
    wait_s: float  # its longest in the last 30 s, counting one that is going on
    running: bool = True
    at: float = 0.0  # when that wait was seen
    unanswered: bool = False  # it is waiting for a first token, with a seat or refused


class Takeover(Struct):
    at: float
    reason: str


class PageEvent(Struct):
    at: float
    text: str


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
    samples: list[
        PageSecond
    ]  # of seconds in which it led the cell; the last are taken back if it turns out not to have
    phones: list[PhoneRow]
    events: list[PageEvent]
    cache: CacheUse | None = None  # if the verifier has one
    fleet: str = ""  # epochs and history mean nothing from one fleet to another
    unanswered: int = 0  # riders who wait for a first token
    unanswered_s: float = 0.0  # the longest of those waits, from the ask
    takeovers: list[Takeover] = []  # the last times that this server became the cell's primary
    served_at: float | None = None  # when this server last knew the cell to be served
    started_at: float = 0.0  # it knows nothing of the time before this
    under_way: list[str] = []  # the phones that were in mid-reply then, once that is over a second ago
    neighbours: dict[str, str] = {}  # the admin URLs of all the servers that this one's page may call


class Second(NamedTuple):
    at: float
    waits_s: dict[str, float]  # each phone's longest
    sample: (
        PageSecond | None
    )  # the second of a takeover has none: another served part of it, so it would show as a slump


@dataclass
class Term:
    """One epoch in which this server leads a cell."""

    primary: Primary
    totals: TermTotals
    # A primary that was paused or cut off may have a successor, and then its slump was nobody's.
    unconfirmed: deque[Second] = field(default_factory=lambda: deque(maxlen=KEPT_SAMPLES))


class Live(logging.Handler):
    def __init__(self, node: Node) -> None:
        super().__init__(logging.INFO)
        self._node = node
        self._time = asyncio.get_running_loop().time
        self._events: deque[PageEvent] = deque(maxlen=KEPT_EVENTS)
        self._takeovers: defaultdict[int, deque[Takeover]] = defaultdict(lambda: deque(maxlen=KEPT_TAKEOVERS))
        self._seconds: dict[int, deque[Second]] = {}  # by cell: those in which it surely led, in any epoch
        self._terms: dict[int, Term] = {}
        self._services: defaultdict[int, LastService] = defaultdict(LastService)
        self._started_at = self._time()
        self.outages = Outages()
        self._sampled_at = self._steady_until = 0.0

    def emit(self, record: logging.LogRecord) -> None:
        self._events.append(PageEvent(self._time(), record.getMessage()))

    async def record(self) -> None:
        logger.addHandler(self)
        try:
            while True:
                self.sample()
                await asyncio.sleep(SAMPLE_EVERY_S)
        finally:
            logger.removeHandler(self)

    def sample(self) -> None:
        cells, now = self._node.cells, self._time()
        self._steady_until = now + PAUSED_S if now < self._sampled_at + PAUSED_S else now
        self._sampled_at = now
        self.outages.sample(cells, now)
        self._seconds = {number: self._seconds.get(number, deque(maxlen=KEPT_SAMPLES)) for number in cells}
        before, self._terms = self._terms, {}
        for number, cell in cells.items():
            self._services[number].sample(cell, now)
            term, primary = before.get(number), cell.service.primary if cell.service else None
            if term is not None and term.primary is not primary:
                self._seconds[number] += self._surely_led(cell, term)
                term = None
            if primary is None:
                continue
            if term is None:
                self._note_takeover(cell, primary)
            totals, waits_s = self._count(cell), _waits_s(cell)
            sample = self._sample(term, totals, waits_s) if term else None
            # These two go only in the phones' own rows, since the sample's wait can raise an alert.
            waits_s = _longest(waits_s, cell.meter.outage_s, _unanswered_s(cell))
            cell.meter.forget_worst()
            term = self._terms[number] = term or Term(primary, totals)
            term.totals = totals
            term.unconfirmed.append(Second(now, waits_s, sample))
            if _confirmed(cell):
                self._seconds[number] += term.unconfirmed
                term.unconfirmed.clear()
            for second in self._seconds[number]:
                if second.at < now - WORST_S:
                    second.waits_s.clear()  # or a full cell's would take megabytes

    def longest_wait_s(self, cell: Cell) -> float:
        """Only waits that were surely this server's doing, so that a failover raises no alert."""
        since, sure = self._time() - RECENT_SAMPLES * SAMPLE_EVERY_S, _confirmed(cell)
        samples = [second.sample for second in self._history(cell, sure) if second.at > since]
        latest = _waits_s(cell).values() if sure else ()
        return max([0.0, *latest, *(sample.wait_s for sample in samples if sample)])

    def view(self, number: int | None) -> View:
        """Without a number, the cell shown is this server's own, or else the first that it holds."""
        node, fleet = self._node, self._node.resources.fleet
        ranked = sorted(node.cells.values(), key=lambda cell: (cell.settings.home != node.me.name, cell.replica.spare))
        cell = next((cell for cell in ranked if number in (None, cell.settings.id)), None)
        model = node.resources.model
        about = f"policy {fleet.control.policy}, model {model.name}, batches of {model.max_batch}"
        view = View(self._time(), node.status(), about, None, {}, [], [], list(self._events), None, node.fleet_id)
        view.started_at = self._started_at
        view.neighbours = {server.name: fleet.admin_url(server) for server in neighbours(node)}
        if cell is not None:
            record = cell.replica.record
            holders = filter(None, map(fleet.server, record.names if record else []))
            view.cell = cell.settings.id
            view.servers = {server.name: fleet.admin_url(server) for server in holders}
            # A stall shows as it grows, unless this process has just been paused and so has probably been replaced.
            leading = cell.service is not None and (_confirmed(cell) or view.now < self._steady_until)
            seconds = self._history(cell, leading)
            view.samples = [second.sample for second in seconds if second.sample]
            recent = [second for second in seconds if second.at > view.now - WORST_S]
            unanswered_s = _unanswered_s(cell)
            if leading:
                recent.append(Second(view.now, _longest(_waits_s(cell), unanswered_s), None))
            view.phones = _phones(cell, recent, unanswered_s)
            view.unanswered, view.unanswered_s = len(unanswered_s), max(unanswered_s.values(), default=0.0)
            self._services[view.cell].sample(cell, view.now)
            view.served_at = self._services[view.cell].at
            if not cell.serving and (view.served_at is None or view.served_at < view.now - SAMPLE_EVERY_S):
                view.under_way = under_way(cell)
            view.takeovers = list(self._takeovers[view.cell])
            if (prefill := node.resources.prefill).needed:
                recovery_s = cell.service.guard.recovery_s if cell.service else None
                view.cache = CacheUse(prefill.cache.held / prefill.cache.limit, recovery_s)
        return view

    def _note_takeover(self, cell: Cell, primary: Primary) -> None:
        """The log will not do for this, since a restarted server may recover a cell before its admin port opens."""
        won_at, reason = primary.won
        if reason != FOUNDED:
            ago_s = cell.context.clock.time() - won_at
            self._takeovers[cell.settings.id].append(Takeover(self._time() - ago_s, reason))

    def _history(self, cell: Cell, leading: bool) -> list[Second]:
        seconds, term = list(self._seconds.get(cell.settings.id, ())), self._terms.get(cell.settings.id)
        if term is None:
            return seconds
        current = leading and cell.service is not None and cell.service.primary is term.primary
        return [*seconds, *(term.unconfirmed if current else self._surely_led(cell, term))]

    def _surely_led(self, cell: Cell, term: Term) -> list[Second]:
        """A stall may end, and the cell move on, between two samples. The standbys' last word says whose it was."""
        until = self._time() - (cell.context.clock.time() - term.primary.fresh_at)
        return [second for second in term.unconfirmed if second.at <= until]

    def _sample(self, term: Term, new: TermTotals, waits_s: dict[str, float]) -> PageSecond:
        old = term.totals
        slots = (new.batches - old.batches) * self._node.resources.verifier.max_batch
        return PageSecond(
            at=new.at,
            epoch=term.primary.epoch,
            goodput_tokens_s=round((new.tokens - old.tokens) / (new.at - old.at)),
            fill=_ratio(new.sequences - old.sequences, slots) or 0.0,
            kept=_ratio(new.accepted - old.accepted, new.drafted - old.drafted),
            save_s=_ratio(new.saved_s - old.saved_s, new.saves - old.saves),
            wait_s=round(max(waits_s.values(), default=0.0), 3),
        )

    def _count(self, cell: Cell) -> TermTotals:
        meter, batches = cell.meter, self._node.resources.loop.runner.meter
        ours = meter.tokens, meter.drafted, meter.accepted, meter.saves.count, meter.saves.sum
        return TermTotals(self._time(), *ours, batches.seconds.count, batches.sequences)


def _ratio(part: float, whole: float) -> float | None:
    return round(part / whole, 5) if whole else None


def _confirmed(cell: Cell) -> bool:
    return cell.service is not None and cell.service.primary.serving(cell.context.clock.time())


def _waits_s(cell: Cell) -> dict[str, float]:
    """Each phone's longest wait since the last sample, counting one that is going on."""
    now, meter = cell.context.clock.time(), cell.meter
    waits = meter.worst_s.copy()
    for number, seat in cell.service.scheduler.seats.by_number.items() if cell.service else ():
        if seat.running:
            waits[seat.phone] = max(waits.get(seat.phone, 0.0), now - meter.served_at[number])
    return waits


def _unanswered_s(cell: Cell) -> dict[str, float]:
    """How long each rider who lacks a first token has waited since she asked."""
    return cell.meter.asks.waits_s(cell.context.clock.time())


def _longest(*all_waits_s: dict[str, float]) -> dict[str, float]:
    longest: dict[str, float] = {}
    for waits_s in all_waits_s:
        longest |= {name: wait_s for name, wait_s in waits_s.items() if wait_s >= longest.get(name, 0)}
    return longest


def _phones(cell: Cell, seconds: list[Second], unanswered: Container[str]) -> list[PhoneRow]:
    longest: dict[str, tuple[float, float]] = {}
    for at, waits_s, _ in seconds:
        longest |= {name: (wait_s, at) for name, wait_s in waits_s.items() if (wait_s, at) > longest.get(name, (-1, 0))}
    rows = [
        PhoneRow(name, None, 0.0, 0.0, int(wait_s * 100) / 100, False, at) for name, (wait_s, at) in longest.items()
    ]
    if cell.service is not None:
        scheduler, shares = cell.service.scheduler, cell.service.shares.shares
        agreement = scheduler.controller.estimates.crowd.agreement.round(3).tolist()
        for row in rows:
            row.unanswered = row.name in unanswered
            row.share = shares.get(row.name, 0) / WHOLE_UPLINK
            if (seat := scheduler.seats.by_phone.get(row.name)) is not None and seat.running:
                row.agreement, row.running = agreement[seat.number], True
                row.length = int(cell.meter.length[seat.number] * 100) / 100
    return rows
