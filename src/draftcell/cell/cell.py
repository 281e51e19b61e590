"""One cell on one server: its phones' links, its replica, and the service while this server is the primary."""

import math
from collections import deque
from collections.abc import Mapping

from msgspec.structs import replace

from draftcell.cell.departures import Departures
from draftcell.cell.handover import reach, riders, rule
from draftcell.cell.handover.handover import UNREACHED, UNSHAPED
from draftcell.cell.handover.homecoming import Homecoming
from draftcell.cell.handover.lag import Syncs
from draftcell.cell.handover.soundings import Soundings
from draftcell.cell.relay import Relay, RelayedPhones
from draftcell.cell.ridership import ridership_of
from draftcell.cell.service import Resources, Service
from draftcell.cell.spares import Spares
from draftcell.control.estimates.cpu import ARRIVAL, ResumeCost
from draftcell.engine.lending.placement import Cached
from draftcell.engine.meter import CellMeter
from draftcell.engine.seating.connections import PhoneConnection
from draftcell.protocol import peer
from draftcell.protocol.admin import CellStatus, Role, StoredSession
from draftcell.protocol.lending import Lent, Offer, Prefilled, Sounded, Stock
from draftcell.protocol.limits import (
    LINKS_PER_PHONE,
    PRIMARY_PINGS,
    PROMISED_WAIT_S,
    SEAT_KEPT_S,
    SPARE_PINGS,
    STATUS_EVERY_S,
)
from draftcell.protocol.peer import Condition, Member
from draftcell.protocol.phone import (
    Alive,
    Ask,
    Draft,
    Enquire,
    FromPhone,
    Kept,
    Resume,
    Status,
    encode,
    encode_status,
    fleet_number,
    sealing_key,
)
from draftcell.replication.context import Context
from draftcell.replication.core import Occupant
from draftcell.replication.primary import Primary
from draftcell.replication.replica import Replica
from draftcell.replication.timing import ABSENT_S, HEARTBEAT_S, LATE_S, NEXT_HEARTBEAT_S, TICK_S
from draftcell.sessions.erasures import owner
from draftcell.sessions.session import Session
from draftcell.settings import CellSettings, edition_number
from draftcell.uplink.rates import Rates

PACKED_MS = 1000
EMPTY_EXTRA_S = 4 * HEARTBEAT_S  # between two looks for a reason to hand over, while the cell has no phones


