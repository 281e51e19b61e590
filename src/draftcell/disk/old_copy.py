"""What one cell's copy in a folder of format 1 or 2 means in today's terms.

`sessions.converted` has the rules. A copy that lists no line shares one only with the copies that were in step with the
same primary, so no other history's clock ages it.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from itertools import islice
from zlib import crc32

import msgspec
from msgspec import Struct

from draftcell.ports import Totals
from draftcell.protocol.peer import Head, Origin, Piece, Progress, Record, Removal
from draftcell.protocol.phone import Count, Finish
from draftcell.protocol.ranges import Second
from draftcell.replication.session_log import SessionLog
from draftcell.sessions import converted, lines, texts
from draftcell.sessions.erasures import owner
from draftcell.sessions.running_hash import hash_of
from draftcell.sessions.session import TOKEN_BYTES

SAVED_AT_ONCE = 10_000


class OldPiece(Struct, array_like=True, gc=False):
    session: bytes
    touched: Second
    start: Count
    tokens: bytes
    finish: Finish
    head: Head | None
    before: int | None = None


class OldCheckpoint(Struct, array_like=True, gc=False):
    gone: list[bytes]
    totals: Totals
    erasures: converted.OldErasures
    rewriting: bool
    text_sums: dict[int, int] = {}
    moves: dict[int, Second] = {}  # by the second that archived sessions were stored under: their true one, or 0


class OldEntry(Struct, array_like=True, gc=False):
    record: Record | None
    whole: bool
    clock: Second
    mark: Second
    pieces: list[OldPiece]
    texts: dict[str, str] = {}
    checkpoint: OldCheckpoint | None = None
    in_step_epoch: int = 0
    lines: dict[str, int] | None = None
    in_step_seq: int = 0
    removed: Progress | None = None


_entries = msgspec.msgpack.Decoder(OldEntry)


class OldCopy:
    """Owns what the log said."""

    def __init__(self, cell: int, log: list[bytes], engine: int) -> None:
        self._cell, self._engine = cell, engine
        self._last = OldEntry(None, False, 0, 0, [])
        self._logged: dict[bytes, Piece] = {}
        self._texts: dict[str, str] = {}
        self._list: dict[str, int] = {}
        self._erasures: converted.OldErasures = {}
        self._moves: dict[int, int] = {}
        self._origins: dict[int, Origin] = {}  # by second
        self._awaited: Counter[int] = Counter()  # by second: the archived sessions that have yet to be found
        self._sound, self._clock = True, 0
        for body in log:
            try:
                self._replay(_entries.decode(body))
            except (ValueError, LookupError):
                self._sound = False
        last, record = self._last, self._last.record
        shared = record is not None and record.epoch == last.in_step_epoch and (record.epoch, record.primary.start)
        unlisted = lines.draw(cell, shared or (record, last.clock, crc32(b"".join(log))))
        self._lines = converted.ends(cell, self._list) or {unlisted: lines.CLOSED}

    @property
    def erasures(self) -> bytes:
        return converted.erasures(self._cell, self._erasures, self._list)

    def write(self, copy: SessionLog, archived: Iterable[Piece], finish: Callable[[], object]) -> bool:
        """Fill a blank copy, calling `finish` after each save. Returns whether it may count as whole.

        Riders are waiting, so finished replies go straight to the archive's files, and not through the table.
        """
        last, table = self._last, copy.table
        marks = {line: lines.CLOSED if last.mark > ended else last.mark for line, ended in self._lines.items()}
        table.meet({line: (clock, marks[line]) for line, clock in converted.clocks(marks, self._clock).items()})
        table.follow(self._stamp(self._clock))
        copy.record, copy.in_step_epoch, copy.in_step_seq = last.record, last.in_step_epoch, last.in_step_seq
        copy.removed = last.removed and Removal(last.removed, tuple(marks))
        sessions, seen, to_merge = self._sessions(archived), set[bytes](), list[Piece]()
        while page := list(islice(sessions, SAVED_AT_ONCE)):
            table.meet(lines.reaching({piece.touched for piece in page}))
            finished: list[Piece] = []
            for piece in page:
                (finished if piece.finish and piece.session not in seen else to_merge).append(piece)
                seen.add(piece.session)
            copy.archive_unseen(finished)
            finish()
        table.archive.load()
        copy.save(list(filter(table.merge, to_merge)))
        finish()
        complete = all(count <= 0 for second, count in self._awaited.items() if second >= last.mark)
        return last.whole and complete and self._sound

    def _sessions(self, archived: Iterable[Piece]) -> Iterator[Piece]:
        """Those that are neither expired nor erased. `archived` has the seconds that they were stored under."""
        for piece in archived:
            piece.touched = self._moves.get(piece.touched) or piece.touched
            self._awaited[piece.touched] -= 1
            if piece.session not in self._logged:
                yield from self._converted(piece)
        for piece in self._logged.values():
            yield from self._converted(piece)

    def _replay(self, entry: OldEntry) -> None:
        self._last, self._list, self._clock = entry, entry.lines or self._list, max(self._clock, entry.clock)
        self._texts |= entry.texts
        if (checkpoint := entry.checkpoint) is not None:
            self._erasures, self._moves = checkpoint.erasures, self._moves | checkpoint.moves
            for second, (count, _) in checkpoint.totals.items():
                self._awaited[second] = count
            for session in checkpoint.gone:
                self._logged.pop(session, None)
        for piece in entry.pieces:
            try:
                self._join(piece)
            except LookupError:
                self._sound = False

    def _join(self, piece: OldPiece) -> None:
        """The log is in the order of the changes, so a whole piece that differs from the text has replaced it."""
        if (held := self._logged.get(piece.session)) is None:
            if piece.head is None:
                return
            head = texts.joined(piece.head, self._texts.__getitem__)
            held = self._logged[piece.session] = Piece(piece.session, 0, 0, b"", Finish.NOT_YET, head)
        before = held.tokens[: piece.start * TOKEN_BYTES]
        if len(before) == piece.start * TOKEN_BYTES and piece.before in (None, hash_of(before)):
            held.touched, tokens = max(held.touched, piece.touched), before + piece.tokens
            if not held.tokens.startswith(tokens) and (tokens.startswith(held.tokens) or not piece.start):
                held.tokens, held.finish = tokens, piece.finish

    def _converted(self, piece: Piece) -> Iterator[Piece]:
        last, second = self._last, piece.touched
        erased_before = self._erasures.get(owner(piece.head.phone), 0) if self._erasures and piece.head else 0
        if second >= max(last.mark, erased_before):
            if (origin := self._origins.get(second)) is None:
                progress = last.in_step_epoch, last.in_step_seq
                origin = self._origins[second] = Origin(self._cell, self._stamp(second), progress)
            piece.touched, piece.engine, piece.origin = origin.touched, self._engine, origin
            yield piece

    def _stamp(self, second: int) -> int:
        return lines.stamp_of(next(line for line, end in self._lines.items() if second < end), second)
