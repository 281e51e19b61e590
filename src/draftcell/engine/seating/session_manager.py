"""A primary's answers to asks and resumes, and the life of the seats that they take."""

from collections.abc import Callable
from functools import partial
from math import inf

from draftcell.engine.engines import Engines
from draftcell.engine.lending.guard import Guard
from draftcell.engine.limits import Limit
from draftcell.engine.scheduler import CellScheduler
from draftcell.engine.seating.account import READ_BYTE_S, prefill_s
from draftcell.engine.seating.admission import NO_LINE, RETRY_RESUME_S, RETRY_S, Admission, Refusal, doubted
from draftcell.engine.seating.births import Births
from draftcell.engine.seating.board import Board
from draftcell.engine.seating.capacity import Capacity
from draftcell.engine.seating.composer import Composer, MissingTextError, UnknownNoticeError
from draftcell.engine.seating.connections import PhoneConnection
from draftcell.engine.seating.contests import PHONE_TRIP_S, Contests
from draftcell.engine.seating.door import limit_of
from draftcell.engine.seating.holds import Holds
from draftcell.engine.seating.migration import Migration, Migrations
from draftcell.engine.seating.seat import STARTING, Seat
from draftcell.engine.seating.starts import Starts
from draftcell.engine.seating.trail import Fate
from draftcell.engine.seating.vetting import Vetting
from draftcell.models.base import NO_LIMIT, UNVETTED
from draftcell.protocol.engines import NOBODY, Engine, readable
from draftcell.protocol.limits import MAX_ADMITTED, MAX_SEATS, PROMISED_RESUME_S, SEAT_KEPT_S, TOO_OFTEN
from draftcell.protocol.peer import Behind, Departure, Fetched, Head, Piece
from draftcell.protocol.phone import (
    Alive,
    Ask,
    Doubted,
    Draft,
    Error,
    FromPhone,
    Leave,
    Look,
    Refuse,
    Request,
    Resume,
    Wait,
    encode,
)
from draftcell.protocol.requests import TOO_LONG, unobeyed
from draftcell.replication.catch_up import Adopted
from draftcell.replication.timing import HEARTBEAT_S, LIVE_S
from draftcell.sessions.session import Session
from draftcell.sessions.table import session_of

ERASED = "an operator has erased this phone's sessions"
OTHER_TEXT = "the saved reply is not the one that this phone has, so it cannot go on; ask again"
SPARED = "this session began after an erasure, and has been kept; resume it"
OTHER_CELL = "another cell has asked for this session; resume it if the phone is still here"
MAYBE_LATE = "two cells have different texts for this session; resume it again if the phone is still here"
EXPIRING = "the cell is about to drop its expired sessions"
OTHER_LINK = "another link holds this phone's seat; ask again to take it"
OTHER_TOKENIZER = "the phone's tokenizer is not the one that this cell's model uses; find the station again"
OTHER_MODEL = "this request was answered by a model with another tokenizer; ask with a new seed"
NO_VERIFIER = "this server has no verifier, and no other is in reach"
NO_ENGINE = "no verifier in reach has the model of this reply; wait, or ask with a new seed"


