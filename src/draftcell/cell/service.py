"""All that a server does for a cell's phones during one epoch as its primary."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from draftcell.cell.handover import UNREACHED, Handover
from draftcell.control.estimates.cost import VerifierCost
from draftcell.control.policies import make_controller
from draftcell.engine.lending.borrower import Borrower
from draftcell.engine.loop import BatchLoop
from draftcell.engine.meter import CellMeter
from draftcell.engine.outbox import Outbox
from draftcell.engine.planner import LEAVING_WEIGHT
from draftcell.engine.scheduler import CellScheduler
from draftcell.engine.seating.composer import Composer
from draftcell.engine.seating.connections import PhoneConnection
from draftcell.engine.seating.contests import Contests
from draftcell.engine.seating.migration import Migrations
from draftcell.engine.seating.prefixes import NamedPrefixes
from draftcell.engine.seating.seats import Seats
from draftcell.engine.seating.session_manager import SessionManager
from draftcell.models.base import Verifier
from draftcell.ports import Network
from draftcell.protocol.limits import ALIVE_EVERY_S
from draftcell.replication.context import Context
from draftcell.replication.primary import Primary
from draftcell.settings import CellSettings, Fleet
from draftcell.uplink.shares import ShareTable

GOODPUT_WINDOW_S = 5
STALLED_DISK_S = 0.7
STUCK_S = 1.0
LONGEST_SWEEP_S = 1.0
LEAVING_S = 0.2  # from asking a standby to its takeover
PACKED_BATCHES = 1.5  # sessions, in full batches, from which borrowing pays


@dataclass
class Resources:
    """What the cells of one server share."""

    fleet: Fleet
    network: Network
    verifier: Verifier
    cost: VerifierCost
    loop: BatchLoop
    prefixes: NamedPrefixes
    draining: bool = False
    generation: int = 0  # of the fleet's model

    def seats(self) -> int:
        return sum(len(scheduler.seats) for scheduler in self.loop.schedulers)

    def holders(self, cell: int) -> list[str]:
        return next((self.fleet.candidates(settings) for settings in self.fleet.cells if settings.id == cell), [])


class Service:
    """Owns one epoch's scheduler, session manager, borrower and handover, and ticks them."""

    def __init__(
        self,
        context: Context,
        settings: CellSettings,
        resources: Resources,
        primary: Primary,
        meter: CellMeter,
        links: Callable[[str], list[PhoneConnection]],
    ) -> None:
        fleet, table, clock = resources.fleet, context.copy.table, context.clock
        self.primary = primary
        self.heard_at = clock.time()  # from any phone
        self._context = context
        self._resources = resources
        controller = make_controller(fleet.control, settings, resources.cost, tls=fleet.tls is not None)
        shaper = fleet.url(settings.shaper) if settings.shaper else None
        self.shares = ShareTable(context, primary.epoch, resources.network, shaper, self._shares_applied)
        seats = Seats(controller, self.shares)
        self.scheduler = CellScheduler(
            primary, table, controller, seats, Outbox(primary, clock), resources.verifier, meter
        )
        migrations = Migrations(context.cell, primary.epoch, resources.holders, context.send)
        composer = Composer(table, resources.verifier.text, lambda: resources.prefixes, resources.generation)
        self.session_manager: SessionManager = SessionManager(
            self.scheduler, table, resources.verifier, migrations, Contests(links), composer, self._most_seats
        )
        self.handover = Handover(primary, self._sweep, controller.linking)
        self.borrower = Borrower(context, self.scheduler, resources.loop)
        self._counts = deque([(clock.time(), meter.tokens)], maxlen=GOODPUT_WINDOW_S + 1)
        resources.loop.schedulers.append(self.scheduler)

    def close(self) -> None:
        self._resources.loop.schedulers.remove(self.scheduler)
        self.session_manager.close()
        self.scheduler.outbox.close()
        self.shares.close()

    def tick(self, now: float, elapsed_s: float) -> None:
        resources = self._resources
        self.session_manager.closing = self.handover.closing(now)
        if not self.session_manager.open:
            self.heard_at = now  # phones and the shaper have no reason to speak yet
        self.session_manager.tick(now, elapsed_s, self.primary.serving(now) and resources.loop.runner.measured)
        if self.session_manager.open:
            self.scheduler.replan(now)
        sessions = resources.loop.running()
        packed = (
            resources.fleet.lend and self.scheduler.running and sessions > PACKED_BATCHES * resources.verifier.max_batch
        )
        self.borrower.tick(now, resources.fleet.neighbours(self._context.me.name) if packed else [])
        self.scheduler.save(now)
        if now - self._counts[-1][0] >= 1:
            self._counts.append((now, self.scheduler.meter.tokens))

    def rebuild_s(self) -> float:
        seats = self.scheduler.seats.by_phone.values()
        return self._resources.verifier.rebuild_s(seat.session.id for seat in seats if seat.session is not None)

    def goodput_tokens_s(self) -> float:
        (first_at, first), (last_at, last) = self._counts[0], self._counts[-1]
        return (last - first) / (last_at - first_at) if last_at > first_at else 0.0

    def trouble(self, now: float) -> str:
        """Why another server might serve this cell where this one cannot."""
        if self._resources.loop.runner.hung(now):
            return "its verifier has hung"
        if self._context.copy.stalled_s(now) > STALLED_DISK_S:
            return "its disk has stalled"
        if self.primary.membership.trouble and self.primary.held_s(now) > STUCK_S:
            return "it cannot reach the record store to replace a standby"
        unheard_s = now - max(self.heard_at, self.shares.heard_at)
        if (
            self.shares.url
            and self.session_manager.open
            and len(self.scheduler.seats)
            and unheard_s > ALIVE_EVERY_S / 2
        ):
            return UNREACHED
        return ""

    def _sweep(self, now: float) -> float:
        """A cell that shares its verifier takes most of it meanwhile, so that the first served do not wait long."""
        scheduler, cost = self.scheduler, self._resources.cost
        scheduler.hurry(now)
        others = self._resources.loop.running() - scheduler.running
        batches = (scheduler.running + others / LEAVING_WEIGHT) / cost.max_batch
        sweep_s = min(batches * cost.predict(cost.max_batch, 0), LONGEST_SWEEP_S)
        scheduler.leaving_until = now + sweep_s + LEAVING_S
        return sweep_s

    def _most_seats(self) -> int:
        others = self._resources.seats() - len(self.scheduler.seats)
        return min(self.scheduler.controller.most_seats(), self._resources.cost.seats() - others)

    def _shares_applied(self) -> None:
        self.session_manager.start_shared(self._context.clock.time())
        self._resources.loop.wake()
