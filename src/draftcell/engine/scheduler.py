"""The running sessions of a cell that this server leads: drafts come in, sequences go to a batch, acks go out."""

from functools import partial

from draftcell.control.base import Controller, Outcome, Room
from draftcell.engine.acks import Acks
from draftcell.engine.meter import CellMeter
from draftcell.engine.outbox import Outbox
from draftcell.engine.seating.seat import READY, Seat
from draftcell.engine.seating.seats import Seats
from draftcell.errors import BrokenPromiseError
from draftcell.models.base import Job, Verdict, Verifier
from draftcell.protocol.phone import NO_DRAFT, Admit, Draft, stamp
from draftcell.replication.primary import Primary
from draftcell.sessions.table import Session, Table

UNSAVED_S = 1.0  # with a write held this long, more batches would only pile up

Turn = tuple[Seat, Job]


class CellScheduler:
    """Owns one cell's turns: it asks the controller whom to check, and is the only place where tokens are committed."""

    def __init__(
        self,
        primary: Primary,
        table: Table,
        controller: Controller,
        seats: Seats,
        outbox: Outbox,
        verifier: Verifier,
        meter: CellMeter,
    ) -> None:
        self.primary = primary
        self.controller = controller
        self.seats = seats
        self.outbox = outbox
        self.running = 0  # sessions
        self.meter = meter
        self.turns_due = 0.0  # its claim on a verifier that it shares with another cell
        self.leaving_until = 0.0  # a handover is near
        self._acks = Acks(outbox)
        self._table = table
        self._verifier = verifier

    def start(self, seat: Seat, now: float, waited_s: float) -> None:
        """Admit the seat's session, show the phone all that it lacks, and give it turns."""
        connection, session = seat.connection, seat.session
        if connection is None or session is None:
            return
        self._end_turns(seat, now)
        seat.start(bool(session.finish))
        self.touch(session)
        order = NO_DRAFT
        if not session.finish:
            self.running += 1
            self.meter.started(seat.number, now, len(session.tokens))
            remaining = session.head.request.max_tokens - len(session.tokens)
            order = self.controller.start(seat.number, now, remaining, waited_s)
        self.outbox.post(connection, Admit(seat.ticket, session.id))
        self._acks.write(seat, order, now, stamp(now))

    def stop(self, seat: Seat, now: float) -> None:
        self._end_turns(seat, now)
        seat.detach()

    def replan(self, now: float) -> None:
        """Let the controller revise its lengths and shares, and put the shares in force."""
        self.controller.plan(now)
        self.seats.follow_controller()

    def touch(self, session: Session) -> None:
        session.touched = self._table.clock
        self.outbox.add_piece(session.piece(len(session.tokens)))

    def drafted(self, seat: Seat, draft: Draft, size: int, now: float) -> None:
        if seat.running and seat.session is not None:
            held = self.controller.drafts[seat.number]
            held.add(draft, seat.session.tokens)
            self.controller.drafted(seat.number, now, held.steps, draft, size)

    def ready(self, now: float) -> int:
        primary = self.primary
        if not self.running or not primary.serving(now) or primary.held_s(now) > UNSAVED_S:
            return 0
        return self.controller.ready(now)

    def take(self, now: float, room: Room) -> list[Turn]:
        turns = []
        by_number = self.seats.by_number
        for number, length in self.controller.pick(now, room):
            seat = by_number[number]
            session = seat.session
            if session is None:
                raise BrokenPromiseError("the controller picked a seat that cannot have a turn")
            request, position = session.head.request, len(session.tokens)
            draft, parents = self.controller.drafts[number].best(length, request.max_tokens - position - 1)
            job = Job(session.id, request, session.tokens, position, draft, parents)
            seat.verify(job)
            turns.append((seat, job))
        return turns

    def hurry(self, now: float) -> None:
        """Give every session a turn soon, the longest wait first."""
        seats = self.seats.by_number.values()
        self.controller.returned([seat.number for seat in seats if seat.state is READY], now)

    def commit(self, now: float, turns: list[Turn], verdicts: list[Verdict]) -> None:
        """Commit by position, and write the acks. A turn that has no verdict, or an empty one, is given back."""
        outcomes, gained, finished, empty = [], [], [], turns[len(verdicts) :]
        clock, add_piece = self._table.clock, self.outbox.add_piece
        for (seat, job), verdict in zip(turns, verdicts, strict=False):
            session, tokens = seat.session, verdict.tokens
            if seat.job is not job or session is None:
                continue  # the session has moved on without this turn
            if not tokens:
                empty.append((seat, job))
                continue
            if job.position != len(session.tokens) or session.finish:
                raise BrokenPromiseError(f"position {job.position} of session {session.id.hex()} is already committed")
            session.tokens.extend(tokens)
            session.finish, session.touched = verdict.finish, clock
            add_piece(session.piece(job.position))
            held = self.controller.drafts[seat.number]
            held.committed(tokens)
            remaining = 0 if verdict.finish else job.request.max_tokens - len(session.tokens)
            outcomes.append(Outcome(seat.number, len(job.draft), len(tokens), held.steps, remaining))
            gained.append(seat)
            if verdict.finish:
                finished.append((seat, session))
            else:
                seat.settle()
        if outcomes:
            self.outbox.when_saved(partial(self.meter.acknowledged, now, outcomes))
            self._acks.gained(gained, self.controller.verified(now, outcomes), now)
        for seat, session in finished:
            self._finish(seat, session, now)
        if empty:
            self._give_back(now, empty)

    def save(self, now: float) -> None:
        """Start the write that releases the acks, and any orders that do not wait for one."""
        for number, order in self.controller.orders(now):
            seat = self.seats.by_number[number]
            if seat.running:
                self._acks.write(seat, order, now, stamp(now))
        self._acks.write_due(now)
        self.outbox.flush()

    def _finish(self, seat: Seat, session: Session, now: float) -> None:
        """The last ack may be lost, so the seat is kept until the phone leaves or has been silent too long."""
        self.meter.finished(seat.number, now, session.finish, len(session.tokens))
        self._end_turns(seat, now)
        seat.settle(finished=True)
        self._verifier.forget(session.id)

    def _end_turns(self, seat: Seat, now: float) -> None:
        self._acks.forget(seat)
        if seat.running:
            self.running -= 1
            self.controller.stop(seat.number, now)

    def _give_back(self, now: float, turns: list[Turn]) -> None:
        seats = [seat for seat, job in turns if seat.job is job]
        for seat in seats:
            seat.settle()
        if seats:
            self.controller.returned([seat.number for seat in seats], now)
