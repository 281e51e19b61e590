"""The running sessions of a cell that this server leads: drafts come in, sequences go to a batch, acks go out."""

from collections import deque
from collections.abc import Callable
from functools import partial
from math import inf

import numpy as np

from draftcell.control.base import Outcome, Room
from draftcell.control.estimates.crowd import Flags
from draftcell.engine.acks import Acks
from draftcell.engine.deadlines import Deadlines
from draftcell.engine.lending.placement import Placement
from draftcell.engine.meter import CellMeter
from draftcell.engine.outbox import Outbox
from draftcell.engine.prefill.cache import Space
from draftcell.engine.runs import Runs, Step
from draftcell.engine.seating import door
from draftcell.engine.seating.account import Accounts
from draftcell.engine.seating.connections import PhoneConnection
from draftcell.engine.seating.seat import STAFF_AHEAD_S, STARTING, Seat
from draftcell.engine.seating.seat import Turn as Turn
from draftcell.engine.seating.seats import Seats
from draftcell.errors import BrokenPromiseError
from draftcell.models.base import NO_LIMIT, Job, Verdict, Verifier
from draftcell.protocol.engines import NOBODY, EngineProfile
from draftcell.protocol.limits import PROMISED_RESUME_S, PROMISED_WAIT_S
from draftcell.protocol.phone import NO_DRAFT, Ack, Admit, Draft, Error, NamingAdmit, Resume, stamp
from draftcell.replication.primary import Primary
from draftcell.replication.timing import ABSENT_S
from draftcell.sessions.births import dated
from draftcell.sessions.erasures import Erasures, owner
from draftcell.sessions.session import Session


def _admit(
    ticket: int, session: Session, cached: int, room: int, engine: EngineProfile | None, erasures: Erasures
) -> Admit:
    """A session that is served has outlived every erasure that is known, whether or not it names them."""
    request = session.head.request
    named = tuple(erasures.ids(owner(session.head.phone))) if erasures else ()
    admit = NamingAdmit(ticket, session.id, named, cached if named or request.circle else 0, room)
    if request.circle is not None:
        admit.born = dated(session.born)
    if request.user is not None:  # whose own erasures are not the phone's to know
        admit.mark = erasures.mark(request.user)
    if engine is not None:
        admit.engine = 0 if engine.wording.inexact else engine.wording.engine
        admit.stop_strings = engine.stop_strings
    return admit


