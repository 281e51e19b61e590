"""A primary's answers to asks and resumes, and the life of the seats that they take."""

from collections.abc import Callable
from functools import partial
from math import inf

from draftcell.models.base import Verifier
from draftcell.protocol.limits import MAX_SEATS, SEAT_KEPT_S
from draftcell.protocol.peer import Fetched, Head, Piece
from draftcell.protocol.phone import Alive, Ask, Draft, Error, FromPhone, Leave, Refuse, Resume, encode, session_id
from draftcell.server.admission import RETRY_RESUME_S, Admission, Refusal, full, objection
from draftcell.server.callers import Caller
from draftcell.server.contests import ASK_AGAIN_S, Contests
from draftcell.server.desk import Desk
from draftcell.server.seats import Seat
from draftcell.server.visits import Visit, Visits
from draftcell.sessions.table import Session, Table

REVIEW_EVERY_S = 0.1
LINGER_S = 0.3  # after a leave, since the next ask often follows
SHAPER_WITHIN_S = 1.0  # after that, a session starts although its share is not known to be in force
KEPT_SHARE_WITHIN_S = 0.3  # for a phone that is expected back, since shares stay in force through a failover
TOUCHED_WITHIN_S = 2
LONGEST_CLAIMED_WAIT_S = 5.0
OTHER_LINK = "another link holds this phone's seat; ask again to take it"