class SessionManager:
    """Owns the requests that are waiting for an answer, and decides which session each seat holds."""

    def __init__(
        self,
        scheduler: CellScheduler,
        migrations: Migrations,
        composer: Composer,
        guard: Guard,
        room: Capacity,
        engines: Engines,
    ) -> None:
        self.open = False  # the primary has been confirmed, and is taking requests
        self.inherited = False  # the last primary's phones have been given their seats
        self.starts = Starts(scheduler, guard, room)
        self.board = Board(scheduler, composer.openings, migrations.cell)
        composer.find_notice, composer.renew_notice = self.board.find, self.board.renew
        self.board.remind = migrations.remind
        self.flush = scheduler.outbox.flush
        self._send = scheduler.outbox.send
        self._scheduler = scheduler
        self._seats = scheduler.seats
        self._reserves = scheduler.controller.reserves
        self._table = scheduler.primary.table
        self._doubt = scheduler.primary.doubt
        self._outsiders = scheduler.primary.outsiders
        self.migrations = migrations
        self._births = Births(scheduler)
        self._contests = Contests()
        self._holds = Holds()
        self._composer = composer
        self._guard = guard
        self._prefill = scheduler.placement.prefill
        self._room = room
        self._engines = engines
        self._admission = Admission(room, self._seats.by_phone, scheduler.meter.asks, lambda: guard.load > 1)
        self._announced: dict[PhoneConnection, None] = {}  # links with a long request on its way, and no seat yet
        self._uploading: dict[PhoneConnection, Seat] = {}  # seats that are held for long requests
        self._deferred: dict[PhoneConnection, Ask | Resume] = {}
        self._unread: dict[PhoneConnection, Callable[[float], None]] = {}  # tried again at the next tick
        self._left_out: dict[str, bytes] = {}  # the recent sessions that it could inherit no seat for, by phone
        self._vetting = Vetting(scheduler.verifier)
        self._closing = False
        self._review_at = 0.0

    @property
    def ready(self) -> bool:
        """Whether its sessions may be used. Requests wait at several steps, so each use checks this anew."""
        return self.open and not self._scheduler.primary.ageing.closing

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
            elif message.stamp is None and connection not in self._uploading and self._reserves.thin:
                self._announced[connection] = None
        elif isinstance(message, Ask | Resume):
            self._withdraw(connection)
            self._contests.asked(connection)
            if connection.grant.staff:
                self._admission.note_staff(connection.phone, now)
            if isinstance(message, Ask) or not message.position:
                self._scheduler.meter.asks.heard(connection.phone, connection, message.ticket, now)
            self._request(connection, message, now)
        elif isinstance(message, Look):
            if self.open and not connection.account.request(size, now) and not self.board.doubted:
                connection.send(posted := self.board.posted(message.text))
                connection.account.charge(len(posted) * READ_BYTE_S, now)
        elif isinstance(message, Leave):
            self._withdraw(connection)
            self._scheduler.meter.asks.left(connection.phone, connection)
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
        self._vacate(seat, now)

    def departed(self, connection: PhoneConnection, now: float) -> None:
        self._withdraw(connection)
        self._contests.forget(connection)
        self._scheduler.meter.asks.left(connection.phone, connection)
        seat = self._seats.by_phone.get(connection.phone)
        if seat is not None and seat.connection is connection:
            seat.lost_at = now
            self._vacate(seat, now)

    def tick(self, now: float, elapsed_s: float, serving: bool, closing: bool) -> None:
        """While it is `closing`, new sessions are refused."""
        self.open, self._closing = serving, closing
        if not serving:
            return
        seats = self._seats
        if not self.inherited:
            self._inherit(now)
        self._engines.tick(now)
        seats.tick(now, elapsed_s, self._scheduler.primary.retention_s)
        seats.table.tick(now, self._scheduler.primary)
        self.board.tick(now)
        self.migrations.receipts.tick(now)
        self.migrations.recalls.tick(now)
        self._seat_vetted(now)
        unread, self._unread = self._unread, {}
        for retry in unread.values():
            retry(now)
        deferred, self._deferred = self._deferred, {}
        for connection, message in (deferred | self._holds.due(now)).items():
            self._request(connection, message, now)
        for number in self._guard.crowded_out():
            self._turn_away(seats.by_number[number], Limit.CACHE, now)
        for number, line in list(self._scheduler.placement.declined.items()):
            self._turn_away(seats.by_number[number], limit_of(line), now)
        self.starts.advance(now)
        for migration in self.migrations.overdue(now):
            connection, resume = migration.connection, migration.resume
            if migration.ask:
                self._do_without_notice(migration, migration.ask, now)
            else:
                self._doubt.hold(connection.phone, resume, now)
                self._refuse(connection, resume.ticket, (0, self.migrations.silence(migration)), now)
        if now >= self._review_at:
            self._review_at = now + HEARTBEAT_S
            self._admission.review(now)
            self._seat_uploads(now)
            for seat in self.starts.stuck(now):
                cached = self._scheduler.placement.cached(seat.number)
                self._scheduler.placement.texts[seat.number].entry.awaited = cached  # for her next try
                self._turn_away(seat, Limit.FAILOVER if cached else Limit.PREFILL, now)
            for seat in self.starts.unshared(now):
                self._turn_away(seat, Limit.SHAPER, now)
            self._free_stranded(now)
            self.starts.keep_seats()
            for seat in seats.review(now):
                self._free_silent(seat, now)

    def _do_without_notice(self, migration: Migration, ask: Ask, now: float) -> None:
        """The notice's cell is silent, so use this cell's copy. With none, the phone is told to try again.

        Only a cell that the fleet lacks is given up, and then only for a request that can have no reply here.
        """
        connection, has_copy = migration.connection, self.board.has_copy(migration.resume.session)
        in_fleet, charge = self.migrations.knows(migration.cell), partial(connection.account.charge, now=now)
        if not (has_copy or migration.detour):
            self.migrations.fetch(migration, now)
        elif has_copy or not (in_fleet or self._composer.may_have(connection.phone, ask.request, charge)):
            self.board.make_do(migration.fetched)
            self._ask(connection, ask, now, fetched=migration.fetched)
        else:
            self._refuse(connection, ask.ticket, (RETRY_S, self.migrations.silence(migration)), now)

    def _free_silent(self, seat: Seat, now: float) -> None:
        if seat.running:
            self._dismiss(seat, "the phone was silent, and its seat was freed")
        if (seat.running or seat.interrupted) and (text := self._scheduler.placement.texts.get(seat.number)):
            text.entry.awaited = True
        self._free(seat, now)

    def _free_stranded(self, now: float) -> None:
        placement = self._scheduler.placement
        for engine in placement.needed_engines() if placement.foreign.any() else ():
            for number in (placement.engines == engine).nonzero()[0] if self._engines.lost(engine, now) else ():
                seat = self._seats.by_number[number]
                self._dismiss(seat, NO_ENGINE)
                self._free(seat, now)

    def _free_overstayed(self, phone: str, now: float) -> bool:
        if (seat := self._seats.overstayed(other_than=phone)) is not None:
            self._free_silent(seat, now)
        return seat is not None

    def _free_unclaimed(self, phone: str, now: float) -> None:
        """For a phone that resumes, if it would get no seat. Those who were coming back have had their 5 s, or else
        it was here before too, and has as good a claim as any. One whose seat goes early may do the same."""
        seats = self._seats
        if self._left_out.pop(phone, None) is not None or seats.served_s > PROMISED_RESUME_S:
            while len(seats) >= self._room.for_resumes() and (seat := seats.unclaimed()):
                self._left_out[seat.phone] = b""
                self._free_silent(seat, now)

    def adopted(self, adopted: Adopted, now: float) -> None:
        self.board.adopted(adopted.pieces)
        self.migrations.receipts.adopted(adopted.pieces)
        self.migrations.recalls.adopted(adopted.pieces)
        for session in adopted.replaced:
            seat = self._seats.by_phone.get(session.head.phone)
            if seat is not None and (seat.session is session or session.id in self._scheduler.placement.seats):
                self._free(seat, now)  # with the drafts and the cache of the other text
        for session in filter(None, (self._table.get(piece.session) for piece in adopted.pieces)):
            seat = self._seats.by_phone.get(session.head.phone)
            if seat is None or seat.session is not session:
                continue
            if session.left:
                self.moved_away(seat.phone, session.id, now)
            if session.rank[2:]:  # the tail that it has taken may now be shown
                session.rank = self._scheduler.primary.next_rank(session.rank)
                self._scheduler.touch(session)
            if seat.running and seat.sent < len(session.tokens):
                self._scheduler.start(seat, now, 0.0)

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

    def erasing(self, owners: set[bytes], now: float) -> None:
        """Erased sessions are about to be dropped, so stop serving them, and write whatever is waiting."""
        returning = self._births.spare(owners)
        for link in [link for link, (request, _) in self._holds.requests.items() if isinstance(request, Ask)]:
            self._withdraw(link)  # another try would save its prompt anew. A phone that still wants it asks again.
        self.migrations.call_off_asks()
        self._deferred |= self._vetting.asks  # they may quote what is erased, so they are composed again
        self._vetting.asks.clear()
        for seat in list(self._seats.by_phone.values()):
            if seat.session is not None and self._table.erased(seat.phone, seat.session):
                if seat.connection is not None and (seat.running or seat.state is STARTING):
                    answer: Error | Wait = Error(seat.ticket, "unknown_session", ERASED)
                    if seat.session.id in returning:
                        self._scheduler.admit(seat.connection, seat.ticket, seat.session)  # or it may never resume
                        answer = Wait(seat.ticket, reason=SPARED)
                    self._scheduler.outbox.post(seat.connection, answer)
                self._free(seat, now)
        self.flush()

    def moved_away(self, phone: str, session_id: bytes, now: float) -> None:
        """Another cell is about to go on with the reply. A phone that is still here keeps its seat, and resumes."""
        self.migrations.call_off(phone, session_id)
        seat = self._seats.by_phone.get(phone)
        if seat is not None and seat.connection is not None and seat.session and seat.session.id == session_id:
            if not seat.session.finish:
                self._dismiss(seat, OTHER_CELL)
            self._vacate(seat, now)

    def fetched(self, answer: Fetched, now: float) -> None:
        """Only what the rider's old cell saved is taken, never the phone's word."""
        if (migration := self.migrations.answered(answer)) is None:
            return
        connection, resume = migration.connection, migration.resume
        if migration.ask and answer.doubted and not self.board.has_copy(resume.session):
            self._refuse(connection, resume.ticket, doubted(connection.phone, now), now)
            return
        if migration.ask:
            if answer.piece and answer.piece.head:
                self.board.brought(answer.piece.head.request.prompt, migration.fetched)
            elif answer.doubted:
                self.board.make_do(migration.fetched)
            self._unread[connection] = partial(self._ask, connection, migration.ask, fetched=migration.fetched)
            return
        if answer.doubted:
            self._hold(connection, resume, now, answer.doubted)
        elif not self.ready:
            self._refuse(connection, resume.ticket, (0, EXPIRING), now)
        elif answer.maybe_late:
            if not (self._contests.current(connection, resume.session) and self.migrations.insist(migration, now)):
                self._send(connection, Wait(resume.ticket, reason=MAYBE_LATE))
        elif answer.left:
            self._follow(migration, (migration.cell, answer.touched), answer.left, now)
        elif answer.untaken and migration.after:
            self._turn_back(migration, migration.after, now)
        elif answer.piece is None or self._table.erased(connection.phone, answer.piece):
            self._arrive(migration, now, gone_there=True)
        else:
            self._engines.hear_of(answer.piece.engine, answer.verifiers)
            self._take(migration, answer.piece, now)

    def _follow(self, migration: Migration, behind: Behind, left: Departure, now: float) -> None:
        """The copy `behind` was handed on, perhaps to this cell."""
        connection, resume, migration.behind = migration.connection, migration.resume, behind
        if left.cell != self.migrations.cell:
            if not self.migrations.follow(migration, left, now):
                self._arrive(migration, now, gone_there=True)
        elif (found := self.migrations.settle(connection.phone, resume, left, behind)) is Fate.UNKNOWN:
            self._hold(connection, resume, now)
        elif found is Fate.UNTAKEN:
            self._turn_back(migration, left, now)
        else:
            self._arrive(migration, now, gone_there=found is Fate.EXPIRED)

    def _turn_back(self, migration: Migration, untaken: Departure, now: float) -> None:
        if migration.behind[0] != self.migrations.cell:
            if not self.migrations.turn_back(migration, untaken, now):
                self._arrive(migration, now, gone_there=True)
        elif (ours := self._table.get(migration.resume.session)) is not None and ours.left == untaken:
            self._take(migration, ours.piece(0), now)
        else:
            self._arrive(migration, now)

    def _take(self, migration: Migration, theirs: Piece, now: float) -> None:
        """That is the whole reply, and no other cell will go on with it."""
        connection, resume, table = migration.connection, migration.resume, self._table
        if self.migrations.guesses(resume, theirs) and not self._contests.current(connection, resume.session):
            self._send(connection, Wait(resume.ticket, reason=MAYBE_LATE))  # until its phone repeats it
            return
        if piece := self.migrations.news(resume, theirs):
            if not self._doubt.allows(connection.phone, resume, session_of(piece, piece.head) if piece.head else None):
                self._hold(connection, resume, now)
                return
            ours = table.get(resume.session)
            replaced = [ours] if ours is not None and ours.contradicts(piece) else []
            piece.touched, piece.rank = table.clock, self._scheduler.primary.next_rank(ours.rank if ours else (0, 0))
            table.merge(piece)
            self._scheduler.outbox.add_piece(piece)
            if not theirs.left:  # or it is this cell's own copy, which nobody took
                question = self.migrations.cell, migration.stamp, migration.number
                self.migrations.receipts.take(resume.session, question, migration.cell)
            self.adopted(Adopted([piece], replaced), now)
        if (session := table.get(resume.session)) is not None:
            connection.account.moved_in(session, now)
            if piece:
                self._doubt.clear(session)
        self._arrive(migration, now)

    def _arrive(self, migration: Migration, now: float, gone_there: bool = False) -> None:
        """No other cell has any more of the reply."""
        if gone_there and migration.anew:
            migration.anew(now)
        else:
            self._resume(migration.connection, migration.resume, now, migration.anew, gone_there)

    def _inherit(self, now: float) -> None:
        """Keep seats for the phones that the last primary was serving, so that new sessions cannot take them."""
        self.inherited = True
        age_s, seats = self._table.age_s, self._seats
        # Finished replies count too, since their last acks may have been lost, even with an earlier primary.
        recent = [session for session in self._table.recent(int(SEAT_KEPT_S)) if not session.left]
        for session in sorted(recent, key=lambda session: (bool(session.finish), age_s(session.touched))):
            # Most of those phones have given up their seats, and a thin uplink has no shares to spare for them.
            long_over = session.finish and age_s(session.touched) > LIVE_S
            most_seats = self._reserves.most_seats if long_over else MAX_ADMITTED if session.finish else MAX_SEATS
            if session.head.phone not in seats.by_phone:
                if len(seats) < most_seats:
                    self._keep_seat(session, now)
                else:
                    self._left_out.setdefault(session.head.phone, session.id)
        if self._left_out or len(seats) > MAX_ADMITTED or self._doubt.missing:
            seats.table.ask_first(self._seat_holders)
        self._scheduler.placement.prefill.budget.refresh(now)  # before any new session is measured against it
        seats.review(now)

    def _seat_holders(self, now: float) -> None:
        """Sessions do not show which phones had left. So where not all fit, those that held shares come first.

        In doubt, a phone's session may be only on a missing server. It is admitted until it has been told to wait.
        """
        seats, held = self._seats, self._seats.table.inherited
        gone = [seat for seat in seats.by_phone.values() if seat.phone not in held and seat.session is None]
        for phone, name in self._left_out.items():
            if phone in held and phone not in seats.by_phone and (session := self._table.get(name)) is not None:
                if len(seats) == MAX_SEATS and gone:
                    self._free(gone.pop(), now)
                if len(seats) < MAX_SEATS:
                    self._keep_seat(session, now)
        for phone in held if self._doubt.missing else ():
            if phone not in seats.by_phone and len(seats) < MAX_ADMITTED:
                seats.reserve(phone, now).lost_at = now
        seats.return_shares(now)

    def _keep_seat(self, session: Session, now: float) -> None:
        seat = self._seats.reserve(session.head.phone, now)
        seat.lost_at, seat.share_serial = now, self._seats.table.serial + 1
        seat.inherited_reply = bool(session.tokens) and not session.finish
        seat.inherited_end, seat.guessed = bool(session.finish), True
        # One with no tokens may never have been admitted.
        if not session.finish and session.engine != NOBODY and self._at_hand(session):
            self._scheduler.expect(seat, session, now, new=not session.tokens)
            self._scheduler.placement.await_phone(seat.number, now)

    def _seat_uploads(self, now: float) -> None:
        """Without a share a phone gets 1% of the uplink at most. On a thin one, a long request would take minutes."""
        seats = self._seats
        for connection in list(self._announced):
            phone, seat = connection.phone, seats.by_phone.get(connection.phone)
            if seat is not None and (seat.running or seat.state is STARTING):
                del self._announced[connection]
            elif not (self._closing or self._admission.ask(phone, bool(seat), now, connection.grant.staff)):
                del self._announced[connection]
                self._uploading[connection] = seat = seat or seats.take(phone, now)
                seats.await_request(seat)

    def _request(self, connection: PhoneConnection, message: Ask | Resume, now: float) -> None:
        seat = self._seats.by_phone.get(connection.phone)
        if isinstance(message, Resume) or (seat and seat.has_answered(message)):
            self._holds.requests.setdefault(connection, (message, now))
        moved = isinstance(message, Resume) and self.migrations.origin(message) is not None
        # Any request that is not owed a reply is the app's question, so it must fit the model that is given now.
        asks = isinstance(message, Ask) or message.repeats_an_ask(self.migrations.cell)
        has_model = not asks and isinstance(message, Resume) and message.position > 0
        ready = self.ready and (self._engines.known or has_model)
        if not ready or now < connection.account.answer_at or connection.account.vetting:
            self._deferred[connection] = message
        elif wait_s := connection.account.request(len(encode(message)), now, vetted=isinstance(message, Ask)):
            self._refuse(connection, message.ticket, (wait_s, TOO_OFTEN), now)
        elif asks and (engine := self._engines.replacing(message.wording, connection.tokenizer)):
            self._send(connection, self._engines.describe(engine, message.ticket))
        elif isinstance(message, Ask):
            self._ask(connection, message, now)
        elif not self.migrations.fetch(Migration(connection, message), now):
            self._resume(connection, message, now, gone_there=moved)

    def _ask(self, connection: PhoneConnection, ask: Ask, now: float, fetched: tuple[bytes, ...] = ()) -> None:
        try:
            request = self._composer.compose(connection.phone, ask, partial(connection.account.charge, now=now))
        except MissingTextError as error:
            if isinstance(error, UnknownNoticeError) and error.name not in fetched:
                wanted = Resume(ask.ticket, error.name, 0, from_cell=error.cell)
                if self.migrations.fetch(Migration(connection, wanted, ask, fetched=(*fetched, error.name)), now):
                    return
                if self.migrations.origin(wanted) is None and self.board.unsure:
                    self._refuse(connection, ask.ticket, doubted(connection.phone, now), now)
                    return
            self._send(connection, Error(ask.ticket, error.code, str(error)))
            return
        phone = connection.phone
        known = phone in self._seats.by_phone or self._table.get(self._composer.session_id(phone, request))
        engine = self._engines.choose(connection.tokenizer)
        if not known:
            refusal = self._admission.knock(phone, now) or self._at_the_door(connection, engine, now)
            # In doubt, a missing server may have the session. Only a lack of CPU is then worth not finding that out.
            if refusal and (not self._doubt.missing or refusal[1] == Limit.CPU):
                self._refuse(connection, ask.ticket, refusal, now)
                return
        self._vetting.start(connection, ask, request, engine)
        self._seat_vetted(now)

    def _seat_vetted(self, now: float) -> None:
        for connection, ask, request, objection in self._vetting.finished(now):
            self._open(connection, ask, request, objection, now)

    def _open(
        self,
        connection: PhoneConnection,
        ask: Ask,
        request: Request,
        objection: str,
        now: float,
        ended: Departure | None = None,
    ) -> None:
        """An objection stops only a new session. One that is saved has tokens to give, and may go on at a helper.

        The trail from the departure that has `ended` leads to no copy, so that reply has expired.
        """
        if not self.ready:
            self._deferred[connection] = ask
            return
        name = self._composer.session_id(connection.phone, request)
        resume = Resume(ask.ticket, name, 0, vouch=ask.vouch, wording=ask.wording)
        if (session := self._table.get(name)) is not None and not (ended and session.left == ended):
            anew = partial(self._open, connection, ask, request, objection, ended=session.left)
            self._resume(connection, resume, now, anew)
            return
        if not connection.confirm():  # its token may have expired while the ask was waiting
            return
        if objection == UNVETTED:
            self._send(connection, Refuse(ask.ticket, int(RETRY_S * 1000), objection))
            return
        if not self._doubt.allows(connection.phone, resume, None, asked=True):
            self._hold(connection, resume, now)
            return
        if (engine := self._engines.choose(connection.tokenizer)) is None:
            if self._engines.given and ask.wording is not None:  # so the phone can take another model's text
                self._send(connection, self._engines.describe(self._engines.given[0], ask.ticket))
            elif self._engines.given:
                connection.deny(OTHER_TOKENIZER)
            else:
                self._refuse(connection, ask.ticket, (RETRY_S, NO_VERIFIER), now)
            return
        if not engine.wording.fits(ask.wording):
            self._send(connection, self._engines.describe(engine, ask.ticket))
            return
        if reason := objection or self._unfit(engine, request) or self._prefill.too_long(name, request, now):
            self._send(connection, Error(ask.ticket, "bad_request", reason))
            return
        if self._contested(connection, ask.ticket, None, now):
            return
        if self._overdrawn(connection, ask.ticket, name, request, now):
            return
        refusal, staff = self._at_the_door(connection, engine, now), connection.grant.staff
        while not refusal and (limit := self._guard.lacks(name, request, now, True, engine.identity)):
            if not (staff and self._turn_away_newcomer(Limit.STAFF, now)):
                refusal = self._admission.refuse(connection.phone, limit, now, staff)
        if refusal:
            seat = self._seats.by_phone.get(connection.phone)  # it may have been one of those newcomers
            if seat is not None and not (seat.running or seat.owed_elsewhere(connection)):  # TCP may deliver late
                self._free(seat, now)
            self._refuse(connection, ask.ticket, refusal, now)
            return
        if session is None:
            session = self._table.open(name, Head(connection.phone, request))
        else:
            self.adopted(Adopted([], [session]), now)
            session.start_over()
        session.engine = engine.identity
        self._births.note(session, ask)
        self._seat(connection, resume, session, now, new=True)

    def _at_the_door(self, connection: PhoneConnection, engine: Engine | None, now: float) -> Refusal | None:
        """Put a new request to the door's test. It needs no vetting, no forecast and no write."""
        seat, closed = self._seats.by_phone.get(connection.phone), None
        if seat is None and self._seats.table.stuck_s(now):
            closed = Limit.SHAPER
        elif self._closing:
            closed = Limit.MOVE
        elif engine is not None and self._engines.full(engine):
            closed = Limit.TURNS
        elif self._guard.resuming(now):
            closed = Limit.RESUMES
        had_turn = seat is not None and (seat.session is not None or seat.lost_at is not None)
        line = NO_LINE if engine is None else self._guard.line(engine.identity, now)
        return self._admission.ask(connection.phone, had_turn, now, connection.grant.staff, closed, line)

    def _unfit(self, engine: Engine, request: Request) -> str:
        """Why that engine cannot answer the request, which may have been vetted while another was chosen."""
        if engine.context_tokens < NO_LIMIT:
            tokens = sum(part.tokens for part in self._scheduler.verifier.parts(b"", request.laid_out()))
            if tokens >= engine.context_tokens:
                return f"{TOO_LONG} {tokens} tokens, and prompt and reply must fit in {engine.context_tokens}"
        return unobeyed(request, engine.obeys)

    def _resume(
        self,
        connection: PhoneConnection,
        resume: Resume,
        now: float,
        anew: Callable[[float], None] | None = None,
        gone_there: bool = False,
    ) -> None:
        """`anew` begins the session, if its phone has sent the whole request.

        One that is `gone_there` has expired in the cell that it came from, so a copy here counts only if it was taken.
        """
        if not self.ready:
            self._unread[connection] = partial(self._resume, connection, resume, anew=anew, gone_there=gone_there)
            return
        current = partial(self._contests.current, connection, resume.session)
        if not self._scheduler.primary.reinstate(connection.phone, resume, current):
            self._send(connection, Wait(resume.ticket, reason=MAYBE_LATE))
            return
        session = self._composer.owned(connection.phone, resume.session)
        if gone_there and session is not None and (session.left or not session.moves):
            session = None
        owed = session is None and not (anew or gone_there) and self._doubt.owes_admission(connection.phone, resume)
        if session is not None and session.left:
            self._keep(resume, session, now)
            behind = self.migrations.cell, session.touched
            self._follow(Migration(connection, resume, anew=anew), behind, session.left, now)
        elif owed or not self._doubt.allows(connection.phone, resume, session):
            self._hold(connection, resume, now)
        elif not gone_there and self._outsiders.hold_up(connection.phone, resume, session):
            self._refuse(connection, resume.ticket, doubted(connection.phone, now), now)
        elif session is None or not session.begins_with(resume.position, resume.text_hash):
            self._scheduler.outbox.post(connection, _missing(resume, session))
        elif not self._at_hand(session):
            self._keep(resume, session, now)
            self._unread[connection] = partial(self._resume, connection, resume, anew=anew)
        elif not self._go_on(connection, resume, session, now, new=bool(anew) and not session.tokens):
            self._keep(resume, session, now)

    def _go_on(self, connection: PhoneConnection, resume: Resume, session: Session, now: float, new: bool) -> bool:
        """False if it gets no seat, and has been told why. A `new` session is one that has not been admitted."""
        request, ticket = session.head.request, resume.ticket
        if self._contested(connection, ticket, session, now):
            return False
        if self._overdrawn(connection, ticket, session.id, request, now):
            return False
        seat = self._seats.by_phone.get(connection.phone)
        begun = session.tokens or (seat is not None and seat.job is not None and seat.session is session)
        engine = None if begun else self._engines.choose(connection.tokenizer)
        if engine and not engine.wording.fits(resume.wording):
            if new or self._engines.lost(session.engine, now):
                self._send(connection, self._engines.describe(engine, ticket))
                return False
            engine = None
        engine_id = session.engine
        if engine and engine.identity != engine_id and not self._unfit(engine, request):
            engine_id = engine.identity
        if not readable(engine_id, connection.tokenizer):
            self._scheduler.outbox.post(connection, Error(ticket, "bad_request", OTHER_MODEL))
            return False
        if not session.finish and self._engines.lost(engine_id, now):
            self._scheduler.show(connection, resume, session, now)
            if session.tokens:  # so even an ask has now been admitted
                self._holds.requests.setdefault(connection, (resume, now))
            self._refuse(connection, ticket, (RETRY_S, NO_ENGINE), now)
            return False
        while seat is None and not new and self._seats.crowded(self._room.for_resumes()):
            if not self._free_overstayed(connection.phone, now):
                break
        if seat is None and not new:
            self._free_unclaimed(connection.phone, now)
        # A seat that has had no session here was inherited, and the last primary had found room for its reply.
        has_room = session.finish or (seat is not None and seat.session is None and not new)
        refusal = None
        if seat is None and new:
            refusal = self._at_the_door(connection, engine, now)
        elif seat is None:
            refusal = self._admission.resume(connection.phone, len(self._seats), now)
        if refusal:
            self._refuse(connection, ticket, refusal, now)
            return False
        if not has_room and (limit := self._make_room(session, now, new)):
            refusal = self._admission.refuse(connection.phone, limit, now) if new else (RETRY_RESUME_S, limit.value)
            self._refuse(connection, ticket, refusal, now)
            return False
        if engine_id != session.engine:  # with its new rank
            session.engine, session.tokens = engine_id, session.tokens[:]
        self._seat(connection, resume, session, now, new)
        return True

    def _keep(self, resume: Resume, session: Session, now: float) -> None:
        """A phone that is asking for its reply is using it. A copy that may be short keeps its stamp all the same."""
        if not self._doubt.whole(session):
            self._doubt.hold(session.head.phone, resume, now)
        elif session.touched != self._table.clock:
            self._scheduler.touch(session)
            self._scheduler.outbox.flush_soon(now)

    def _hold(
        self, connection: PhoneConnection, resume: Resume, now: float, there: tuple[int, int, int] | None = None
    ) -> None:
        """The phone is told of a doubt only once its request is saved. It may be `there`, in another cell's term."""
        self._doubt.hold(connection.phone, resume, now)
        self._keep_room(connection.phone, resume, now)
        retry_s, reason = doubted(connection.phone, now)
        may_vouch = there is not None and resume.vouch_there != there[-1]
        connection.account.refused(HEARTBEAT_S if may_vouch else retry_s, now)
        self._scheduler.meter.asks.queued(connection.phone, now + retry_s)
        answer = self._put_off(connection, resume.ticket, (retry_s, reason), now)
        if may_vouch and isinstance(answer, Wait):
            answer = Doubted(resume.ticket, reason=reason, term=there)
        self._scheduler.outbox.post(connection, answer)

    def _keep_room(self, phone: str, resume: Resume, now: float) -> None:
        """A reply that waits in doubt keeps its seat and cache while its phone asks, or newcomers would take them."""
        seats, placement, session = self._seats, self._scheduler.placement, self._table.owned(phone, resume.session)
        if session is None and resume.position:  # only the missing server may have it
            self._admission.expect(phone, until := now + PROMISED_RESUME_S)
            self._prefill.budget.expect(phone, self._scheduler.verifier.context_tokens, until, resume.room)
        if session is None or session.finish or session.left or not session.tokens:
            return
        if phone not in seats.by_phone:
            if session.engine == NOBODY or self._engines.lost(session.engine, now) or not self._at_hand(session):
                return
            if self._admission.resume(phone, len(seats), now) or self._make_room(session, now, new=False):
                return
            self._keep_seat(session, now)
        seat = seats.by_phone[phone]
        if seat.session is None and placement.holds(seat.number, session):
            seat.until, seat.guessed = seats.served_s + SEAT_KEPT_S, False
            placement.claim(seat.number)

    def _at_hand(self, session: Session) -> bool:
        """Whether the session's size is known. If not, it is counted off the loop, and only its own phone waits."""
        return bool(session.finish) or self._scheduler.verifier.at_hand(session.head.request.laid_out())

    def _make_room(self, session: Session, now: float, new: bool) -> Limit | None:
        """A session that has been admitted takes the cache from requests that have not, the latest first.

        Then it takes that of phones which have been silent for longer than a seat is usually kept.
        """
        phone = session.head.phone
        while limit := self._guard.lacks(session.id, session.head.request, now, new, session.engine):
            if new or not (self._turn_away_newcomer(Limit.RESUMES, now) or self._free_overstayed(phone, now)):
                return limit
        return None

    def _turn_away_newcomer(self, limit: Limit, now: float) -> bool:
        """The latest that has a seat and is not yet admitted, if there is one."""
        if (seat := self.starts.last_newcomer(for_staff=limit is Limit.STAFF)) is not None:
            self._turn_away(seat, limit, now)
        return seat is not None

    def _turn_away(self, seat: Seat, limit: Limit, now: float) -> None:
        if seat.connection is not None:
            self._refuse(seat.connection, seat.ticket, self._admission.refuse(seat.phone, limit, now), now)
        self._free(seat, now)

    def _overdrawn(self, connection: PhoneConnection, ticket: int, name: bytes, request: Request, now: float) -> bool:
        """True if the phone has not yet earned the prefill that this session needs. It has then been refused.

        A rider who moves in needs none if the old cell has named a verifier that holds the text.
        """
        session, placement, cost_s = self._table.get(name), self._scheduler.placement, 0.0
        if name not in placement.seats and name not in placement.cached_at and not (session and session.finish):
            cost_s = prefill_s(placement.prefill, name, request, session.tokens if session else None, now)
        others = len(self._seats) - (connection.phone in self._seats.by_phone)
        if wait_s := connection.account.quote(cost_s, others, session is not None, now):
            self._refuse(connection, ticket, (wait_s, TOO_OFTEN), now)
        return wait_s > 0

    def _holder(self, seat: Seat, connection: PhoneConnection) -> PhoneConnection | None:
        """Another link of the same phone, whose unfinished session has the seat."""
        busy = seat.running or seat.state is STARTING
        return seat.connection if busy and seat.connection is not connection else None

    def _contested(self, connection: PhoneConnection, ticket: int, session: Session | None, now: float) -> bool:
        """True if the request may be older than the one in the seat. The link has then been told to ask again."""
        seat = self._seats.by_phone.get(connection.phone)
        holder = seat and self._holder(seat, connection)
        if not seat or not holder or self._contests.wins(connection, ticket, seat, holder):
            return False
        self._ask_again(seat, connection, ticket, session, OTHER_LINK)
        connection.account.refused(PHONE_TRIP_S, now)  # each answer sets off another request, perhaps on several links
        return True

    def _ask_again(self, seat: Seat, link: PhoneConnection, ticket: int, session: Session | None, reason: str) -> None:
        """Have the phone repeat its request, if it still uses this link. It does so at an admission, on any link.

        The seat's own session is not refused even before that, since its admission could overtake the refusal.
        """
        held = link in self._holds.requests
        if session is None or not (held or session is seat.session):
            self._send(link, Refuse(ticket, int(PHONE_TRIP_S * 1000), reason))
            return
        if held or seat.running:
            self._scheduler.admit(link, ticket, session)
        self._send(link, Wait(ticket, reason=reason))

    def _dismiss(self, seat: Seat, reason: str) -> None:
        """The seat is about to be taken from its link, which may be the one that the phone is using."""
        if seat.connection is not None and seat.running:
            self._send(seat.connection, Wait(seat.ticket, reason=reason))
        elif seat.connection is not None:
            self._ask_again(seat, seat.connection, seat.ticket, seat.session, reason)

    def _seat(self, connection: PhoneConnection, resume: Resume, session: Session, now: float, new: bool) -> None:
        seats = self._seats
        seat = seats.by_phone.get(connection.phone) or seats.take(connection.phone, now)
        holder = self._holder(seat, connection)
        self._contests.seated(seat.phone)
        if seat.owed_elsewhere(connection):
            seat.retaken_at = now
        if holder is not None and seat.session is not session:
            self._send(holder, Error(seat.ticket, "replaced", "another session has taken this phone's seat"))
        elif holder is not None:
            self._dismiss(seat, OTHER_LINK)
            connection.account.refused(PHONE_TRIP_S, now)  # or two live apps would pass the seat to and fro at once
        if new:
            self._admission.seated(seat.phone, now)
        connection.account.seated(session, resume.position, new, now)
        if seat.job is not None and seat.session is session:  # starting afresh would throw its turn away
            seat.follow(connection, resume, seats.served_s + SEAT_KEPT_S)
            self._scheduler.go_on(seat, connection, session, now)
            return
        # The controller lets no wait reach back beyond the seat's last turn, so asking again keeps one's place.
        waited_s = inf if seat.running and seat.session is session else self._waited_s(resume, session)
        start = self.starts.prepare(seat, session, waited_s, resume.position > 0, new, now)
        self._vacate(seat, now)
        seat.staff = connection.grant.staff
        self._scheduler.expect(seat, session, now, new)
        self._scheduler.placement.claim(seat.number)
        seats.end_request(seat)  # which another link may have announced
        self._scheduler.meter.phones[seat.number] = seat.phone
        if session.tokens or session.finish:
            self._scheduler.meter.asks.answered(seat.phone, now)
        else:
            self._scheduler.meter.asks.queued(seat.phone)
        session.rank = self._scheduler.primary.next_rank(session.rank)
        self._doubt.clear(session)
        seat.attach(connection, session, resume, seats.served_s + SEAT_KEPT_S)
        seats.came_back(seat)
        self.starts.begin(seat, start, now)

    def _waited_s(self, resume: Resume, session: Session) -> float:
        if resume.position < len(session.tokens):
            return 0.0  # the saved tokens that it lacks will end its wait
        return min(resume.waited_ms / 1000, PROMISED_RESUME_S)

    def _refuse(self, connection: PhoneConnection, ticket: int, refusal: Refusal, now: float) -> None:
        connection.account.refused(refusal[0], now)
        self._scheduler.meter.refused(refusal[1])
        if refusal[1] == TOO_OFTEN:  # that wait is of the phone's own making, and must raise no alert
            self._scheduler.meter.asks.left(connection.phone, connection)
        else:
            self._scheduler.meter.asks.queued(connection.phone, now + refusal[0])
        self._send(connection, self._put_off(connection, ticket, refusal, now))

    def _put_off(self, connection: PhoneConnection, ticket: int, refusal: Refusal, now: float) -> Wait | Refuse:
        if self._holds.hold(connection, now + refusal[0], now):
            return Wait(ticket, reason=refusal[1])
        return Refuse(ticket, int(refusal[0] * 1000), refusal[1])

    def _withdraw(self, connection: PhoneConnection) -> None:
        self._announced.pop(connection, None)
        if (seat := self._uploading.pop(connection, None)) is not None:
            self._seats.end_request(seat)
        self._holds.forget(connection)
        self._deferred.pop(connection, None)
        self._unread.pop(connection, None)
        self._vetting.asks.pop(connection, None)
        self.migrations.cancel(connection)

    def _vacate(self, seat: Seat, now: float) -> None:
        if seat.running:
            self._scheduler.meter.stopped(seat.number, now)
        if seat.session is not None:
            self._scheduler.meter.asks.queued(seat.phone, now)
        self._scheduler.stop(seat, now)
        self.starts.cancel(seat)

    def _free(self, seat: Seat, now: float) -> None:
        self._vacate(seat, now)
        self._scheduler.forget(seat, now)
        self._seats.free(seat, now)


def _missing(resume: Resume, session: Session | None) -> Error:
    """These are final, since a primary that serves has every token that was shown."""
    if session is None:
        return Error(resume.ticket, "unknown_session", "this phone has no such session, or it has expired")
    if resume.position <= len(session.tokens):
        return Error(resume.ticket, "text_differs", OTHER_TEXT)
    return Error(resume.ticket, "position_not_saved", f"only {len(session.tokens)} tokens are saved")
