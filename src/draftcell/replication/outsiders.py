"""The servers that no record names, but which may hold text that a phone was shown.

If the store and every candidate were restored, a recovery can have forgotten a server that held the cell meanwhile.
No disk in reach shows that. The only sign is a phone that resumes what the cell lacks. So that phone alone waits,
until every other server has said that it has no copy, or has offered it and been merged (`holders`).
Once the line has been served for the whole retention, any such text has expired, unless its phone is waiting.
"""

from math import inf
from typing import Protocol

from draftcell.protocol.peer import AwaitedText, PreVote, Witness
from draftcell.protocol.phone import Resume
from draftcell.replication.context import Context
from draftcell.replication.core import PrimaryCore
from draftcell.replication.doubt import Doubt
from draftcell.replication.holders import accounted_for
from draftcell.replication.notice import NoticeRank
from draftcell.replication.timing import ANSWER_S, AUDIT_S, GIVE_UP_S
from draftcell.sessions.lines import second_of
from draftcell.sessions.session import Session
from draftcell.sessions.waits import gone_before

ASKED_AT_ONCE = 8  # since each costs a handshake


class _Primary(PrimaryCore, Protocol):
    doubt: Doubt
    notice: NoticeRank


class Outsiders:
    """Owns which of them one primary has heard. None is asked until a phone or the notice needs that."""

    def __init__(self, context: Context, primary: _Primary) -> None:
        self._context = context
        self._primary = primary
        self._asked_at: dict[str, float] = {}
        self._waiting: set[bytes] = set()  # sessions
        self._first_asked_at: dict[str, float] = {}
        self._remind_at = -inf

    @property
    def awaited(self) -> list[str]:
        """Those whose silence is keeping a phone waiting."""
        now = self._context.clock.time()
        if now > max(self._asked_at.values(), default=-inf) + AUDIT_S:
            return []
        return [name for name in self.unheard() if now > self._first_asked_at.get(name, inf) + GIVE_UP_S]

    @property
    def with_notice(self) -> list[str]:
        """Those that may have a later notice than the cell."""
        return [name for name in self._primary.notice.lapsed if name not in self._primary.former.heard]

    def tick(self, now: float) -> None:
        if now >= self._remind_at:
            self._remind_at = now + GIVE_UP_S
            for name in self.with_notice:
                self._context.send(name, PreVote(self._context.cell, 0, founding=True))

    def give_up(self, names: frozenset[str]) -> None:
        self._primary.former.heard |= names

    def hold_up(self, phone: str, resume: Resume, copy: Session | None) -> bool:
        """True if they may have text of that resume which the copy lacks. Its wait then keeps such text."""
        primary, now = self._primary, self._context.clock.time()
        if copy and (copy.left or resume.position <= len(copy.tokens)):
            return False
        saved = [wait for wait in primary.doubt.waits_of(phone, resume.session) if wait.position == resume.position]
        if not (resume.owed(self._context.cell) and self._in_time(saved) and self.unheard()):
            primary.doubt.void(saved)
            return False
        self._ask()
        primary.doubt.hold(phone, resume, now)
        return True

    def _in_time(self, saved: list[AwaitedText]) -> bool:
        """Whether the request came before this line had expired anything, now or when it began to wait."""
        table = self._primary.table
        young = second_of(table.clock) <= self._primary.retention_s
        return young or any(not gone_before(table.waits, wait).get(table.line) for wait in saved)

    def witnessed(self, name: str, witness: Witness) -> bool:
        """True if that answers a question from here."""
        if witness.poll or name not in (*self._asked_at, *self.with_notice) or name in self._named():
            return False
        if not witness.holds:
            self._primary.former.heard.add(name)
            self._ask()
        return True

    def unheard(self) -> list[str]:
        known = self._primary.former.heard | self._named()
        return [name for name in self._context.servers() if name not in known]

    def _named(self) -> set[str]:
        context, record = self._context, self._primary.membership.record
        founders = () if record.candidates else context.candidates
        return {context.me.name, *accounted_for(record), *self._primary.doubt.missing, *founders}

    def _ask(self) -> None:
        context, now = self._context, self._context.clock.time()
        for name in self.unheard()[:ASKED_AT_ONCE]:
            if now >= self._asked_at.get(name, -inf) + ANSWER_S:
                self._asked_at[name] = now
                self._first_asked_at.setdefault(name, now)
                context.send(name, PreVote(context.cell, 0, founding=True))
