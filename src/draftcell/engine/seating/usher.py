"""Giving a session its seat, and taking seats back."""

from math import inf

from draftcell.engine.limits import Limit
from draftcell.engine.seating.account import prefill_s
from draftcell.engine.seating.admission import NO_LINE, Refusal
from draftcell.engine.seating.answers import Answers
from draftcell.engine.seating.connections import PhoneConnection
from draftcell.engine.seating.contests import PHONE_TRIP_S
from draftcell.engine.seating.desk import Clerk, Desk
from draftcell.engine.seating.proxies import Claim, awaited_reply
from draftcell.engine.seating.seat import STARTING, Seat
from draftcell.protocol.engines import EngineProfile
from draftcell.protocol.limits import PROMISED_RESUME_S, SEAT_KEPT_S, TOO_OFTEN
from draftcell.protocol.phone import (
    REPLACED,
    SEAT_IN_USE,
    Error,
    Request,
    Resume,
    Wanted,
)
from draftcell.sessions.session import Session

OTHER_LINK = "another link holds this phone's seat; ask again to take it"


class Usher(Clerk):
    """Every seat is given and freed here, whichever kind of request asks for it."""

    def __init__(self, desk: Desk, answers: Answers) -> None:
        super().__init__(desk)
        self._starts = desk.starts
        self._answers = answers

    def at_the_door(self, connection: PhoneConnection, engine: EngineProfile | None, now: float) -> Refusal | None:
        """Put a new request to the door's test. It needs no vetting, no forecast and no write."""
        seat, closed = self._seats.by_phone.get(connection.phone), None
        if seat is None and self._seats.table.stuck_s(now):
            closed = Limit.SHAPER
        elif self._desk.closing:
            closed = Limit.MOVE
        elif engine is not None and self._engines.full(engine):
            closed = Limit.TURNS
        elif self._guard.resuming(now):
            closed = Limit.RESUMES
        had_turn = seat is not None and (seat.session is not None or seat.lost_at is not None)
        line = NO_LINE if engine is None else self._guard.line(engine.identity, now)
        return self._admission.ask(connection.phone, had_turn, now, connection.grant.staff, closed, line)

    def at_hand(self, session: Session) -> bool:
        """Whether the session's size is known. If not, it is counted off the loop, and only its own phone waits."""
        return bool(session.finish) or self._scheduler.verifier.at_hand(session.head.request.laid_out())

    def make_room(self, session: Session, now: float, new: bool) -> Limit | None:
        """A session that has been admitted takes the cache from requests that have not, the latest first.

        Then it takes that of phones which have been silent for longer than a seat is usually kept.
        """
        phone = session.head.phone
        if not new and self._scheduler.placement.has_nowhere_to_resume(session, now):
            return Limit.CACHE  # nobody is turned away for it, and it goes on if a larger cache comes into reach
        while limit := self._guard.lacks(session.id, session.head.request, now, new, session.engine):
            if new or not (self.turn_away_newcomer(Limit.RESUMES, now) or self.free_overstayed(phone, now)):
                return limit
        return None

    def overdrawn(self, connection: PhoneConnection, ticket: int, name: bytes, request: Request, now: float) -> bool:
        """True if the phone has not yet earned the prefill that this session needs. It has then been refused.

        A rider who moves in needs none if the old cell has named a verifier that holds the text.
        """
        session, placement, cost_s = self._table.get(name), self._scheduler.placement, 0.0
        if name not in placement.seats and name not in placement.cached_at and not (session and session.finish):
            cost_s = prefill_s(placement.prefill, name, request, session.tokens if session else None, now)
        others = len(self._seats) - (connection.phone in self._seats.by_phone)
        if wait_s := connection.account.quote(cost_s, others, session is not None, now):
            self._answers.refuse(connection, ticket, (wait_s, TOO_OFTEN), now)
        return wait_s > 0

    def gives_way(self, connection: PhoneConnection, ticket: int, session: Session | None, now: float) -> bool:
        """True if another of its rider's proxies keeps the seat. The link has then been told."""
        proxy, seat = self._desk.proxies.of(connection), self._seats.by_phone.get(connection.phone)
        if proxy is None or seat is None:
            return False
        awaited = awaited_reply(seat, self._seats.served_s, now)
        if not proxy.streaming and awaited is not None and (session is None or session.id != awaited):
            self._answers.wait_for_own(connection, ticket, SEAT_IN_USE, now)
            return True
        if (holder := self._holder(seat, connection)) is None:
            return False
        claim = self._desk.proxies.claim(connection, seat, holder, same_reply=session is seat.session)
        if claim is Claim.WAIT:
            self._answers.wait_for_own(connection, ticket, SEAT_IN_USE, now)
            self._send(holder, Wanted())
        elif claim is Claim.GIVE_UP:
            self._answers.end_stream(connection, ticket)
        return claim in (Claim.WAIT, Claim.GIVE_UP)

    def contested(self, connection: PhoneConnection, ticket: int, session: Session | None, now: float) -> bool:
        """True if the request must give way to the one in the seat, or may be older. The link has then been told."""
        if self.gives_way(connection, ticket, session, now):
            return True
        seat = self._seats.by_phone.get(connection.phone)
        holder = seat and self._holder(seat, connection)
        if not seat or not holder or self._contests.wins(connection, ticket, seat, holder):
            return False
        self._answers.ask_again(seat, connection, ticket, session, OTHER_LINK)
        connection.account.refused(PHONE_TRIP_S, now)  # each answer sets off another request, perhaps on several links
        return True

    def _holder(self, seat: Seat, connection: PhoneConnection) -> PhoneConnection | None:
        """Another link of the same phone, whose unfinished session has the seat."""
        busy = seat.running or seat.state is STARTING
        return seat.connection if busy and seat.connection is not connection else None

    def seat(self, connection: PhoneConnection, resume: Resume, session: Session, now: float, new: bool) -> None:
        seats = self._seats
        seat = seats.by_phone.get(connection.phone) or seats.take(connection.phone, now)
        holder = self._holder(seat, connection)
        self._contests.seated(seat.phone)
        if seat.owed_elsewhere(connection):
            seat.retaken_at = now
        if holder is not None and seat.session is not session:
            self._send(holder, Error(seat.ticket, REPLACED, "another session has taken this phone's seat"))
        elif holder is not None and self._desk.proxies.claim(connection, seat, holder, True) is Claim.TAKE_OVER:
            self._answers.end_stream(holder, seat.ticket)
        elif holder is not None:
            self._answers.dismiss(seat, OTHER_LINK)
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
        start = self._starts.prepare(seat, session, waited_s, resume.position > 0, new, now)
        self.vacate(seat, now)
        self._scheduler.scribe.seated(connection, seat.number, session, now)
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
        self._starts.begin(seat, start, now)

    def _waited_s(self, resume: Resume, session: Session) -> float:
        if resume.position < len(session.tokens):
            return 0.0  # the saved tokens that it lacks will end its wait
        return min(resume.waited_ms / 1000, PROMISED_RESUME_S)

    def turn_away_newcomer(self, limit: Limit, now: float) -> bool:
        """The latest that has a seat and is not yet admitted, if there is one."""
        if (seat := self._starts.last_newcomer(for_staff=limit is Limit.STAFF)) is not None:
            self.turn_away(seat, limit, now)
        return seat is not None

    def turn_away(self, seat: Seat, limit: Limit, now: float) -> None:
        if seat.connection is not None:
            self._answers.refuse(seat.connection, seat.ticket, self._admission.refuse(seat.phone, limit, now), now)
        self.free(seat, now)

    def free_silent(self, seat: Seat, now: float) -> None:
        if seat.running:
            self._answers.dismiss(seat, "the phone was silent, and its seat was freed")
        if (seat.running or seat.interrupted) and (text := self._scheduler.placement.texts.get(seat.number)):
            text.entry.awaited = True
        self.free(seat, now)

    def free_overstayed(self, phone: str, now: float) -> bool:
        if (seat := self._seats.overstayed(other_than=phone)) is not None:
            self.free_silent(seat, now)
        return seat is not None

    def vacate(self, seat: Seat, now: float) -> None:
        if seat.running:
            self._scheduler.meter.stopped(seat.number, now)
        if seat.session is not None:
            self._scheduler.meter.asks.queued(seat.phone, now)
        self._scheduler.stop(seat, now)
        self._starts.cancel(seat)

    def free(self, seat: Seat, now: float) -> None:
        self.vacate(seat, now)
        self._scheduler.forget(seat, now)
        self._seats.free(seat, now)
