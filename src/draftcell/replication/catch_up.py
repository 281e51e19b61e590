"""Bringing two copies into agreement, a bounded step at a time and in both directions.

    (Compare -> Holdings -> (Fill -> Filled)*)+

Each round compares the checksums of each second of the cell's clock, and mends one page of the seconds that differ.
The last round is the first whose page holds them all. Mended seconds agree from then on, so an interrupted catch-up
keeps its progress. Each Fill is sized to pass in a fraction of a second, since live writes queue behind it.

Replies that differ are found by their hashes. The one that is kept is then sent whole.
"""

from collections import deque
from collections.abc import Iterable

from msgspec.structs import replace

from draftcell.ports import Listing
from draftcell.protocol.peer import Compare, Fill, Filled, Holdings, Piece, encode
from draftcell.replication.timing import LIVE_S
from draftcell.sessions.disputes import Disputes, Keep
from draftcell.sessions.table import Session, Table

PAGE_SESSIONS = 4000
CHUNK_SESSIONS = 500
CHUNK_S = 0.12  # besides the round trip
FIRST_BYTES, LEAST_BYTES, MOST_BYTES = 64_000, 4_000, 1_000_000

ABSENT = (-1, -1)


def page(table: Table, seconds: list[int], most: int) -> tuple[list[int], Listing]:
    """The first seconds, until they hold `most` sessions. The live ones never stop changing, so they stay together."""
    count = len(table.first_seconds(seconds, most))
    if count < len(seconds) and seconds[count] < table.clock - LIVE_S:
        seconds = seconds[:count]
    return seconds, table.listing(seconds)


def holdings(table: Table, whole: bool, in_step_epoch: int, compare: Compare) -> Holdings:
    ours, theirs = table.sums(), compare.sums
    unequal = {s for s in ours.keys() | theirs if ours.get(s) != theirs.get(s)}
    unequal |= {s for s, total in table.text_sums().items() if compare.text_sums.get(s, total) != total}
    differing = sorted(second for second in unequal if second >= compare.first)
    seconds, sessions = page(table, differing, compare.most)
    listed = table.touched_in(seconds)
    hashes = {session.id: session.hash_at(len(session.tokens)) for session in listed}
    step, standing = (compare.cell, compare.epoch, compare.sync), (whole, table.clock, table.mark)
    more = seconds != differing
    return Holdings(*step, *standing, seconds, sessions, more, table.erasures, hashes, in_step_epoch, table.lines)


def wanted_pieces(table: Table, fill: Fill) -> list[Piece]:
    """The first of those that the primary wants, as many as its limit allows."""
    pieces, size = [], 0
    for session_id, start in fill.wanted:
        session = table.get(session_id)
        if session is None or size > fill.most_bytes:
            break
        pieces.append(session.piece(start))
        size += len(encode(pieces[-1]))
    return pieces