class Cell:
    """Owns this server's replica of one cell, its phones' connections, and the service while it is the primary."""

    def __init__(
        self, settings: CellSettings, context: Context, resources: Resources, cells: Mapping[int, "Cell"]
    ) -> None:
        """`cells` are all that this server holds."""
        self._cells = cells
        self.settings = settings
        self.context = context
        self.replica = Replica(context, self._begin, self._end)
        self.service: Service | None = None
        self.meter = CellMeter(context.clock)
        self.connections: dict[str, list[PhoneConnection]] = {}
        self.relay = Relay(context, self.connections)
        self._relayed = RelayedPhones(context, resources.listener, self.connections)
        self._riders: riders.HandedRiders | None = None  # for the first moments after a planned handover to this server
        self._handing_over = ""  # the primary that last asked this server to take the cell
        self._departures = Departures(context, resources, self._moved_on)
        self._syncs = Syncs()
        self._spares = Spares(self.connections)
        self._homecoming = Homecoming()
        self._consider_at = self._listen_at = 0.0
        self.unreached = False  # it gave the cell up because phones did not reach it, and they have not since
        self.unshaped_at = -math.inf  # when the shaper last failed it
        self.has_siblings = False  # other cells of the same home
        self._resources = resources
        self._standing: tuple[peer.Record | None, bool, str, int] = (None, False, "", 0)
        self._status = self._current_status()
        self._status_bytes = encode_status(self._status)
        self._rates = Rates(settings)
        self._soundings = Soundings(context)
        self._beat: deque[PhoneConnection] = deque()  # those still to be looked at in this round of heartbeats
        self._beat_at = self._beat_ends_at = 0.0
        self._resume_cost = ResumeCost()

    def close(self) -> None:
        self.replica.close()
        for connection in self.links():
            connection.close(f"this server no longer holds cell {self.settings.id}")

    def tick(self, now: float, elapsed_s: float) -> None:
        self._syncs.tick(now, self.context.copy.synced, self.context.copy.stalled_s(now))
        self.replica.tick(now, elapsed_s)
        if self._resources.stalls.bogged:  # its visits to the links show whether the host has become slow
            self._beat_ends_at = min(self._beat_ends_at, now)
            self._heartbeat(now)
        if (service := self.service) is not None:
            self.meter.confirmed(service.primary.fresh_at)
            service.tick(now, elapsed_s)
            self._departures.answer(service, now)
            if self._should_consider(service, now):
                self._consider_at = now + NEXT_HEARTBEAT_S
                seats = service.scheduler.seats
                if self.serving and seats.served_s < ABSENT_S:
                    self._relayed.bridge(seats.by_phone, now)
                self._relayed.release_bridges(seats.by_phone, now)
                own = replace(self.condition(), resumes_s=self._resume_cost.latest_s * len(self.connections))
                service.handover.only_outdated = self._only_outdated
                service.consider_handover(now, own, bool(self._relayed), self._relayed.bridged)
                self._review_spares(service, now)
                if service.handover.leaving:  # it is looking for a moment, which a regular beat could keep missing
                    self._consider_at = now + NEXT_HEARTBEAT_S / 2
        if now >= self._listen_at:
            self._listen_at = now + LATE_S
            self.relay.report_strays(now)
            if service is not None and service.scheduler.seats.by_phone:
                phones = service.reach.stranded(service.scheduler.seats.by_phone.values(), now)
                self._relayed.missed(phones, service.primary.membership.record.heirs)
        if self.unreached and reach.answering(self.connections, (), now):
            self.unreached = False  # the links have outlasted the cut, so no phone will arrive
        standing = (self.replica.record, self.serving, self._notice, self._spares.put_off_ms)
        if standing != self._standing:
            self._standing, self._consider_at = standing, 0.0  # so that phones are bridged at once
            self.relay.follow(self.replica.record)
            if record := self.replica.record:
                self._homecoming.led(record.primary.name == self.context.candidates[0], now)
            self.announce()
        if self._riders and service and self.serving:  # after the news of who leads
            self._riders.resume(now)
            self._riders = self._riders if service.scheduler.seats.served_s < PROMISED_WAIT_S else None

    def _should_consider(self, service: Service, now: float) -> bool:
        """Whether to look for a reason to hand over. That is rare in a calm cell that is at home and has no phones."""
        if now < self._consider_at:
            return False
        if now >= self._consider_at + EMPTY_EXTRA_S or self.connections or len(service.scheduler.seats):
            return True
        at_home = self.context.candidates[0] == self.context.me.name
        return not (at_home and self.calm(now)) or self._resources.draining or self._resources.stalls.longest_s > TICK_S

    def keep_alive(self, now: float, next_at: float) -> None:
        self.replica.keep_alive(now, next_at)
        if self.connections and now >= self._beat_at:
            self._heartbeat(now)

    def _review_spares(self, service: Service, now: float) -> None:
        handover, standbys = service.handover, service.handover.successors.listed
        moving = bool(handover.held or handover.leaving or self._resources.draining)
        well = all(each.condition.healthy for each in standbys)
        self._spares.review(steady=self.serving and well and not self.settings.bytes_per_draft_token, moving=moving)
        if self._spares.put_off_ms and self._spares.none_due(now):
            for each in standbys:
                each.linked_at = now

    def calm(self, now: float) -> bool:
        """Nothing is waiting for the next tick. Padded drafts always are, since each tick grants them the uplink."""
        if self.context.copy.stalled_s(now) > HEARTBEAT_S / 2:
            return False
        if (service := self.service) is None:
            return self.replica.calm(now)
        moving = service.handover.leaving or service.handover.held
        pressed = moving or service.helpers.hurried or service.scheduler.deadlines.outgrown
        return not (pressed or self.settings.bytes_per_draft_token) and service.primary.calm(now)

    @property
    def serving(self) -> bool:
        return self.service is not None and self.service.session_manager.open

    @property
    def _only_outdated(self) -> bool:
        resources = self._resources
        return resources.outdated and not (resources.draining or resources.misdated)

    @property
    def _notice(self) -> str:
        return self.service.session_manager.board.version if self.service and self.serving else ""

    def dark(self, before: peer.Record) -> bool:
        """It has had a recovery since that record, or counts on this server and has no primary that it hears."""
        role, record = self.replica.role, self.replica.record or before
        return record.dated > before.dated or not (isinstance(role, Primary) or self.replica.spare or not role.lost)

    def taking(self, missed: Member | None) -> bool:
        """It leads the cell or soon will: its primary is going silent, and any other standby is `missed`."""
        election, silence = self.replica.election, self.context.silence
        if self.service is not None or (election is not None and election.claiming):
            return True
        if not silence.exceeds(0.5):
            return False
        record = self.replica.record
        if record is None or self.context.me not in record.standbys:
            return False
        return {*record.heirs} - {missed} == {self.context.me}

    @property
    def standbys_wanted(self) -> int:
        return min(self.context.standbys, len(self.context.candidates) - 1)

    def announce(self) -> None:
        """Tell every phone who leads. A new primary speaks first, on the links that phones keep spare."""
        before, self._status = self._status, self._current_status()
        if self._status != before:
            self._status_bytes, now = encode_status(self._status), self.context.clock.time()
            for connection in self.links():
                self._send_status(connection, now)

    def condition(self) -> Condition:
        resources, now = self._resources, self.context.clock.time()
        runner = resources.loop.runner
        stalls, disk_s = resources.stalls, self.context.copy.stalled_s(now)
        leads = not resources.disk_only
        sound = (runner.measured or not leads) and not self.unreached and disk_s < rule.STALLED_S
        healthy, hung = sound and not (runner.hung(now) or stalls.stalling), resources.hung(now)
        lag_s = max(stalls.lately_s(now), self._syncs.longest_s, disk_s)
        record = self.replica.record
        primary = record.primary if record else None
        others = [cell for cell in self._cells.values() if cell is not self and cell.taking(missed=primary)]
        room = 0 if runner.slow else resources.room(sum([len(cell.connections) for cell in others if not cell.serving]))
        cold = resources.prefill.needed and resources.lender.texts.cells[self.settings.id].cold
        cells = len(others) + self._second_in_line()
        load = resources.seats(), len(self.connections), room, cold, lag_s, cells
        settings = self.context.site, resources.fleet.retention_s, edition_number(resources.fleet.edition)
        cpu = resources.shortage.starved, resources.cost.cpu.seats(1.0)
        stuck = resources.outdated or resources.misdated
        unfit, leaving = stuck and self.service is None, stuck and self.service is not None
        move = now < self.unshaped_at + rule.UNSHAPED_S, self._resume_cost.rider_s * len(self.connections)
        limping = sound and leads and stalls.stalling and not (hung or unfit)
        healthy, draining = healthy and not unfit, resources.draining or leaving
        pace = runner.latest_batches(now), self._syncs.usual_s
        return Condition(healthy, draining, *load, leads, *settings, *cpu, *move, hung, limping, *pace)

    def _inheriting(self) -> bool:
        """Whether another cell is on its way to this server, or has only just come."""
        for cell in self._cells.values():
            if cell is self:
                continue
            if cell.service is not None:
                if cell.service.scheduler.seats.served_s < PROMISED_WAIT_S:
                    return True
            elif cell.taking(missed=None) or (cell.replica.election and cell.replica.election.request):
                return True
        return False

    def _second_in_line(self) -> bool:
        """A lost hub's cells all elect at once, and cannot see each other's claims. So each favours its first heir."""
        if not self.has_siblings or (record := self.replica.record) is None:
            return False
        heirs, me = {member.name for member in record.heirs}, self.context.me.name
        return me in heirs and me != next((name for name in self.context.candidates if name in heirs), me)

    def status(self) -> CellStatus:
        replica, record, service = self.replica, self.replica.record, self.service
        role: Role = "spare" if replica.spare else "catching up"
        waiting_for = replica.election.waiting_for if replica.election else ""
        standbys = []
        if isinstance(replica.role, Primary):
            role, primary = "primary", replica.role
            followers = [(member, primary.in_sync.of(member)) for member in primary.membership.record.standbys]
            standbys = [member.name for member, follower in followers if follower and follower.confirming]
            waiting_for = "" if self.serving else primary.waiting_for(standbys)
        elif replica.role.in_step and not replica.spare:
            role = "standby" if record and self.context.me.name in record.names else "reserve"
        median, slowest = service.riders_tokens_s() if service else (None, None)
        return CellStatus(
            cell=self.settings.id,
            role=role,
            epoch=record.epoch if record else 0,
            serving=self.serving,
            primary=record.primary.name if record else None,
            standbys=standbys,
            waiting_for=waiting_for,
            phones=len(service.scheduler.seats) if service else 0,
            sessions=len(self.context.copy.table),
            goodput_tokens_s=service.goodput_tokens_s() if service else 0.0,
            floor_tokens_s=round(float(service.scheduler.controller.floor.tokens_s), 2) if service else None,
            awaited=replica.awaited,
            missing=replica.awaited if service and service.primary.doubt.missing else [],
            waiting_sessions=service.primary.doubt.waiting if service else 0,
            site_disk=record.site[1] if record and record.site else "",
            site_alone=self.standbys_wanted > 1 and record is not None and standbys == list(record.site[1:]) != [],
            median_tokens_s=median,
            slowest_5_percent_tokens_s=slowest,
            ridership=ridership_of(service, self.context.clock.time()) if service and self.serving else None,
            reserve=record.reserve.name if record and record.reserve else None,
        )

    def stored(self, sessions: list[Session]) -> list[StoredSession]:
        whole = self.service.primary.doubt.whole if self.service else lambda session: False
        riders = (session for session in sessions if session.head.phone != peer.OPERATOR and not session.lost_a_merge)
        return [StoredSession(session.id.hex(), session.tokens.tolist(), whole(session)) for session in riders]

    # From the other servers.

    def receive(self, sender: Member, message: peer.PeerMessage) -> None:
        if type(message) in (peer.Write, peer.Confirm, peer.Beat):  # as most are
            self.replica.receive(sender, message)
            return
        service, now = self.service, self.context.clock.time()
        if isinstance(message, peer.HandoverRequest) and not rule.worth_taking(message, self.condition()):
            return  # the primary's news of this server was old
        if isinstance(message, peer.HandoverRequest) and message.reason in rule.MERELY_SLOW and self._inheriting():
            return  # likewise
        if isinstance(message, peer.Fetch):
            self._departures.asked(sender.name, message, service, now)
        elif isinstance(message, peer.Resumes):
            if self._riders and service and (request := service.primary.request) and request.epoch == message.epoch:
                self._riders.resumes = {} if service.primary.doubt.missing else message.phones
        elif isinstance(message, peer.ToRelay):
            self.relay.follow(self.replica.record)  # a bridge is asked for before the next tick
            self.relay.receive(sender, message)
        elif isinstance(message, peer.FromRelay):
            self._relayed.receive(sender, message, leading=service is not None)
        elif isinstance(message, peer.Prepare):
            self._prepare(sender, message, now)
        elif isinstance(message, Sounded):
            self._soundings.answered(now)
        elif service is not None and isinstance(message, peer.Prepared):
            service.handover.successors.prepared(sender.name, message, now)
        elif service is not None and isinstance(message, Offer):
            service.borrower.offered(sender.name, message, now)
        elif service is not None and isinstance(message, Lent):
            if service.borrower.lent(message):
                self._resources.loop.pulse.dispatch_soon()
            for session in filter(None, map(self.context.copy.table.get, message.spent_s)):
                self._resources.listener.accounts.followed(session.head.phone, message.spent_s[session.id], now)
        elif service is not None and isinstance(message, peer.Reminder):
            service.engines.reminded(message.engine, sender.name, now)
        elif service is not None and isinstance(message, Stock):
            service.scheduler.placement.stocked(sender.name, message, now)
            self._resources.loop.pulse.dispatch_at(service.next_dispatch_at(now))
        elif service is not None and isinstance(message, Prefilled):
            service.scheduler.placement.prefilled(sender.name, message)
            self._resources.loop.pulse.dispatch_soon()
        elif service is not None and isinstance(message, peer.Taken):
            self._departures.taken(sender.name, message, service)
        elif service is not None and isinstance(message, peer.Fetched):
            if message.host not in ("", self.context.me.name):
                service.scheduler.placement.cached_at[message.session] = Cached(message.host, now)
            service.session_manager.fetched(message, now)
        else:
            if isinstance(message, peer.HandoverRequest):
                self._handing_over = sender.name
            self.replica.receive(sender, message)

    def peer_lost(self, name: str) -> None:
        self.replica.role.peer_lost(name)
        self.relay.peer_lost(name)
        self._relayed.peer_lost(name)
        if self.service is not None:
            self.service.helpers.lost(name)

    def _moved_on(self, phone: str) -> None:
        if self._riders:
            self._riders.spoken.add(phone)

    def _prepare(self, sender: Member, prepare: peer.Prepare, now: float) -> None:
        role = self.replica.role
        if not isinstance(role, Primary) and role.follows(sender, prepare.epoch):
            reached = reach.answering(self.connections, prepare.phones, now)
            loop = self._resources.loop
            doubted = loop.runner.slow or loop.runner.unproven or self.condition().lacks(len(self.connections))
            if prepare.measure or (prepare.planned and doubted):
                loop.runner.probe_again(now, loop.has_work)  # with none, it would never learn that it has become quick
            self._soundings.ask(prepare.verifiers, now)
            has_verifier = self._soundings.reaches_one(now)
            waiting_for = self._lacking() if prepare.planned else ""
            if prepare.planned and prepare.verifiers and self._resources.model.absent and not has_verifier:
                waiting_for = waiting_for or "it reaches no verifier"
            pace = self._resources.prefill.pace
            if prepare.planned:
                queue = self._resources.prefill.queue
                queue.moving_until, queue.moving_phones = now + ABSENT_S, len(prepare.phones)
            if prepare.brief:
                pace.be_brief(now)
            times_s = pace.batch_s, self._resources.running_s(now), self._resources.round_s()
            answer = reached, waiting_for, *times_s, has_verifier
            self.context.send(sender.name, peer.Prepared(prepare.cell, prepare.epoch, prepare.sync, *answer))

    def _lacking(self) -> str:
        """For a planned handover. The primary asks ten times a second, and goes ahead once nothing is."""
        role, runner = self.replica.role, self._resources.loop.runner
        if self._resources.behind:
            return "it has yet to take the latest settings"
        if runner.slow:
            return "its verifier is slow"
        if runner.unproven:
            return "its verifier has hung, and is being measured again"
        return "" if isinstance(role, Primary) or role.in_step else "it is catching up"

    # From the phones.

    @property
    def has_last_word(self) -> bool:
        """A primary that knows its date or its settings to be wrong may soon be put right, or be replaced."""
        return self.serving and not (self._resources.misdated or self._resources.behind)

    def seated(self, phone: str) -> bool:
        return self.service is not None and phone in self.service.scheduler.seats.by_phone

    def arrived(self, connection: PhoneConnection) -> None:
        links = self.connections.setdefault(connection.phone, [])
        links.append(connection)
        self._resources.cost.cpu.chores += ARRIVAL
        self.unreached = False
        self.relay.arrived(connection, self.context.clock.time())
        if self.service is not None:
            self.service.reach.heard_at = connection.heard_at
        links = [link for link in links if link.relayed == connection.relayed]  # a relayed one is a link to its standby
        if len(links) > LINKS_PER_PHONE:
            seat = self.service.scheduler.seats.by_phone.get(connection.phone) if self.service else None
            oldest = next(link for link in links if seat is None or link is not seat.connection)  # a hello may be late
            oldest.close(f"a phone may have {LINKS_PER_PHONE} links to one server at most")
        self._locate(connection.phone)
        self._send_status(connection, self.context.clock.time())

    def heard(self, connection: PhoneConnection, message: FromPhone, size: int, now: float) -> None:
        if (service := self.service) is not None:
            service.reach.heard_at = now
            if type(message) is Draft:  # as nearly all are
                service.session_manager.heard(connection, message, size, now)
                self._resources.loop.wake()
                return
            if type(message) is Resume and service.scheduler.seats.served_s < SEAT_KEPT_S:
                self.meter.outage_s[connection.phone] = message.waited_ms / 1000
            if not (self._riders and self._riders.repeats(connection, message, now)):
                service.session_manager.heard(connection, message, size, now)
            if isinstance(message, (Ask, Resume)):
                self._resources.loop.pulse.dispatch_soon()
            self._resources.loop.wake()
        elif isinstance(message, Alive) and message.lost:
            self.relay.open(connection)
        if type(message) is Alive and message.stamp is None and not message.lost:
            self._send_status(connection, now)  # the phone wants to know whether its radio works
        elif type(message) is Enquire:
            known = self.context.copy.table.erasures
            erasures = tuple(known.ids(owner(connection.phone)))
            marks = {user: known.mark(user) for user in message.users}
            key = sealing_key(self._resources.fleet_id, connection.phone, erasures)
            retention_s, erased_on = self._resources.fleet.retention_s, known.since_marks(message.marks)
            connection.send(encode(Kept(message.serial, retention_s, erasures, key, marks, erased_on)))

    def departed(self, connection: PhoneConnection) -> None:
        self.relay.end(connection)
        links = self.connections[connection.phone]
        links.remove(connection)
        if not links:
            del self.connections[connection.phone]
        self._locate(connection.phone)
        if self.service is not None:
            now = self.context.clock.time()
            self.service.session_manager.departed(connection, now)
            seat = self.service.scheduler.seats.by_phone.get(connection.phone)
            expected_back = seat is not None and seat.lost_at is not None
            if not links and not expected_back:
                self._spares.left(now - connection.opened_at)

    # From the replica.

    def _begin(self, primary: Primary) -> Occupant:
        self.relay.follow(primary.membership.record)  # the last primary's acks may have skipped this disk
        self.service = Service(self.context, self.settings, self._resources, primary, self.meter, self.connections)
        self._homecoming.succeeded(primary.request is None, self.context.clock.time())
        self.service.handover.home_steady_s = self._homecoming.steady_s
        self._rates.follow(self.settings, self.service.shares, len(self.connections))
        planned = (request := primary.request) is not None and not request.unhealthy and request.reason != UNREACHED
        self._relayed.follow(self._handing_over * planned)
        if planned and request:
            scheduler, now = self.service.scheduler, self.context.clock.time()
            scheduler.placement.handed(request.hosts, self._handing_over, self.context.me.name, now)
            self._riders = riders.HandedRiders(self.connections, scheduler, self.service.session_manager, now)
        for phone in self.connections:
            self._locate(phone)
        return self.service.session_manager

    def _end(self) -> None:
        if self.service is not None:
            cut_off = self.service.relayed()
            self.unreached = self.service.handover.reason == UNREACHED
            now, successor = self.context.clock.time(), self.service.handover.asked
            if self.service.handover.reason == UNSHAPED:
                self.unshaped_at = now
            if self.service.handover.reason == rule.SWAMPED:
                self._resources.shortage.gave_up_a_cell(now)
            if successor and (owed := riders.resumes(self.service.scheduler, now)):
                self.relay.handed_over(now)
                self.context.send(successor, peer.Resumes(self.settings.id, self.service.primary.epoch, owed))
            self.service.close()
            self.meter.deposed()
            self._spares.review(steady=False)
            self.service = self._riders = None
            self._rates.follow(self.settings, None, 0)
            for link in [link for phone in cut_off for link in self.connections.get(phone, ()) if not link.relayed]:
                link.close("the phone has given this link up")  # or it would count towards a return of the cell

    def links(self) -> list[PhoneConnection]:
        return [connection for links in self.connections.values() for connection in links]

    def _locate(self, phone: str) -> None:
        if self.service is not None:
            links = self.connections.get(phone)
            self.service.shares.locate(phone, links[-1].address if links else "")

    def _send_status(self, connection: PhoneConnection, now: float, only_news: bool = False) -> None:
        """A phone that no shaper binds is told its share too, and is held to what it is told."""
        if connection.onward is not None:
            return  # the primary speaks on it
        account = self._rates.review(connection.phone, now)
        if not connection.hold_to(account) and only_news:
            connection.quiet = True
        elif account is None and not connection.relayed:
            connection.send(self._status_bytes)
        else:
            status = replace(self._status, relayed=bool(connection.relayed))
            if connection.relayed:
                status.spares_ms = 0  # the phone should dial this server
            if account is not None:
                status.share_bytes_s, status.overhead_bytes = account.bytes_s, account.overhead_bytes
            connection.send(encode_status(status))

    def _current_status(self) -> Status:
        fleet, record = self._resources.fleet, self.replica.record
        names = record.names if record else self.context.candidates[: self.context.standbys + 1]
        servers = [fleet.phone_url(server) for server in map(fleet.server, names) if server and not server.disk_only]
        padding = self.settings.bytes_per_draft_token  # the upload of a padded draft is steered by its timing
        packed_ms = 0 if padding else PACKED_MS
        doubt = self.service.primary.doubt.name if self.service and self.serving else 0
        epoch = record.epoch if record else 0
        status = Status(epoch, self.serving, servers, padding, packed_ms=packed_ms, doubt=doubt, notice=self._notice)
        if self.serving:
            status.prefixes, status.spares_ms = self._resources.listener.named.version, self._spares.put_off_ms
            status.fleet = fleet_number(self._resources.fleet_id)
        return status

    def _heartbeat(self, now: float) -> None:
        """Visit every link twice a second, a part at a time, and speak if it is quiet or its share has changed."""
        if not self._beat and now >= self._beat_ends_at:
            self._beat.extend(self.links())
            self._beat_ends_at = now + STATUS_EVERY_S / 2 - TICK_S / 2
            self._rates.count(self.connections, now)
        self._beat_at = min(now + NEXT_HEARTBEAT_S, self._beat_ends_at)
        # A late process's rounds are long. Phones that missed two would ask for relays, which cost it far more.
        punctual = self._resources.stalls.late_s < HEARTBEAT_S
        visits = math.ceil(len(self._beat) / max((self._beat_ends_at - now) / HEARTBEAT_S, 1))
        began_s = self.context.clock.thread_s()
        for _ in range(visits):
            connection = self._beat.popleft()
            if now >= connection.probe_at:
                connection.probe(now, PRIMARY_PINGS if self.service or connection.onward else SPARE_PINGS)
            if connection.host is not None:
                self._send_status(connection, now, only_news=punctual and not connection.quiet)
        self._resume_cost.visited(visits, self.context.clock.thread_s() - began_s)
