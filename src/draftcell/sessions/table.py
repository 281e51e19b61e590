"""One copy of a cell's sessions, and the merge that serves replication, catch-up, takeover and recovery.

Everything here only grows, so copies can meet in any order: the clocks and marks (`lines`), and each session's stamp,
rank and reply. Of two copies of a session one wins whole (`Version.beats`), so two replies are never joined. What has
expired or been erased is dropped first, and takes no part.
"""

from array import array
from collections import Counter
from collections.abc import Collection, Iterable, Iterator
from functools import partial
from weakref import WeakValueDictionary

from draftcell.ports import ArchiveReader
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.peer import OPERATOR, Head, Lines, Piece, Retention, Version, Waits
from draftcell.protocol.phone import Finish
from draftcell.sessions import lines, waits
from draftcell.sessions.archive import SUM_MODULUS, Archive, Sums, checksum
from draftcell.sessions.erasures import Erasures, owner
from draftcell.sessions.known_dates import KnownDates
from draftcell.sessions.running_hash import hash_of
from draftcell.sessions.session import TOKEN_TYPE, Session, version_of

LAST_STEP_S = 2  # a walk takes these last seconds in one step, since running sessions move between them
WALK_SESSIONS = 1000  # in one step, roughly


class Table:
    """Owns a cell's sessions: those in memory, and through its archive the rest.

    A session has one object for as long as anything refers to it. So a seat may keep one that has gone to the archive,
    and change it later.
    """

    def __init__(
        self, reader: ArchiveReader | None = None, erasures: Erasures | None = None, dates: KnownDates | None = None
    ) -> None:
        self.sessions: dict[bytes, Session] = {}  # only those that have changed lately
        self.archive = Archive(reader)
        self.clock = lines.stamp_of(lines.NO_LINE, 0)  # the present second, in the line of its last primary
        self.lines: Lines = {}  # replaced, and never changed in place
        self.marks: lines.Marks = {}  # likewise
        self.waits: Waits = {}  # likewise
        self.joint_lines: set[int] = set()  # that this process's merges have made, and nobody has served in
        self.cleared: dict[bytes, int] = {}  # by session: a stamp. It is never saved (`replication.doubt`).
        self.erasures = Erasures() if erasures is None else erasures  # the server's
        self.dates = dates  # likewise
        self.dropped_rows: set[bytes] = set()  # that the disk may still show
        self._lent: WeakValueDictionary[bytes, Session] = WeakValueDictionary()  # archived, and still referred to

    def __len__(self) -> int:
        return self.archive.count + sum(not self._counted(session) for session in self.sessions.values())

    def __bool__(self) -> bool:
        return bool(self.sessions or self.archive.count)

    @property
    def line(self) -> int:
        return lines.line_of(self.clock)

    def age_s(self, stamp: int) -> int:
        return self.lines.get(lines.line_of(stamp), lines.UNKNOWN)[0] - lines.second_of(stamp)

    def get(self, session_id: bytes) -> Session | None:
        session = self.sessions.get(session_id) or self._lent.get(session_id)
        if session is None and (piece := self.archive.find(session_id)) is not None:
            session = next(self._read([piece]), None)
        return session

    def owned(self, phone: str, session_id: bytes) -> Session | None:
        """Another phone's session counts as none, or an answer would show that it exists."""
        session = self.get(session_id)
        return session if session is not None and session.head.phone == phone else None

    def open(self, session_id: bytes, head: Head) -> Session:
        session = self.sessions[session_id] = Session(session_id, head, array(TOKEN_TYPE), Finish.NOT_YET, self.clock)
        session.named = self.erasures.named(head.phone, head.request.user)
        return session

    def touch(self, session: Session) -> Piece:
        """Stamp it now. Returns the piece to write."""
        self.hold(session.id)  # or an archived one is forgotten if its seat lets go before the write
        session.touched = self.clock
        return session.piece(len(session.tokens))

    def hold(self, session_id: bytes) -> Session | None:
        """Keep the session in memory, until it is released."""
        if (session := self.get(session_id)) is not None:
            self.sessions[session_id] = session
        return session

    def put_in_archive(self, session: Session) -> None:
        if session.archived is not None:
            self.archive.remove(session.id, session.archived)
        session.archived = session.version
        self.dropped_rows.discard(session.id)
        self.archive.add(session.piece(0), session.archived)

    def release(self, session: Session, archived: Version | None) -> None:
        """That very `Session.archived` is on disk, so memory need not keep the session, unless it has changed since."""
        if session.archived is archived and session.version == archived and self.sessions.get(session.id) is session:
            self._lent[session.id] = self.sessions.pop(session.id)

    def merge(self, piece: Piece) -> bool:
        """Take what is new in the piece. False if it wins but cannot be joined on, for a gap or a different text."""
        session = self.sessions.get(piece.session)
        if (
            session is not None
            and piece.touched == self.clock
            and piece.rank == session.rank
            and piece.engine == session.engine
            and piece.start == len(tokens := session.tokens)
            and session.hashed == (piece.start, piece.before)
        ):  # as for nearly every ack
            tokens.frombytes(piece.tokens)
            session.touched, session.finish, session.born = piece.touched, piece.finish, piece.born
            session.hashed = len(tokens), hash_of(piece.tokens, piece.before)
            return True
        if lines.expired(piece.touched, self.marks):
            return True
        session = session or self.hold(piece.session)
        if (head := session.head if session else piece.head) is None:
            return False
        if self._dead(head, piece):
            return True
        if session is None:
            if not piece.start:
                self.sessions[piece.session] = session_of(piece, head)
            return not piece.start
        if joined := session.take(piece):
            session.touched, needed = lines.joint(session.touched, piece.touched, self.clock, self.lines)
            if needed:
                self.meet(needed)
                self.joint_lines.update(needed)
        return joined

    def contradicts(self, piece: Piece) -> bool:
        return (session := self.get(piece.session)) is not None and session.contradicts(piece)

    def has(self, piece: Piece) -> bool:
        """After a merge it does, unless its own copy has outranked the piece."""
        return (session := self.get(piece.session)) is None or session.extends(version_of(piece))

    def follow(self, clock: int) -> None:
        """That is the primary's present second, in its line."""
        if clock != self.clock:
            self.clock = clock
            self.meet(lines.reaching([clock]))

    def meet_waits(self, theirs: Waits) -> None:
        if news := waits.living(waits.news(self.waits, theirs), self.marks):
            self.waits = self.waits | news

    def spare(self, theirs: Lines) -> list[Piece]:
        """A session that those marks would expire takes the stamp of a wait that it matches. Returns what to write."""
        marks, pieces = lines.marks_of(lines.news(self.lines, theirs)), []
        rising = marks.items() - self.marks.items()
        for wait, second in waits.standing(waits.living(self.waits, marks) if rising else {}).items():
            session = self.awaited(wait.session)
            if session is None or not lines.expired(session.touched, marks):
                continue
            if lines.expired(session.touched, waits.gone_before(self.waits, wait)):
                continue
            if owner(session.head.phone) == wait.owner and session.begins_with(wait.position, wait.text_hash):
                self.hold(session.id)
                session.touched = lines.stamp_of(wait.line, second)
                pieces.append(session.piece(len(session.tokens)))
        return pieces

    def overrule(self, theirs: Lines, served_under: Retention) -> list[Piece]:
        """Keep what those marks would expire too soon. Returns what to write."""
        pieces = []
        for line, (twin, state) in lines.overruled(self.lines, theirs, served_under).items():
            first, end = lines.stamp_of(line, state[1]), lines.stamp_of(line, theirs[line][1])
            for session in self.touched_in([stamp for stamp in self.stamps() if first <= stamp < end]):
                self.meet({twin: state})
                self.hold(session.id)
                session.touched = lines.stamp_of(twin, lines.second_of(session.touched))
                pieces.append(session.piece(len(session.tokens)))
        return pieces

    def meet(self, theirs: Lines) -> None:
        """Take the larger of each clock and mark, and drop what has expired."""
        if news := lines.news(self.lines, theirs):
            self.lines = self.lines | news
        self.clock = lines.stamp_of(self.line, self.lines.get(self.line, lines.UNKNOWN)[0])
        if risen := lines.marks_of(news).items() - self.marks.items():
            marks = self.marks = self.marks | dict(risen)
            self.archive.expire(marks)
            self.waits = waits.living(self.waits, marks)
            self.cleared = {name: stamp for name, stamp in self.cleared.items() if not lines.expired(stamp, marks)}
            self._drop([each for each in self._referred_to() if lines.expired(each.touched, marks)])

    def erased(self, phone: str, copy: Session | Piece) -> bool:
        """Of a session of that phone, or of a piece from its start."""
        if copy.head:
            return self._dead(copy.head, copy)
        return self.erasures.dead(phone, copy.named, copy.origin, born=copy.born)

    def erase(self, owners: Collection[bytes]) -> list[Session]:
        """Call when an erasure of these has become known. Returns the sessions that go."""
        gone = [each for each in self.erasable_by(owners) if self._dead(each.head, each)]
        self._drop(gone)
        return gone

    def erasable_by(self, owners: Collection[bytes]) -> list[Session]:
        """The sessions whose phone or user is one of these."""
        pieces = reader.owned_by(owners) if (reader := self.archive.reader) else []
        sessions = self._with_memory(pieces)
        return [each for each in sessions if owner(each.head.phone) in owners or each.head.request.user in owners]

    def owned_by(self, owners: Collection[bytes]) -> list[Session]:
        """The sessions of these phones. Any phone can name any user, so that gives no one a session."""
        return [session for session in self.erasable_by(owners) if owner(session.head.phone) in owners]

    def clear(self) -> None:
        self.sessions.clear()
        self._lent.clear()
        self.cleared.clear()
        self.archive.clear()

    def sums(self) -> Sums:
        """A checksum of the sessions that have each stamp.

        Two copies agree on every stamp but the last few, so they compare these and list only the rest.
        """
        sums = Counter({stamp: total for stamp, (_, total) in self.archive.totals.items()})
        for session in self.in_memory():
            sums[session.touched] += checksum(session.id, session.version)
            if session.archived is not None and self._counted(session):
                sums[session.archived.touched] -= checksum(session.id, session.archived)
        return {stamp: total % SUM_MODULUS for stamp, total in sums.items() if total % SUM_MODULUS}

    def first_stamps(self, stamps: Iterable[int], most: int) -> list[int]:
        """The first of those stamps, until about `most` sessions have them. It reads nothing from the disk."""
        held = self.in_memory()
        unarchived = Counter(s.touched for s in held if s.archived is None or s.archived.touched != s.touched)
        taken, totals = [], self.archive.totals
        for stamp in stamps:
            taken.append(stamp)
            if (most := most - unarchived[stamp] - totals.get(stamp, (0, 0))[0]) <= 0:
                break
        return taken

    def stamps(self) -> set[int]:
        return {*self.archive.totals, *(session.touched for session in self.in_memory())}

    def expired_by(self, theirs: Lines) -> bool:
        """Whether those marks leave none of its sessions."""
        marks = lines.marks_of(theirs)
        return all(lines.expired(stamp, marks) for stamp in self.stamps())

    def touched_since(self, since: int) -> list[Session]:
        """In the present line."""
        return self.touched_in([each for each in self.stamps() if each >= since and lines.line_of(each) == self.line])

    def touched_in(self, stamps: Collection[int]) -> list[Session]:
        wanted, reader = set(stamps), self.archive.reader
        pieces = []
        if reader and (archived := [stamp for stamp in wanted if stamp in self.archive.totals]):
            pieces = reader.touched_in(archived)
        return [session for session in self._with_memory(pieces) if session.touched in wanted]

    def recent(self, within_s: int = lines.CLOSED) -> list[Session]:
        """Of riders' sessions no older than that: all in memory, and each phone's last one in each line."""
        pieces = []
        if reader := self.archive.reader:
            stamps = sorted((stamp for stamp in self.archive.totals if self.age_s(stamp) <= within_s), reverse=True)
            firsts = {lines.line_of(stamp): stamp for stamp in stamps}
            pieces = [piece for since in firsts.values() for piece in reader.latest(since, MAX_SEATS)]
        riders = (session for session in self._with_memory(pieces) if session.head.phone != OPERATOR)
        return [session for session in riders if self.age_s(session.touched) <= within_s and not session.lost_a_merge]

    def walk(self) -> Iterator[list[Session]]:
        """Every session, in steps. The table may change between them, and a session may then come twice."""
        place, first = partial(lines.place, now=self.clock), 0
        while True:
            left = sorted((stamp for stamp in self.stamps() if place(stamp) >= first), key=place)
            settled = [stamp for stamp in left if place(stamp) < place(self.clock) - LAST_STEP_S]
            stamps = self.first_stamps(settled, WALK_SESSIONS)
            yield self.touched_in(stamps or left)
            if not stamps:
                return
            first = place(stamps[-1]) + 1

    def in_memory(self) -> list[Session]:
        """Every session that differs from its archived version is among these."""
        for session in list(self._lent.values()):
            if session.archived != session.version:
                self.sessions[session.id] = session
        return list(self.sessions.values())

    def _dead(self, head: Head, copy: Session | Piece) -> bool:
        return self.erasures.dead(head.phone, copy.named, copy.origin, head.request.user, copy.born)

    def awaited(self, name: bytes) -> Session | None:
        if name != waits.LATEST_NOTICE:
            return self.get(name)
        return max(self.owned_by({owner(OPERATOR)}), key=lambda session: session.rank, default=None)

    def _referred_to(self) -> Iterable[Session]:
        return (dict(self._lent.items()) | self.sessions).values()

    def _with_memory(self, pieces: list[Piece]) -> list[Session]:
        return self.in_memory() + list(self._read(piece for piece in pieces if piece.session not in self.sessions))

    def _read(self, pieces: Iterable[Piece]) -> Iterator[Session]:
        """The disk may still show sessions that have expired or been erased."""
        for piece in pieces:
            session = self.sessions.get(piece.session) or self._lent.get(piece.session)
            gone = lines.expired(piece.touched, self.marks) or piece.session in self.dropped_rows
            if session is None and piece.head is not None and not gone:
                session = self._lent[piece.session] = session_of(piece, piece.head)
                session.archived = session.version
            if session is not None:
                yield session

    def _counted(self, session: Session) -> bool:
        """The archive's totals include a version of it."""
        return session.archived is not None and not lines.expired(session.archived.touched, self.marks)

    def _drop(self, sessions: Iterable[Session]) -> None:
        for session in sessions:
            self.sessions.pop(session.id, None)
            self._lent.pop(session.id, None)
            if session.archived is not None and self._counted(session):
                self.archive.remove(session.id, session.archived)
                self.dropped_rows.add(session.id)


def session_of(piece: Piece, head: Head) -> Session:
    tokens = array(TOKEN_TYPE, piece.tokens)
    marks = piece.rank, piece.named, piece.origin, piece.engine, piece.moves, piece.left, piece.born
    return Session(piece.session, head, tokens, piece.finish, piece.touched, *marks)
