"""A primary's side of its phones' requests: what it does at each message and at each tick."""

from draftcell.engine.engines import Engines
from draftcell.engine.lending.guard import Guard
from draftcell.engine.limits import Limit
from draftcell.engine.scheduler import CellScheduler
from draftcell.engine.seating.account import READ_BYTE_S
from draftcell.engine.seating.answers import NO_ENGINE, Answers
from draftcell.engine.seating.asking import Asking
from draftcell.engine.seating.capacity import Capacity
from draftcell.engine.seating.composer import Composer
from draftcell.engine.seating.connections import PhoneConnection
from draftcell.engine.seating.contests import PHONE_TRIP_S
from draftcell.engine.seating.desk import Desk
from draftcell.engine.seating.door import limit_of
from draftcell.engine.seating.kept_seats import KeptSeats
from draftcell.engine.seating.migration import Migrations
from draftcell.engine.seating.resuming import Resuming
from draftcell.engine.seating.seat import STARTING, Seat
from draftcell.engine.seating.uploads import LongRequests
from draftcell.engine.seating.usher import Usher
from draftcell.protocol.limits import PROMISED_RESUME_S, SEAT_KEPT_S, TOO_OFTEN
from draftcell.protocol.peer import Fetched
from draftcell.protocol.phone import (
    ERASED,
    Alive,
    Ask,
    Draft,
    Error,
    FromPhone,
    FromProxy,
    Leave,
    Look,
    Resume,
    encode,
)
from draftcell.replication.timing import LIVE_S, NEXT_HEARTBEAT_S
from draftcell.rules.rulebook import Rulebook


