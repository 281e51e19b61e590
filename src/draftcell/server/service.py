"""All that a server does for a cell's phones during one epoch as its primary."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from draftcell.control.cost import VerifierCost
from draftcell.control.policies import make_controller
from draftcell.models.base import Verifier
from draftcell.ports import Network
from draftcell.protocol.limits import ALIVE_EVERY_S
from draftcell.replication.context import Context
from draftcell.replication.primary import Primary
from draftcell.server.borrower import Borrower
from draftcell.server.callers import Caller
from draftcell.server.contests import Contests
from draftcell.server.desk import Desk
from draftcell.server.handover import UNREACHED, Handover
from draftcell.server.metrics.meter import CellMeter
from draftcell.server.outbox import Outbox
from draftcell.server.reception import Reception
from draftcell.server.seats import Seats
from draftcell.server.shares import ShareTable
from draftcell.server.station import LEAVING_WEIGHT, Station
from draftcell.server.visits import Visits
from draftcell.settings import CellSettings, Fleet

GOODPUT_WINDOW_S = 5
STALLED_DISK_S = 0.7
STUCK_S = 1.0
LONGEST_SWEEP_S = 1.0
LEAVING_S = 0.2  # from asking a standby to its takeover
PACKED_BATCHES = 1.5  # sessions, in full batches, from which borrowing pays


@dataclass
class Premises:
    """What the cells of one server share."""

    fleet: Fleet
    network: Network
    verifier: Verifier
    cost: VerifierCost
    station: Station
    draining: bool = False

    def seats(self) -> int:
        return sum(len(desk.seats) for desk in self.station.desks)

    def holders(self, cell: int) -> list[str]:
        return next((self.fleet.candidates(settings) for settings in self.fleet.cells if settings.id == cell), [])


class Service:
    def __init__(
        self,
        context: Context,
        settings: CellSettings,
        premises: Premises,
        primary: Primary,
        meter: CellMeter,
        links: Callable[[str], list[Caller]],
    ) -> None:
        fleet, table, clock = premises.fleet, context.copy.table, context.clock
        self.primary = primary
        self.heard_at = clock.time()  # from any phone
        self._context = context
        self._premises = premises
        controller = make_controller(fleet.control, settings, premises.cost, tls=fleet.tls is not None)
        shaper = fleet.url(settings.shaper) if settings.shaper else None
        self.shares = ShareTable(context, primary.epoch, premises.network, shaper, self._shares_applied)
        seats = Seats(controller, self.shares)
        self.desk = Desk(primary, table, controller, seats, Outbox(primary, clock), premises.verifier, meter)
        visits = Visits(context.cell, primary.epoch, premises.holders, context.send)
        self.reception: Reception = Reception(
            self.desk, table, premises.verifier, visits, Contests(links), self._most_seats
        )
        self.handover = Handover(primary, self._sweep)
        self.borrower = Borrower(context, self.desk)
        self._counts = deque([(clock.time(), meter.tokens)], maxlen=GOODPUT_WINDOW_S + 1)
        premises.station.desks.append(self.desk)

    def close(self) -> None:
        self._premises.station.desks.remove(self.desk)
        self.reception.close()
        self.desk.outbox.close()
        self.shares.close()

    def tick(self, now: float, elapsed_s: float) -> None:
        premises = self._premises
        self.reception.closing = self.handover.closing(now)
        if not self.reception.open:
            self.heard_at = now  # phones and the shaper have no reason to speak yet
        self.reception.tick(now, elapsed_s, self.primary.serving(now) and premises.station.measured)
        sessions = premises.station.running()
        packed = premises.fleet.lend and self.desk.running and sessions > PACKED_BATCHES * premises.verifier.max_batch
        self.borrower.tick(now, premises.fleet.neighbours(self._context.me.name) if packed else [])
        self.desk.save(now)
        if now - self._counts[-1][0] >= 1:
            self._counts.append((now, self.desk.meter.tokens))

    def rebuild_s(self) -> float:
        seats = self.desk.seats.by_phone.values()
        return self._premises.verifier.rebuild_s(seat.session.id for seat in seats if seat.session is not None)

    def goodput_tokens_s(self) -> float:
        (first_at, first), (last_at, last) = self._counts[0], self._counts[-1]
        return (last - first) / (last_at - first_at) if last_at > first_at else 0.0

    def trouble(self, now: float) -> str:
        """Why another server might serve this cell where this one cannot."""
        if self._premises.station.hung(now):
            return "its verifier has hung"
        if self._context.copy.stalled_s(now) > STALLED_DISK_S:
            return "its disk has stalled"
        if self.primary.listing.trouble and self.primary.held_s(now) > STUCK_S:
            return "it cannot reach the record store to replace a standby"
        unheard_s = now - max(self.heard_at, self.shares.heard_at)
        if self.shares.url and self.reception.open and len(self.desk.seats) and unheard_s > ALIVE_EVERY_S / 2:
            return UNREACHED
        return ""

    def _sweep(self, now: float) -> float:
        """A cell that shares its verifier takes most of it meanwhile, so that the first served do not wait long."""
        desk, cost = self.desk, self._premises.cost
        desk.hurry(now)
        others = self._premises.station.running() - desk.running
        batches = (desk.running + others / LEAVING_WEIGHT) / cost.max_batch
        sweep_s = min(batches * cost.predict(cost.max_batch, 0), LONGEST_SWEEP_S)
        desk.leaving_until = now + sweep_s + LEAVING_S
        return sweep_s

    def _most_seats(self) -> int:
        others = self._premises.seats() - len(self.desk.seats)
        return min(self.desk.controller.most_seats(), self._premises.cost.seats() - others)

    def _shares_applied(self) -> None:
        self.reception.start_shared(self._context.clock.time())
        self._premises.station.wake()
