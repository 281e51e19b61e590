"""Bringing two copies into agreement, a bounded step at a time and in both directions.

    (Compare -> Holdings -> (Fill -> Filled)*)+

Each round compares the checksums of each stamp, and mends one page of the stamps that differ. The present line comes
last, so a session that is touched meanwhile cannot move to a page that is done. The last round is the first whose page
holds them all. Mended stamps agree from then on, so an interrupted catch-up keeps its progress. Each Fill is sized to
pass in a fraction of a second, since live writes queue behind it.

Replies that differ are found by their hashes. The one that wins is then sent whole.
"""

from collections import deque
from collections.abc import Callable, Iterable
from functools import partial
from typing import NamedTuple

from draftcell.protocol.peer import Compare, Fill, Filled, Holdings, Piece, Version, encode
from draftcell.replication.timing import LIVE_S
from draftcell.sessions import lines
from draftcell.sessions.session import Session, version_of
from draftcell.sessions.table import Table

PAGE_SESSIONS = 4000
CHUNK_SESSIONS = 500
CHUNK_S = 0.12  # besides the round trip
FIRST_BYTES, LEAST_BYTES, MOST_BYTES = 64_000, 4_000, 1_000_000


class Adopted(NamedTuple):
    pieces: list[Piece]  # that bring the other copies to what the table now holds
    replaced: list[Session]  # their texts gave way, where the others only grew
    losers: tuple[Piece, ...] = ()  # whole texts that either copy gave up (`sessions.other_texts`)


def page(table: Table, stamps: list[int], most: int) -> tuple[list[int], dict[bytes, Version]]:
    """The first stamps, until `most` sessions have them. The live ones never stop changing, so they stay together."""
    count, now = len(table.first_stamps(stamps, most)), table.clock
    if count < len(stamps) and lines.place(stamps[count], now) < lines.place(now, now) - LIVE_S:
        stamps = stamps[:count]
    return stamps, {session.id: session.version for session in table.touched_in(stamps)}


def holdings(table: Table, whole: bool, compare: Compare) -> Holdings:
    ours, theirs, place = table.sums(), compare.sums, partial(lines.place, now=compare.clock)
    unequal = (stamp for stamp in ours.keys() | theirs if ours.get(stamp) != theirs.get(stamp))
    differing = sorted((stamp for stamp in unequal if place(stamp) >= compare.first), key=place)
    stamps, sessions = page(table, differing, compare.most)
    step = compare.cell, compare.epoch, compare.sync
    return Holdings(*step, whole, table.lines, stamps, sessions, stamps != differing, waits=table.waits)


def wanted_pieces(table: Table, fill: Fill) -> list[Piece]:
    """The first of those that the primary wants, as many as its limit allows."""
    pieces, size = [], 0
    for session_id, start in fill.wanted:
        session = table.get(session_id)
        if session is None or size > fill.most_bytes:
            break
        pieces.append(session.piece(min(start, len(session.tokens))))
        size += len(encode(pieces[-1]))
    return pieces


def filled(table: Table, fill: Fill) -> Filled:
    """A stamp whose line the primary lacks has no age there, and would count as fresh."""
    pieces = wanted_pieces(table, fill)
    joint = sorted({lines.line_of(piece.touched) for piece in pieces} & table.joint_lines)
    return Filled(fill.cell, fill.epoch, fill.sync, pieces, clocks={line: table.lines[line][0] for line in joint})


