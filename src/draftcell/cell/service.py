"""All that a server does for a cell's phones during one epoch as its primary."""

from collections import deque
from collections.abc import Container, Iterable, Sequence
from dataclasses import dataclass, field
from math import inf
from statistics import median
from typing import TYPE_CHECKING, NamedTuple

from draftcell.cell.handover import evidence, rule
from draftcell.cell.handover.handover import Handover
from draftcell.cell.handover.lag import Stalls
from draftcell.cell.handover.reach import PhoneReach
from draftcell.cell.handover.rule import QUICKER, STALLED_S, TOO_LONG_S, UNSHAPED_S, Load, Plight, far_slower, rides_out
from draftcell.cell.handover.shortage import Shortage
from draftcell.control.estimates.cost import LONGEST_WAIT_S, VerifierCost
from draftcell.control.estimates.cpu import TICK, Heir
from draftcell.control.policies import make_controller
from draftcell.engine import engines
from draftcell.engine.lending.borrower import Borrower
from draftcell.engine.lending.guard import Guard
from draftcell.engine.lending.helpers import Helper, Helpers
from draftcell.engine.lending.lender import Lender
from draftcell.engine.lending.placement import Placement
from draftcell.engine.lending.usable import pool_of
from draftcell.engine.limits import Limit
from draftcell.engine.loop import BatchLoop
from draftcell.engine.meter import CellMeter
from draftcell.engine.outbox import Outbox
from draftcell.engine.prefill.state import Prefill
from draftcell.engine.scheduler import CellScheduler
from draftcell.engine.seating import capacity
from draftcell.engine.seating.capacity import Capacity
from draftcell.engine.seating.composer import Composer
from draftcell.engine.seating.connections import PhoneConnection, PhoneListener
from draftcell.engine.seating.migration import Migrations
from draftcell.engine.seating.seat import Seat
from draftcell.engine.seating.seats import Seats
from draftcell.engine.seating.session_manager import SessionManager
from draftcell.logbook.scribe import Scribe
from draftcell.models.base import Verifier
from draftcell.models.names import takes_trees
from draftcell.pool.forecast import STEPS, prefill_rate, slots
from draftcell.pool.snapshot import Surroundings
from draftcell.ports import Network
from draftcell.protocol.lending import Foresee, Rank
from draftcell.protocol.limits import FLOOR_SHARE, PROMISED_RESUME_S, SEAT_KEPT_S
from draftcell.protocol.peer import Condition
from draftcell.protocol.phone import Request
from draftcell.protocol.workers import ONE, Workers
from draftcell.replication.context import Context
from draftcell.replication.primary import Primary
from draftcell.replication.timing import ABSENT_S, ANSWER_S, HEARTBEAT_S, LATE_S, TICK_S
from draftcell.rules.moderation import Moderator
from draftcell.rules.rulebook import Rulebook
from draftcell.settings import CellSettings, Fleet, ModelSettings
from draftcell.uplink.shares import ShareTable

if TYPE_CHECKING:
    from draftcell.guess.merger import Corpus

GOODPUT_WINDOW_S = 5
ASKING_BYTES_S = 5000  # the most that a phone with no seat is counted on to have
PACKED_BATCHES = 1.5  # sessions, in full batches, from which borrowing pays


def _load(helper: Helper) -> Load:
    speed = helper.stock.speed
    return Load(slots(speed), speed.batch_s, helper.sessions, round(helper.round_s * speed.turns_s))


class Neighbourhood(NamedTuple):
    """What one edition of the fleet file says of a cell's neighbourhood."""

    fleet: Fleet
    verifiers: list[str]  # the servers that may check its sessions
    homes: set[str]  # of the other cells


