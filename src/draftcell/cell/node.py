"""One server, free of sockets and clocks: the cells that it holds, its verifier, and its links."""

from collections.abc import Callable, Container, Iterable, Iterator
from functools import partial
from math import inf
from zlib import crc32

from msgspec.structs import replace

from draftcell import __version__
from draftcell.cell.cell import Cell
from draftcell.cell.editions import EditionLinks
from draftcell.cell.erasures.dates import DateTelling
from draftcell.cell.erasures.kept import KeptErasures
from draftcell.cell.erasures.links import ErasureLinks
from draftcell.cell.erasures.spared import SparedSessions
from draftcell.cell.erasures.store import ErasureStore
from draftcell.cell.former import FormerCandidates
from draftcell.cell.handover import evidence
from draftcell.cell.handover.lag import Stalls
from draftcell.cell.handover.shortage import Shortage
from draftcell.cell.health import concerns
from draftcell.cell.health.probes import Probes
from draftcell.cell.messengers import Messengers
from draftcell.cell.peers import Inbound, Peers, server_of
from draftcell.cell.reminders import Reminders
from draftcell.cell.removals import Removals
from draftcell.cell.service import Resources
from draftcell.cell.sought import SoughtReplies
from draftcell.cell.standing import ServerStanding
from draftcell.control.estimates.cost import VerifierCost
from draftcell.control.estimates.cpu import COPIED
from draftcell.engine.acks import SMALL_CELL
from draftcell.engine.lending.lender import Lender
from draftcell.engine.lending.offers import Offers
from draftcell.engine.loop import BatchLoop
from draftcell.engine.planner import BatchPlanner
from draftcell.engine.prefill.state import Prefill, slots
from draftcell.engine.pulse import Pulse
from draftcell.engine.runner import BatchRunner, OnBatch
from draftcell.engine.seating.board import Board
from draftcell.engine.seating.capacity import surviving
from draftcell.engine.seating.connections import PhoneListener
from draftcell.errors import UserError
from draftcell.models.base import Verifier
from draftcell.models.names import is_exact, wording_of
from draftcell.ports import Clock, Disk, ErasureFile, Network, RecordsAndErasures
from draftcell.protocol import peer
from draftcell.protocol.access import Tokens
from draftcell.protocol.admin import Concern, ServerStatus, StoredSession
from draftcell.protocol.engines import EngineProfile
from draftcell.protocol.greeting import VERSION, Greeting
from draftcell.protocol.lending import (
    Borrow,
    Foresee,
    Lent,
    Need,
    Offer,
    Prefilled,
    Rank,
    Sounded,
    Sounding,
    Stock,
    Strain,
    Warm,
)
from draftcell.protocol.limits import PROMISED_RESUME_S, SEAT_KEPT_S
from draftcell.protocol.peer import Member, PeerMessage
from draftcell.protocol.phone import Request
from draftcell.protocol.workers import ONE, Workers
from draftcell.replication.context import Context, Lasting, logger
from draftcell.replication.copies import StoredCopies
from draftcell.replication.standby import Standby
from draftcell.replication.timing import HEARTBEAT_S, TICK_S
from draftcell.sessions.erasures import owners
from draftcell.sessions.session import Session
from draftcell.settings import CellSettings, Fleet, ModelSettings, edition_number
from draftcell.verifier.shared import SharedVerifier, SliceRunner

STREAMED = {peer.Write, peer.Beat, peer.Confirm}  # most messages are, so they are looked for first
# Any other message brings a quick tick.
ROUTINE = {*STREAMED, Borrow, Lent, Warm, Stock, Prefilled}


