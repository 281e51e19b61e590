"""Whether this cell took each reply that was handed to it. It decides once, and saves that with what follows from it.

A receipt is saved as a finished session of no phone, under an id that no phone can name. So it is replicated, merged
and expired as any other, and a successor's refusal outranks a take that was never confirmed.

The cell that handed the reply on may stand still for longer than this one keeps the reply, and would then think its own
copy whole. So a take is reported, and its receipt kept, until that cell has saved the report.
"""

from collections.abc import Callable, Iterable
from functools import partial
from hashlib import blake2b
from itertools import islice

from msgspec.structs import replace

from draftcell.engine.scheduler import CellScheduler
from draftcell.protocol.limits import MAX_NAME_CHARS
from draftcell.protocol.peer import Departure, Head, Piece, Question, Taken, encode
from draftcell.protocol.phone import SESSION_ID_BYTES, Finish, Request
from draftcell.replication.context import Context
from draftcell.replication.timing import AUDIT_S, GIVE_UP_S
from draftcell.sessions.erasures import owner
from draftcell.sessions.session import Session

CLERK = "receipts".ljust(MAX_NAME_CHARS + 1)  # their owner
MOST_A_TURN = 100  # of the reports that are sent again


def _name(session: bytes, question: Question) -> bytes:
    return blake2b(encode((session, question)), digest_size=SESSION_ID_BYTES + 1).digest()


class Receipts:
    """Owns the reports that other cells have yet to save.

    A receipt's prompt is its reply's id. Its `left` names the cell that has yet to hear of it, or else this one.
    """

    def __init__(self, scheduler: CellScheduler, context: Context, holders: Callable[[int], list[str]]) -> None:
        self._scheduler = scheduler
        self._context = context
        self._holders = holders
        self._table = scheduler.primary.table
        self._owed: dict[bytes, None] = {}
        self._due_at = context.clock.time() + AUDIT_S  # so a failover's riders come first
        self._inherited = False

    def took(self, session: bytes, question: Question) -> bool | None:
        """None if this cell has not decided, or that has expired."""
        receipt = self._table.get(_name(session, question))
        return receipt.left.taken if receipt and receipt.left else None

    def take(self, session: bytes, question: Question, source: int) -> None:
        self._owed[name := self._decide(session, question, source)] = None
        self._scheduler.outbox.when_saved(partial(self._report, name))

    def refuse(self, session: bytes, question: Question) -> None:
        self._decide(session, question, self._context.cell)

    def saved(self, report: Taken) -> None:
        if (receipt := self._unheard(_name(report.session, report.question))) and receipt.left:
            self._owed.pop(receipt.id, None)
            self._save(receipt, replace(receipt.left, cell=self._context.cell))

    def adopted(self, pieces: Iterable[Piece]) -> None:
        self._owed |= dict.fromkeys(piece.session for piece in pieces if piece.head and piece.head.phone == CLERK)

    def tick(self, now: float) -> None:
        if now < self._due_at:
            return
        if not self._inherited:
            self._owed |= dict.fromkeys(
                each.id for each in self._table.owned_by({owner(CLERK)}) if self._unheard(each.id)
            )
        self._due_at, self._inherited = now + GIVE_UP_S, True
        for name in list(islice(self._owed, MOST_A_TURN)):
            del self._owed[name]
            if not ((receipt := self._unheard(name)) and receipt.left):
                continue
            self._owed[name] = None
            if self._holders(receipt.left.cell):  # or that cell has left the fleet file
                self._scheduler.touch(receipt)
                self._scheduler.outbox.when_saved(partial(self._report, name))
        if self._owed:
            self._scheduler.outbox.flush_soon(now)

    def _unheard(self, name: bytes) -> Session | None:
        receipt = self._table.get(name)
        return receipt if receipt and receipt.left and receipt.left.cell != self._context.cell else None

    def _decide(self, session: bytes, question: Question, to_tell: int) -> bytes:
        name, (cell, stamp, migration) = _name(session, question), question
        receipt = self._table.get(name) or self._table.open(name, Head(CLERK, Request(session.hex(), 0, 1)))
        self._save(receipt, Departure(to_tell, stamp, 0, 0, (0, 0), migration, taken=to_tell != cell))
        return name

    def _save(self, receipt: Session, left: Departure) -> None:
        receipt.left, receipt.finish = left, Finish.LENGTH
        receipt.rank = self._scheduler.primary.next_rank(receipt.rank)
        self._scheduler.touch(receipt)

    def _report(self, name: bytes) -> None:
        if (receipt := self._unheard(name)) and (left := receipt.left):
            question = self._context.cell, left.stamp, left.migration
            for holder in self._holders(left.cell):
                self._context.send(holder, Taken(left.cell, bytes.fromhex(receipt.head.request.prompt), question))
