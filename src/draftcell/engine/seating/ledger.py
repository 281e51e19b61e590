"""What a cell notes of each move, and repeats to the other cell until that has saved it.

A note is saved as a finished session of no phone, under an id that no phone can name. So it is replicated, merged and
expired as any other, and a successor's note outranks one that was never confirmed. Its prompt is its reply's id, and
its `left` names the cell that may have yet to hear of it, or else this one.
"""

from collections.abc import Callable, Iterable
from functools import partial
from hashlib import blake2b
from itertools import islice

from msgspec.structs import replace

from draftcell.engine.scheduler import CellScheduler
from draftcell.protocol.peer import Departure, Head, Piece, Question, Taken, encode
from draftcell.protocol.phone import SESSION_ID_BYTES, Finish, Request
from draftcell.replication.context import Context
from draftcell.replication.timing import AUDIT_S, GIVE_UP_S
from draftcell.sessions.erasures import owner
from draftcell.sessions.session import Session

MOST_A_TURN = 100  # of the reports that are sent again


def _name(session: bytes, question: Question) -> bytes:
    return blake2b(encode((session, question)), digest_size=SESSION_ID_BYTES + 1).digest()


def save_marks(scheduler: CellScheduler, session: Session) -> None:
    """Its `moves` or `left` have changed. No rider has asked for it, so it keeps its stamp."""
    session.rank = scheduler.primary.next_rank(session.rank)
    scheduler.primary.table.hold(session.id)
    scheduler.outbox.add_piece(session.piece(len(session.tokens)))


class Ledger:
    """Owns the notes of one kind whose reports other cells have yet to save."""

    OWNER: str

    def __init__(self, scheduler: CellScheduler, context: Context, holders: Callable[[int], list[str]]) -> None:
        self._scheduler = scheduler
        self._context = context
        self._holders = holders
        self._table = scheduler.primary.table
        self._owed: dict[bytes, None] = {}
        self._due_at = context.clock.time() + AUDIT_S  # so a failover's riders come first
        self._inherited = False

    def saved(self, report: Taken) -> None:
        if (left := self._noted(report.session, report.question)) and left.cell != self._context.cell:
            self._owed.pop(self._note(report.session, report.question, replace(left, cell=self._context.cell)).id, None)

    def adopted(self, pieces: Iterable[Piece]) -> None:
        self._owed |= dict.fromkeys(piece.session for piece in pieces if piece.head and piece.head.phone == self.OWNER)

    def tick(self, now: float) -> None:
        if now < self._due_at:
            return
        if not self._inherited:
            self._owed |= {note.id: None for note in self._table.owned_by({owner(self.OWNER)}) if self._unheard(note)}
        self._due_at, self._inherited = now + GIVE_UP_S, True
        for name in list(islice(self._owed, MOST_A_TURN)):
            del self._owed[name]
            if (note := self._table.get(name)) and self._tell(note):
                self._scheduler.touch(note)
        if self._owed:
            self._scheduler.outbox.flush_soon(now)

    def _report(self, session: bytes, left: Departure) -> Taken | None:
        """What the other cell must hear, if anything."""
        raise NotImplementedError

    def _unheard(self, note: Session) -> Taken | None:
        if note.left is None or note.left.cell == self._context.cell:
            return None
        return self._report(bytes.fromhex(note.head.request.prompt), note.left)

    def _tell(self, note: Session) -> bool:
        """After the next write. False if the note may expire, as when that cell has left the fleet file."""
        if (report := self._unheard(note)) is None:
            return False
        self._owed[note.id] = None
        for holder in (holders := self._holders(report.cell)):
            self._scheduler.outbox.when_saved(partial(self._context.send, holder, report))
        return bool(holders)

    def _noted(self, session: bytes, question: Question) -> Departure | None:
        return note.left if (note := self._table.get(_name(session, question))) else None

    def _note(self, session: bytes, question: Question, left: Departure) -> Session:
        name = _name(session, question)
        note = self._table.get(name) or self._table.open(name, Head(self.OWNER, Request(session.hex(), 0, 1)))
        note.left, note.finish, note.rank = left, Finish.LENGTH, self._scheduler.primary.next_rank(note.rank)
        self._scheduler.touch(note)
        return note