class CellScheduler:
    """Owns one cell's turns: it asks the controller whom to check, and is the only place where tokens are committed."""

    def __init__(
        self,
        primary: Primary,
        seats: Seats,
        outbox: Outbox,
        verifier: Verifier,
        placement: Placement,
        meter: CellMeter,
        accounts: Accounts,
    ) -> None:
        self.primary = primary
        self.controller = seats.controller
        self.seats = seats
        self.outbox = outbox
        self.placement = placement
        self.running = 0  # sessions
        self.meter = meter
        self.scribe = outbox.scribe
        self.turns_due = 0.0  # its claim on a verifier that it shares with another cell
        self.deadlines = Deadlines(self.controller, self._deadlines_bind)
        self._acks = Acks(outbox, self.controller, self.deadlines)
        self._runs = Runs(placement.prefill.cache, self.controller)
        self._accounts = accounts
        self._ending: deque[float] = deque()  # for each reply whose last ack is held, when the one before went out
        self.verifier = verifier
        self.profile_of: Callable[[int], EngineProfile | None] = lambda engine: None  # its owner sets this

    @property
    def at_home(self) -> int:
        """The sessions that this server's own verifier checks."""
        return self.placement.at_home

    def start(self, seat: Seat, now: float, waited_s: float, excused_s: float = 0.0) -> None:
        """Admit the seat's session, show the phone all that it lacks, and give it turns."""
        connection, session = seat.connection, seat.session
        if connection is None or session is None:
            return
        self._end_turns(seat, now)
        seat.settle(bool(session.finish))
        self.touch(session)
        order = NO_DRAFT
        if not session.finish:
            self.running = self._acks.running = self.running + 1
            self.placement.swapped.discard(seat.number)
            self.meter.started(seat.number, now, len(session.tokens))
            remaining = session.head.request.max_tokens - len(session.tokens)
            self.deadlines.started(seat.number, excused_s, seat.staff and not session.tokens)
            self.controller.drafts[seat.number].session = session
            seat.read_until = self.meter.readers.due_at[seat.number]
            runs_away = self.placement.runs_away(seat.number)
            order = self.controller.start(seat.number, now, remaining, waited_s, runs_away)
        text = self.placement.texts.get(seat.number)
        if text is not None and (cached := self.placement.saved_prefill(seat.number)) is not None:
            seat.cached = min(cached, text.prompt_tokens)
            self.meter.prompted(text.prompt_tokens, text.prompt_tokens - seat.cached)
        self.scribe.admitted(seat.number, text.prompt_tokens if text else 0, seat.cached, now)
        # An admission that brings neither text nor an order shares a later write, such as the first token's.
        awaited = bool(session.finish or session.tokens or order.draft_max)
        self._post_admission(connection, seat.ticket, session, seat.cached, awaited)
        self._acks.write(seat, order, now, stamp(now), awaited=awaited)

    def repeat(self, connection: PhoneConnection, resume: Resume, now: float) -> bool:
        """Answer a handed rider's own resume, if starting afresh would cost its place in a batch or a queue."""
        seat = self.seats.by_phone.get(connection.phone)
        if not (seat and (seat.running or seat.state is STARTING) and (session := seat.session)):
            return False
        same = (seat.connection, session.id, None) == (connection, resume.session, resume.from_cell)
        if same := same and session.begins_with(resume.position, resume.text_hash):
            seat.ticket, seat.sent = resume.ticket, resume.position
        if same and seat.running:
            self.go_on(seat, connection, session, now)
        return same

    def go_on(self, seat: Seat, connection: PhoneConnection, session: Session, now: float) -> None:
        """Answer a resume of a running reply, and leave its turn alone. The turn's ack brings the next order."""
        self.scribe.goes_on(connection, seat.number, seat.ticket)
        self.admit(connection, seat.ticket, session, seat.cached)
        self._acks.write(seat, NO_DRAFT, now, stamp(now))

    def admit(self, connection: PhoneConnection, ticket: int, session: Session, cached: int = 0) -> None:
        """Answer a request that starts nothing."""
        session.rank = self.primary.next_rank(session.rank)
        self.primary.doubt.clear(session)
        self.touch(session)
        self._post_admission(connection, ticket, session, cached)

    def _post_admission(
        self, connection: PhoneConnection, ticket: int, session: Session, cached: int, awaited: bool = True
    ) -> None:
        room, engine = self.placement.room_of(session.id), self.profile_of(session.engine)
        admit = _admit(ticket, session, cached, room, engine, self.primary.table.erasures)
        if awaited:
            self.outbox.post(connection, admit)
        else:
            self.outbox.gather(connection, admit)

    def show(self, connection: PhoneConnection, resume: Resume, session: Session, now: float) -> None:
        """Send what is saved of a session that can have no turn, and so takes no seat."""
        if lacked := session.tokens[resume.position :].tolist():
            self.admit(connection, resume.ticket, session)
            self.outbox.post(
                connection, Ack(resume.ticket, resume.position, lacked, session.finish, stamp(now), NO_DRAFT)
            )

    def stop(self, seat: Seat, now: float) -> None:
        self.scribe.vacated(seat.number, now)
        self._end_turns(seat, now)
        seat.detach()

    def expect(self, seat: Seat, session: Session, now: float, new: bool) -> None:
        """The seat is about to hold this session, so its text should be cached."""
        placement = self.placement
        seat.cached *= seat.session is session
        if new and not session.finish:
            placement.begin(session.id)
        if session.finish:
            self.forget(seat, now)
            return
        placement.bind(seat.number, session.engine)
        if not placement.holds(seat.number, session):
            ahead_s = STAFF_AHEAD_S * seat.staff + door.ahead_s(self.meter.asks.waited_s(seat.phone, now))
            placement.add(seat.number, session, new, now, ahead_s)
        elif not new and (seat.session is None or session.tokens) and placement.unadmitted[seat.number]:
            placement.place(seat.number, new, now)  # the last primary had admitted it, or another cell has since

    def forget(self, seat: Seat, now: float) -> None:
        """The verifier has no more use for the seat's session."""
        self.placement.bind(seat.number, NOBODY)
        self.placement.remove(seat.number, now)

    def reject(self, seat: Seat, reason: str, now: float) -> None:
        """Its tokens stay saved."""
        if seat.connection is not None:
            if seat.running:
                self._acks.write(seat, NO_DRAFT, now, stamp(now))
            self.outbox.add_message(seat.connection, error := Error(seat.ticket, "bad_request", reason))
            self.scribe.told(seat.connection, error)
        self.stop(seat, now)
        self.forget(seat, now)

    def replan(self, now: float) -> None:
        """Let the controller revise its lengths and shares, and put the shares in force."""
        self.controller.plan(now)
        self.seats.follow_controller()

    def touch(self, session: Session) -> None:
        self.outbox.add_piece(self.primary.table.touch(session))

    def drafted(self, seat: Seat, draft: Draft, size: int, now: float) -> None:
        if seat.running and seat.session is not None:
            controller, number = self.controller, seat.number
            held = controller.drafts[number]
            held.add(draft, seat.session.tokens)
            if seat.gather_until > now:  # a phone that drafts needs each ack
                seat.gather_until = now
            controller.drafted(number, now, held.steps, draft, size)

    def serving(self, now: float) -> bool:
        """It has sessions, and their tokens could be saved. Behind a stuck write, batches would only pile up."""
        return self.running > 0 and self.primary.serving(now) and self.primary.held_s(now) <= ABSENT_S

    def ready(self, now: float) -> int:
        return self.controller.ready(now) if self.serving(now) else 0

    def wanted(self, now: float) -> int:
        """Slots of the next batch at home."""
        return self.controller.ready(now) + len(self._runs.waiting)

    def longest_wait_s(self, now: float) -> float:
        """Since an ack went out, among the sessions that are owed another."""
        acked_at = np.frombuffer(self.meter.served_at)[self.controller.active]
        return now - float(acked_at.min(initial=min(self._ending, default=now)))

    def checkable(self) -> Flags | None:
        """The seats that the policy may choose for a turn at home, or None for all."""
        if not self.placement.prefill.needed:
            return self.placement.ready_at_home()
        ready, growing = self.placement.ready & ~self.placement.passed_on, self.placement.may_grow()
        return ready if growing is None else ready & growing

    def take_at_home(self, room: Room, space: Space) -> list[Turn]:
        running_on, ended = self._runs.resume(room, space)
        self._commit(space.now, ended, None)
        turns, placement = self.take(space.now, room), self.placement
        if ahead := placement.prefill.cache.ahead:  # for phones that were told to draft nothing
            for seat, job in turns:
                job.ahead = ahead if seat.gather_until and self.controller.may_run_ahead(seat.number) else 0
        if not placement.prefill.needed:
            space.slots -= len(turns)
            for _, job in turns:
                space.tokens -= 1 + len(job.draft)
                space.keys.add(job.session)
        elif unfit := placement.check(turns, space):
            self._give_back(space.now, unfit)
            turns = [(seat, job) for seat, job in turns if seat.job is job]
        return running_on + turns

    def take(self, now: float, room: Room) -> list[Turn]:
        turns = []
        by_number, drafts = self.seats.by_number, self.controller.drafts
        for number, length in self.controller.pick(now, room):
            seat = by_number[number]
            session = seat.session
            if session is None or not seat.running or seat.job is not None:
                raise BrokenPromiseError("the controller picked a seat that cannot have a turn")
            request, position = session.head.request, len(session.tokens)
            draft, parents = drafts[number].best(length, request.max_tokens - position - 1)
            seat.job = job = Job(session.id, request, session.tokens, position, draft, parents)
            turns.append((seat, job))
        return turns

    def commit(self, now: float, turns: list[Turn], verdicts: list[Verdict], lent_by: int | None) -> None:
        """Commit by position, and write the acks. A turn that has no verdict, or an empty one, is given back.

        `lent_by` is the engine of the helper that gave the verdicts, if one did.
        """
        steps = list(zip(turns, verdicts, strict=False))
        self._commit(now, self._runs.keep(now, steps) if lent_by is None else steps, lent_by)
        if len(verdicts) < len(turns):
            self._give_back(now, turns[len(verdicts) :])

    def _commit(self, now: float, steps: list[Step], lent_by: int | None) -> None:
        if not steps:
            return
        engine = self.placement.prefill.engine if lent_by is None else lent_by
        outcomes, pieces, gained, finished, empty, failed = [], [], [], [], [], []
        clock, drafts = self.primary.table.clock, self.controller.drafts
        for (seat, job), verdict in steps:
            session, tokens = seat.session, verdict.tokens
            if verdict.spent_s:
                self._accounts.followed(seat.phone, verdict.spent_s, now)
            if seat.job is not job or session is None:
                continue  # the session has moved on without this turn
            position = job.position
            if not tokens and lent_by is None:  # though the earlier batches of a run may have given some
                failed.append((seat, job))
            if ran := job.ran:
                position -= ran
                tokens = [*job.tokens[position:], *tokens]
                ran = len(tokens) - 1
            elif tokens and not job.draft:  # a helper may have run on with it
                ran = len(tokens) - 1
            if not tokens:
                empty.append((seat, job))
                continue
            if position != len(session.tokens) or session.finish:
                raise BrokenPromiseError(f"position {position} of session {session.id.hex()} is already committed")
            if session.engine != engine:
                raise BrokenPromiseError(f"session {session.id.hex()} was checked by another engine than its own")
            session.tokens.fromlist(tokens)
            session.finish, session.touched = verdict.finish, clock
            pieces.append(session.piece(position))
            held = drafts[seat.number]
            held.committed(tokens)
            remaining = 0 if verdict.finish else job.request.max_tokens - len(session.tokens)
            outcomes.append(Outcome(seat.number, len(job.draft), len(tokens), held.steps, remaining, 0, ran))
            gained.append(seat)
            seat.job = None
            if verdict.finish:
                finished.append((seat, session))
        if outcomes:
            self.outbox.add_pieces(pieces)
            self.deadlines.served(seat.number for seat in gained)
            legs = lent_by is not None and self.controller.outrun[outcomes[0].seat]
            self._acks.gained(gained, self.controller.verified(now, outcomes), now, bool(legs))
            self.outbox.when_saved(partial(self._saved, outcomes, now if self.outbox.awaited else None), awaited=False)
        for seat, session in finished:
            self._finish(seat, session, now)
        if empty:
            self._give_back(now, empty)
        for seat, job in failed:
            self._reject_if_hopeless(seat, job, now)

    def _saved(self, outcomes: list[Outcome], awaited_since: float | None) -> None:
        """A write that nobody was waiting for is timed from its own start."""
        since = self.outbox.written_at if awaited_since is None else awaited_since
        self.controller.estimates.links.saved(self.meter.acknowledged(since, outcomes))

    def save(self, now: float) -> None:
        """Start a write, if it would release an ack or an order that some phone is waiting for."""
        self._write_orders(now)
        if self.outbox.awaited:
            self.outbox.flush()

    def dispatch(self, now: float) -> None:
        if self._write_orders(now):
            self.outbox.flush()
        elif self.outbox.awaited:
            self.outbox.flush_soon(now)

    def next_at(self) -> float:
        """When a write or a gathered ack is due. Batches at home see to those themselves, but one may be long."""
        return -inf if self.outbox.awaited else self._acks.next_at()

    def tick(self, now: float) -> None:
        self._commit(now, self._runs.overdue(now), None)
        if self._write_orders(now):
            self.outbox.flush()
        else:
            self.outbox.flush_soon(now)

    def _deadlines_bind(self) -> bool:
        """Even a baseline promises to resume, and a reply that the cache holds back has no turns but due ones."""
        resuming = self.primary.epoch > 1 and self.seats.served_s < PROMISED_RESUME_S + PROMISED_WAIT_S
        return resuming or self.placement.prefill.budget.may_grow < NO_LIMIT

    def _write_orders(self, now: float) -> bool:
        """Also the gathered acks that are due. True if there were orders."""
        for number, order in (orders := self.controller.orders(now)):
            seat = self.seats.by_number[number]
            if seat.running:
                self._acks.write(seat, order, now, stamp(now))
        self._acks.write_due(now)
        return bool(orders)

    def _finish(self, seat: Seat, session: Session, now: float) -> None:
        """The last ack may be lost, so the seat is kept until the phone leaves or has been silent too long."""
        self.meter.finished(seat.number, now, session.finish, len(session.tokens))
        self.scribe.finished(seat.number)
        self._ending.append(self.meter.served_at[seat.number])
        self.outbox.when_saved(self._ending.popleft, awaited=False)
        self._end_turns(seat, now)
        seat.settle(finished=True)
        self.placement.began.pop(session.id, None)
        self.forget(seat, now)

    def _reject_if_hopeless(self, seat: Seat, job: Job, now: float) -> None:
        """A verifier that cannot get past one request must not be given it for ever."""
        connection, session = seat.connection, seat.session
        waiting = seat.running and seat.job is None and session is not None and session.id == job.session
        if not (waiting and session and connection and (reason := self.verifier.objection(job.request))):
            return
        if not self.placement.pass_on(seat.number):
            self.reject(seat, reason, now)

    def _end_turns(self, seat: Seat, now: float) -> None:
        self._acks.forget(seat)
        if seat.running:
            self.running = self._acks.running = self.running - 1
            self.controller.stop(seat.number, now)
            self.controller.drafts[seat.number].session = None

    def _give_back(self, now: float, turns: list[Turn]) -> None:
        seats = [seat for seat, job in turns if seat.job is job]
        for seat in seats:
            seat.job = None
        if seats:
            self.controller.returned([seat.number for seat in seats], now)
