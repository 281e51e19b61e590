"""Riders who have come from another station, while their sessions are fetched from that station's cell.

Only the final answer of the old cell's primary is used (`cell.departures`). Any other copy, there or here, may be short
or expired, and an engine that is not deterministic would then put other tokens where some were acknowledged.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import count
from math import inf

from msgspec.structs import replace

from draftcell.engine.scheduler import CellScheduler
from draftcell.engine.seating.connections import PhoneConnection
from draftcell.engine.seating.pending import Requests
from draftcell.engine.seating.recalls import Recalls
from draftcell.engine.seating.receipts import Receipts
from draftcell.engine.seating.trail import TAKEN_BACK, Fate, fate, fence
from draftcell.protocol.peer import OPERATOR, Behind, Carried, Departure, Fetch, Fetched, Piece
from draftcell.protocol.phone import LONG_SILENT, Ask, Resume
from draftcell.replication.context import Context
from draftcell.replication.timing import ABSENT_S
from draftcell.sessions.running_hash import hash_of
from draftcell.sessions.session import TOKEN_BYTES, Session


def _overrules(resume: Resume, theirs: Piece, ours: Session) -> bool:
    """Whether the old cell's text replaces another that this cell began for the same request, and never handed on.

    A text that has moved was certainly shown, so it stays. One that never has may have had no reader. The phone's hash
    then decides if it fits only one, and otherwise the cell that served the rider last does.
    """
    if ours.moves > theirs.moves and ours.engine == theirs.engine:
        return False
    shown = theirs.tokens[: resume.position * TOKEN_BYTES]
    return len(shown) == resume.position * TOKEN_BYTES and resume.text_hash in (None, hash_of(shown))


@dataclass
class Migration:
    connection: PhoneConnection
    resume: Resume
    ask: Ask | None = None  # if what is fetched is the notice that this request marks
    anew: Callable[[float], None] | None = None  # begins the session, if its phone has sent the whole request
    fetched: tuple[bytes, ...] = ()  # the notices that have been asked for, with this one
    cell: int = 0  # that is being asked
    after: Departure | None = None  # which led there
    behind: Behind = 0, 0
    number: int = 0
    stamp: int = 0
    until: float = 0.0
    detour: bool = False  # as in its `Fetch`
    current: bool = False  # likewise

    @property
    def owner(self) -> str:
        return OPERATOR if self.ask else self.connection.phone


class Migrations:
    """Owns the resumes that wait for another cell's answer: one for each link at most."""

    def __init__(
        self, context: Context, epoch: int, scheduler: CellScheduler, holders: Callable[[int], list[str]]
    ) -> None:
        self._context = context
        self.cell, self.clock = context.cell, context.clock
        self.requests = Requests()
        self._holders = holders
        self._scheduler = scheduler
        self.receipts = Receipts(scheduler, context, holders)
        self.recalls = Recalls(scheduler, context, holders)
        self._numbers = count(epoch << 32)
        self._migrations: dict[int, Migration] = {}

    def origin(self, resume: Resume) -> int | None:
        """The other cell that last served it, if one did."""
        return None if resume.from_cell == self.cell else resume.from_cell

    def knows(self, cell: int) -> bool:
        """Whether any server may hold that cell."""
        return bool(self._holders(cell))

    def fetch(self, migration: Migration, now: float) -> bool:
        """From the cell that its request names. Like the next three, it is False if there is no such cell to ask."""
        origin = self.origin(migration.resume)
        return origin is not None and self._ask(migration, origin, now)

    def follow(self, migration: Migration, left: Departure, now: float) -> bool:
        """The copy that is `behind` has been handed on."""
        return self._ask(migration, left.cell, now, after=left)

    def turn_back(self, migration: Migration, untaken: Departure, now: float) -> bool:
        """The copy that is `behind` was handed on, and never taken."""
        return self._ask(migration, migration.behind[0], now, untaken=untaken)

    def insist(self, migration: Migration, now: float) -> bool:
        """Ask the same cell again, since the request has proved to be current."""
        migration.current = True
        return self._ask(migration, migration.cell, now, after=migration.after)

    def settle(self, phone: str, request: Resume, left: Departure, behind: Behind) -> Fate:
        """Of a reply that was handed to this cell. No other may hear that it is untaken before the next write."""
        primary, name = self._scheduler.primary, request.session
        found = fate(primary, phone, request, left, self.receipts.took(name, left.question))
        copy, shown_here = primary.table.owned(phone, name), request.position > left.length
        if found is not Fate.UNKNOWN and shown_here and primary.outsiders.hold_up(phone, request, copy):
            return Fate.UNKNOWN
        if found is Fate.UNTAKEN:
            if on_its_way := self._migrations.get(left.migration):
                on_its_way.until = -inf
            self.receipts.refuse(name, left.question)
            if copy and fence(primary, copy, left, behind):
                self._scheduler.touch(copy)
        return found

    def _ask(
        self,
        migration: Migration,
        cell: int,
        now: float,
        after: Departure | None = None,
        untaken: Departure | None = None,
    ) -> bool:
        """A cell that the fleet file lacks may return, until its copies go."""
        context, connection, resume, holders = (
            self._context,
            migration.connection,
            migration.resume,
            self._holders(cell),
        )
        self.cancel(connection)
        if not holders:
            connection.origin_missed = connection.origin_missed or context.copy.table.clock
            if context.copy.table.age_s(connection.origin_missed) > context.copy.retention_s:
                return False
        migration.cell, migration.after, migration.number = cell, after, next(self._numbers)
        migration.detour = connection.move_overdue
        migration.until = now + ABSENT_S + context.longest_round_trip_s(holders)
        self._migrations[migration.number] = migration
        self.requests.fetch(connection, migration.number)
        fetch = Fetch(cell, resume.session, self.cell, migration.owner, migration.number, resume.position)
        migration.stamp, ours = context.copy.table.clock, context.copy.table.get(resume.session)
        fetch.text_hash, fetch.clock, fetch.had = resume.text_hash, migration.stamp, ours.moves if ours else 0
        fetch.vouch, fetch.trial, fetch.current = resume.vouch_there, resume.trial, migration.current
        fetch.owed = resume.owed(self.cell) and not migration.anew
        fetch.detour, fetch.behind, fetch.after, fetch.untaken = (
            connection.move_overdue,
            migration.behind,
            after,
            untaken,
        )
        if untaken and untaken.cell == self.cell:  # see `settle`
            migration.until += ABSENT_S
            self._scheduler.outbox.when_saved(partial(self._send, fetch))
            self._scheduler.outbox.flush_soon(now)
        else:
            self._send(fetch)
        return True

    def _send(self, fetch: Fetch) -> None:
        context, holders = self._context, self._holders(fetch.cell)
        for name in holders:
            context.send(name, fetch)
        for name in context.candidates if fetch.detour and holders else ():
            if name not in (*holders, context.me.name):
                context.send(name, Carried(self.cell, holders, replace(fetch, asker=context.me.name)))

    def remind(self, notice: bytes, cell: int) -> None:
        """That cell's notice is in use here. Its answer settles nothing."""
        self._send(Fetch(cell, notice, self.cell, OPERATOR, next(self._numbers)))

    def renew(self, phone: str, session: bytes, cell: int) -> None:
        """That reply is in use here, so the departures that lead from that cell to this one must not expire."""
        if cell != self.cell:
            self._send(Fetch(cell, session, self.cell, phone, renews=True))

    def pass_on(self, renewal: Fetch, left: Departure) -> None:
        """Each further departure has more moves, so `had` bounds its hops even if a restored disk makes a circle."""
        if left.cell != renewal.for_cell:
            self._send(replace(renewal, cell=left.cell, had=left.moves + 1, asker=""))

    def call_off(self, phone: str, session: bytes) -> None:
        """Another cell is about to go on with the reply, so an answer that is on its way here is out of date."""
        for migration in self._migrations.values():
            if (migration.owner, migration.resume.session) == (phone, session):
                migration.until = -inf

    def call_off_asks(self) -> None:
        """Their prompts may quote what has just been erased. A phone that still wants a reply asks again."""
        for migration in self._migrations.values():
            if migration.anew:
                migration.until = -inf

    def cancel(self, connection: PhoneConnection) -> None:
        if (number := self.requests.end_fetch(connection)) is not None:
            del self._migrations[number]

    def answered(self, fetched: Fetched) -> Migration | None:
        """The migration, if this answer settles it."""
        migration = self._migrations.get(fetched.migration)
        if migration is None or migration.until == -inf:
            return None
        if (migration.resume.session, migration.owner) != (fetched.session, fetched.phone):
            return None
        self.cancel(migration.connection)
        if not fetched.left:
            migration.connection.origin_missed = None
        return migration

    def guesses(self, resume: Resume, piece: Piece) -> bool:
        """Whether `news` would replace a text that the phone's hash fits too. Only a current request may do that."""
        session = self._context.copy.table.get(resume.session)
        if session is None or session.left or not session.contradicts(piece):
            return False
        return session.begins_with(resume.position, resume.text_hash) and _overrules(resume, piece, session)

    def news(self, resume: Resume, piece: Piece) -> Piece | None:
        """What this cell should hold from now on, if it takes the reply."""
        if (session := self._context.copy.table.get(resume.session)) is None:
            return replace(piece, moves=piece.moves + 1)
        # Its own copy, taken back, counts past any that a crashed primary of the other cell has on its disk alone.
        moves = max(session.moves, piece.moves) + (TAKEN_BACK if piece.left else 1)
        if not (piece.tokens and session.contradicts(piece)):
            if len(piece.tokens) > len(session.tokens) * TOKEN_BYTES:
                return replace(piece, moves=moves)
            return replace(session.piece(0), moves=moves, left=None)
        theirs = session.left is not None or _overrules(resume, piece, session)
        kept = "that text is kept, since the rider was shown it" if theirs else "this cell's text is kept"
        if session.engine == piece.engine:
            self._context.differed(f"cell {resume.from_cell}", session.id, kept)
        return replace(piece, moves=moves) if theirs else None

    def silence(self, migration: Migration) -> str:
        """What its phone is told. Had that cell been serving all this time, a reply so old would have expired."""
        old = migration.resume.waited_ms > 1000 * self._context.copy.retention_s
        return LONG_SILENT if old else f"cell {migration.cell} has not answered yet"

    def overdue(self, now: float) -> list[Migration]:
        late = [migration for migration in self._migrations.values() if now > migration.until]
        for migration in late:
            migration.connection.move_overdue = True
            self.cancel(migration.connection)
        return late