class Reception:
    def __init__(
        self,
        desk: Desk,
        table: Table,
        verifier: Verifier,
        visits: Visits,
        contests: Contests,
        most_seats: Callable[[], int],
    ) -> None:
        self.open = False  # the primary has been confirmed, and is taking requests
        self.closing = False  # new sessions are refused
        self._desk = desk
        self._seats = desk.seats
        self._table = table
        self._verifier = verifier
        self._visits = visits
        self._contests = contests
        self._admission = Admission(most_seats)
        self._deferred: dict[Caller, Ask | Resume] = {}
        self._unshared: dict[Seat, tuple[Session, float, float]] = {}  # waiting for the shaper: since, and until
        self._inherited = False
        self._review_at = 0.0

    def heard(self, caller: Caller, message: FromPhone, size: int, now: float) -> None:
        seat = self._seats.by_phone.get(caller.phone)
        if seat is not None and seat.caller is not caller:
            seat = None
        if seat is not None and seat.running:
            seat.until = self._seats.served_s + SEAT_KEPT_S
        if isinstance(message, Draft):
            if seat is not None:
                self._desk.drafted(seat, message, size, now)
        elif isinstance(message, Alive):
            if seat is not None and seat.running:
                self._desk.controller.alive(seat.number, now, message, size)
        elif isinstance(message, Ask | Resume):
            self._withdraw(caller)
            self._contests.asked(caller, message.ticket, now)
            self._request(caller, message, now)
        elif isinstance(message, Leave):
            self._withdraw(caller)
            if seat is not None:
                self._vacate(seat, now)
                seat.until = self._seats.served_s + LINGER_S

    def departed(self, caller: Caller, now: float) -> None:
        self._withdraw(caller)
        self._contests.forget(caller)
        seat = self._seats.by_phone.get(caller.phone)
        if seat is not None and seat.caller is caller:
            seat.lost_at = now
            self._vacate(seat, now)

    def tick(self, now: float, elapsed_s: float, serving: bool) -> None:
        self.open = serving
        if not serving:
            return
        seats = self._seats
        if not self._inherited:
            self._inherit(now)
        seats.served_s += elapsed_s
        seats.table.tick(now)
        deferred, self._deferred = self._deferred, {}
        for caller, message in deferred.items():
            self._request(caller, message, now)
        self.start_shared(now)
        for visit in self._visits.overdue(now):
            self._welcome(visit, now)
        if now >= self._review_at:
            self._review_at = now + REVIEW_EVERY_S
            self._admission.forget(now)
            for seat in seats.review(now):
                if seat.running and seat.caller is not None:
                    self._refuse(seat.caller, seat.ticket, (0, "the phone was silent, and its seat was freed"), now)
                self._free(seat, now)
        seats.follow_controller(now)

    def start_shared(self, now: float) -> None:
        """Start the sessions whose shares are in force, so that no admitted phone is without one."""
        for seat, (session, since, until) in list(self._unshared.items()):
            if seat.share_serial <= self._seats.table.applied or now > until:
                del self._unshared[seat]
                self._desk.start(seat, session, now, now - since)

    def adopted(self, pieces: list[Piece], now: float) -> None:
        for session in filter(None, (self._table.get(piece.session) for piece in pieces)):
            seat = self._seats.by_phone.get(session.head.phone)
            if seat is not None and seat.running and seat.session is session and seat.sent < len(session.tokens):
                self._desk.start(seat, session, now, 0.0)

    def close(self) -> None:
        for seat in self._seats.by_phone.values():
            self._forget(seat)

    def touch_seated(self) -> None:
        for seat in self._seats.by_phone.values():
            if seat.session is not None and seat.session.touched < self._table.clock - TOUCHED_WITHIN_S:
                self._desk.touch(seat.session)
        self._desk.outbox.flush()

    def fetched(self, answer: Fetched, now: float) -> None:
        if (visit := self._visits.answered(answer)) is not None:
            self._welcome(visit, now)

    def _welcome(self, visit: Visit, now: float) -> None:
        """Only what the rider's old cell saved is taken, never the phone's word."""
        caller, resume, piece = visit.caller, visit.resume, visit.longest
        if piece is not None:
            piece.touched = self._table.clock
            self._table.merge(piece)
            self._desk.outbox.pieces.append(piece)
            self.adopted([piece], now)
        session = self._table.get(resume.session)
        if visit.final or (session is not None and resume.position <= len(session.tokens)):
            self._resume(caller, resume, now)
        else:
            self._refuse(caller, resume.ticket, (0, f"cell {resume.from_cell} has not answered yet"), now)

    def _inherit(self, now: float) -> None:
        """Keep seats for the phones that the last primary was serving, so that new sessions cannot take them."""
        self._inherited = True
        clock, seats = self._table.clock, self._seats
        # Finished replies count too, since their last acks may have been lost, even with an earlier primary.
        recent = self._table.touched_since(clock - int(SEAT_KEPT_S))
        for session in sorted(recent, key=lambda session: (bool(session.finish), -session.touched)):
            if session.head.phone not in seats.by_phone and len(seats) < MAX_SEATS:
                seat = seats.reserve(session.head.phone, now)
                seat.lost_at, seat.share_serial = now, seats.table.serial + 1
                if not session.finish:
                    self._verifier.expect(session.id, session.head.request, len(session.tokens))
        seats.review(now)

    def _request(self, caller: Caller, message: Ask | Resume, now: float) -> None:
        request = message.request if isinstance(message, Ask) else None
        if not self.open or self._admission.early(caller.phone, now):
            self._deferred[caller] = message
        elif refusal := self._admission.pace(caller.phone, request, now):
            self._refuse(caller, message.ticket, refusal, now)
        elif isinstance(message, Ask):
            self._ask(caller, message, now)
        elif not self._visits.fetch(caller, message, now):
            self._resume(caller, message, now)

    def _ask(self, caller: Caller, ask: Ask, now: float) -> None:
        if reason := objection(ask.request) or self._verifier.objection(ask.request):
            caller.send(encode(Error(ask.ticket, "bad_request", reason)))
            return
        name = session_id(caller.phone, ask.request)
        if self._table.get(name) is not None:
            self._resume(caller, Resume(ask.ticket, name, 0), now)
            return
        if self._contested(caller, ask.ticket, now):
            return
        seat = self._seats.by_phone.get(caller.phone)
        others = len(self._seats) - (seat is not None)
        refusal = self._admission.ask(caller.phone, seat is not None, others, now)
        if not refusal and seat is not None:
            self._forget(seat)
        if not refusal and (self.closing or not self._verifier.reserve(name, ask.request)):
            refusal = full(caller.phone, now)
        if refusal:
            if seat is not None and not seat.running:
                self._free(seat, now)
            self._refuse(caller, ask.ticket, refusal, now)
            return
        session = self._table.open(name, Head(caller.phone, ask.request))
        self._seat(caller, Resume(ask.ticket, name, 0), session, now)

    def _resume(self, caller: Caller, resume: Resume, now: float) -> None:
        session = self._table.get(resume.session)
        if session is not None and session.head.phone != caller.phone:
            session = None
        if session is not None and resume.position <= len(session.tokens):
            if self._contested(caller, resume.ticket, now):
                return
            seated = caller.phone in self._seats.by_phone
            if not seated and (refusal := self._admission.resume(caller.phone, len(self._seats), now)):
                self._refuse(caller, resume.ticket, refusal, now)
            else:
                self._seat(caller, resume, session, now)
        else:
            self._desk.primary.survey.settle(partial(self._missing, caller, resume, now))

    def _missing(self, caller: Caller, resume: Resume, asked_at: float, suspects: list[str]) -> None:
        """A reply ends in an error only if no server may still have its tokens."""
        session = self._table.get(resume.session)
        if session is not None and session.head.phone != caller.phone:
            session = None
        if suspects:
            reason = f"the session may be saved on {' or '.join(suspects)}, whose copy has not been merged yet"
            self._refuse(caller, resume.ticket, (RETRY_RESUME_S, reason), asked_at)
        elif session is not None and resume.position <= len(session.tokens):
            self._refuse(caller, resume.ticket, (0, "the session has just been merged"), asked_at)
        elif session is None:
            error = Error(resume.ticket, "unknown_session", "this phone has no such session, or it has expired")
            self._desk.outbox.post(caller, error)
        else:
            error = Error(resume.ticket, "position_not_saved", f"only {len(session.tokens)} tokens are saved")
            self._desk.outbox.post(caller, error)

    def _holder(self, seat: Seat, caller: Caller) -> Caller | None:
        """Another link of the same phone, whose unfinished session has the seat."""
        busy = seat.running or seat in self._unshared
        return seat.caller if busy and seat.caller is not caller else None

    def _contested(self, caller: Caller, ticket: int, now: float) -> bool:
        """True if the request may be older than the one in the seat. The link has then been told to ask again."""
        seat = self._seats.by_phone.get(caller.phone)
        if seat is None or (holder := self._holder(seat, caller)) is None:
            return False
        if self._contests.wins(caller, ticket, seat, holder, now):
            return False
        caller.send(encode(Refuse(ticket, int(ASK_AGAIN_S * 1000), OTHER_LINK)))
        return True

    def _seat(self, caller: Caller, resume: Resume, session: Session, now: float) -> None:
        seats = self._seats
        seat = seats.by_phone.get(caller.phone) or seats.take(caller.phone, now)
        if (holder := self._holder(seat, caller)) is not None and seat.session is not session:
            holder.send(encode(Error(seat.ticket, "replaced", "another session has taken this phone's seat")))
        elif holder is not None:
            holder.send(encode(Refuse(seat.ticket, int(ASK_AGAIN_S * 1000), OTHER_LINK)))  # it may be the live one
        # The controller lets no wait reach back beyond the seat's last turn, so asking again keeps one's place.
        waited_s = inf if seat.running and seat.session is session else resume.waited_ms / 1000
        waited_s = min(waited_s, LONGEST_CLAIMED_WAIT_S)
        self._vacate(seat, now)
        if seat.session is not session:
            self._forget(seat)
        within_s = KEPT_SHARE_WITHIN_S if seat.lost_at is not None and resume.position else SHAPER_WITHIN_S
        self._admission.seated(caller.phone, session, now)
        seat.caller, seat.session, seat.lost_at = caller, session, None
        seat.ticket, seat.sent, seat.until = resume.ticket, resume.position, seats.served_s + SEAT_KEPT_S
        if seat.share_serial <= seats.table.applied:
            self._desk.start(seat, session, now, waited_s)
        else:
            self._desk.touch(session)
            self._unshared[seat] = (session, now - waited_s, now + within_s)

    def _refuse(self, caller: Caller, ticket: int, refusal: Refusal, now: float) -> None:
        self._admission.refused(caller.phone, refusal[0], now)
        self._desk.meter.refused(refusal[1])
        caller.send(encode(Refuse(ticket, int(refusal[0] * 1000), refusal[1])))

    def _withdraw(self, caller: Caller) -> None:
        self._deferred.pop(caller, None)
        self._visits.cancel(caller)

    def _vacate(self, seat: Seat, now: float) -> None:
        self._desk.stop(seat, now)
        self._unshared.pop(seat, None)
        seat.caller = None

    def _free(self, seat: Seat, now: float) -> None:
        self._vacate(seat, now)
        self._forget(seat)
        self._admission.seated(seat.phone, None, now)
        self._seats.free(seat, now)

    def _forget(self, seat: Seat) -> None:
        if seat.session is not None:
            self._verifier.forget(seat.session.id)
