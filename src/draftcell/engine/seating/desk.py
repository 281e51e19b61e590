"""What the parts that answer a primary's requests have in common."""

from draftcell.engine.engines import Engines
from draftcell.engine.lending.guard import Guard
from draftcell.engine.scheduler import CellScheduler
from draftcell.engine.seating.admission import Admission
from draftcell.engine.seating.board import Board
from draftcell.engine.seating.capacity import Capacity
from draftcell.engine.seating.composer import Composer
from draftcell.engine.seating.contests import Contests
from draftcell.engine.seating.migration import Migrations
from draftcell.engine.seating.proxies import Proxies
from draftcell.engine.seating.starts import Starts
from draftcell.rules.rulebook import Rulebook


class Desk:
    """Owns whether the primary is taking requests."""

    def __init__(
        self,
        scheduler: CellScheduler,
        migrations: Migrations,
        composer: Composer,
        guard: Guard,
        capacity: Capacity,
        engines: Engines,
        rules: Rulebook,
    ) -> None:
        self.open = False  # the primary has been confirmed
        self.closing = False  # it must soon hand over, so new sessions are refused
        self.scheduler = scheduler
        self.migrations = migrations
        self.requests = migrations.requests
        self.composer = composer
        self.guard = guard
        self.capacity = capacity
        self.engines = engines
        self.rules = rules
        self.starts = Starts(scheduler, guard, capacity)
        self.board = Board(scheduler, composer.openings, engines, migrations.cell)
        composer.find_notice, composer.renew_notice = self.board.find, self.board.renew
        self.board.remind = migrations.remind
        self.contests = Contests()
        self.proxies = Proxies()
        self.admission = Admission(capacity, scheduler.seats.by_phone, scheduler.meter.asks, lambda: guard.load > 1)

    @property
    def ready(self) -> bool:
        """Whether its sessions may be used. Requests wait at several steps, so each use checks this anew."""
        return self.open and not self.scheduler.primary.ageing.closing


class Clerk:
    """One of those parts. It has short names for what they all use."""

    def __init__(self, desk: Desk) -> None:
        self._desk = desk
        self._send = desk.scheduler.outbox.send
        self._scheduler = desk.scheduler
        self._seats = desk.scheduler.seats
        self._table = desk.scheduler.primary.table
        self._doubt = desk.scheduler.primary.doubt
        self._prefill = desk.scheduler.placement.prefill
        self._migrations = desk.migrations
        self._requests = desk.requests
        self._composer = desk.composer
        self._contests = desk.contests
        self._guard = desk.guard
        self._room = desk.capacity
        self._engines = desk.engines
        self._admission = desk.admission
        self._board = desk.board
