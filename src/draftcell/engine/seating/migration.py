"""Riders who have come from another station, while their sessions are fetched from that station's cell.

The old cell's primary has all that was saved. Its standbys are asked too, so that a rider need not wait for a cell
that is failing over: a reply depends only on its request, so tokens that the phone never got can be made again.

Only a final answer can end a reply in an error. A primary gives one after its standbys have confirmed a write that it
sent after the question came. A deposed primary may still believe that it serves, but never gets that confirmation.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import count

from msgspec.structs import replace

from draftcell.engine.seating.connections import PhoneConnection
from draftcell.protocol.peer import Fetch, Fetched, Piece
from draftcell.protocol.phone import Resume
from draftcell.replication.context import Context
from draftcell.replication.timing import ABSENT_S
from draftcell.sessions.running_hash import hash_of
from draftcell.sessions.table import TOKEN_BYTES, Table


def answer(fetch: Fetch, table: Table, final: bool) -> Fetched:
    session = table.get(fetch.session)
    piece = session.piece(0) if session is not None and session.head.phone == fetch.phone else None
    return Fetched(fetch.for_cell, fetch.session, fetch.phone, piece, final, fetch.migration)


def shown(piece: Piece, resume: Resume) -> bool:
    """The piece begins with what the phone has, as far as the phone says."""
    return resume.text_hash in (None, hash_of(piece.tokens[: resume.position * TOKEN_BYTES]))


def best(answers: list[Fetched], resume: Resume) -> Piece | None:
    """The longest text that differs neither from the phone's nor from the old primary's, since a disk may be stale."""
    final = next((answer for answer in answers if answer.final), None)
    if final is not None and final.piece is None:
        return None  # it has expired or been erased, whatever an old disk says
    confirmed = final.piece if final else None
    start = confirmed.tokens if confirmed and shown(confirmed, resume) else b""
    pieces = (answer.piece for answer in answers if answer.piece and shown(answer.piece, resume))
    return max((p for p in pieces if p.tokens.startswith(start)), key=lambda p: len(p.tokens), default=confirmed)


@dataclass
class Migration:
    number: int
    connection: PhoneConnection
    resume: Resume
    until: float
    answers: list[Fetched] = field(default_factory=list)
    final: bool = False  # the old cell's confirmed primary has answered


class Migrations:
    """Owns the resumes that wait for another cell's answer: one for each link at most."""

    def __init__(self, context: Context, epoch: int, holders: Callable[[int], list[str]]) -> None:
        self._context = context
        self._cell = context.cell
        self._holders = holders
        self._numbers = count(epoch << 32)
        self._migrations: dict[int, Migration] = {}
        self._by_connection: dict[PhoneConnection, Migration] = {}

    def fetch(self, connection: PhoneConnection, resume: Resume, now: float) -> bool:
        """False if there is no other cell to ask."""
        origin = resume.from_cell
        if origin is None or origin == self._cell or not (holders := self._holders(origin)):
            return False
        migration = Migration(next(self._numbers), connection, resume, now + ABSENT_S)
        self._migrations[migration.number] = self._by_connection[connection] = migration
        for name in holders:
            self._context.send(
                name, Fetch(origin, resume.session, self._cell, connection.phone, migration.number, resume.position)
            )
        return True

    def cancel(self, connection: PhoneConnection) -> None:
        if (migration := self._by_connection.pop(connection, None)) is not None:
            del self._migrations[migration.number]

    def answered(self, fetched: Fetched) -> Migration | None:
        """The migration, if this answer settles it."""
        migration = self._migrations.get(fetched.migration)
        if migration is None or (migration.resume.session, migration.connection.phone) != (
            fetched.session,
            fetched.phone,
        ):
            return None
        migration.answers.append(fetched)
        if not fetched.final:
            return None
        migration.final = True
        self.cancel(migration.connection)
        return migration

    def news(self, migration: Migration) -> Piece | None:
        """What to merge. If this cell has another text from an earlier visit, the phone's hash says which was shown."""
        resume, piece = migration.resume, best(migration.answers, migration.resume)
        session = self._context.copy.table.get(resume.session)
        if piece is None or session is None or not session.contradicts(piece):
            return piece
        if resume.text_hash is None:
            overrules = migration.final  # the rider was served there last
        else:
            overrules = shown(piece, resume) and not session.begins_with(resume.position, resume.text_hash)
        kept = "that text is kept, since the rider was shown it" if overrules else "this cell's text is kept"
        self._context.differed(session.id, f"cell {resume.from_cell}; {kept}")
        return replace(piece, overrules=True) if overrules else None

    def overdue(self, now: float) -> list[Migration]:
        late = [migration for migration in self._migrations.values() if now > migration.until]
        for migration in late:
            self.cancel(migration.connection)
        return late
