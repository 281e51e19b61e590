"""A server's copy of one cell. Changes go to a log, and sessions that come to rest move on to the archive.

A start reads only the log, so the log is kept short. When it has grown, a new one is begun, the running sessions are
written into it again, and the old one is deleted. That is also how expired and erased text leaves the log. The work is
done in small compactions, one at a time, so that no ack waits long behind one.
"""

import logging
from collections import deque
from collections.abc import Callable
from functools import partial

from msgspec import DecodeError
from msgspec.structs import replace

from draftcell.ports import Clock, Compaction, Disk, Stored
from draftcell.protocol.limits import SEAT_KEPT_S
from draftcell.protocol.peer import Lines, Piece, Progress, Record, encode
from draftcell.replication.log_format import Checkpoint, Entry, entries
from draftcell.replication.timing import AUDIT_S, LIVE_S
from draftcell.sessions import texts
from draftcell.sessions.archive import EVERYTHING, Sums, Totals, Version
from draftcell.sessions.moves import Moves
from draftcell.sessions.running_hash import hash_of
from draftcell.sessions.table import TOKEN_BYTES, Erasures, Session, Table

logger = logging.getLogger("draftcell")

COMPACT_EVERY_ENTRIES = 250
COMPACT_AT_BYTES = 500_000  # and about as much is moved by one compaction
MOVED_A_COMPACTION = 400  # sessions, whose rows are written again under their new seconds
SHORTEST_LOG_BYTES = 1_000_000
LOG_GROWTH = 3  # a log is replaced at this many times the size of the sessions that it began with
AT_REST_S = SEAT_KEPT_S + LIVE_S  # for an unfinished session
SESSION_OVERHEAD_BYTES = 100