class SessionManager:
    """Owns the parts that answer requests, and sends each request to the one for its kind."""

    def __init__(
        self,
        scheduler: CellScheduler,
        migrations: Migrations,
        composer: Composer,
        guard: Guard,
        room: Capacity,
        engines: Engines,
        rules: Rulebook,
    ) -> None:
        desk = self._desk = Desk(scheduler, migrations, composer, guard, room, engines, rules)
        self.open = False  # the primary has been confirmed, and is taking requests
        self.inherited = False  # the last primary's phones have been given their seats
        self.starts, self.board, self.admission, self.migrations = desk.starts, desk.board, desk.admission, migrations
        self.flush = scheduler.outbox.flush
        self._scheduler = scheduler
        self._seats = scheduler.seats
        self._table = scheduler.primary.table
        self._engines = engines
        self._requests = desk.requests
        self._answers = answers = Answers(desk)
        self._usher = usher = Usher(desk, answers)
        self._kept_seats = KeptSeats(desk, usher)
        self._resuming = Resuming(desk, answers, usher, self._kept_seats)
        self._arrivals = self._resuming.arrivals
        self._asking = Asking(desk, answers, usher, self._arrivals, self._resuming)
        self._long_requests = LongRequests(desk)
        self.adopted, self.moved_away = self._arrivals.adopted, self._arrivals.moved_away
        self._review_at = 0.0

    @property
    def ready(self) -> bool:
        return self._desk.ready

    def heard(self, connection: PhoneConnection, message: FromPhone, size: int, now: float) -> None:
        self._seats.heard_at = now
        seat = self._seats.by_phone.get(connection.phone)
        if seat is not None and seat.connection is not connection:
            seat = None
        if seat is not None and seat.running:
            seat.until = self._seats.served_s + SEAT_KEPT_S
        if type(message) is Draft:
            if seat is not None:
                self._scheduler.drafted(seat, message, size, now)
        elif isinstance(message, Alive):
            if seat is not None and seat.running:
                self._scheduler.controller.alive(seat.number, now, message, size)
            elif message.stamp is None:
                self._long_requests.announced(connection)
        elif isinstance(message, Ask | Resume):
            self._withdraw(connection)
            self._desk.contests.asked(connection)
            self._scheduler.scribe.heard(connection, connection.phone, message, self._seats.served_s, now)
            if connection.grant.staff:
                self.admission.note_staff(connection.phone, now)
            if isinstance(message, Ask) or not message.position:
                self._scheduler.meter.asks.heard(connection.phone, connection, message.ticket, now)
            self._request(connection, message, now)
        elif isinstance(message, Look):
            if self.open and not connection.account.request(size, now) and not self.board.doubted:
                connection.send(posted := self.board.posted(message.text))
                connection.account.charge(len(posted) * READ_BYTE_S, now)
        elif isinstance(message, FromProxy):
            self._arrivals.heard_proxy(connection, message, size, now)
        elif isinstance(message, Leave):
            self._withdraw(connection)
            self._scheduler.meter.asks.left(connection.phone, connection)
            self._scheduler.scribe.gone(connection, "left", now)
            if seat is not None:
                self._leave(seat, now)

    def _leave(self, seat: Seat, now: float) -> None:
        """A link that takes a seat over and soon leaves may be an old one, which TCP has delivered late.

        Its phone then has as long as any to come back.
        """
        if now < seat.retaken_at + PHONE_TRIP_S:
            seat.lost_at = now
        elif now > seat.retaken_at + PROMISED_RESUME_S:
            seat.until = self._seats.served_s + PHONE_TRIP_S  # the next ask often follows
        self._usher.vacate(seat, now)

    def departed(self, connection: PhoneConnection, now: float) -> None:
        self._withdraw(connection)
        self._desk.contests.forget(connection)
        self._desk.proxies.forget(connection)
        self._scheduler.meter.asks.left(connection.phone, connection)
        self._scheduler.scribe.gone(connection, "disconnected", now)
        seat = self._seats.by_phone.get(connection.phone)
        if seat is not None and seat.connection is connection:
            seat.lost_at = now
            self._usher.vacate(seat, now)

    def fetched(self, answer: Fetched, now: float) -> None:
        """Another cell has answered a question about a reply or a notice."""
        if (migration := self.migrations.answered(answer)) is None:
            return
        if migration.ask:
            self._asking.notice_fetched(migration, migration.ask, answer, now)
        else:
            self._arrivals.fetched(migration, answer, now)

    def tick(self, now: float, elapsed_s: float, serving: bool, closing: bool) -> None:
        """While it is `closing`, new sessions are refused."""
        self.open = self._desk.open = serving
        self._desk.closing = closing
        if not serving:
            return
        if not self.inherited:
            self.inherited = True
            self._kept_seats.inherit(now)
        self._engines.tick(now)
        self._seats.tick(now, elapsed_s, self._scheduler.primary.retention_s)
        self._seats.table.tick(now, self._scheduler.primary)
        self.board.tick(now)
        self.migrations.receipts.tick(now)
        self.migrations.recalls.tick(now)
        self._end_overdue_fetches(now)
        self.dispatch(now, review=True)

    def dispatch(self, now: float, review: bool = False) -> None:
        """Seats are reviewed at each tick, and between a quiet server's ticks if a crowd has come."""
        self._asking.seat_vetted(now)
        if self._requests.waiting:
            self._try_again(now)
        self._refuse_unplaced(now)
        self.starts.advance(now)
        if now >= self._review_at and (review or self.admission.crowd_has_come):
            self._review_at = now + NEXT_HEARTBEAT_S
            self._review(now)

    @property
    def waiting(self) -> bool:
        """Some request may be able to go on at any moment, with no message to say so."""
        return self._requests.waiting or self.starts.waiting or bool(self._scheduler.placement.declined)

    def _try_again(self, now: float) -> None:
        for step in self._requests.paused():
            step(now)
        for connection, message in self._requests.due(now):
            self._request(connection, message, now)

    def _refuse_unplaced(self, now: float) -> None:
        """Newcomers who were given seats by figures that have turned out to be too hopeful."""
        by_number = self._seats.by_number
        for number in self._desk.guard.crowded_out():
            self._usher.turn_away(by_number[number], Limit.CACHE, now)
        for number, line in list(self._scheduler.placement.declined.items()):
            self._usher.turn_away(by_number[number], limit_of(line), now)

    def _end_overdue_fetches(self, now: float) -> None:
        for migration in self.migrations.overdue(now):
            connection, resume = migration.connection, migration.resume
            if migration.ask:
                self._asking.do_without_notice(migration, migration.ask, now)
            else:
                self._scheduler.primary.doubt.hold(connection.phone, resume, now)
                self._answers.refuse(connection, resume.ticket, (0, self.migrations.silence(migration)), now)

    def _review(self, now: float) -> None:
        """Free the seats that are being kept for nothing."""
        placement = self._scheduler.placement
        self.admission.review(now)
        self._long_requests.review(now)
        self._desk.rules.review(now)
        for seat in self.starts.stuck(now):
            cached = placement.cached(seat.number)
            placement.texts[seat.number].entry.awaited = cached  # for her next try
            self._usher.turn_away(seat, Limit.FAILOVER if cached else Limit.PREFILL, now)
        for seat in self.starts.unshared(now):
            self._usher.turn_away(seat, Limit.SHAPER, now)
        self._free_stranded(now)
        self._kept_seats.free_departed(now)
        self.starts.keep_seats()
        for seat in self._seats.review(now):
            self._usher.free_silent(seat, now)

    def _free_stranded(self, now: float) -> None:
        placement = self._scheduler.placement
        for engine in placement.needed_engines() if placement.foreign.any() else ():
            for number in (placement.engines == engine).nonzero()[0] if self._engines.lost(engine, now) else ():
                seat = self._seats.by_number[number]
                self._answers.dismiss(seat, NO_ENGINE)
                self._usher.free(seat, now)

    def close(self, now: float) -> None:
        self.board.close()
        for seat in self._seats.by_phone.values():
            self._scheduler.forget(seat, now)

    def touch_seated(self, mark: int) -> None:
        """Stamp the sessions that are in use, so that they do not expire.

        A seat is idle if no phone is heard or its own has gone. It then only keeps an unfinished reply from expiring.
        It never stamps a finished one, which nobody may ever ask for again.
        """
        for seat in self._seats.by_phone.values():
            session, idle = seat.session, self._seats.silent or seat.connection is None
            if session is None or (idle and session.finish):
                continue
            since = mark if idle else self._table.clock - LIVE_S
            if not since <= session.touched <= self._table.clock:
                self._scheduler.touch(session)
        self.flush()

    def erasing(self, now: float) -> None:
        """Erased sessions are about to be dropped, so stop serving them, and write whatever is waiting."""
        for link in self._requests.owed_asks():
            self._withdraw(link)  # another try would save its prompt anew. A phone that still wants it asks again.
        self.migrations.call_off_asks()
        self._requests.vet_again()  # they may quote what is erased
        for seat in list(self._seats.by_phone.values()):
            if seat.session is not None and self._table.erased(seat.phone, seat.session):
                if seat.connection is not None and (seat.running or seat.state is STARTING):
                    self._scheduler.outbox.post(seat.connection, Error(seat.ticket, "unknown_session", ERASED))
                self._usher.free(seat, now)
        self.flush()

    def _request(self, connection: PhoneConnection, message: Ask | Resume, now: float) -> None:
        seat = self._seats.by_phone.get(connection.phone)
        if isinstance(message, Resume) or (seat and seat.has_answered(message)):
            self._requests.owe(connection, message, now)
        # Any request that is not owed a reply is the app's question, so it must fit the model that is given now.
        asks = isinstance(message, Ask) or message.repeats_an_ask(self.migrations.cell)
        has_model = not asks and isinstance(message, Resume) and message.position > 0
        ready = self.ready and (self._engines.known or has_model)
        if not ready or now < connection.account.answer_at or connection.account.vetting:
            self._requests.defer(connection, message)
            if not ready:
                self._scheduler.scribe.not_serving(connection, now)
        elif wait_s := connection.account.request(len(encode(message)), now, vetted=isinstance(message, Ask)):
            self._answers.refuse(connection, message.ticket, (wait_s, TOO_OFTEN), now)
        elif asks and (engine := self._engines.replacing(message.wording, connection.tokenizer)):
            self._scheduler.outbox.send(connection, self._engines.describe(engine, message.ticket))
        elif isinstance(message, Ask):
            self._asking.ask(connection, message, now)
        else:
            self._arrivals.resume(connection, message, now)

    def _withdraw(self, connection: PhoneConnection) -> None:
        self._long_requests.withdraw(connection)
        self.migrations.cancel(connection)
        self._requests.withdraw(connection)