class CatchUp:
    """The primary's side of one attempt. It owns the page in hand, and the size of the next chunk."""

    def __init__(self, step: tuple[int, int, int], gives: bool, differed: Callable[[bytes, str], object]) -> None:
        """`step` is the cell, the epoch and the attempt's number. Unless it `gives`, it only takes."""
        self.gives = gives
        self.comparing = True
        self.holdings = Holdings(*step, False, {}, [], {}, False)  # the page in hand
        self.taken = False  # the primary has all that the other copy had
        self.asked_seq = 0  # the last write before the Compare or Fill that has yet to be answered
        self.moved_bytes = 0
        self._step = step
        self._differed = differed
        self._unjoined: set[bytes] = set()  # among those to mend: the other's text wins, and must come whole
        self._first = 0  # the place of the stamp at which this round began
        self._next_first: int | None = None  # and at which the next will, unless this is the last
        self._compared_clock = 0
        self._live: dict[bytes, int] = {}  # when each live session had been touched, at the Compare
        self._adopted: list[bytes] = []  # from other copies, since the Compare
        self._to_mend: deque[bytes] = deque()
        self._wanted: list[bytes] = []
        self._chunk_bytes = FIRST_BYTES
        self._sent = (0.0, 0)  # when the last Fill left, and its size

    def compare(self, seq: int, table: Table) -> Compare:
        self.comparing, self.asked_seq = True, seq
        self._compared_clock, self._adopted = table.clock, []
        self._live = {session.id: session.touched for session in table.touched_since(table.clock - LIVE_S)}
        sums = {stamp: total for stamp, total in table.sums().items() if lines.place(stamp, table.clock) >= self._first}
        return Compare(*self._step, seq, sums, self._first, PAGE_SESSIONS, table.clock, table.lines, table.waits)

    def adopted(self, pieces: list[Piece]) -> None:
        """Another copy's pieces can move a session to any past stamp, even to one on which both sums agreed."""
        if self.comparing:
            self._adopted += [piece.session for piece in pieces]

    def compared(self, holdings: Holdings, table: Table) -> None:
        self.comparing, self.holdings, theirs = False, holdings, holdings.sessions
        stamps, ours = page(table, holdings.stamps, PAGE_SESSIONS) if self.gives else (holdings.stamps, {})
        if holdings.more or stamps != holdings.stamps:
            self._next_first = lines.place(stamps[-1], table.clock) + 1
        else:
            self._next_first = 0 if self._first and self.gives else None
        differing = [each for each in theirs | ours if theirs.get(each) != ours.get(each)]
        self._to_mend = deque(dict.fromkeys([*differing, *(self._moved(stamps, table) if self.gives else ())]))

    def take(self, filled: Filled, table: Table) -> Adopted:
        """Merge the answer to a Fill. A session on which the two copies cannot yet agree is mended again."""
        adopted, losers = Adopted([], []), list(filled.losers)
        table.meet({line: (clock, 0) for line, clock in filled.clocks.items()})
        table.joint_lines.update(filled.clocks)
        for session_id in filled.yielded:
            self._differed(session_id, "this server's text is kept")
        self._unjoined.update(filled.kept)
        self._to_mend.extendleft(filled.kept)
        for piece in filled.pieces:
            theirs, ours = version_of(piece), table.get(piece.session)
            text = ours and ours.tokens
            differs = ours is not None and ours.engine == piece.engine and ours.contradicts(piece)
            before = ours.piece(0) if ours and differs else None
            if not table.merge(piece):
                self._unjoined.add(piece.session)
                self._to_mend.appendleft(piece.session)
                continue
            self.holdings.sessions.pop(piece.session, None)
            if (session := table.get(piece.session)) is None:
                continue
            if replaced := ours is not None and session.tokens is not text:
                adopted.replaced.append(session)
            if before is not None:
                if (loser := before if replaced else piece).head is not None:
                    losers.append(loser)
                elif not self.gives:  # or else the other copy sends it as it yields
                    self._unjoined.add(session.id)
                self._differed(session.id, "the other text is kept" if replaced else "this server's text is kept")
            if not session.extends(theirs):
                self._to_mend.append(session.id)
            adopted.pieces.append(session.piece(min(piece.start, len(session.tokens))))
        return adopted._replace(losers=tuple(losers))

    def filled(self, pieces: list[Piece], now: float, round_trip_s: float) -> bool:
        """False if the other copy no longer has what it listed."""
        answered, unanswered = self._wanted[: len(pieces)], self._wanted[len(pieces) :]
        self._to_mend.extendleft(unanswered)
        self._wanted = []
        sent_at, size = self._sent
        size += len(encode(pieces))
        self.moved_bytes += size
        fitting = size * CHUNK_S / max(now - sent_at - round_trip_s, CHUNK_S / 2)
        if size > self._chunk_bytes / 2:
            self._chunk_bytes = int(min(max(fitting, LEAST_BYTES), MOST_BYTES))
        return bool(answered or not unanswered)

    def next_step(self, seq: int, table: Table, now: float) -> Compare | Fill | None:
        """None once the copies agree."""
        fill = self._next_fill(seq, table)
        if not (self.comparing or self.holdings.more or fill.wanted):
            self.taken = self.taken or not (self._to_mend and self._to_mend[0] in self.holdings.sessions)
        self._wanted += [session_id for session_id, _ in fill.wanted]
        if fill.pieces or fill.wanted:
            self.asked_seq, self._sent = seq, (now, len(encode(fill)))
            return fill
        if self._next_first is None:
            return None
        self._first = self._next_first
        return self.compare(seq, table)

    def _moved(self, stamps: Iterable[int], table: Table) -> list[bytes]:
        """Sessions that were touched after the Compare, and so may have left one of these stamps."""
        differing = set(stamps)
        if not differing:
            return []
        recent = table.touched_since(min(self._compared_clock, table.clock))
        left = [s.id for s in recent if (was := self._live.get(s.id)) is None or s.touched != was in differing]
        return [*left, *self._adopted]

    def _next_fill(self, seq: int, table: Table) -> Fill:
        fill, size = Fill(*self._step, seq, [], [], self._chunk_bytes), 0
        while self._to_mend and size < self._chunk_bytes and len(fill.pieces) + len(fill.wanted) < CHUNK_SESSIONS:
            session = table.get(session_id := self._to_mend.popleft())
            theirs, ours = self.holdings.sessions.get(session_id), session.version if session else None
            if theirs is not None and lines.expired(theirs.touched, table.marks):
                theirs = None
            if session_id in self._unjoined or (theirs and not ours):
                self._unjoined.discard(session_id)
                fill.wanted.append((session_id, 0))
            elif theirs and ours and (theirs.length > ours.length or _has_news(theirs, ours, table.clock)):
                fill.wanted.append((session_id, min(theirs.length, ours.length)))
            elif theirs and session and not self.gives and not session.extends(theirs):
                fill.wanted.append((session_id, 0))
            if self.gives and session and ours and (not theirs or _has_news(ours, theirs, table.clock)):
                joins = theirs is not None and session.extends(theirs)
                awaited = theirs and (theirs.beats(ours) or lines.unordered(ours.touched, theirs.touched, table.clock))
                if not awaited:  # or else the answer brings the stamps together
                    fill.pieces.append(session.piece(theirs.length if theirs and joins else 0))
                    size += len(encode(fill.pieces[-1]))
        return fill


def _has_news(copy: Version, other: Version, now: int) -> bool:
    return copy.beats(other) or lines.later(other.touched, copy.touched, now) != other.touched
