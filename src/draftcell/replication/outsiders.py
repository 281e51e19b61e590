"""The servers that no record names, but which may hold text that a phone was shown.

If the store and every candidate were restored, a recovery can have forgotten a server that held the cell meanwhile.
No disk in reach shows that. The only sign is a phone that resumes text which the cell lacks. So that phone alone waits,
until every other server has said that it has no copy, or has offered it and been merged (`holders`).
Once the line has been served for the whole retention, any such text has expired, unless its phone is waiting.
"""

from math import inf
from typing import TYPE_CHECKING

from draftcell.protocol.peer import PreVote, Witness
from draftcell.protocol.phone import Resume
from draftcell.replication.context import Context
from draftcell.replication.timing import ANSWER_S, AUDIT_S, GIVE_UP_S
from draftcell.sessions.lines import second_of
from draftcell.sessions.session import Session

if TYPE_CHECKING:
    from draftcell.replication.primary import Primary

ASKED_AT_ONCE = 8  # since each costs a handshake


class Outsiders:
    """Owns which of them one primary has heard. None is asked until a phone needs that."""

    def __init__(self, context: Context, primary: "Primary", given_up: frozenset[str]) -> None:
        self._context = context
        self._primary = primary
        self._settled = {context.me.name, *given_up}
        self._asked_at: dict[str, float] = {}
        self._waiting: set[bytes] = set()  # sessions
        self._first_asked_at: dict[str, float] = {}

    @property
    def awaited(self) -> list[str]:
        """Those whose silence is keeping a phone waiting."""
        now = self._context.clock.time()
        if now > max(self._asked_at.values(), default=-inf) + AUDIT_S:
            return []
        return [name for name in self._unheard() if now > self._first_asked_at.get(name, inf) + GIVE_UP_S]

    def give_up(self, names: frozenset[str]) -> None:
        self._settled |= names

    def hold_up(self, phone: str, resume: Resume, copy: Session | None) -> bool:
        """True if they may have text of that resume which the copy lacks. Its wait then keeps such text."""
        primary, now = self._primary, self._context.clock.time()
        if not resume.position or (copy and (copy.left or resume.position <= len(copy.tokens))):
            return False
        self._waiting &= {wait.session for wait in primary.table.waits}
        expired = second_of(primary.table.clock) > primary.retention_s and resume.session not in self._waiting
        if expired or not self._unheard():
            return False
        self._ask()
        self._waiting.add(resume.session)
        primary.doubt.hold(phone, resume, now)
        return True

    def witnessed(self, name: str, witness: Witness) -> bool:
        """True if that answers a question from here."""
        if witness.poll or name not in self._asked_at or name in self._named():
            return False
        if not witness.holds:
            self._settled.add(name)
            self._ask()
        return True

    def _named(self) -> set[str]:
        """A census has merged each of these, or the cell is in doubt of it."""
        record = self._primary.membership.record
        return {*record.holders, *record.all_candidates, *self._primary.doubt.missing, *self._context.candidates}

    def _unheard(self) -> list[str]:
        known = self._settled | self._named()
        return [name for name in self._context.servers() if name not in known]

    def _ask(self) -> None:
        context, now = self._context, self._context.clock.time()
        for name in self._unheard()[:ASKED_AT_ONCE]:
            if now >= self._asked_at.get(name, -inf) + ANSWER_S:
                self._asked_at[name] = now
                self._first_asked_at.setdefault(name, now)
                context.send(name, PreVote(context.cell, 0, founding=True))