class SessionLog:
    """Owns one cell's table on this server, and keeps the disk in step with it."""

    def __init__(self, cell: int, disk: Disk, clock: Clock, stored: Stored, retention_s: int) -> None:
        self.table = Table(disk.archive(cell))
        self.record: Record | None = None  # the newest that a primary has shown this server; its epoch is a fence
        self.whole = False  # it once completed a catch-up
        self.in_step_epoch = 0  # the last in which it held all that its primary did
        self.in_step_seq = 0  # and up to which write. It is saved only along with other changes.
        self.removed: Progress | None = None  # how far it had got when it was dropped with its cell, until it is whole
        self.discarded = False  # by this process, which a record may still list
        self.retention_s = retention_s
        self.written = 0
        self.synced = 0
        self.on_synced: Callable[[], object] = lambda: None
        self._cell = cell
        self._disk = disk
        self._clock = clock
        self._unsynced_since: deque[float] = deque()
        self._logged: dict[bytes, None] = {}  # sessions that the logs hold from their heads on
        self._to_rewrite: dict[bytes, None] | None = None  # of those: the ones that an older log is still needed for
        self._logged_texts: set[str] = set()
        self._erased: list[bytes] | None = None  # by erasures that are yet to be written
        self._purge = False  # the log holds text that has to go
        self._scrub = False  # the older logs do
        self._scrub_write = 0  # the last that deleted such logs
        self._rows_kept = False  # the archive has expired rows, which stay until a move's rows are written again
        self._compactions = 0  # under way
        self._entries_since = self._bytes_since = self._rewritten_bytes = 0
        self._log_bytes = sum(map(len, stored.entries))
        self._replay(stored.entries)
        self._standing, self._purged_mark = self._standing_now(), self.table.mark
        self._logged_moves = self.table.archive.moves
        if not stored.intact:
            self.whole = False
            self.save([])

    @property
    def purging(self) -> bool:
        """Text that has been dropped from the table may still be in a log, or in the archive."""
        return self._purge or self._scrub or self._rows_kept or self.synced < self._scrub_write

    @property
    def progress(self) -> Progress:
        return self.in_step_epoch, self.in_step_seq

    def in_step(self, epoch: int, seq: int) -> None:
        """It now has all that this primary had, up to that write."""
        self.whole, self.in_step_epoch, self.in_step_seq, self.removed = True, epoch, seq, None

    def save(self, pieces: list[Piece]) -> int:
        """Write pieces that the table already holds. They are on disk once `synced` reaches the number returned."""
        if self.table.mark > self._purged_mark:
            self._purge, self._purged_mark = True, self.table.mark
        if self._erased is not None or self.table.moved or (not self._compactions and self._compaction_due()):
            self._compact(pieces)
        elif pieces or self._standing_now() != self._standing:
            entry = self._encode(pieces, None)
            self._entries_since += 1
            self._bytes_since += len(entry)
            self._begin_write()
            self._disk.append(self._cell, entry, self._finish_write)
        return self.written

    def erase(self, erasures: Erasures) -> list[Session]:
        """Take erasures, to be written with the next save. Returns the sessions that they removed."""
        before = self.table.erasures
        gone = self.table.erase(erasures)
        if self.table.erasures != before:
            self._erased, self._purge = [*(self._erased or []), *(session.id for session in gone)], True
        return gone

    def discard(self, removed: bool = False) -> None:
        """Drop the sessions of a cell that has long been held by others, or `removed`. The epoch stays."""
        self.removed = self.removed or (self.progress if removed else None)
        self.table.clear()
        self.table.archive.clearings += 1
        self.whole, self.in_step_epoch, self.in_step_seq = False, 0, 0
        self.discarded, self._purge, self._to_rewrite = True, True, None
        self._compact([], clear=True)

    def remnant(self) -> bytes:
        """One entry with all that memory holds, to begin again from when the files are damaged. It is not whole."""
        table = self.table
        blocks: dict[str, str] = {}
        pieces = []
        for session in table.in_memory():
            head, used = texts.split(session.head)
            pieces.append(replace(session.piece(0), head=head))
            blocks |= used
        checkpoint = Checkpoint([], {}, table.erasures, False)
        standing = self.record, False, table.clock, table.mark
        later = self.in_step_epoch, table.lines, self.in_step_seq, self.removed
        return encode(Entry(*standing, pieces, blocks, checkpoint, *later))

    def stall(self) -> None:
        """The disk is known to take no writes, so nothing is confirmed, and nobody need wait to find that out."""
        self.written += 1
        self._unsynced_since.appendleft(self._clock.time() - AUDIT_S)

    def stalled_s(self, now: float) -> float:
        """How long the oldest write has been waiting for the disk."""
        return now - self._unsynced_since[0] if self._unsynced_since else 0.0

    def _replay(self, stored: list[bytes]) -> None:
        table, mark = self.table, 0
        known_texts: dict[str, str] = {}
        totals: Totals = {}
        text_sums: Sums = {}
        moves: Moves = {}
        erasures: Erasures = {}
        unreadable = 0  # their errors can quote a rider's text, so they are only counted
        for body in stored:
            try:
                entry = entries.decode(body)
            except (DecodeError, UnicodeError):
                unreadable += 1
                continue
            self.record, self.whole, table.clock, mark = entry.record, entry.whole, entry.clock, entry.mark
            self.in_step_epoch, table.lines = entry.in_step_epoch, entry.lines or table.lines
            self.in_step_seq, self.removed = entry.in_step_seq, entry.removed
            known_texts |= entry.texts
            if (checkpoint := entry.checkpoint) is not None:
                totals |= checkpoint.totals
                for second in checkpoint.totals:
                    text_sums.pop(second, None)
                text_sums |= checkpoint.text_sums
                moves |= checkpoint.moves
                erasures, self._purge = checkpoint.erasures, checkpoint.rewriting
                for session_id in checkpoint.gone:
                    table.sessions.pop(session_id, None)
            for piece in entry.pieces:
                piece.overrules = True  # the log is in the order in which the table changed
                try:
                    if piece.head is not None:
                        piece.head = texts.joined(piece.head, known_texts.__getitem__)
                    table.merge(piece)
                except (LookupError, ValueError):
                    unreadable += 1
        if unreadable:
            self.whole = False
            logger.error("cell %d: its copy is not whole, as %d log items cannot be read", self._cell, unreadable)
        table.archive.restore(totals, text_sums)
        table.erasures, table.archive.moves = erasures, {old: new for old, new in moves.items() if new}
        table.expire(mark)
        if table.archive.recount(mark):
            self.whole = False
            logger.error("cell %d: this disk's index and log disagree, so its copy is not whole", self._cell)
        self._logged = dict.fromkeys(table.sessions)
        if reader := table.archive.reader:
            for session in table.sessions.values():
                if (older := reader.find(session.id)) is not None:
                    session.archived = older.touched, len(older.tokens) // TOKEN_BYTES, hash_of(older.tokens)

    def _standing_now(self) -> tuple[Record | None, bool, int, int, int, Lines]:
        return self.record, self.whole, self.table.clock, self.table.mark, self.in_step_epoch, self.table.lines

    def _encode(self, pieces: list[Piece], checkpoint: Checkpoint | None) -> bytes:
        logged = self._logged
        new_texts: dict[str, str] = {}
        kept = [
            each
            for piece in pieces
            if (each := piece if not piece.head and piece.session in logged else self._for_log(piece, new_texts))
        ]
        lines = self.table.lines if checkpoint or self.table.lines is not self._standing[-1] else None
        self._standing = self._standing_now()
        later = self.in_step_epoch, lines, self.in_step_seq, self.removed
        entry = encode(Entry(*self._standing[:4], kept, new_texts, checkpoint, *later))
        self._log_bytes += len(entry)
        return entry

    def _for_log(self, piece: Piece, new_texts: dict[str, str]) -> Piece | None:
        """A request is logged once, with the first change to its session that the archive lacks."""
        if piece.session in self._logged:
            return replace(piece, head=None)
        session = self.table.hold(piece.session)
        if session is None or session.archived == session.version:
            return None
        self._logged[session.id] = None
        whole = session.piece(0)
        whole.head, blocks = texts.split(session.head)
        new_texts |= {name: text for name, text in blocks.items() if name not in self._logged_texts}
        self._logged_texts.update(blocks)
        return whole

    def _compaction_due(self) -> bool:
        grown = self._entries_since >= COMPACT_EVERY_ENTRIES or self._bytes_since >= COMPACT_AT_BYTES
        return self._purge or grown or bool(self.table.archive.moves)

    def _compact(self, pieces: list[Piece], clear: bool = False) -> None:
        table = self.table
        room_bytes, self._entries_since, self._bytes_since = COMPACT_AT_BYTES + self._bytes_since, 0, 0
        long = self._log_bytes > max(SHORTEST_LOG_BYTES, LOG_GROWTH * self._rewritten_bytes)
        if rotate := (long or self._purge) and self._to_rewrite is None:
            self._logged = {session_id: None for session_id in self._logged if session_id in table.sessions}
            self._to_rewrite, self._logged_texts = dict(self._logged), set()
            self._scrub, self._purge = self._purge, False
            self._log_bytes = self._rewritten_bytes = 0
        moved = list(table.sessions.values()) if table.moved else []
        if not self._compactions:  # or the disk might not show all of a second's rows yet
            moved += (lifted := table.lift_moved(MOVED_A_COMPACTION))
            room_bytes += sum(map(_size_bytes, lifted))
        pieces, table.moved = [*pieces, *(session.piece(len(session.tokens)) for session in moved)], False
        resting, room_bytes = self._archive_resting(room_bytes)
        gone, self._erased = [*(self._erased or []), *(session.id for session in resting)], None
        for session_id in gone:
            self._logged.pop(session_id, None)
        rewritten = self._rewrite(min(room_bytes, COMPACT_AT_BYTES))
        trim = self._to_rewrite == {}
        scrub = trim and self._scrub
        if trim:
            self._to_rewrite, self._scrub = None, False
        rewriting = self._purge or self._to_rewrite is not None
        change, totals = table.archive.take_change(EVERYTHING if clear else table.mark, self.retention_s)
        totals, sums = table.archive.totals | totals if rotate else totals, table.archive.text_sums
        sums = {second: sums[second] for second in totals if second in sums}
        checkpoint = Checkpoint(gone, totals, table.erasures, rewriting, sums, self._moves_to_log(rotate))
        compaction = Compaction(change, rotate, self._encode([*rewritten, *pieces], checkpoint), trim, scrub)
        self._compactions += 1
        self._begin_write()
        if scrub:
            self._scrub_write = self.written
        self._purge |= self._rows_kept and change.mark >= table.mark  # they go now, and must be overwritten
        self._rows_kept = change.mark < table.mark
        more, written = rewriting or room_bytes <= 0, [(session, session.version) for session in resting]
        self._disk.compact(self._cell, compaction, partial(self._compacted, written, clear, more))

    def _moves_to_log(self, whole: bool) -> Moves:
        before, moves = self._logged_moves, self.table.archive.moves
        self._logged_moves = moves
        changed = {old: new for old, new in moves.items() if whole or before.get(old) != new}
        return dict.fromkeys(before.keys() - moves.keys(), 0) | changed

    def _archive_resting(self, room_bytes: int) -> tuple[list[Session], int]:
        """A session from before the mark stays out: a catch-up has brought it, and news of it may be on its way."""
        table, resting = self.table, []
        for session in table.sessions.values():
            archivable = session.touched >= table.mark and session.touched not in table.archive.moves
            if (session.finish or session.touched < table.clock - AT_REST_S) and archivable:
                resting.append(session)
                if session.archived != session.version:
                    table.put_in_archive(session)
                    if (room_bytes := room_bytes - _size_bytes(session)) <= 0:
                        break
        return resting, room_bytes

    def _rewrite(self, room_bytes: int) -> list[Piece]:
        pieces = []
        while self._to_rewrite and room_bytes > 0:
            session_id, _ = self._to_rewrite.popitem()
            if session_id in self._logged and (session := self.table.sessions.get(session_id)) is not None:
                del self._logged[session_id]
                pieces.append(session.piece(0))
                room_bytes -= _size_bytes(session)
                self._rewritten_bytes += _size_bytes(session)
        return pieces

    def _compacted(self, written: list[tuple[Session, Version]], cleared: bool, more: bool) -> None:
        self._compactions -= 1
        self.table.archive.clearings -= cleared
        if not self._compactions and self._erased is None:
            self.table.erased_rows.clear()
        for session, version in written:
            self.table.release(session, version)
        if not self._compactions and (more or self._compaction_due()):
            self._compact([])
        self._finish_write()

    def _begin_write(self) -> None:
        self.written += 1
        self._unsynced_since.append(self._clock.time())

    def _finish_write(self) -> None:
        self.synced += 1
        self._unsynced_since.popleft()
        self.on_synced()


def _size_bytes(session: Session) -> int:
    return len(session.head.request.prompt) + len(session.tokens) * TOKEN_BYTES + SESSION_OVERHEAD_BYTES
