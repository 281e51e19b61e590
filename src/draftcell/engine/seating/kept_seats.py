"""The seats that a new primary keeps for the last one's phones, and those kept for replies that wait in doubt."""

from typing import NamedTuple

from draftcell.engine.seating.desk import Clerk, Desk
from draftcell.engine.seating.usher import Usher
from draftcell.protocol.engines import NOBODY
from draftcell.protocol.limits import MAX_ADMITTED, MAX_SEATS, PROMISED_RESUME_S, SEAT_KEPT_S
from draftcell.protocol.phone import (
    Resume,
)
from draftcell.replication.timing import LIVE_S
from draftcell.sessions.session import Session


class Missing(NamedTuple):
    """A reply that only the server in doubt may have."""

    session: bytes
    room: int  # in a cache, as its phone said, or 0
    until: float


class KeptSeats(Clerk):
    """Owns the recent sessions that got no such seat, and the sizes of the missing replies that phones wait for."""

    def __init__(self, desk: Desk, usher: Usher) -> None:
        super().__init__(desk)
        self._usher = usher
        self._reserves = desk.scheduler.controller.reserves
        self._left_out: dict[str, bytes] = {}  # the recent sessions that it could inherit no seat for, by phone
        self._missing: dict[str, Missing] = {}  # by phone, the last to ask at the end
        self._departed_freed = False

    def inherit(self, now: float) -> None:
        """Keep seats for the phones that the last primary was serving, so that new sessions cannot take them."""
        age_s, seats = self._table.age_s, self._seats
        # Finished replies count too, since their last acks may have been lost, even with an earlier primary.
        recent = [session for session in self._table.recent(int(SEAT_KEPT_S)) if not session.left]
        spare_seats = self._reserves.most_seats if seats.table.url else 0  # only a shaper can say who has left
        for session in sorted(recent, key=lambda session: (bool(session.finish), age_s(session.touched))):
            # Most of those phones have given up their seats, and a thin uplink has no shares to spare for them.
            long_over = session.finish and age_s(session.touched) > LIVE_S
            most_seats = spare_seats if long_over else MAX_ADMITTED if session.finish else MAX_SEATS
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
                    self._usher.free(gone.pop(), now)
                if len(seats) < MAX_SEATS:
                    self._keep_seat(session, now)
        for phone in held if self._doubt.missing else ():
            if phone not in seats.by_phone and len(seats) < MAX_ADMITTED:
                seats.reserve(phone, now).lost_at = now
        seats.return_shares(now)

    def free_departed(self, now: float) -> None:
        """Once the shaper has said who held shares, free the seats of other phones whose replies had ended.

        Those had left the last primary. Where riders come and go, they are enough to shut every newcomer out.
        """
        held = self._seats.table.inherited
        if self._departed_freed or not held:
            return
        self._departed_freed = True
        for seat in list(self._seats.by_phone.values()):
            if seat.guessed and seat.inherited_end and seat.phone not in held:
                self._usher.free(seat, now)

    def _keep_seat(self, session: Session, now: float) -> None:
        seat = self._seats.reserve(session.head.phone, now)
        seat.lost_at, seat.share_serial = now, self._seats.table.serial + 1
        seat.inherited_reply = bool(session.tokens) and not session.finish
        seat.inherited_session = None if session.finish else session.id
        seat.inherited_end, seat.guessed = bool(session.finish), True
        # One with no tokens may have been refused after it was saved, so it only keeps what is cached already.
        wanted = not session.finish and (seat.inherited_reply or self._prefill.cache.has_begun(session.id))
        if wanted and session.engine != NOBODY and self._usher.at_hand(session):
            self._scheduler.expect(seat, session, now, new=not session.tokens)
            self._scheduler.placement.await_phone(seat.number, now)

    def keep_room(self, phone: str, resume: Resume, now: float) -> None:
        """A reply that waits in doubt keeps its seat and cache while its phone asks, or newcomers would take them."""
        seats, placement, session = self._seats, self._scheduler.placement, self._table.owned(phone, resume.session)
        if session is None:
            self._expect(phone, resume, now)
        if session is None or session.finish or session.left or not session.tokens:
            return
        if phone not in seats.by_phone:
            if session.engine == NOBODY or self._engines.lost(session.engine, now) or not self._usher.at_hand(session):
                return
            if self._admission.resume(phone, len(seats), now) or self._usher.make_room(session, now, new=False):
                return
            self._keep_seat(session, now)
        seat = seats.by_phone[phone]
        if seat.session is None and placement.holds(seat.number, session):
            seat.until, seat.guessed = seats.served_s + SEAT_KEPT_S, False
            placement.claim(seat.number)

    def _expect(self, phone: str, resume: Resume, now: float) -> None:
        """Keep room for a reply that only the missing server may have.

        A restarted app names its reply once. It cannot vouch, so it then repeats the plain request, which has no size.
        """
        before = self._missing.pop(phone, None)
        if resume.position:
            room = resume.room
        elif before is not None and before.session == resume.session and now < before.until:
            room = before.room
        else:
            return
        until = now + PROMISED_RESUME_S
        self._missing[phone] = Missing(resume.session, room, until)
        while (first := next(iter(self._missing))) != phone and self._missing[first].until < now:
            del self._missing[first]
        self._admission.expect(phone, until)
        self._prefill.budget.expect(phone, self._scheduler.verifier.context_tokens, until, room)

    def free_unclaimed(self, phone: str, now: float) -> None:
        """For a phone that resumes, if it would get no seat. Those who were coming back have had their 5 s, or else
        it was here before too, and has as good a claim as any. One whose seat goes early may do the same."""
        seats = self._seats
        if self._left_out.pop(phone, None) is not None or seats.served_s > PROMISED_RESUME_S:
            while len(seats) >= self._room.for_resumes() and (seat := seats.unclaimed()):
                self._left_out[seat.phone] = b""
                self._usher.free_silent(seat, now)
