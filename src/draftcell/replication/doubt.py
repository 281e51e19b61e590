"""A cell that went on without one server, which may hold the only copy of tokens that a phone was shown.

A write needs two running processes, so a census of all but one server leaves no older primary able to commit. What it
leaves open is each session's text. A session is therefore served only once it is cleared, in one of two ways:

- Its phone vouches, to this term, that it was never shown more than it names, and this copy begins with that.
- The line has been served for the whole retention, so all that the missing server holds has expired, but for text that
  a waiting phone has named. The copy must match each of those requests.

Any other request is saved (`sessions.waits`) and told to wait. It leaves its session's rank and stamp as they were.
The record names the missing server, so takeovers inherit the doubt. A full census ends it.
That census does without a server that is no candidate, once it can hold no reply that anyone is owed.
The record also says what the doubt began from, since the missing server may know that those copies are short.
Stamps change while a session waits, so in the end it is their ranks that tell them from what has been served since.
"""

from math import inf
from typing import Protocol

from msgspec.structs import replace

from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.peer import AwaitedText, CensusBasis, Piece, PreVote, Progress, Record, Removal, Witness
from draftcell.protocol.phone import Resume
from draftcell.replication.ageing import Ageing
from draftcell.replication.context import Context
from draftcell.replication.core import PrimaryCore
from draftcell.replication.holders import holders
from draftcell.replication.inheritance import run_out
from draftcell.replication.timing import ANSWER_S, AUDIT_S, GIVE_UP_S
from draftcell.sessions import lines, other_texts, waits
from draftcell.sessions.erasures import owner
from draftcell.sessions.session import Session
from draftcell.sessions.waits import Sought

WAITS_A_PHONE = 8
MOST_WAITS = 8 * MAX_SEATS
NEWCOMERS_PART = 1 / 2


class _Notice(Protocol):
    lapsed: tuple[str, ...]


class _Outsiders(Protocol):
    @property
    def with_notice(self) -> list[str]: ...

    def unheard(self) -> list[str]: ...


class _Primary(PrimaryCore, Protocol):
    ageing: Ageing

    @property
    def notice(self) -> _Notice: ...

    @property
    def outsiders(self) -> _Outsiders: ...


