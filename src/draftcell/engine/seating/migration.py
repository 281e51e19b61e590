"""Riders who have come from another station, while their sessions are fetched from that station's cell.

The old cell's primary has all that was saved. Its standbys are asked too, so that a rider need not wait for a cell
that is failing over: a reply depends only on its request, so tokens that the phone never got can be made again.

Only a final answer can end a reply in an error. A primary gives one after its standbys have confirmed a write that it
sent after the question came. A deposed primary may still believe that it serves, but never gets that confirmation.
"""

from collections.abc import Callable
from dataclasses import dataclass
from itertools import count

from draftcell.engine.seating.connections import PhoneConnection
from draftcell.protocol.peer import Fetch, Fetched, Piece
from draftcell.protocol.phone import Resume
from draftcell.sessions.table import Table

ANSWER_WITHIN_S = 1.0


def answer(fetch: Fetch, table: Table, final: bool) -> Fetched:
    session = table.get(fetch.session)
    piece = session.piece(0) if session is not None and session.head.phone == fetch.phone else None
    return Fetched(fetch.for_cell, fetch.session, fetch.phone, piece, final, fetch.migration)


@dataclass
class Migration:
    number: int
    connection: PhoneConnection
    resume: Resume
    until: float
    longest: Piece | None = None
    final: bool = False  # the old cell's confirmed primary has answered


class Migrations:
    """Owns the resumes that wait for another cell's answer: one for each link at most."""

    def __init__(
        self, cell: int, epoch: int, holders: Callable[[int], list[str]], send: Callable[[str, Fetch], object]
    ) -> None:
        self._cell = cell
        self._holders = holders
        self._send = send
        self._numbers = count(epoch << 32)
        self._migrations: dict[int, Migration] = {}
        self._by_connection: dict[PhoneConnection, Migration] = {}

    def fetch(self, connection: PhoneConnection, resume: Resume, now: float) -> bool:
        """False if there is no other cell to ask."""
        origin = resume.from_cell
        if origin is None or origin == self._cell or not (holders := self._holders(origin)):
            return False
        migration = Migration(next(self._numbers), connection, resume, now + ANSWER_WITHIN_S)
        self._migrations[migration.number] = self._by_connection[connection] = migration
        for name in holders:
            self._send(
                name, Fetch(origin, resume.session, self._cell, connection.phone, migration.number, resume.position)
            )
        return True

    def cancel(self, connection: PhoneConnection) -> None:
        if (migration := self._by_connection.pop(connection, None)) is not None:
            del self._migrations[migration.number]

    def answered(self, fetched: Fetched) -> Migration | None:
        """The migration, if this answer settles it."""
        # A server of the last release repeats no number. Its tokens are good, but its answer is never final.
        unnumbered = (
            migration for migration in self._migrations.values() if migration.resume.session == fetched.session
        )
        migration, piece = (
            self._migrations.get(fetched.migration) if fetched.migration else next(unnumbered, None),
            fetched.piece,
        )
        if migration is None or (migration.resume.session, migration.connection.phone) != (
            fetched.session,
            fetched.phone,
        ):
            return None
        if piece is not None and (migration.longest is None or len(piece.tokens) > len(migration.longest.tokens)):
            migration.longest = piece
        if not (fetched.final and fetched.migration):
            return None
        migration.final = True
        if piece is None:  # it has expired or been erased, whatever an old disk says
            migration.longest = None
        self.cancel(migration.connection)
        return migration

    def overdue(self, now: float) -> list[Migration]:
        late = [migration for migration in self._migrations.values() if now > migration.until]
        for migration in late:
            self.cancel(migration.connection)
        return late
