"""One copy of a cell's sessions, and the merge that serves replication, catch-up, takeover and recovery.

Everything here only grows: a reply by tokens, and `touched`, `clock`, `mark` and each erasure by seconds. Merging takes
the larger of each, so copies can meet in any order. The clock counts the seconds that the cell has been served. A
session has expired once the mark has passed the time it was last touched, which holds for every older copy of it too.
An erasure is a mark for one phone's sessions.

Two replies that differ are never joined. One replaces the other only when a primary says so, by the rule in `disputes`.
"""

import hashlib
from array import array
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator
from operator import itemgetter
from weakref import WeakValueDictionary

from msgspec import Struct

from draftcell.ports import ArchiveReader, Listing
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.peer import Head, Lines, Piece
from draftcell.protocol.phone import Finish
from draftcell.sessions.archive import SUM_MODULUS, Archive, Sums, Version, checksum
from draftcell.sessions.running_hash import EMPTY, hash_of

TOKEN_TYPE = "I"
TOKEN_BYTES = 4
OWNER_BYTES = 12
LAST_STEP_S = 2  # a walk takes these last seconds in one step, since running sessions move between them
WALK_SESSIONS = 1000  # in one step, roughly

Erasures = dict[bytes, int]  # by owner: the sessions that were last touched before this second are erased


def owner(phone: str) -> bytes:
    """Stands for a phone where its name should not be kept."""
    return hashlib.sha256(phone.encode()).digest()[:OWNER_BYTES]


class Session(Struct, weakref=True):
    """One request, its owner, and its reply so far."""

    id: bytes
    head: Head
    tokens: "array[int]"
    finish: Finish
    touched: int
    archived: Version | None = None  # what the archive holds of it
    hashed: tuple[int, int] = (0, EMPTY)  # the last position that was hashed, and its hash

    @property
    def version(self) -> Version:
        return self.touched, len(self.tokens), self.hash_at(len(self.tokens))

    def hash_at(self, position: int) -> int:
        """The hash of the reply's first tokens. It runs on from the last answer, unless that was further along."""
        start, before = self.hashed if self.hashed[0] <= position else (0, EMPTY)
        value = hash_of(self.tokens[start:position], before)
        self.hashed = min(position, len(self.tokens)), value
        return value

    def piece(self, start: int) -> Piece:
        """What a copy that has `start` tokens is missing."""
        tokens, (position, before) = self.tokens[start:].tobytes(), self.hashed
        if not start:
            return Piece(self.id, self.touched, 0, tokens, self.finish, self.head, None)
        if position != start:
            before = self.hash_at(start)
        self.hashed = len(self.tokens), hash_of(tokens, before)  # the next piece usually begins there
        return Piece(self.id, self.touched, start, tokens, self.finish, None, before)

    def begins_with(self, length: int, text_hash: int | None) -> bool:
        """Whether that is the start of this reply. A sender that gives no hash is taken at its word."""
        return length <= len(self.tokens) and text_hash in (None, self.hash_at(length))

    def contradicts(self, piece: Piece) -> bool:
        if piece.start > len(self.tokens):
            return False
        held = self.tokens[piece.start :].tobytes()
        agrees = piece.tokens.startswith(held) or held.startswith(piece.tokens)
        return not (agrees and self.begins_with(piece.start, piece.before))