class Node:
    """Owns one server's cells, batch loop and peer links, and routes messages and ticks to them."""

    def __init__(
        self,
        name: str,
        start: int,
        fleet: Fleet,
        clock: Clock,
        network: Network,
        disk: Disk,
        erasure_file: ErasureFile,
        records: RecordsAndErasures,
        verifier: Verifier,
        tokens: Tokens,
        on_batch: OnBatch | None = None,
        former: FormerCandidates | None = None,
        worker: tuple[Workers, int] = (ONE, 0),
        model: ModelSettings | None = None,
    ) -> None:
        """`start` is positive, and differs between any two processes of a server. `worker` says which this is."""
        self.me = Member(name, start)
        self.cells: dict[int, Cell] = {}
        self.fleet_id = ""
        self.crowded = 0.0  # the part of the server's CPU that its own processes have lately taken
        self._clock = clock
        self._stopped = self._emptied = False
        self.erasures = KeptErasures(erasure_file)
        self._former = former or FormerCandidates()
        self._earlier: dict[int, Lasting] = {}  # kept while a cell is out of the fleet file, which is no break
        self.copies = StoredCopies(disk, clock, fleet.retention_s, self.erasures)
        self.records = ErasureStore(self.erasures, self.copies.dates, records, clock, start)
        self.erasures.listeners.append(self._erase)
        self.spared = SparedSessions(name, self.erasures, self.copies, clock)
        self.erasures.listeners.append(self.spared.note)
        greeting = Greeting(VERSION, self.me, verifier.fingerprint, release=__version__)
        greeting.workers, greeting.worker = worker
        self._peers = Peers(greeting, fleet, clock, network, self._receive, self._peer_lost)
        self._date_telling = DateTelling(name, self.copies, self._send)
        self._erasure_links = ErasureLinks(self.erasures, self._peers, self.copies.dates)
        self.editions = EditionLinks(self._peers)
        self._removals = Removals(name, self.copies, self._peers)
        self._listener = PhoneListener(clock, tokens, verifier, self.cells.get)
        self._listener.date_in_doubt = self.copies.dates.out_of_step
        self.logbook = self._listener.logbook
        self.logbook.server = name
        share = self._share = verifier if isinstance(verifier, SharedVerifier) else None
        cost = share.cost if share else VerifierCost(slots(verifier))
        prefill = share.prefill if share else Prefill(verifier, cost)
        prefill.budget.workers = greeting.workers.count
        offers = Offers(cost, verifier.max_batch_tokens, clock, self._send)
        lender = self.lender = Lender(prefill, offers, cost, clock, self._send)
        self.erasures.listeners.append(lambda new: lender.texts.erase(owners(new), clock.time()))
        runner = SliceRunner(share, clock) if share else BatchRunner(verifier, prefill, cost, clock, on_batch)
        pulse = self._pulse = Pulse(clock, odd=bool(crc32(name.encode()) % 2))
        loop = BatchLoop(BatchPlanner(verifier, cost, prefill, lender), runner, lender, cost.cpu, clock, pulse)
        parts = cost, loop, prefill, lender, self._listener, (stalls := Stalls(clock)), Shortage(stalls)
        self.resources = Resources(fleet, network, verifier, *parts, model or fleet.model_of(name))
        self.resources.fingerprints, self.resources.workers = self._peers.fingerprints, self._peers.workers
        loop.absent = self.resources.model.absent
        self._piloted = False  # its model has been a pilot's
        self.resources.disk_only = name not in fleet.ring
        self._reminders = Reminders(self.resources, self._send)
        self._sought = SoughtReplies(self.me, records, clock, self.cells, Messengers(self.resources, self._peers))
        self._probes = Probes(network, records)
        self.host_concerns: Callable[[], Iterable[Concern]] = list  # what only the process around it can see
        self.round_trips_s = self._peers.steady_trips_s
        self.accept_phone = self._listener.accept
        self.accept_peer = partial(Inbound, self._peers)
        self.reload(fleet)
        self._found = {number: cell.context.copy.record for number, cell in self.cells.items()}  # on its disk
        self._recalled = not prefill.needed
        self._measured_at = self._started_at = clock.time()
        pulse.start(self)

    def reload(self, fleet: Fleet) -> None:
        """Take on a changed fleet file. A cell's own settings and the policy apply from its next epoch."""
        self.resources.fleet, self.resources.surviving = fleet, surviving(fleet)
        self.resources.prefill.cache.retention_s = self.logbook.retention_s = fleet.retention_s
        self._place_engine(fleet)
        links = (link for cell in self.cells.values() for link in cell.links())
        self._listener.rename(fleet.prefixes, links, fleet.rules)
        self._peers.reload(fleet)
        self.editions.announce(fleet.edition)
        self._former.reload(fleet)
        wanted = {settings.id: settings for settings in fleet.cells}
        for cell_id in [cell_id for cell_id in self.cells if cell_id not in wanted]:
            self.cells.pop(cell_id).close()
        for settings in (each for each in fleet.cells if self._is_me(self.me.name, each.id)):
            if (cell := self.cells.get(settings.id)) is not None:
                cell.settings, cell.has_siblings = settings, self._has_siblings(settings)
                cell.context.candidates, cell.context.site = fleet.candidates(settings), settings.site
                cell.context.standbys = fleet.standbys + bool(settings.site)
                cell.announce()
                for connection in [link for name in fleet.revoked for link in cell.connections.get(name, ())]:
                    self._listener.confirm(connection)
            elif settings.id in self.copies or self.me.name in fleet.candidates(settings):
                self._hold(settings)
        if self.lender.engine.outdated:  # so a restart may come before any primary's poll
            for number, cell in self.cells.items():
                if any(each.engine == self.resources.prefill.engine for each in _running(cell)):
                    self.lender.texts.count_on(number, True, self._clock.time())

    def _place_engine(self, fleet: Fleet) -> None:
        """A pilot's model stays one until it becomes the fleet's. So no cell gives it once the pilot is undone."""
        resources, name, verifier = self.resources, self.me.name, self.resources.verifier
        resources.pilot_cells, resources.pilot_servers = (
            {cell.id for cell in fleet.pilot_cells()},
            fleet.pilot_servers(),
        )
        self._piloted |= name in resources.pilot_servers and resources.model == fleet.model_of(name)
        pilot = self._piloted and resources.model != replace(fleet, pilot=None).model_of(name)
        outdated = resources.model != fleet.model_of(name)
        facts = resources.prefill.engine, verifier.obeys, verifier.context_tokens
        model, exact = resources.model, is_exact(verifier.fingerprint)
        wording = wording_of(model.name, verifier.text, model.context_tokens, facts[0], exact)
        self.lender.engine = EngineProfile(*facts, pilot, outdated, wording, tuple(verifier.text.stop_strings))

    def belong_to(self, fleet: str, generation: int, records: str) -> None:
        """Refuse from now on any server that differs in one of these."""
        self._peers.greeting.fleet = f"fleet {fleet}.{generation}, with its records {records}"
        self.fleet_id = self.resources.fleet_id = self.erasures.fleet = fleet
        self.resources.generation = generation

    def drain(self, stopping: bool = False) -> None:
        """Move this server's work to the others. `drained` says when that is done."""
        if not self.resources.draining:
            logger.info("%s: draining", self.me.name)
        self.resources.draining = True
        self.resources.stopping |= stopping
        self._pulse.rouse()

    @property
    def standing(self) -> ServerStanding:
        return ServerStanding(self.resources.draining, self._emptied, self._piloted)

    def succeed(self, standing: ServerStanding) -> None:
        """Call before its first tick."""
        if standing.draining:
            self.drain()
        self._emptied, self._piloted = standing.emptied, standing.piloted or self._piloted
        self._place_engine(self.resources.fleet)

    def stop(self) -> None:
        """The disk is about to close, so nothing more is taken from peers whose links are still open."""
        self._stopped = True
        self.erasures.listeners.clear()

    def undrain(self) -> None:
        if self.resources.draining:
            logger.info("%s: no longer draining", self.me.name)
        self.resources.draining = self.resources.stopping = self._emptied = False

    def drained(self) -> bool:
        return not self._helping() and all(cell.replica.spare for cell in self.cells.values())

    def indispensable(self) -> list[int]:
        """The cells that may still count on its copies."""
        return [number for number, cell in self.cells.items() if not cell.replica.dispensable]

    def _helping(self) -> bool:
        """Other servers' sessions depend on its cache or its engine, or on its phones' links."""
        now = self._clock.time()
        hosting = self.resources.prefill.needed and self.lender.texts.live(now) > 0
        return hosting or self.lender.texts.kept or any(cell.relay.bridging(now) for cell in self.cells.values())

    def running_out(self) -> bool:
        """A drain is waiting for a prefill or for replies to end, since a handover now would break their 2 s.

        Or it is the only verifier that has some reply's text, or among the last of their engine.
        """
        unsafe = any(cell.service is not None and cell.service.handover.unsafe for cell in self.cells.values())
        now, texts = self._clock.time(), self.lender.texts
        return unsafe or texts.kept or (self.resources.prefill.needed and texts.live(now) > 0)

    def discard(self) -> None:
        """Delete every session of a drained server, which takes no more for as long as it is drained."""
        if not (self.resources.draining and self.drained()):
            raise UserError(f"{self.me.name} is not drained, so its sessions were kept")
        if cells := self.indispensable():
            why = f"the primary of cell {cells[0]} has not said that it can do without them"
            raise UserError(
                f"{self.me.name} kept its sessions, since {why}; run this again once `status` shows no fault"
            )
        if needed := [cell for cell in self.copies if cell not in self.cells and self._removals.counts_on_it(cell)]:
            raise UserError(
                f"{self.me.name} kept its sessions, since cell {needed[0]} has left its fleet file but could still be "
                "put back, and no other server has taken its place; run this again once `retention_s` has passed"
            )
        self._emptied = True
        for number, copy in self.copies.items():
            if number not in self.cells:
                copy.discard()
            elif isinstance(role := self.cells[number].replica.role, Standby):
                role.discard()

    def recover(self, cell_id: int, without: Iterable[str] = ()) -> None:
        """Let a cell rebuild a lost record, and go on without these servers. One that its file lacks may be new."""
        cell = self.cells.get(cell_id)
        if cell is None:
            raise UserError(f"{self.me.name} does not hold cell {cell_id}")
        cell.replica.recover(frozenset(without) - {self.me.name}, self._probes.records_failure)

    def concerns(self) -> list[Concern]:
        """All that is wrong, worst first."""
        now, cells, exact = self._clock.time(), self.cells.values(), self.resources.model.exact
        found = [
            *concerns.of_server(self.resources, self._probes, now),
            *concerns.of_denials(self._listener.denials, now),
            *concerns.of_peers(self._peers, now),
            *(concern for cell in cells for concern in concerns.of_cell(cell, self._probes, now, exact)),
            *self.host_concerns(),
        ]
        return sorted(dict.fromkeys(found), key=lambda concern: concern.rank)

    def status(self) -> ServerStatus:
        cells, found = [cell.status() for cell in self.cells.values()], self.concerns()
        problem = found[0].text if found and found[0].outage else ""
        draining, helping = self.resources.draining, self._helping()
        status = ServerStatus(self.me.name, self.me.start, draining, problem, cells, found, "", helping, __version__)
        status.engine = self.resources.verifier.fingerprint
        status.outdated = self.lender.engine.outdated
        return status

    def stored(self, cell_id: int) -> list[StoredSession] | None:
        """Every session of a cell that this server is serving."""
        cell = self.cells.get(cell_id)
        if cell is None or not cell.serving:
            return None
        table = cell.context.copy.table
        return cell.stored(table.touched_in(table.stamps()))

    def board(self, cell_id: int) -> Board | None:
        """Of a cell that this server is serving."""
        cell = self.cells.get(cell_id)
        return cell.service.session_manager.board if cell and cell.service and cell.serving else None

    def _hold(self, settings: CellSettings) -> Cell:
        fleet = self.resources.fleet
        context: Context = Context(
            cell=settings.id,
            me=self.me,
            candidates=fleet.candidates(settings),
            standbys=fleet.standbys + bool(settings.site),
            site=settings.site,
            copy=self.copies[settings.id],
            clock=self._clock,
            records=self.records,
            send=self._send,
            round_trip_s=self._peers.round_trip_s,
            recent_trips_s=self._peers.recent_trips_s,
            condition=lambda: cell.condition(),
            retention=self._retention,
            former=partial(self._former.of, settings.id),
            added_with=partial(self._former.added_with, settings.id),
            servers=lambda: [server.name for server in self.resources.fleet.servers],
            zone_of=lambda name: self.resources.fleet.zone_of(name),
            removed=lambda: self.resources.fleet.removed,
            emptied=lambda: self._emptied,
            yields=partial(self._yields, settings.id),
            left_behind=lambda: self._left_behind(context),
        )
        context.follow(self._earlier.setdefault(settings.id, context.lasting))
        cell: Cell = Cell(settings, context, self.resources, self.cells)
        self.cells[settings.id], cell.has_siblings = cell, self._has_siblings(settings)
        return cell

    def _retention(self) -> peer.Retention:
        fleet = self.resources.fleet
        return peer.retention_of(edition_number(fleet.edition), fleet.retention_s)

    def _left_behind(self, context: Context) -> bool:
        """Whether the cell's other servers have gone on to a later release, which shuts this one out.

        No erasure or revocation reaches it then. Unlike a cut, that does not end by itself, so it must stop serving.
        A site disk is upgraded with its home, and so is not counted.
        """
        if not self._peers.upgraded_at:
            return False
        return self._peers.left_behind([name for name in context.candidates if name not in context.site[1:]])

    def _has_siblings(self, settings: CellSettings) -> bool:
        return len(self.resources.fleet.cells_by_home.get(settings.home, [])) > 1

    def _erase(self, new: bytes) -> None:
        names = owners(new)
        self._pulse.rouse()
        for number, copy in self.copies.items():
            service = self.cells[number].service if number in self.cells else None
            if service is None:
                copy.erase(names)
            else:
                service.session_manager.erasing(self._clock.time())
                self.copies.erased += len(copy.erase(names))
        self.logbook.erase(names)  # last, since stopping a reply closes its record

    # From the pulse.

    def keep_alive(self, now: float, next_at: float) -> None:
        for cell in self.cells.values():
            cell.keep_alive(now, next_at)

    def dispatch(self, now: float) -> None:
        for cell in self.cells.values():
            if cell.service is not None:
                cell.service.dispatch(now)
        self.lender.texts.tick(now)
        self.resources.loop.tick(now)

    def next_dispatch_at(self, now: float) -> float:
        if self.resources.loop.waiting or self.lender.waiting:
            return now
        soonest = inf
        for cell in self.cells.values():
            if cell.service is not None:
                soonest = min(soonest, cell.service.next_dispatch_at(now))
        return soonest

    def tick(self, now: float, elapsed_s: float) -> None:
        self._peers.tick(now, elapsed_s)
        self._erasure_links.tick(now)
        self.records.tick(now)
        self.spared.check()
        self._date_telling.tick(now)
        self._sought.tick(now, self.resources.fleet.retention_s)
        self._listener.tick(now, elapsed_s)
        self._probes.tick(now, self.cells, self.resources.fleet)
        for cell in self.cells.values():
            cell.tick(now, elapsed_s)
            if cell.context.former() and cell.replica.current(now):
                self._former.served(cell.settings.id, (table := cell.context.copy.table).clock, table.lines)
        for cell in self.cells.values() if self.records.read_at >= now else ():
            cell.replica.read_along(now)
        self.resources.verifier.read_ahead(self._running_elsewhere())
        if not self._recalled and self.resources.loop.runner.measured:
            self._recall(now)
        self.resources.prefill.tick(now)
        self.lender.texts.tick(now)
        self._reminders.tick(now)
        if self._share is not None:
            away = sum(each.placement.away for each in self.resources.loop.schedulers)
            self._share.review(now, self.resources.sessions(), self.lender.hosted, away)
        self.resources.loop.tick(now)
        self._removals.tick(now, elapsed_s * self.editions.latest, self.cells)
        self.copies.tick(now, max(self.resources.fleet.retention_s, self.editions.later_retention_s))

    def _recall(self, now: float) -> None:
        self._recalled = True
        for number, cell in self.cells.items():
            if (was := self._found.get(number)) and was.primary.name == self.me.name and cell.dark(was):
                self.lender.texts.recall(number, () if cell.serving else _running(cell), now)

    def measure(self, now: float, due_at: float) -> bool:
        stalls, cost = self.resources.stalls, self.resources.cost
        stalls.expect(due_at)
        stalls.tick(now, now + HEARTBEAT_S, self.crowded)
        cost.late_s = stalls.late_s
        seats, guests = self.resources.seats(), self.lender.hosted
        cost.cpu.tick(now, self._clock.thread_s(), cost.late_s, self.crowded, seats + guests, stalls.longest_s)
        starved = (shortage := self.resources.shortage).starved
        shortage.tick(now, now - self._measured_at, seats, guests)
        if shortage.starved != starved:
            logger.info("%s: %s", self.me.name, "no longer short of CPU" if starved else "short of CPU")
        self._measured_at = now
        return stalls.longest_s > TICK_S

    def _running_elsewhere(self) -> Iterator[tuple[bytes, Request]]:
        """The replies under way in the cells that this server may have to take over, and would keep seats for."""
        for cell in self.cells.values():
            if cell.service is None:
                yield from ((each.id, each.head.request) for each in _running(cell))

    def quiet(self) -> bool:
        return self._share is None and self.resources.seats() + self.lender.hosted <= SMALL_CELL

    def calm(self, now: float) -> bool:
        resources, runner = self.resources, self.resources.loop.runner
        overdue = runner.batches > 0 and now > runner.due_at + HEARTBEAT_S
        if overdue or resources.draining or resources.prefill.recovering() or self.copies.purging:
            return False
        return all(cell.calm(now) for cell in self.cells.values())

    def _is_me(self, name: str, cell: int) -> bool:
        return name == self.me.name and self._peers.process(name, cell) == self._peers.own

    def _send(self, name: str, message: PeerMessage) -> None:
        if self._is_me(name, message.cell):
            self._clock.call_at(self._clock.time(), partial(self._receive, self.me, message))
        else:
            self._peers.send(name, message)

    def _yields(self, cell: int) -> bool:
        """Riders are waiting for the cells that a power cut left dark, so others do without this server a while."""
        if self._clock.time() > self._started_at + PROMISED_RESUME_S:
            return False
        dark = [number for number, each in self.cells.items() if (was := self._found.get(number)) and each.dark(was)]
        return bool(dark) and cell not in dark

    def _can_help(self, cell: int) -> bool:
        """Whether its verifier would answer that cell at all, however late."""
        if self._found.get(cell) and self._yields(cell):  # one that it had no copy of may be dark too
            return False
        resources, runner = self.resources, self.resources.loop.runner
        hung = runner.hung(self._clock.time(), resources.stalls.woke_at)
        return runner.measured and not hung and not resources.model.absent

    def _may_help(self, cell: int, their_batch_s: float = 0.0) -> bool:
        """Whether a cell that has a choice should count on it."""
        runner, now = self.resources.loop.runner, self._clock.time()
        if not self._can_help(cell):
            return False
        if runner.slowed(now) and evidence.guests_had_better_leave(runner.latest_batches(now), their_batch_s):
            return False
        return runner.may_help(now, self.resources.stalls.woke_at)

    def _own(self, cell: int) -> list[Container[bytes]] | None:
        """The sessions that it checks even without lending: those that began here, or any of a cell that it holds."""
        if cell in self.cells and not self.cells[cell].replica.spare:
            return None  # any, since it is sent all of that cell's text
        return [scheduler.placement.began for scheduler in self.resources.loop.schedulers]

    def _receive(self, sender: Member, message: PeerMessage) -> None:
        resources = self.resources
        if self._stopped or not self._is_me(self.me.name, message.cell):
            return  # it must not say that the server lacks a cell that another worker has
        if type(message) not in ROUTINE:
            self._pulse.rouse()
        if type(message) in STREAMED and (cell := self.cells.get(message.cell)) is not None:
            if type(message) is peer.Write:
                resources.cost.cpu.chores += COPIED * len(message.pieces)
            cell.receive(sender, message)
        elif isinstance(message, Need):
            lends = resources.prefill.needed or (resources.fleet.lend and not resources.draining)
            if lends and self._may_help(message.cell) and resources.shortage.strain(self._clock.time()) is Strain.NONE:
                self.lender.offers.needed(sender.name, message.cell)
        elif isinstance(message, Borrow):
            self.lender.borrowed(sender.name, message, None if resources.fleet.lend else self._own(message.cell))
            resources.loop.wake()
        elif isinstance(message, Warm):
            working = self._may_help(message.cell, message.batch_s)
            stock = self.lender.stock(message, resources.checked(), working, resources.draining)
            stock.starting = resources.starting() + self.lender.texts.intake.starting(but=message.cell)
            stock.last_resort = not working and self._can_help(message.cell)
            stock.latest_batch_s = resources.loop.runner.latest_batches(self._clock.time()).most_s
            stock.strain = resources.shortage.strain(self._clock.time())
            self._send(sender.name, stock)
            self.lender.texts.cells[message.cell].primary = sender.name
            resources.loop.wake()
            if self.lender.waiting:
                self._pulse.dispatch_soon()
        elif isinstance(message, peer.Carried):
            for name in message.to:
                self._send(name, message.message)
        elif isinstance(message, peer.Seeking):
            self._sought.told(message)
        elif isinstance(message, Sounding):
            if self._can_help(message.cell):
                self._send(sender.name, Sounded(message.cell))
        elif isinstance(message, Foresee):
            resources.prefill.ahead.add(message.request, Rank(message.rank), self._clock.time())
        elif (cell := self.cells.get(message.cell)) is not None:
            if isinstance(message, (Offer, Lent)):
                resources.loop.catch_up()
            elif isinstance(message, peer.Witness) and not (message.poll or message.lost) and cell.replica.spare:
                self._former.served(message.cell, message.clock, message.lines)
            elif isinstance(message, peer.PreVote) and message.offers:
                self._former.offered(message.cell, sender.name)
            cell.receive(sender, message)
        elif isinstance(message, peer.Witness):
            self._removals.witnessed(message)
        elif isinstance(message, peer.PreVote) and message.founding:
            self._peers.send(sender.name, self._outsiders_answer(message), one_off=True)
        elif isinstance(message, peer.PreVote | peer.Lead):
            if isinstance(message, peer.Lead) or message.poll:  # a server that lacks the cell probes with 0
                self._removals.still_held(message.cell)
            else:
                self._removals.probed(sender.name, message)
            # A record may list this server from before the fleet file changed.
            for settings in resources.fleet.cells:
                if settings.id == message.cell:
                    self._hold(settings).receive(sender, message)

    def _outsiders_answer(self, asked: peer.PreVote) -> peer.Witness:
        """It may still have a copy of a cell that its fleet file lacks."""
        known = self.copies[asked.cell].record if asked.cell in self.copies else None
        unfit, added_with = peer.Condition(False, False, 0, 0), self._former.added_with(asked.cell)
        former = self._former.of(asked.cell)
        return peer.Witness(asked.cell, asked.poll, known, True, False, unfit, former=former, added_with=added_with)

    def _peer_lost(self, process: str) -> None:
        if not self._stopped:
            self._pulse.rouse()
            for cell in self.cells.values():
                if self._peers.process(name := server_of(process), cell.settings.id) == process:
                    cell.peer_lost(name)


def _running(cell: Cell) -> Iterator[Session]:
    table = cell.context.copy.table
    unfinished = (each for each in table.sessions.values() if not (each.finish or each.lost_a_merge))
    return (each for each in unfinished if table.age_s(each.touched) <= SEAT_KEPT_S)