class Doubt:
    """Owns one primary's doubt, from the census that left a server out to the one that has them all."""

    def __init__(self, context: Context, primary: _Primary, record: Record) -> None:
        self.missing = record.unmerged
        self.found = record.found
        self.returned_at: float | None = None  # since when the missing server has been answering
        self._name = 1 + lines.draw(context.me, context.cell, record.term) % (2**31 - 1)
        self._context = context
        self._primary = primary
        self._table = primary.table
        self._asked_at = self._heard_at = -inf
        self._given_up: tuple[str, ...] = ()
        self._ending = self._ran_out = False
        self._waiting: dict[bytes, float] = {}  # by session: when it was last told to

    @property
    def name(self) -> int:
        """What a vouch must repeat, or 0 outside doubt. An epoch would not do, as one can be forgotten and reused."""
        return self._name if self.missing else 0

    @property
    def waiting(self) -> int:
        return len(self._waiting)

    @property
    def awaited(self) -> list[str]:
        """Whom the census or the doubt lacks. A recovery would ask those that are being given up too."""
        called = self._primary.census.awaited
        return list(dict.fromkeys([*called, *self._given_up])) if called else list(self.missing)

    @property
    def left_s(self) -> int:
        """Of service, until phones that cannot vouch are served again."""
        return max(0, self._primary.retention_s + 1 - lines.second_of(self._table.clock)) if self.missing else 0

    def counted(self, left_out: tuple[str, ...], found: CensusBasis | None) -> None:
        """The term's first census is over. What an earlier one found still counts if it lacked the same server."""
        if self.found and self.found.dropped and self.found.without != left_out:  # no copy that got as far has come
            self._run_out(self.found)
        suspect = [each for each in (self.found, found) if each and (each.short or each.without == left_out)]
        if found := min(suspect, key=lambda each: (not each.short, not each.dropped, each.progress), default=None):
            since = {*found.since, self._table.line}.intersection(lines.still_open(self._table.lines))
            found = replace(found, since=tuple(sorted(since)))
        self.missing, self.found, self._ran_out = left_out, found, False

    @property
    def recorded(self) -> bool:
        """Until it is, no copy may come into step. It would forget its note, and how far it had got."""
        return self.found in (None, self._primary.membership.record.found)

    def met(self, name: str, reached: Progress | None, note: Removal | None) -> None:
        """How far that server's copy has got, if it is whole, or else its note of one that was dropped."""
        if (found := self.found) is None:
            return
        unmet = tuple(each for each in found.without if each != name)  # a site leaves out several
        served_on = bool(found.dropped and reached and reached >= found.dropped)
        short = (note is not None and note.passed(found)) if found.dropped is None else not (unmet or served_on)
        if short or found.short:
            self._run_out(found)
        elif name in found.without:
            self.found = replace(found, without=unmet) if unmet and not served_on else None

    def _run_out(self, found: CensusBasis) -> None:
        """Those copies may be short. What has been served since is stamped in a later line, and stays."""
        self.found = replace(found, short=True)
        if not self._ran_out:
            self._ran_out, table = True, self._table
            self._context.log("the cell was out of the fleet file for too long, so sessions from before that expire")
            earlier = {line: each for line, each in table.lines.items() if line in found.lines and line != table.line}
            self._primary.ageing.meet(run_out(earlier), {})

    def drop_short(self) -> None:
        """Some may have been stamped since. They go once this copy has all that was served since, and must stay."""
        found, ageing = self.found, self._primary.ageing
        if not found or self.missing or ageing.closing:
            return
        if not (found.short and ageing.expire(found.since, lambda session: session.rank[0] <= found.term)):
            self.found = None

    def sure(self, phone: str, name: bytes, copy: Session | None) -> bool:
        """Whether that copy, or the lack of one, is known to be all that the phone was shown of the session.

        Another phone's session counts as none, or the answer would show that it exists.
        """
        table, copy = self._table, copy if copy and copy.head.phone == phone else None
        if not self.missing or (copy and lines.line_of(table.cleared.get(name, 0)) == table.line):
            return True
        named = (wait for wait in self.waits_of(phone, name) if wait.position)
        return not self.left_s and all(copy and copy.begins_with(wait.position, wait.text_hash) for wait in named)

    def whole(self, session: Session) -> bool:
        return self.sure(session.head.phone, session.id, session)

    def allows(self, phone: str, request: Resume, copy: Session | None, asked: bool = False) -> bool:
        """Whether the request may be answered from that copy. A session that is `asked` for in full needs none."""
        if self.sure(phone, request.session, copy):
            return True
        matches = copy.begins_with(request.position, request.text_hash) if copy else asked
        return matches and request.vouch == self._name

    def owes_admission(self, phone: str, request: Resume) -> bool:
        """Whether a resume of a session that has no copy here must go on waiting, although it names no text."""
        if not self.missing or request.position or request.trial or not request.owed(self._context.cell):
            return False
        return bool(self.waits_of(phone, request.session))

    def waits_of(self, phone: str, name: bytes) -> list[AwaitedText]:
        saved = {wait: second for wait, second in self._table.waits.items() if wait.session == name}
        return [wait for wait in waits.standing(saved) if wait.owner == owner(phone)]

    def clear(self, session: Session) -> None:
        """Its request has been taken. The mark is a stamp, so it counts for nothing after another recovery."""
        if self.missing:
            self._table.cleared[session.id] = self._table.clock

    def marks(self, pieces: list[Piece]) -> list[bytes]:
        """The cleared sessions among those of a write, so that no mark reaches a standby ahead of its text."""
        if not self.missing:
            return []
        table = self._table
        names = [each.session for each in pieces if lines.line_of(table.cleared.get(each.session, 0)) == table.line]
        table.cleared |= dict.fromkeys(names, table.clock)
        return names

    def hold(self, phone: str, request: Resume, now: float) -> None:
        """The request must wait. The next write saves it, and it must not be told so before.

        If another cell may have the reply, the fleet is told too.
        """
        if request.trial:
            return
        context, copy = self._context, self._table.owned(phone, request.session)
        if self.missing:
            self._waiting[request.session] = now
        source = copy.left.cell if copy and copy.left else request.from_cell
        sought = Sought(request.session, owner(phone), request.position, request.text_hash, context.cell, source)
        elsewhere = source not in (None, context.cell) or (self.missing and (copy or request.position))
        if self.save(sought, has_copy=copy is not None) and elsewhere:
            context.sought[sought] = now
        if copy and (loser := other_texts.named_by(self._table, request, copy)):  # the two must stay, to change places
            self.save(replace(sought, session=loser.id), has_copy=True)
            self.save(replace(sought, position=0, text_hash=None), has_copy=True)

    def save(self, request: Sought, has_copy: bool) -> bool:
        """False if it has no room. Any newcomer waits at position 0, so those have their own, and less with no copy."""
        table = self._table
        wait = AwaitedText(request.session, request.owner, request.position, request.text_hash, table.line)
        wait, marks = waits.begun(table.waits, wait, lines.marks_of(table.lines))
        if wait not in table.waits:
            alike = [each for each in table.waits if bool(each.position) == bool(wait.position)]
            own = sum(each.owner == wait.owner and each.line == wait.line for each in alike)
            part = 1 if wait.position or has_copy else NEWCOMERS_PART
            if len(alike) >= part * MOST_WAITS or own >= part * WAITS_A_PHONE:
                return False
        table.meet_waits(dict.fromkeys((marks, wait), lines.second_of(table.clock)))
        return True

    def _matched(self, named: Resume | AwaitedText) -> bool:
        copy = self._table.get(named.session)
        return copy is not None and copy.begins_with(named.position, named.text_hash)

    def tick(self, now: float) -> None:
        """Call once the primary has inherited all that it can."""
        if not self.missing or self._ending:
            return
        if self.returned_at is not None and self._primary.census.taken_at > self.returned_at:
            self._ending, self.returned_at = True, None
            self._primary.write([], self._end)  # which a primary that has been replaced never sees confirmed
        elif now >= self._asked_at + ANSWER_S:
            self._asked_at = now
            self._waiting = {name: at for name, at in self._waiting.items() if now < at + AUDIT_S}
            if now > self._heard_at + GIVE_UP_S:
                self._primary.census.without -= set(self._given_up)
                self.returned_at, self._given_up = None, ()
            for name in self.missing:
                self._context.send(name, PreVote(self._context.cell, 0, founding=True))
            if len(lapsed := self._lapsed()) == 1 and self._given_up in ((), lapsed):  # two could serve by themselves
                self._do_without(lapsed, now)

    def _lapsed(self) -> tuple[str, ...]:
        """The missing that only this doubt counts on, if all that they hold has expired and no wait keeps any of it."""
        context, record = self._context, self._primary.membership.record
        if self.left_s:
            return ()
        others = holders(context.candidates, [replace(record, unmerged=())], context.former(), context.in_fleet)
        lapsed = tuple(name for name in self.missing if name not in (*others, *record.site))
        asked = (wait for wait in waits.standing(self._table.waits) if wait.session not in (b"", waits.LATEST_NOTICE))
        return lapsed if lapsed and all(map(self._matched, asked)) else ()

    def witnessed(self, name: str, witness: Witness, now: float, inherited: bool) -> None:
        """No claim has heard a missing server, so the census that merges it asks its former candidates too."""
        if name not in self.missing or self._ending:
            return
        self._primary.census.recalled[name] = witness.former
        if inherited:
            self._heard_at, self.returned_at = now, self.returned_at or now
            if witness.known is None and name not in (*self._context.candidates, *self._context.former()):
                self._primary.census.without |= {name}  # a founding lacked only its word that it has no copy

    def lacks_only(self, names: frozenset[str]) -> bool:
        """Giving up a site's machines changes the record's site too, which takes a recovery."""
        return bool(names) and names == set(self.missing) and not self._primary.membership.record.site

    def give_up(self, now: float) -> None:
        """An operator's word that the missing are gone. This epoch has leapt past theirs, so a census will do."""
        if not self._ending:
            self._do_without(self.missing, now)

    def _do_without(self, names: tuple[str, ...], now: float) -> None:
        self._given_up = names
        self._primary.census.without |= set(names)
        if names == self.missing:  # or the census begins when one of the rest answers
            self._heard_at, self.returned_at = now, self.returned_at or now

    def _end(self) -> None:
        for name in self._given_up:
            self.met(name, None, None)
        notice = self._primary.notice
        notice.lapsed = tuple(dict.fromkeys(notice.lapsed + self._given_up))
        why = "was given up" if self._given_up else "has answered"
        self._context.log(f"no longer in doubt, as {' and '.join(self.missing)} {why}")
        self.missing, self._waiting, self._given_up = (), {}, ()
        self.drop_short()
        self.void_waits()

    def void_waits(self) -> None:
        """Those of a doubt that has ended. They go on standing while `outsiders` may have their text."""
        if not (self._primary.outsiders.unheard() or self._primary.outsiders.with_notice):
            self.void(list(waits.standing(self._table.waits)))

    def void(self, standing: list[AwaitedText]) -> None:
        """A cell with no doubt gives a final error for text that it lacks, so no old disk may bring that back."""
        table = self._table
        unmet = (wait for wait in standing if not (self.missing or self._matched(wait)))
        table.meet_waits({replace(wait, void=True): table.waits[wait] for wait in unmet})