class CatchUp:
    """The primary's side of one attempt. It owns the page in hand, and the size of the next chunk."""

    def __init__(self, step: tuple[int, int, int], gives: bool, name: str, disputes: Disputes) -> None:
        """`step` is the cell, the epoch and the attempt's number. Unless it `gives`, it only takes."""
        self.gives = gives
        self.comparing = True
        self.holdings = Holdings(*step, False, 0, 0, [], {}, False, {}, lines={})  # the page in hand
        self.taken = False  # the primary has all that the other copy had
        self.asked_seq = 0  # the last write before the Compare or Fill that has yet to be answered
        self.moved_bytes = 0
        self._step = step
        self._name = name  # of the other server
        self._disputes = disputes
        self._disputed: set[bytes] = set()  # among those to mend
        self._put_off = False  # texts are left to differ, so no later round could find the copies agreed
        self._first = 0  # the second at which this round began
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
        first = max(self._first, table.mark)
        sums, text_sums = ({s: each[s] for s in each if s >= first} for each in (table.sums(), table.text_sums()))
        return Compare(
            *self._step, seq, sums, first, PAGE_SESSIONS, table.clock, table.erasures, text_sums, table.lines
        )

    def adopted(self, pieces: list[Piece]) -> None:
        """Another copy's pieces can move a session to any past second, even to one on which both sums agreed."""
        if self.comparing:
            self._adopted += [piece.session for piece in pieces]

    def compared(self, holdings: Holdings, table: Table) -> None:
        self.comparing, self.holdings, theirs = False, holdings, holdings.sessions
        self._disputes.met(holdings.progress)
        seconds, ours = page(table, holdings.seconds, PAGE_SESSIONS) if self.gives else (holdings.seconds, {})
        if holdings.more or seconds != holdings.seconds:
            self._next_first = seconds[-1] + 1
        else:
            self._next_first = 0 if self._first and self.gives and not self._put_off else None
        differing = [each for each in theirs | ours if theirs.get(each) != ours.get(each) or self._differs(each, table)]
        self._to_mend = deque(dict.fromkeys([*differing, *(self._moved(seconds, table) if self.gives else ())]))

    def take(self, filled: Filled, table: Table) -> tuple[list[Piece], bool]:
        """Merge the answer to a Fill. Returns the pieces that the table now holds, and whether none left a gap."""
        taken, joined = [], True
        self._disputed.update(filled.differing)
        for piece in filled.pieces:
            if piece.touched < table.mark and table.get(piece.session) is None:
                continue
            if table.merge(piece):
                taken.append(piece)
            elif not table.contradicts(piece):
                joined = False
            elif not piece.start and self._disputes.keep(self.holdings.progress) is Keep.THEIRS:
                self._disputes.found(piece.session, self._name, Keep.THEIRS)
                table.merge(replace(piece, overrules=True))
                taken.append(piece)
            else:
                self._disputed.add(piece.session)
        return taken, joined

    def filled(self, pieces: list[Piece], now: float, round_trip_s: float) -> bool:
        """False if the other copy no longer has what it listed."""
        answered, unanswered = self._wanted[: len(pieces)], self._wanted[len(pieces) :]
        self._to_mend.extendleft([*unanswered, *sorted(self._disputed)])
        self._wanted = []
        for session_id in set(answered) - self._disputed:
            self.holdings.sessions.pop(session_id, None)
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

    def _moved(self, seconds: Iterable[int], table: Table) -> list[bytes]:
        """Sessions that were touched after the Compare, and so may have left one of these seconds."""
        differing = set(seconds)
        if not differing:
            return []
        recent = table.touched_since(min(self._compared_clock, table.clock))
        left = [s.id for s in recent if (was := self._live.get(s.id)) is None or s.touched != was in differing]
        return [*left, *self._adopted]

    def _next_fill(self, seq: int, table: Table) -> Fill:
        fill, size = Fill(*self._step, seq, [], [], self._chunk_bytes), 0
        while self._to_mend and size < self._chunk_bytes and len(fill.pieces) + len(fill.wanted) < CHUNK_SESSIONS:
            session = table.get(session_id := self._to_mend.popleft())
            if session is not None and self._differs(session_id, table):
                size += self._settle(session, fill)
                continue
            their_length, their_touched = self.holdings.sessions.get(session_id, ABSENT)
            length, touched = (len(session.tokens), session.touched) if session is not None else ABSENT
            start = max(0, min(their_length, length))
            if self.gives and session is not None and (length > their_length or touched > their_touched):
                fill.pieces.append(session.piece(start))
                size += len(encode(fill.pieces[-1]))
            if (their_length > length or their_touched > touched) and max(their_touched, touched) >= table.mark:
                fill.wanted.append((session_id, start))
        return fill

    def _differs(self, session_id: bytes, table: Table) -> bool:
        """A longer copy's hash cannot be checked here. The piece that is then asked for shows it."""
        if session_id in self._disputed or session_id not in self.holdings.sessions:
            return session_id in self._disputed
        session, (length, _) = table.get(session_id), self.holdings.sessions[session_id]
        if session is None or length > len(session.tokens):
            return False
        return not session.begins_with(length, self.holdings.hashes.get(session_id))

    def _settle(self, session: Session, fill: Fill) -> int:
        """Returns the bytes that this adds to the Fill."""
        self._disputed.discard(session.id)
        if (kept := self._disputes.keep(self.holdings.progress)) is Keep.THEIRS:
            fill.wanted.append((session.id, 0))
            return 0
        self._disputes.found(session.id, self._name, kept)
        self._put_off |= kept is Keep.BOTH
        if kept is Keep.BOTH or not self.gives:
            return 0
        fill.pieces.append(replace(session.piece(0), overrules=True))
        return len(encode(fill.pieces[-1]))