@dataclass
class Resources:
    """What the cells of one server share."""

    fleet: Fleet
    network: Network
    verifier: Verifier
    cost: VerifierCost
    loop: BatchLoop
    prefill: Prefill
    lender: Lender
    listener: PhoneListener
    stalls: Stalls
    shortage: Shortage
    model: ModelSettings  # as it was loaded, whatever the fleet file says now
    disk_only: bool = False
    behind: bool = False  # another server has a later edition
    outdated: bool = False  # and this one cannot take it, so it leads only cells that no other can
    misdated: bool = False  # its clock has the wrong date, with the same effect
    draining: bool = False
    stopping: bool = False  # the drain's deadline is near
    leaving: tuple[int, float] = (0, -inf)  # the last cell that a standby was asked to take, and when
    fleet_id: str = ""
    generation: int = 0  # see `Lineage`
    fingerprints: dict[str, str] = field(default_factory=dict)  # of the other servers' engines, as they last said
    workers: dict[str, Workers] = field(default_factory=dict)  # likewise
    pilot_cells: Container[int] = ()
    pilot_servers: Sequence[str] = ()
    surviving: float = 1.0  # `capacity.surviving` of the fleet
    corpus: "Corpus | None" = None
    moderator: Moderator | None = None

    def runs_verifier(self, name: str) -> bool:
        """A server that the fleet file gives one has none until it has restarted."""
        return self.fleet.has_verifier(name) and self.fingerprints.get(name) != ""

    def seats(self) -> int:
        return sum([len(scheduler.seats.by_phone) for scheduler in self.loop.schedulers])

    def sessions(self) -> int:
        """The seats whose turns this server's own verifier gives."""
        return self.seats() - sum(each.placement.away + each.seats.ended for each in self.loop.schedulers)

    def checked(self) -> int:
        """Of those, the ones with a session."""
        return sum(scheduler.at_home for scheduler in self.loop.schedulers)

    def starting(self) -> int:
        """Of those, the ones that are not yet admitted."""
        return sum(scheduler.placement.starting for scheduler in self.loop.schedulers)

    def hung(self, now: float) -> bool:
        """The verifier is overdue by more than this process's own stalls explain."""
        return self.loop.runner.hung(now - self.stalls.behind_s, self.stalls.woke_at)

    def room(self, expected: int) -> int:
        """For the sessions of a cell that moves here, beside those that are expected."""
        return max(capacity.sessions(self.cost, after_loss=True) - self.sessions() - expected, 0)

    def running_s(self, now: float) -> float:
        """The longest batch that a cell's turns could find running, if it moved here in a moment."""
        pace, busy = self.prefill.pace, not self.loop.paused(now)
        return max(self.loop.runner.due_at - now, (pace.batch_s + pace.unhurried_s(now) * self.prefill.needed) * busy)

    def round_s(self) -> float:
        """For one turn each, of the admitted sessions that this verifier checks."""
        return (self.checked() - self.starting() + self.lender.hosted) * self.cost.batch_s() / self.cost.max_batch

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
        links: dict[str, list[PhoneConnection]],
    ) -> None:
        fleet, table, clock = resources.fleet, context.copy.table, context.clock
        self.primary = primary
        self._context = context
        self._resources = resources
        self._links = links
        self._began_at = self._dispatched_at = clock.time()
        self._known_layout: Neighbourhood | None = None
        controller = make_controller(
            fleet.control, settings, resources.cost, fleet.tls is not None, lambda: resources.corpus
        )
        if not takes_trees(resources.model.name):
            controller.keep_to_chains()
        shaper = fleet.url(settings.shaper) if settings.shaper else None
        self.shares = ShareTable(context, primary.epoch, resources.network, shaper, self._shares_applied)
        seats = Seats(controller, self.shares)
        self.helpers = Helpers(context, primary.epoch, resources.runs_verifier)
        self.helpers.own_engine = resources.prefill.engine
        self.helpers.own_wording = resources.lender.engine.wording
        self.helpers.nearby = self._nearby
        placement = Placement(resources.prefill, self.helpers, lambda now: self.scheduler.deadlines.left_s(now))
        takeover = primary.won[1] if primary.epoch > 1 else ""
        logbook = resources.listener.logbook
        scribe = Scribe(logbook, context.cell, takeover, table.sessions, meter.turns, placement.host_name)
        outbox = Outbox(primary, clock, self._next_batch_at, scribe, resources.loop.pulse)
        self.guard = Guard(context.cell, placement, self.helpers, resources.lender.texts.intake, self._surroundings)
        accounts = resources.listener.accounts
        self.scheduler = CellScheduler(primary, seats, outbox, resources.verifier, placement, meter, accounts)
        migrations = Migrations(context, primary.epoch, self.scheduler, resources.holders)
        composer = Composer(
            table, resources.verifier.text, lambda: resources.listener.named, resources.generation, primary.doubt.whole
        )
        loads = self._seats_elsewhere, lambda: resources.lender.hosted, lambda: placement.borrowed * self.guard.roomy
        placement.full = lambda: self.guard.roomy and placement.at_home >= capacity.sessions(resources.cost)
        self._room = room = Capacity(controller, resources.cost, resources.loop.runner, *loads, self._shape)
        self._heirs_cpu, self._heirs_at = room.heirs, -inf
        self.engines = engines.Engines(table, placement, self.helpers, self._among_engines)
        self.scheduler.profile_of = self.engines.profile_of
        rules = Rulebook(resources, table, composer.openings.notices, clock)
        self.session_manager = SessionManager(
            self.scheduler, migrations, composer, self.guard, room, self.engines, rules
        )
        self.session_manager.board.tell_helpers = self._foretell
        self.reach = PhoneReach(links, self._seated, self._drafting_s, self._asking_s, clock.time())
        self.handover = Handover(context, primary, self.reach, self.guard, self._checkers)
        self.borrower = Borrower(context, self.scheduler, self.helpers, resources.loop)
        self._counts = deque([(clock.time(), meter.tokens)])
        resources.loop.schedulers.append(self.scheduler)

    @property
    def pooled(self) -> bool:
        """Other servers would share this cell's turns with whichever inherited it."""
        return self._resources.fleet.lend

    def close(self) -> None:
        self._resources.loop.schedulers.remove(self.scheduler)
        now = self._context.clock.time()
        self.scheduler.scribe.close(now)
        placement, handed = self.scheduler.placement, self.pooled and bool(self.handover.asked)
        hosted = placement.ready & ~placement.unadmitted & handed
        for seat, text in placement.texts.items() if self._resources.prefill.needed else ():
            self._resources.lender.texts.keep(self._context.cell, text, now, bool(hosted[seat]))
        if self.session_manager.inherited:  # or it has never served, and knows no better than the last primary
            self._resources.lender.texts.count_on(self._context.cell, self.engines.keeps_own(), now)
        self.session_manager.close(now)
        self._resources.prefill.budget.refresh(now)
        self.scheduler.outbox.close()
        self.shares.close()

    def tick(self, now: float, elapsed_s: float) -> None:
        resources, first = self._resources, not self.session_manager.inherited
        serving = self.primary.serving(now) and resources.loop.runner.measured
        if now >= self._heirs_at + LATE_S:
            self._heirs_cpu.tick(now - self._heirs_at, self._hubs_heirs(), len(self.scheduler.seats))
            self._heirs_at = now
        self.session_manager.tick(now, elapsed_s, serving, self.handover.closing)
        if serving:
            if first:  # the seats that it has inherited now hold what was kept warm here
                resources.lender.texts.forget_cell(self._context.cell, now)
                resources.prefill.budget.claim(self._context.cell, 0, now)
            kept = resources.lender.engine.outdated and self.engines.keeps_own()
            resources.lender.texts.count_on(self._context.cell, kept, now)
            self.scheduler.replan(now)
            self.guard.tick(now, self._since_dispatch_s(now))
            self.scheduler.controller.floor.level = self.guard.level
            self.session_manager.starts.show_progress(self.helpers, now)
            if sentence := self.scheduler.meter.shut():
                self._context.log(sentence)
        sessions = resources.loop.running()
        packed = (
            resources.fleet.lend and self.scheduler.running and sessions > PACKED_BATCHES * resources.verifier.max_batch
        )
        neighbours = resources.fleet.neighbours(self._context.me.name) if packed else []
        self.borrower.tick(now, neighbours, resources.verifier.max_batch)
        self.scheduler.tick(now)
        while len(self._counts) > 1 and self._counts[1][0] < now - GOODPUT_WINDOW_S:
            self._counts.popleft()
        self._counts.append((now, self.scheduler.meter.tokens))

    def dispatch(self, now: float) -> None:
        """Between two ticks, move on whatever is waiting: requests, orders to helpers, turns and acks."""
        if self.session_manager.open and self.primary.serving(now):
            self.session_manager.dispatch(now)
            if self.scheduler.controller.planning:
                self.scheduler.replan(now)
            self.guard.tick(now, self._since_dispatch_s(now))
        self.borrower.dispatch(now, self._resources.verifier.max_batch)
        self.scheduler.dispatch(now)

    def next_dispatch_at(self, now: float) -> float:
        if self.session_manager.waiting or self.scheduler.controller.planning:
            return now
        return min(
            self.guard.next_at(now), self.helpers.next_at(), self.borrower.next_at(now), self.scheduler.next_at()
        )

    def _since_dispatch_s(self, now: float) -> float:
        """Time that this process spent paused says nothing about its helpers."""
        elapsed_s, self._dispatched_at = now - self._dispatched_at, now
        return min(elapsed_s, HEARTBEAT_S + TICK_S)

    def goodput_tokens_s(self) -> float:
        (first_at, first), now = self._counts[0], self._context.clock.time()
        return (self.scheduler.meter.tokens - first) / (now - first_at) if now > first_at else 0.0

    def riders_tokens_s(self) -> tuple[float, float] | tuple[None, None]:
        """The median rate of the replies under way, and that of the slowest 5%."""
        seats = self.scheduler.seats.by_number.items()
        lengths = {number: len(seat.session.tokens) for number, seat in seats if seat.running and seat.session}
        rates = sorted(self.scheduler.meter.rates(lengths, self._context.clock.time()))
        return (round(median(rates), 1), round(rates[len(rates) // 20], 1)) if rates else (None, None)

    def seats_left(self) -> tuple[int, Limit]:
        """How many more newcomers it would seat, and the limit that would then refuse the next."""
        most = self._room.for_new()
        return max(most - len(self.scheduler.seats), 0), self._room.limit(most)

    def relayed(self) -> dict[str, str]:
        """The phones whose replies go through a standby, each with that standby."""
        links = (seat.connection for seat in self.scheduler.seats.by_number.values() if seat.running)
        return {link.phone: link.relayed for link in links if link is not None and link.relayed}

    def consider_handover(self, now: float, own: Condition, relayed: bool, bridged: Container[str]) -> None:
        """`bridged` phones are relayed only until they have dialled, which is no reason to move."""
        if not self.session_manager.open:
            self.reach.reset(now)
        relays = [name for phone, name in self.relayed().items() if phone not in bridged] if relayed else []
        cell, asked_at = self._resources.leaving
        second = cell != self._context.cell and now < asked_at + ANSWER_S
        unshaped = self.shares.stuck_s(now) > 0 and now > self.shares.heard_at + UNSHAPED_S + ANSWER_S
        stalls = self._resources.stalls
        may_pass = stalls.repeated_s > HEARTBEAT_S if stalls.crawling else own.starved
        plight = self._plight(now, own, relays)._replace(second=second, unshaped=unshaped, may_pass=may_pass)
        if self._resources.model.absent:
            plight = self._with_verifiers(plight)
        self.handover.consider(now, own, plight._replace(batches=own.batches, sync_s=own.sync_s))
        self.helpers.batch_s = own.batches.most_s if own.batches.recent else 0.0
        if self.handover.reason:
            self._resources.leaving = self._context.cell, now
        self.scheduler.deadlines.leaving = self.helpers.leaving = self.handover.leaving
        self.scheduler.deadlines.outgrown = self.guard.outgrown

    def _with_verifiers(self, plight: Plight) -> Plight:
        """A station that reaches only another model's verifiers is stranded too, as during a pilot."""
        nearby, pilots = self._nearby(), self._resources.pilot_servers
        dark = self.engines.known and not self.engines.given
        if dark or not pilots or not self.engines.known:
            return plight._replace(verifiers=nearby, stranded=dark)
        piloted = self._context.cell in self._resources.pilot_cells
        own = pilots if piloted else [name for name in nearby if name not in pilots]
        return plight._replace(verifiers=own, stranded=not any(helper.name in own for helper in self.helpers.up()))

    def _plight(self, now: float, own: Condition, relays: list[str]) -> Plight:
        """A process that wakes finds everything overdue, so its verifier, disk and links are timed from then."""
        runner, stalls = self._resources.loop.runner, self._resources.stalls
        wait_s, awake_s = self.scheduler.longest_wait_s(now), now - stalls.woke_at
        # A write waits for a busy process at several steps. One that has really stalled soon leaves it idle.
        disk_s = max(self._context.copy.stalled_s(now) - STEPS * stalls.late_s, 0.0)
        held_s = max(self.primary.unconfirmed_s(now) - STEPS * stalls.late_s, 0.0)
        probe_s = now - runner.ends_at - self._resources.verifier.patience_s  # trial batches are slow, but they end
        swamped = self._swamped(now, own, wait_s)
        delays_s = {
            rule.STALLING: stalls.repeated_s,
            rule.SWAMPED: max(STEPS * stalls.late_s, TOO_LONG_S * (stalls.crawling or stalls.bogged)) * swamped,
            rule.HUNG: min(now - runner.ends_at, awake_s) * self._resources.hung(now),
            "its verifier has not started": min(now - self._began_at, awake_s, probe_s) * (not runner.measured),
            rule.SLOW_VERIFIER: max(wait_s / 2 * runner.slow, min(runner.overrun_s(now), awake_s)),
            rule.OUTPACED: TOO_LONG_S * self._outpaced(now, own),
            rule.STUCK_DISK if evidence.stuck(disk_s, own.sync_s) else rule.SLOW_DISK: min(disk_s, awake_s),
            rule.UNCONFIRMED: min(held_s, awake_s) * (held_s > 2 * disk_s),
        }
        reason = max(delays_s, key=delays_s.__getitem__)
        delay_s = delays_s[reason]
        lost_s = stalls.lost_s * (swamped or stalls.repeated_s > LATE_S / 2)  # shorter stalls only make it slower
        if lost_s > delay_s:
            reason = rule.STALLING
        cost, lag_s = self._resources.cost, max(delay_s, lost_s)
        load = Load(cost.max_batch, cost.batch_s(), self.scheduler.at_home, self._resources.checked())
        phones_there = max((each.condition.phones for each in self.handover.successors.listed), default=0)
        unreached, stopping = self.reach.cut_off(now, phones_there), self._resources.stopping
        sessions, pooled = self.scheduler.running, self._resources.fleet.lend
        hosts = [_load(helper) for helper in self.helpers.up() if helper.sessions]
        short = reason == rule.SWAMPED or (reason == rule.STALLING and not cost.cpu.spare and delay_s < STALLED_S)
        cpu = swamped, (cost.cpu.turns_s + TICK / TICK_S) * short
        return Plight(sessions, wait_s, delay_s, lag_s, reason, load, unreached, relays, stopping, pooled, hosts, *cpu)

    def _outpaced(self, now: float, own: Condition) -> bool:
        """Whether replies wait too long for this verifier's trial batches or prefill, and a standby's seems much
        quicker. A verifier that was slow from its start has nothing else to tell that by."""
        prefill = self._resources.prefill
        probing = not self._resources.loop.runner.measured and now > self._began_at + TOO_LONG_S
        if not (prefill.queue.waiting[Rank.URGENT] or (probing and self.scheduler.placement.texts)):
            return False
        in_time = int(PROMISED_RESUME_S * prefill_rate(prefill.pace.speed, 0))
        late = probing or prefill.queue.tokens(Rank.URGENT, in_time) > in_time
        standbys = (each.condition.batches for each in self.handover.successors.listed if each.condition.room)
        return late and any(
            evidence.seems_quicker(own.batches, each, self.scheduler.running, QUICKER) for each in standbys
        )

    def _swamped(self, now: float, own: Condition, wait_s: float) -> bool:
        """Any heir is at first. Of several cells, the last to come goes first, unless none has time to wait.

        Only then do a hub's cells go, since its workers cannot see each other's moves, and its heirs are often smaller.
        A rush or one bad second is over sooner than a move, so it is the host or the CPU itself that must be to blame.
        """
        resources, stalls, cpu = self._resources, self._resources.stalls, self._resources.cost.cpu
        if self.primary.epoch > 1 and now < self._began_at + PROMISED_RESUME_S:
            return False
        ahead = resources.loop.schedulers[::-1].index(self.scheduler)
        due = resources.shortage.swamped_s > PROMISED_RESUME_S * ahead and not self._siblings()
        round_s = resources.seats() / max(cpu.turns_s, 1)
        slower = any(far_slower(own, each.condition) for each in self.handover.successors.listed)
        pressed = stalls.crawling and wait_s > LONGEST_WAIT_S and (stalls.lost_s > LONGEST_WAIT_S or slower)
        if resources.shortage.swamped_s >= 0:  # or else another cell has just left, which may be enough
            # Its next tick will be as late as this one at least, and so might not come in time.
            pressed |= stalls.bogged and slower and wait_s + LATE_S > ABSENT_S
        return pressed or (due and not rides_out(stalls.late_s, stalls.lost_s, round_s, cpu.rest_s))

    def _siblings(self) -> list[CellSettings]:
        """The other cells of its home, if that is this server."""
        cells, me = self._resources.fleet.cells, self._context.me.name
        at_home = self._context.candidates[0] == me
        return [cell for cell in cells if at_home and cell.home == me and cell.id != self._context.cell]

    def _hubs_heirs(self) -> list[Heir]:
        """None unless this is a hub. Any other server's heir has kept half of its CPU for one cell."""
        fleet, others, heirs = self._resources.fleet, self._siblings(), []
        standbys = {cell.id: fleet.candidates(cell)[1 : 1 + fleet.standbys_of(cell)] for cell in others}
        for each in self.handover.successors.listed if others else ():
            worker = self._resources.workers.get(each.name, ONE).of
            beside = [n for n in standbys if each.name in standbys[n] and worker(n) == worker(self._context.cell)]
            heirs.append(Heir(each.condition.turns_s, each.condition.seats, 1 + len(beside)))
        return heirs

    def _foretell(self, request: Request) -> None:
        """Helpers that check its riders prefill the new notice at once, and the other standbys when they are idle."""
        standbys = [member.name for member in self.primary.membership.record.standbys]
        for helper in self.helpers.up():
            if helper.sessions or helper.name in standbys:
                rank = Rank.NEW if helper.sessions else Rank.SPARE
                self._context.send(helper.name, Foresee(self._context.cell, request, rank))

    def _checkers(self) -> dict[bytes, str]:
        return self.scheduler.placement.checkers(self._context.me.name * self.pooled)

    def _seated(self) -> Iterable[Seat]:
        return (seat for seat in self.scheduler.seats.by_phone.values() if seat.interrupted or seat.connection)

    def _drafting_s(self, phone: str) -> float | None:
        """How long a padded draft may keep it silent, if it is owed tokens."""
        if (seat := self.scheduler.seats.by_phone.get(phone)) is None or not (seat.running or seat.interrupted):
            return None
        controller = self.scheduler.controller
        on_floor_s = controller.excused_s(seat.number) if controller.uplink.padded else 0.0
        return on_floor_s * FLOOR_SHARE / (self.shares.shares.get(phone) or FLOOR_SHARE)

    def _asking_s(self) -> float:
        """How long the median recent prompt takes to upload on a perfect channel. 0 if there is none."""
        table = self._context.copy.table
        sizes = [len(session.head.request.prompt.encode()) for session in table.recent(int(SEAT_KEPT_S))]
        share_bytes_s = self.scheduler.controller.uplink.bytes_s / max(len(self._links), 1)
        return median(sizes or [0]) / min(share_bytes_s, ASKING_BYTES_S)

    def _next_batch_at(self) -> float:
        """When a batch should next be saved, for a cell that is busy enough to be in each."""
        runner = self._resources.loop.runner
        return runner.ends_at if self.scheduler.running > self._resources.verifier.max_batch else 0.0

    def _surroundings(self) -> Surroundings:
        fleet, loop, me = self._resources.fleet, self._resources.loop, self._context.me.name
        record = self.primary.membership.record
        standbys = self.primary.heirs if record.site else [member.name for member in record.standbys]
        able = [name for name in standbys if fleet.has_verifier(name)]
        lenders = [name for name in dict.fromkeys((*self._nearby(), *able)) if name != me] if fleet.lend else []
        others_s = [other.placement.recovery_s for other in loop.schedulers if other is not self.scheduler]
        own = self._resources.lender.summary(self._context.cell, self._resources.checked(), self._resources.draining)
        own.starting = self._resources.starting()
        most = capacity.sessions(self._resources.cost, after_loss=True)
        homes = self._layout().homes
        reserve, on_site = record.reserve is not None, record.site[:1] == (me,)
        tokens_s = self.goodput_tokens_s() / max(self.scheduler.running, 1)
        strained, shut = self._resources.cost.cpu.strain > 1 / 2, self.scheduler.meter.out_of_turns
        around = Surroundings(standbys, lenders, homes, others_s, own, tokens_s, most, reserve, on_site, strained, shut)
        around.losses, around.zone_of = fleet.losses, fleet.zone_of
        around.has_verifier, around.share = not self._resources.model.absent, self._resources.cost.share
        around.workers_of = lambda name: self._resources.workers.get(name, ONE).count
        return around

    def _among_engines(self) -> engines.Reach:
        resources = self._resources
        own, standbys = resources.verifier.fingerprint, self.primary.membership.record.names[1:]
        others = (name for name in standbys if resources.fingerprints.get(name, own) != own)
        mixed = any(resources.fingerprints[name] or resources.fleet.model_of(name).absent for name in others)
        state = resources.draining, self._context.cell in resources.pilot_cells, mixed
        return engines.Reach(resources.lender.engine, *state, self._nearby, resources.pilot_servers, self._url_of)

    def _url_of(self, name: str) -> str | None:
        fleet = self._resources.fleet
        return fleet.phone_url(server) if (server := fleet.server(name or self._context.me.name)) else None

    def _nearby(self) -> list[str]:
        return self._layout().verifiers

    def _layout(self) -> Neighbourhood:
        """By the fleet file as it is now. Reading that takes a walk over the whole fleet, so the answer is kept."""
        fleet, candidates = self._resources.fleet, self._context.candidates
        if self._known_layout is None or self._known_layout.fleet is not fleet:
            verifiers = pool_of(fleet, self._context.cell, candidates, fleet.has_verifier)
            homes = {cell.home for cell in fleet.cells if cell.id != self._context.cell}
            self._known_layout = Neighbourhood(fleet, verifiers, homes)
        return self._known_layout

    def _shape(self) -> tuple[float, int, bool]:
        """A site that is alone keeps no room for a loss, since it could neither inherit a cell nor hand one on."""
        fleet, alone = self._resources.fleet, self.primary.membership.record.site and not self.primary.heirs
        part = self._resources.surviving if self.guard.spreads else capacity.surviving(fleet, spreads=False)
        return 1.0 if alone else part, len(fleet.cells), fleet.lend

    def _seats_elsewhere(self) -> int:
        """With caches, the guard counts guests. Without lending, `Capacity` does."""
        resources = self._resources
        guests = resources.lender.hosted * (resources.fleet.lend and not resources.prefill.needed)
        return resources.sessions() - len(self.scheduler.seats) + guests

    def _shares_applied(self) -> None:
        if self.session_manager.starts.advance(self._context.clock.time()):
            self._resources.loop.pulse.dispatch_soon()
        self._resources.loop.wake()
