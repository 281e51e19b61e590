"""Text that reaches a primary from elsewhere: from another cell with its rider, or from another copy of this one."""

from typing import TYPE_CHECKING

from msgspec.structs import replace

from draftcell.engine.seating.answers import MAYBE_LATE, Answers
from draftcell.engine.seating.connections import PhoneConnection
from draftcell.engine.seating.desk import Clerk, Desk
from draftcell.engine.seating.migration import Migration
from draftcell.engine.seating.proxies import Claim, claim_after_move
from draftcell.engine.seating.trail import Fate
from draftcell.engine.seating.usher import Usher
from draftcell.protocol.peer import Behind, Departure, Fetched, Piece
from draftcell.protocol.phone import FromProxy, Measure, Measured, Proxy, Resume, Wait, encode
from draftcell.replication.catch_up import Adopted
from draftcell.sessions.table import session_of

if TYPE_CHECKING:
    from draftcell.engine.seating.resuming import Resuming

OTHER_CELL = "another cell has asked for this session; resume it if the phone is still here"
EXPIRING = "the cell is about to drop its expired sessions"


class Arrivals(Clerk):
    """Settles which cell goes on with a reply. Its request then resumes like any other."""

    def __init__(self, desk: Desk, answers: Answers, usher: Usher, resuming: "Resuming") -> None:
        super().__init__(desk)
        self._answers = answers
        self._usher = usher
        self._resuming = resuming

    def resume(self, connection: PhoneConnection, resume: Resume, now: float) -> None:
        """A phone names the cell that last served its reply. A proxy knows only the one that began it.

        That cell may be down. But a copy that this cell once took is the latest, or leads there as well as any other.
        """
        proxy, ours = self._desk.proxies.of(connection), self._composer.owned(connection.phone, resume.session)
        moved = self._migrations.origin(resume) is not None
        if proxy is not None and ours is not None:
            if proxy.streaming and ours.left and not moved:
                claim = claim_after_move(ours.left.taken, self._table.age_s(ours.touched))
                if claim is Claim.GIVE_UP:
                    self._answers.end_stream(connection, resume.ticket)
                    return
                if claim is Claim.WAIT:
                    self._answers.wait_for_own(connection, resume.ticket, OTHER_CELL, now)
                    return
            if ours.moves and not proxy.streaming:
                resume, moved = replace(resume, from_cell=None), False
        if not self._migrations.fetch(Migration(connection, resume), now):
            self._resuming.resume(connection, resume, now, gone_there=moved)

    def heard_proxy(self, connection: PhoneConnection, message: FromProxy, size: int, now: float) -> None:
        if isinstance(message, Proxy):
            self._desk.proxies.heard(connection, message)
            return
        if not self._desk.ready or connection.account.request(size, now):
            return
        ours = self._composer.owned(connection.phone, message.session)
        if isinstance(message, Measure):
            sure = ours is not None and not (ours.finish or ours.left) and self._doubt.whole(ours)
            connection.send(encode(Measured(message.serial, len(ours.tokens) if ours and sure else None)))
        elif ours is not None and ours.moves and not ours.left:
            self._migrations.renew(connection.phone, ours.id, message.cell)

    def fetched(self, migration: Migration, answer: Fetched, now: float) -> None:
        """Only what the rider's old cell saved is taken, never the phone's word."""
        connection, resume = migration.connection, migration.resume
        if answer.doubted:
            self._resuming.hold(connection, resume, now, answer.doubted)
        elif not self._desk.ready:
            self._answers.refuse(connection, resume.ticket, (0, EXPIRING), now)
        elif answer.maybe_late:
            if not (self._contests.current(connection, resume.session) and self._migrations.insist(migration, now)):
                self._send(connection, Wait(resume.ticket, reason=MAYBE_LATE))
        elif answer.left:
            self.follow(migration, (migration.cell, answer.touched), answer.left, now)
        elif answer.untaken and migration.after:
            self._turn_back(migration, migration.after, now)
        elif answer.piece is None or self._table.erased(connection.phone, answer.piece):
            self._arrive(migration, now, gone_there=True)
        else:
            self._engines.hear_of(answer.piece.engine, answer.verifiers)
            self._take(migration, answer.piece, now)

    def follow(self, migration: Migration, behind: Behind, left: Departure, now: float) -> None:
        """The copy `behind` was handed on, perhaps to this cell."""
        connection, resume, migration.behind = migration.connection, migration.resume, behind
        if left.cell != self._migrations.cell:
            if not self._migrations.follow(migration, left, now):
                self._arrive(migration, now, gone_there=True)
        elif (found := self._migrations.settle(connection.phone, resume, left, behind)) is Fate.UNKNOWN:
            self._resuming.hold(connection, resume, now)
        elif found is Fate.UNTAKEN:
            self._turn_back(migration, left, now)
        else:
            self._arrive(migration, now, gone_there=found is Fate.EXPIRED)

    def _turn_back(self, migration: Migration, untaken: Departure, now: float) -> None:
        if migration.behind[0] != self._migrations.cell:
            if not self._migrations.turn_back(migration, untaken, now):
                self._arrive(migration, now, gone_there=True)
        elif (ours := self._table.get(migration.resume.session)) is not None and ours.left == untaken:
            self._take(migration, ours.piece(0), now)
        else:
            self._arrive(migration, now)

    def _take(self, migration: Migration, theirs: Piece, now: float) -> None:
        """That is the whole reply, and no other cell will go on with it."""
        connection, resume, table = migration.connection, migration.resume, self._table
        if self._migrations.guesses(resume, theirs) and not self._contests.current(connection, resume.session):
            self._send(connection, Wait(resume.ticket, reason=MAYBE_LATE))  # until its phone repeats it
            return
        if piece := self._migrations.news(resume, theirs):
            if not self._doubt.allows(connection.phone, resume, session_of(piece, piece.head) if piece.head else None):
                self._resuming.hold(connection, resume, now)
                return
            ours = table.get(resume.session)
            replaced = [ours] if ours is not None and ours.contradicts(piece) else []
            piece.touched, piece.rank = table.clock, self._scheduler.primary.next_rank(ours.rank if ours else (0, 0))
            table.merge(piece)
            self._scheduler.outbox.add_piece(piece)
            if not theirs.left:  # or it is this cell's own copy, which nobody took
                question = self._migrations.cell, migration.stamp, migration.number
                self._migrations.receipts.take(resume.session, question, migration.cell)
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
            self._resuming.resume(migration.connection, migration.resume, now, migration.anew, gone_there)

    def adopted(self, adopted: Adopted, now: float) -> None:
        self._board.adopted(adopted.pieces)
        self._migrations.receipts.adopted(adopted.pieces)
        self._migrations.recalls.adopted(adopted.pieces)
        for session in adopted.replaced:
            seat = self._seats.by_phone.get(session.head.phone)
            if seat is not None and (seat.session is session or session.id in self._scheduler.placement.seats):
                self._usher.free(seat, now)  # with the drafts and the cache of the other text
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

    def moved_away(self, phone: str, session_id: bytes, now: float) -> None:
        """Another cell is about to go on with the reply. A phone that is still here keeps its seat, and resumes."""
        self._migrations.call_off(phone, session_id)
        seat = self._seats.by_phone.get(phone)
        if seat is not None and seat.connection is not None and seat.session and seat.session.id == session_id:
            if not seat.session.finish:
                self._answers.dismiss(seat, OTHER_CELL)
            self._usher.vacate(seat, now)
