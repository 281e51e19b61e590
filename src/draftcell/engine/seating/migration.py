"""Riders who have come from another station, while their sessions are fetched from that station's cell.

Only the final answer of the old cell's primary is used (`cell.departures`). Any other copy, there or here, may be short
or expired, and an engine that is not deterministic would then put other tokens where some were acknowledged.
"""

from collections.abc import Callable
from dataclasses import dataclass
from itertools import count
from math import inf

from msgspec.structs import replace

from draftcell.engine.seating.connections import PhoneConnection
from draftcell.engine.seating.seat import Seat
from draftcell.protocol.peer import OPERATOR, Fetch, Fetched, Piece
from draftcell.protocol.phone import Ask, Resume
from draftcell.replication.context import Context
from draftcell.replication.timing import ABSENT_S
from draftcell.sessions.running_hash import hash_of
from draftcell.sessions.session import TOKEN_BYTES, Session


def _overrules(resume: Resume, theirs: Piece, ours: Session, seat: Seat | None) -> bool:
    """Whether the old cell's text replaces another that this cell has from an earlier visit.

    The phone's hash decides if it fits only one. Otherwise the cell that served the rider last does. That is the old
    one, unless the phone has repeated a move that this cell has already taken, whose acks may be on their way.
    """
    shown = theirs.tokens[: resume.position * TOKEN_BYTES]
    fits_theirs = len(shown) == resume.position * TOKEN_BYTES and resume.text_hash in (None, hash_of(shown))
    repeated = seat is not None and seat.session is ours and seat.from_cell == resume.from_cell
    return fits_theirs and not (repeated and ours.begins_with(resume.position, resume.text_hash))


@dataclass
class Migration:
    number: int
    connection: PhoneConnection
    resume: Resume
    until: float
    ask: Ask | None = None  # if what is fetched is the notice that this request marks

    @property
    def owner(self) -> str:
        return OPERATOR if self.ask else self.connection.phone


class Migrations:
    """Owns the resumes that wait for another cell's answer: one for each link at most."""

    def __init__(self, context: Context, epoch: int, holders: Callable[[int], list[str]]) -> None:
        self._context = context
        self.cell = context.cell
        self._holders = holders
        self._numbers = count(epoch << 32)
        self._migrations: dict[int, Migration] = {}
        self._by_connection: dict[PhoneConnection, Migration] = {}

    def origin(self, resume: Resume) -> int | None:
        """The other cell that last served it, if one did."""
        return None if resume.from_cell == self.cell else resume.from_cell

    def fetch(
        self, connection: PhoneConnection, resume: Resume, now: float, doubting: bool, ask: Ask | None = None
    ) -> bool:
        """False if there is no other cell to ask. One that the fleet file lacks may return, until its copies go."""
        if (origin := self.origin(resume)) is None:
            return False
        holders = self._holders(origin)
        connection.origin_missed_at = inf if holders else min(connection.origin_missed_at, now)
        if now > connection.origin_missed_at + self._context.copy.retention_s:
            return False
        until = now + ABSENT_S + self._context.longest_round_trip_s(holders)
        migration = Migration(next(self._numbers), connection, resume, until, ask)
        self._migrations[migration.number] = self._by_connection[connection] = migration
        fetch = Fetch(origin, resume.session, self.cell, migration.owner, migration.number, resume.position)
        fetch.text_hash, fetch.doubting = resume.text_hash, doubting
        for name in holders:
            self._context.send(name, replace(fetch, detour=connection.move_overdue))
        return True

    def cancel(self, connection: PhoneConnection) -> None:
        if (migration := self._by_connection.pop(connection, None)) is not None:
            del self._migrations[migration.number]

    def answered(self, fetched: Fetched) -> Migration | None:
        """The migration, if this answer settles it."""
        migration = self._migrations.get(fetched.migration)
        if migration is None:
            return None
        if (migration.resume.session, migration.owner) != (fetched.session, fetched.phone):
            return None
        self.cancel(migration.connection)
        return migration

    def guesses(self, resume: Resume, piece: Piece, seat: Seat | None) -> bool:
        """Whether `news` would replace a text that the phone's hash fits too. Only a current request may do that."""
        session = self._context.copy.table.get(resume.session)
        if session is None or not session.contradicts(piece):
            return False
        return session.begins_with(resume.position, resume.text_hash) and _overrules(resume, piece, session, seat)

    def news(self, resume: Resume, piece: Piece, seat: Seat | None) -> Piece | None:
        """The old cell's copy, if it should take the place of this cell's. `seat` is the phone's, here."""
        session = self._context.copy.table.get(resume.session)
        if session is None or not (piece.tokens and session.contradicts(piece)):
            return piece if session is None or len(piece.tokens) > len(session.tokens) * TOKEN_BYTES else None
        theirs = _overrules(resume, piece, session, seat)
        kept = "that text is kept, since the rider was shown it" if theirs else "this cell's text is kept"
        if session.engine == piece.engine:
            self._context.differed(f"cell {resume.from_cell}", session.id, kept)
        return piece if theirs else None

    def overdue(self, now: float) -> list[Migration]:
        late = [migration for migration in self._migrations.values() if now > migration.until]
        for migration in late:
            migration.connection.move_overdue = True
            self.cancel(migration.connection)
        return late