class Table:
    """Owns a cell's sessions: those in memory, and through its archive the rest.

    A session has one object for as long as anything refers to it. So a seat may keep one that has gone to the archive,
    and change it later.
    """

    def __init__(self, reader: ArchiveReader | None = None) -> None:
        self.sessions: dict[bytes, Session] = {}  # only those that have changed lately
        self.archive = Archive(reader)
        self.clock = 0
        self.mark = 0
        self.erasures: Erasures = {}
        self.lines: Lines = {}  # replaced, and never changed in place
        self.moved = False  # its seconds have, since that was last saved
        self.erased_rows: set[bytes] = set()  # that the disk may still show. A move could take them past their erasure.
        self._lent: WeakValueDictionary[bytes, Session] = WeakValueDictionary()  # archived, and still referred to
        self._below_mark = False  # a primary whose mark was earlier has given it a session that had expired here

    def __len__(self) -> int:
        return self.archive.count + sum(not self._counted(session) for session in self.sessions.values())

    def __bool__(self) -> bool:
        return bool(self.sessions or self.archive.count)

    def get(self, session_id: bytes) -> Session | None:
        session = self.sessions.get(session_id) or self._lent.get(session_id)
        if session is None and (piece := self.archive.find(session_id, self.mark)) is not None:
            session = next(self._read([piece]), None)
        return session

    def open(self, session_id: bytes, head: Head) -> Session:
        session = self.sessions[session_id] = Session(session_id, head, array(TOKEN_TYPE), Finish.NOT_YET, 0)
        return session

    def hold(self, session_id: bytes) -> Session | None:
        """Keep the session in memory, until it is released."""
        if (session := self.get(session_id)) is not None:
            self.sessions[session_id] = session
        return session

    def put_in_archive(self, session: Session) -> None:
        if session.archived is not None:
            self.archive.remove(session.id, session.head, session.archived)
        session.archived = session.version
        self.erased_rows.discard(session.id)
        self.archive.add(session.piece(0), session.archived)

    def release(self, session: Session, version: Version) -> None:
        """The archive on disk has this version, so memory need not, unless the session has changed since."""
        if session.version == version and self.sessions.get(session.id) is session:
            self._lent[session.id] = self.sessions.pop(session.id)

    def merge(self, piece: Piece) -> bool:
        """Take what is new in the piece. False if it cannot be joined on, for a gap or for a different text."""
        session = self.sessions.get(piece.session) or self.hold(piece.session)
        if session is None:
            if piece.head is None:
                return False
            if self.erased(piece.head.phone, piece.touched):
                return True
            session = self.open(piece.session, piece.head)
        follows = piece.start == len(session.tokens) and session.hashed == (piece.start, piece.before)  # as is usual
        if not follows and session.contradicts(piece):
            if piece.start or not piece.overrules:
                return False
            session.tokens, session.hashed = array(TOKEN_TYPE), (0, EMPTY)  # a new array, as caches refer to the old
        overlap = len(session.tokens) - piece.start
        if overlap < 0:
            return False
        if tokens := piece.tokens[overlap * TOKEN_BYTES :]:
            session.tokens.frombytes(tokens)
            session.finish, length = piece.finish, len(session.tokens)
            session.hashed = length, hash_of(tokens, session.hashed[1]) if follows else session.hash_at(length)
        if piece.touched > session.touched:
            session.touched = piece.touched
        self._below_mark |= session.touched < self.mark
        return True

    def contradicts(self, piece: Piece) -> bool:
        return (session := self.get(piece.session)) is not None and session.contradicts(piece)

    def expire(self, mark: int) -> None:
        if mark > self.mark or (mark == self.mark and self._below_mark):
            self.mark, self._below_mark = mark, False
            self.archive.expire(mark)
            self.erasures = {name: before for name, before in self.erasures.items() if before > mark}
            self._drop(session for session in (*self.sessions.values(), *self._lent.values()) if session.touched < mark)

    def move(self, since: int, by_s: int) -> None:
        """The clock, and each session that was last touched from that second on, are now that much later."""
        for session in (self.sessions | dict(self._lent)).values():
            session.touched += by_s * (session.touched >= since)
            if (row := session.archived) is not None and row[0] >= max(since, self.mark):
                session.archived = row[0] + by_s, *row[1:]
        self.archive.move(since, by_s)
        self.clock, self.moved = self.clock + by_s, True

    def lift_moved(self, most: int) -> list[Session]:
        """Take some sessions whose rows have moved out of the archive. They must be saved with its next change."""
        sessions = list(self._read(self.archive.take_moved(most)))
        for session in sessions:
            self.sessions[session.id] = session
            if session.archived is not None:
                self.archive.remove(session.id, session.head, session.archived)
                session.archived = None
        return sessions

    def erased(self, phone: str, touched: int) -> bool:
        return bool(self.erasures) and touched < self.erasures.get(owner(phone), 0)

    def new_erasures(self, erasures: Erasures) -> Erasures:
        return {name: before for name, before in erasures.items() if before > self.erasures.get(name, self.mark)}

    def erase(self, erasures: Erasures) -> list[Session]:
        """Take the erasures that are new, and return the sessions that they remove."""
        if not (new := self.new_erasures(erasures)):
            return []
        suspects = self.owned_by(new)
        self.erasures = self.erasures | new
        gone = [session for session in suspects if self.erased(session.head.phone, session.touched)]
        self._drop(gone)
        self.erased_rows.update(session.id for session in gone if session.archived is not None)
        return gone

    def owned_by(self, names: Collection[bytes]) -> list[Session]:
        reader = self.archive.reader
        pieces = [piece for name in names for piece in reader.owned_by(name)] if reader else []
        return [session for session in self._with_memory(pieces) if owner(session.head.phone) in names]

    def clear(self) -> None:
        self.sessions.clear()
        self._lent.clear()
        self.erasures = {}
        self.archive.restore({}, {})
        self.archive.moves = {}

    def sums(self) -> Sums:
        """A checksum of ids and lengths for each second in which sessions were last touched.

        Two copies agree on every second but the last few, so they compare these and list only the rest.
        """
        return self._summed({second: total for second, (_, total) in self.archive.totals.items()}, itemgetter(1))

    def text_sums(self) -> Sums:
        """The same for ids and hashes, in the seconds that have them. They tell replies of equal length apart."""
        unknown = self.archive.totals.keys() - self.archive.text_sums.keys()
        sums = self._summed(dict(self.archive.text_sums), itemgetter(2))
        return {second: total for second, total in sums.items() if second not in unknown}

    def first_seconds(self, seconds: Iterable[int], most: int) -> list[int]:
        """The first of those seconds, until they hold about `most` sessions. It reads nothing from the disk."""
        unarchived = Counter(s.touched for s in self.in_memory() if s.archived is None or s.archived[0] != s.touched)
        taken, totals = [], self.archive.totals
        for second in seconds:
            taken.append(second)
            if (most := most - unarchived[second] - totals.get(second, (0, 0))[0]) <= 0:
                break
        return taken

    def listing(self, seconds: Collection[int]) -> Listing:
        """The sessions that were last touched in those seconds."""
        wanted, reader = set(seconds), self.archive.reader
        listing = {s.id: (len(s.tokens), s.touched) for s in self.in_memory() if s.touched in wanted}
        if reader and (archived := self._archived(wanted)):
            rows = {name: row for name, row in reader.listing(archived).items() if name not in self.sessions}
            self._confirm_complete(reader, archived, (touched for _, touched in rows.values()))
            listing |= rows
        return listing

    def seconds(self) -> list[int]:
        """In which its sessions were last touched."""
        return [*self.archive.totals, *(session.touched for session in self.in_memory())]

    def expired_by(self, clock: int, retention_s: int) -> bool:
        """Its own clock says less, since any primary that merges this copy sets that."""
        return clock > max(self.seconds(), default=0) + retention_s

    def touched_since(self, since: int) -> list[Session]:
        return self.touched_in([second for second in self.seconds() if second >= since])

    def touched_in(self, seconds: Collection[int]) -> list[Session]:
        wanted, reader = set(seconds), self.archive.reader
        pieces = []
        if reader and (archived := self._archived(wanted)):
            pieces = [piece for piece in reader.touched_in(archived) if piece.session not in self.sessions]
            self._confirm_complete(reader, archived, (piece.touched for piece in pieces))
        return [session for session in self._with_memory(pieces) if session.touched in wanted]

    def recent(self, since: int) -> list[Session]:
        """Of the sessions that were touched since that second: all in memory, and the last one of each phone."""
        reader = self.archive.reader
        return [s for s in self._with_memory(reader.latest(since, MAX_SEATS) if reader else []) if s.touched >= since]

    def walk(self) -> Iterator[list[Session]]:
        """Every session, in steps. The table may change between them, and a session may then come twice."""
        second = min([self.clock, *self.seconds()])
        while seconds := self.first_seconds(range(second, self.clock - LAST_STEP_S), WALK_SESSIONS):
            yield self.touched_in(seconds)
            second = seconds[-1] + 1
        yield self.touched_since(second)

    def in_memory(self) -> list[Session]:
        """Every session that differs from its archived version is among these."""
        for session in list(self._lent.values()):
            if session.archived != session.version:
                self.sessions[session.id] = session
        return list(self.sessions.values())

    def _summed(self, archived: Sums, part: Callable[[Version], int]) -> Sums:
        sums = Counter(archived)
        for session in self.in_memory():
            sums[session.touched] += checksum(session.id, part(session.version))
            if session.archived is not None and self._counted(session):
                sums[session.archived[0]] -= checksum(session.id, part(session.archived))
        return {second: total % SUM_MODULUS for second, total in sums.items() if total % SUM_MODULUS}

    def _archived(self, seconds: Iterable[int]) -> list[int]:
        return [second for second in seconds if second in self.archive.totals]

    def _confirm_complete(self, reader: ArchiveReader, seconds: list[int], found: Iterable[int]) -> None:
        """`found` has the second of each session that was read and is not in memory.

        A session leaves memory only once it is on disk, so writes under way can explain a row too many, never too few.
        """
        counts = Counter(found) + Counter(s.archived[0] for s in self.sessions.values() if s.archived is not None)
        for second in seconds:
            if counts[second] < self.archive.totals[second][0]:
                reader.report_missing(second)

    def _with_memory(self, pieces: list[Piece]) -> list[Session]:
        return self.in_memory() + list(self._read(piece for piece in pieces if piece.session not in self.sessions))

    def _read(self, pieces: Iterable[Piece]) -> Iterator[Session]:
        """The disk may still show sessions that have expired or been erased."""
        for piece in pieces:
            session = self.sessions.get(piece.session) or self._lent.get(piece.session)
            head, touched = piece.head, piece.touched
            gone = touched < self.mark or piece.session in self.erased_rows
            if session is None and head is not None and not (gone or self.erased(head.phone, touched)):
                session = Session(piece.session, head, array(TOKEN_TYPE, piece.tokens), piece.finish, touched)
                session.archived, self._lent[session.id] = session.version, session
            if session is not None:
                yield session

    def _counted(self, session: Session) -> bool:
        """The archive's totals include a version of it."""
        return session.archived is not None and session.archived[0] >= self.mark

    def _drop(self, sessions: Iterable[Session]) -> None:
        for session in sessions:
            self.sessions.pop(session.id, None)
            self._lent.pop(session.id, None)
            if session.archived is not None and self._counted(session):
                self.archive.remove(session.id, session.head, session.archived)
