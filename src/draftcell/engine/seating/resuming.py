"""A request for a session that is saved: it goes on, waits, or is told why it cannot."""

from collections.abc import Callable
from functools import partial

from draftcell.engine.seating.admission import RETRY_RESUME_S, RETRY_S, doubted
from draftcell.engine.seating.answers import MAYBE_LATE, NO_ENGINE, Answers
from draftcell.engine.seating.arrivals import Arrivals
from draftcell.engine.seating.connections import PhoneConnection
from draftcell.engine.seating.desk import Clerk, Desk
from draftcell.engine.seating.kept_seats import KeptSeats
from draftcell.engine.seating.migration import Migration
from draftcell.engine.seating.usher import Usher
from draftcell.engine.seating.vetting import unfit
from draftcell.protocol.engines import readable
from draftcell.protocol.phone import (
    Doubted,
    Error,
    Resume,
    Wait,
)
from draftcell.replication.timing import HEARTBEAT_S
from draftcell.sessions.session import Session

OTHER_TEXT = "the saved reply is not the one that this phone has, so it cannot go on; ask again"
OTHER_MODEL = "this request was answered by a model with another tokenizer; ask with a new seed"


class Resuming(Clerk):
    """The steps of such a request. One for a reply that is in another cell goes through `arrivals` first."""

    def __init__(self, desk: Desk, answers: Answers, usher: Usher, kept_seats: KeptSeats) -> None:
        super().__init__(desk)
        self.arrivals = Arrivals(desk, answers, usher, self)
        self._outsiders = desk.scheduler.primary.outsiders
        self._answers = answers
        self._usher = usher
        self._kept_seats = kept_seats

    def resume(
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
        if not self._desk.ready:
            self._requests.pause(connection, partial(self.resume, connection, resume, anew=anew, gone_there=gone_there))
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
            behind = self._migrations.cell, session.touched
            self.arrivals.follow(Migration(connection, resume, anew=anew), behind, session.left, now)
        elif owed or not self._doubt.allows(connection.phone, resume, session):
            self.hold(connection, resume, now)
        elif not gone_there and self._outsiders.hold_up(connection.phone, resume, session):
            self._answers.refuse(connection, resume.ticket, doubted(connection.phone, now), now)
        elif session is None or not session.begins_with(resume.position, resume.text_hash):
            self._scheduler.outbox.post(connection, _missing(resume, session))
        elif not self._usher.at_hand(session):
            self._keep(resume, session, now)
            self._requests.pause(connection, partial(self.resume, connection, resume, anew=anew))
        elif not self._go_on(connection, resume, session, now, new=bool(anew) and not session.tokens):
            self._keep(resume, session, now)

    def _go_on(self, connection: PhoneConnection, resume: Resume, session: Session, now: float, new: bool) -> bool:
        """False if it gets no seat, and has been told why. A `new` session is one that has not been admitted."""
        request, ticket = session.head.request, resume.ticket
        if self._usher.contested(connection, ticket, session, now):
            return False
        if self._usher.overdrawn(connection, ticket, session.id, request, now):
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
        if engine and engine.identity != engine_id and not unfit(self._scheduler.verifier, engine, request):
            engine_id = engine.identity
        if not readable(engine_id, connection.tokenizer):
            self._scheduler.outbox.post(connection, Error(ticket, "bad_request", OTHER_MODEL))
            return False
        if not session.finish and self._engines.lost(engine_id, now):
            self._scheduler.show(connection, resume, session, now)
            if session.tokens:  # so even an ask has now been admitted
                self._requests.owe(connection, resume, now)
            self._answers.refuse(connection, ticket, (RETRY_S, NO_ENGINE), now)
            return False
        while seat is None and not new and self._seats.crowded(self._room.for_resumes()):
            if not self._usher.free_overstayed(connection.phone, now):
                break
        if seat is None and not new:
            self._kept_seats.free_unclaimed(connection.phone, now)
        # A seat that has had no session here was inherited, and the last primary had found room for its reply.
        has_room = session.finish or (seat is not None and seat.session is None and not new)
        refusal = None
        if seat is None and new:
            refusal = self._usher.at_the_door(connection, engine, now)
        elif seat is None:
            refusal = self._admission.resume(connection.phone, len(self._seats), now)
        if refusal:
            self._answers.refuse(connection, ticket, refusal, now)
            return False
        if not has_room and (limit := self._usher.make_room(session, now, new)):
            refusal = self._admission.refuse(connection.phone, limit, now) if new else (RETRY_RESUME_S, limit.value)
            self._answers.refuse(connection, ticket, refusal, now)
            return False
        if engine_id != session.engine:  # with its new rank
            session.engine, session.tokens = engine_id, session.tokens[:]
        self._usher.seat(connection, resume, session, now, new)
        return True

    def _keep(self, resume: Resume, session: Session, now: float) -> None:
        """A phone that is asking for its reply is using it. A copy that may be short keeps its stamp all the same."""
        if not self._doubt.whole(session):
            self._doubt.hold(session.head.phone, resume, now)
        elif session.touched != self._table.clock:
            self._scheduler.touch(session)
            self._scheduler.outbox.flush_soon(now)

    def hold(
        self, connection: PhoneConnection, resume: Resume, now: float, there: tuple[int, int, int] | None = None
    ) -> None:
        """The phone is told of a doubt only once its request is saved. It may be `there`, in another cell's term."""
        self._doubt.hold(connection.phone, resume, now)
        self._kept_seats.keep_room(connection.phone, resume, now)
        retry_s, reason = doubted(connection.phone, now)
        may_vouch = there is not None and resume.vouch_there != there[-1]
        connection.account.refused(HEARTBEAT_S if may_vouch else retry_s, now)
        self._scheduler.meter.asks.queued(connection.phone, now + retry_s)
        answer = self._answers.put_off(connection, resume.ticket, (retry_s, reason), now)
        if may_vouch and isinstance(answer, Wait):
            answer = Doubted(resume.ticket, reason=reason, term=there)
        self._scheduler.outbox.post(connection, answer)


def _missing(resume: Resume, session: Session | None) -> Error:
    """These are final, since a primary that serves has every token that was shown."""
    if session is None:
        return Error(resume.ticket, "unknown_session", "this phone has no such session, or it has expired")
    if resume.position <= len(session.tokens):
        return Error(resume.ticket, "text_differs", OTHER_TEXT)
    return Error(resume.ticket, "position_not_saved", f"only {len(session.tokens)} tokens are saved")
