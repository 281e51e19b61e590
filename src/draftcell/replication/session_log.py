"""A server's copy of one cell. Changes go to a log, and sessions that come to rest move on to the archive.

A start reads only the log, so the log is kept short. When it has grown, a new one is begun, the running sessions are
written into it again, and the old one is deleted. That is also how expired and erased text leaves the log. The work is
done in small compactions, one at a time, so that no ack waits long behind one.
"""

import logging
from collections import deque
from collections.abc import Callable, Collection, Iterable
from functools import partial

from msgspec import DecodeError
from msgspec.structs import replace

from draftcell.ports import ArchiveChange, Clock, Compaction, Disk, Stored
from draftcell.protocol.limits import SEAT_KEPT_S
from draftcell.protocol.peer import (
    STALLED_S,
    Head,
    Lines,
    Piece,
    Progress,
    Record,
    Removal,
    Retention,
    Version,
    Waits,
    Witness,
    encode,
)
from draftcell.replication.log_format import Absent, Standing, decode
from draftcell.replication.timing import AUDIT_S, LIVE_S
from draftcell.sessions import lines, texts, waits
from draftcell.sessions.erasures import Erasures, owners
from draftcell.sessions.known_dates import KnownDates
from draftcell.sessions.session import TOKEN_BYTES, Session, version_of
from draftcell.sessions.table import Table

logger = logging.getLogger("draftcell")

COMPACT_EVERY_ENTRIES = 250
COMPACT_AT_BYTES = 500_000  # and about as much is moved by one compaction
SHORTEST_LOG_BYTES = 1_000_000
LOG_GROWTH = 3  # a log is replaced at this many times the size of the sessions that it began with
AT_REST_S = SEAT_KEPT_S + LIVE_S  # for an unfinished session
SESSION_OVERHEAD_BYTES = 100


class SessionLog:
    """Owns one cell's table on this server, and keeps the disk in step with it."""

    def __init__(
        self,
        cell: int,
        disk: Disk,
        clock: Clock,
        stored: Stored,
        retention_s: int,
        erasures: Erasures | None = None,
        dates: KnownDates | None = None,
    ) -> None:
        self.table = Table(disk.archive(cell), erasures, dates)
        self.record: Record | None = None  # the newest that a primary has shown this server; its epoch is a fence
        self.whole = False  # it once completed a catch-up
        self.in_step_epoch = 0  # the last in which it held all that its primary did
        self.in_step_seq = 0  # and up to which write. It is saved only along with other changes.
        self.in_step_dated: int | None = None  # of that epoch's record, if it is known
        self.unread = stored.unread  # some files are, and no primary has needed this copy since the start
        self.removed: Removal | None = None  # if it was dropped with its cell, until it is whole again
        self.absent: Absent | None = None
        self.discarded = False  # by this process, which a record may still list
        self.early = False  # a record may list this process, although it has yet to get the archive
        self.retention_s = retention_s
        self.served_under = (0, 0)  # the record's `retention` when it was last in step
        self.written = 0
        self.synced = 0
        self.on_synced: Callable[[], object] = lambda: None
        self._cell = cell
        self._disk = disk
        self._clock = clock
        self._unsynced_since: deque[float] = deque()
        self._logged: dict[bytes, Head] = {}  # sessions that the logs hold, from these heads on
        self._to_rewrite: dict[bytes, None] | None = None  # of those: the ones that an older log is still needed for
        self._logged_texts: dict[str, str] = {}  # with their digests
        self._purge = False  # the log holds text that has to go
        self._scrub = False  # the older logs do
        self._scrub_write = 0  # the last that deleted such logs
        self._compactions = 0  # under way
        self._writes_since = self._bytes_since = self._rewritten_bytes = 0
        self._log_bytes = sum(map(len, stored.entries))
        intact = self._replay(stored)
        if self.record is not None and self.record.epoch == self.in_step_epoch:
            self.in_step_dated = self.record.dated
        self._had_text = bool(self.table)  # since the files were last left with none
        self._standing, self._purged_marks = self._standing_now(), self.table.marks
        self._compacted_marks = self.table.marks  # those of the last purge that the disk was given
        self._log_second = lines.second_of(self.table.clock)  # when the log began
        if not intact:  # it is an old disk, and the next log leaves the damage behind
            self.whole, self._purge = False, True
        if erasures and (stored.entries or self.table):  # the last process may have ended before it had purged them all
            self.erase(owners(erasures.packed()))
        elif not intact:
            self.save([])

    @property
    def purging(self) -> bool:
        """Text that has been dropped from the table may still be in a log, or in the archive."""
        return self._purge or self._scrub or self.synced < self._scrub_write

    @property
    def progress(self) -> Progress:
        return self.in_step_epoch, self.in_step_seq

    def in_step(self, epoch: int, seq: int) -> None:
        """It now has all that this primary had, up to that write."""
        self.whole, self.in_step_epoch, self.in_step_seq, self.removed = True, epoch, seq, None
        self.early, self.served_under = False, _retention(self.record)
        self.in_step_dated, self.unread = self.record.dated if self.record else None, False

    @property
    def clogged(self) -> bool:
        """Its files hold text that has to go, and the disk has no room to write them anew."""
        return self._had_text and self.purging and self._disk.lacks_room(self._cell)

    def give_up_unread(self) -> None:
        self.unread = False
        self._disk.give_up_unread(self._cell)

    def save(self, pieces: list[Piece]) -> int:
        """Write pieces that the table already holds. They are on disk once `synced` reaches the number returned."""
        if self.table.marks is not self._purged_marks:
            self._purge, self._purged_marks = True, self.table.marks
        self._log_second = min(self._log_second, second := lines.second_of(self.table.clock))
        if second > self._log_second + lines.span_s(self.retention_s) + LIVE_S and self._had_text:
            self._purge = True  # a full disk deletes whole files, so none may mix sessions that expire far apart
        risen = self.table.marks is not self._compacted_marks
        stalled = risen and self._had_text and self.stalled_s(self._clock.time()) > STALLED_S  # it can still delete
        if stalled or (not self._compactions and self._compaction_due()):
            self._compact(pieces)
        elif pieces or self._standing_now() != self._standing:
            written = self._encode(pieces)
            self._writes_since += 1
            self._bytes_since += sum(map(len, written))
            self._begin_write()
            self._disk.append(self._cell, written, self._finish_write)
        return self.written

    def archive_unseen(self, pieces: list[Piece]) -> None:
        """Write whole sessions that the table lacks. It counts them only once its archive is loaded again."""
        change = ArchiveChange([], pieces, {}, lines.span_s(self.retention_s))
        self._disk.compact(self._cell, [], Compaction(change), bool)

    def unsaved(self, pieces: list[Piece]) -> Piece | None:
        """Of those that were just given to `save`, one whose tokens it left out, since the table lacks its session."""
        logged, table = self._logged, self.table
        for piece in pieces:
            if piece.tokens and not (piece.session in logged and piece.session in table.sessions):
                session = table.get(piece.session)
                if session is None or session.archived != session.version:
                    return piece
        return None

    def meet(self, theirs: Lines, their_waits: Waits) -> bool:
        """Take another copy's clocks and marks. True if any session was spared from them.

        A log's marks apply before its pieces, so those sessions are written first.
        """
        table = self.table
        table.meet_waits(their_waits)
        if spared := [*table.overrule(theirs, self.served_under), *table.spare(theirs)]:
            self.save(spared)
        table.meet(theirs)
        if self._had_text and self._compactions and not table:  # the one under way may never find room
            self._purge, self._to_rewrite = True, None
            self._compact([])
        return bool(spared)

    def erase(self, names: Collection[bytes]) -> list[Session]:
        """An erasure of these owners has become known. Returns the sessions that go."""
        gone, self._purge = self.table.erase(names), True
        self._compact([], unlogged=gone)
        return gone

    def outlived(self, theirs: Witness, unneeded_s: float) -> bool:
        """Whether a cell that is served without this copy has expired all of it.

        That cell would close a line which it has never met. It cannot confirm that, so the copy waits the retention.
        """
        if unneeded_s <= self.served_under[1] and lines.overruled(self.table.lines, theirs.lines, self.served_under):
            return False
        closed = lines.closing(self.table.lines, theirs.clock, self.retention_s)
        return self.table.expired_by(theirs.lines | (closed if unneeded_s > self.retention_s else {}))

    def discard(self, removed: bool = False) -> None:
        """Drop the sessions of a cell that has long been held by others, or `removed`. The epoch stays."""
        self.removed = self.removed or (Removal(self.progress, tuple(self.table.lines)) if removed else None)
        self.table.clear()
        self.table.archive.clearings += 1
        self.whole, self.in_step_epoch, self.in_step_seq = False, 0, 0
        self.discarded, self._purge, self._to_rewrite = True, True, None
        self._compact([], clear=True)

    def remnant(self) -> list[bytes]:
        """Entries with all that memory holds, to begin again from when the files are damaged. They are not whole."""
        table, pieces = self.table, []
        blocks: dict[str, str] = {}
        for session in table.in_memory():
            head, used = texts.split(session.head)
            pieces.append(replace(session.piece(0), head=head))
            blocks |= used
        standing = replace(self._standing_with(table.lines), whole=False, waits=table.waits)
        return [encode(entry) for entry in (standing, *blocks.values(), *pieces)]

    def stall(self) -> None:
        """The disk is known to take no writes, so nobody need wait to find that out. That ends when one is done."""
        self._compact([])
        self._unsynced_since[0] -= AUDIT_S

    def stalled_s(self, now: float) -> float:
        """How long the oldest write has been waiting for the disk."""
        return now - self._unsynced_since[0] if self._unsynced_since else 0.0

    def _replay(self, stored: Stored) -> bool:
        """False if anything is lost."""
        table = self.table
        blocks: dict[str, str] = {}
        archived: dict[bytes, Session] = {}  # or erased
        unreadable = 0  # their errors can quote a rider's text, so they are only counted
        for body in stored.entries:
            try:
                match entry := decode(body):
                    case Piece():
                        if entry.head is not None:
                            entry.head = texts.joined(entry.head, blocks.__getitem__)
                            table.sessions.pop(entry.session, None)
                        table.merge(entry)
                    case Standing():
                        self._take_standing(entry)
                        archived |= {name: table.sessions.pop(name) for name in entry.gone if name in table.sessions}
                    case str():
                        blocks[texts.digest(entry)] = entry
            except (DecodeError, LookupError, ValueError):
                unreadable += 1
        if unreadable:
            logger.error("cell %d: its copy is not whole, as %d log entries cannot be read", self._cell, unreadable)
        table.archive.load()
        if not (intact := stored.intact and not unreadable):
            for name, session in archived.items():  # the log may still have what the archive has lost
                if table.get(name) is None:
                    table.merge(session.piece(0))
        self._logged = {name: session.head for name, session in table.sessions.items()}
        for session in table.sessions.values():
            if (other := table.archive.find(session.id)) is not None:
                session.archived = version_of(other)
                if not intact:
                    table.merge(other)
        table.meet(lines.reaching(table.stamps()))  # in case the entry that raised a clock was lost
        return intact

    def _take_standing(self, entry: Standing) -> None:
        self.record, self.whole, self.removed, self.table.clock = entry.record, entry.whole, entry.removed, entry.clock
        self.in_step_epoch, self.in_step_seq = entry.progress
        self.served_under, self.absent = entry.served_under or _retention(entry.record), entry.absent
        self.table.meet_waits(entry.waits)
        if entry.lines:
            self.table.meet({line: state + entry.marked_under.get(line, ()) for line, state in entry.lines.items()})
        if entry.rewriting is not None:
            self._purge = entry.rewriting

    def _standing_with(self, news: Lines) -> Standing:
        pairs = {line: state[:2] for line, state in news.items()}
        standing = Standing(self.record, self.whole, self.table.clock, self.progress, self.removed, pairs)
        standing.marked_under = {line: state[2:] for line, state in news.items() if state[2:]}
        standing.served_under = None if self.served_under == _retention(self.record) else self.served_under
        standing.absent = self.absent
        return standing

    def _standing_now(self) -> tuple[Record | None, bool, int, int, Absent | None, Waits, Lines]:
        table = self.table
        return self.record, self.whole, table.clock, self.in_step_epoch, self.absent, table.waits, table.lines

    def _encode(
        self, pieces: list[Piece], gone: list[bytes] | None = None, rewriting: bool | None = None
    ) -> list[bytes]:
        """A compaction gives the last two. A standing that has news is written twice, so that no one fault loses it."""
        logged = self._logged
        new_texts: dict[str, str] = {}
        kept = [
            encode(each)
            for piece in pieces
            if (each := piece if not piece.head and piece.session in logged else self._for_log(piece, new_texts))
        ]
        before, now, known = self._standing, self._standing_now(), self.table.lines
        news = known if gone is not None else {} if known is before[-1] else lines.news(before[-1], known)
        asked = waits.news(before[-2] if gone is None else {}, now[-2])
        standing = encode(replace(self._standing_with(news), gone=gone or [], rewriting=rewriting, waits=asked))
        written = [standing, *map(encode, new_texts.values()), *kept, *[standing] * (gone is not None or now != before)]
        self._standing = now
        self._log_bytes += sum(map(len, written))
        return written

    def _for_log(self, piece: Piece, new_texts: dict[str, str]) -> Piece | None:
        """A request is logged once, with the first change to its session that the archive lacks."""
        if (session := self.table.hold(piece.session)) is None:
            return None
        if self._logged.get(session.id) is session.head:  # one that expired and came again has another
            return replace(piece, head=None)
        if session.archived == session.version:
            return None
        self._logged[session.id] = session.head
        whole = session.piece(0)
        whole.head, blocks = texts.split(session.head, self._logged_texts)
        for name, text in blocks.items():
            if text not in self._logged_texts:
                new_texts[name], self._logged_texts[text] = text, name
        return whole

    def _compaction_due(self) -> bool:
        grown = self._writes_since >= COMPACT_EVERY_ENTRIES or self._bytes_since >= COMPACT_AT_BYTES
        return self._purge or grown

    def _compact(self, pieces: list[Piece], unlogged: Iterable[Session] = (), clear: bool = False) -> None:
        table = self.table
        if purges := self._purge or self._scrub:
            self._compacted_marks = table.marks
            self._logged_texts = {}  # a full disk overwrites the blocks that no live session uses
        room_bytes, self._writes_since, self._bytes_since = COMPACT_AT_BYTES + self._bytes_since, 0, 0
        long = self._log_bytes > max(SHORTEST_LOG_BYTES, LOG_GROWTH * self._rewritten_bytes)
        if rotate := (long or self._purge) and self._to_rewrite is None:
            self._logged = {name: head for name, head in self._logged.items() if name in table.sessions}
            self._to_rewrite, self._logged_texts = dict.fromkeys(self._logged), {}
            self._scrub, self._purge = self._purge, False
            self._log_bytes, self._rewritten_bytes, self._log_second = 0, 0, lines.second_of(table.clock)
        resting, room_bytes = self._archive_resting(room_bytes)
        gone = [session.id for session in (*unlogged, *resting)]
        for session_id in gone:
            self._logged.pop(session_id, None)
        rewritten = self._rewrite(min(room_bytes, COMPACT_AT_BYTES))
        trim = self._to_rewrite == {}
        scrub = trim and self._scrub
        if trim:
            self._to_rewrite, self._scrub = None, False
        rewriting = self._purge or self._to_rewrite is not None
        if empties := rotate and trim and self._had_text and not table:
            self._had_text = False
        change = table.archive.take_change(self.retention_s, clear)
        compaction = Compaction(change, rotate, trim, empties, tuple(table.sessions), purges)
        logged = self._encode([*rewritten, *pieces], gone, rewriting)
        self._compactions += 1
        self._begin_write()
        if scrub:
            self._scrub_write = self.written
        more, written = rewriting or room_bytes <= 0, [(session, session.archived) for session in resting]
        self._disk.compact(self._cell, logged, compaction, partial(self._compacted, written, clear, more))

    def _archive_resting(self, room_bytes: int) -> tuple[list[Session], int]:
        table, resting = self.table, []
        for session in table.sessions.values():
            if session.finish or (session.touched != table.clock and table.age_s(session.touched) > AT_REST_S):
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

    def _compacted(self, written: list[tuple[Session, Version | None]], cleared: bool, more: bool) -> None:
        self._compactions -= 1
        self.table.archive.clearings -= cleared
        if not self._compactions and not self.table.archive.removing:
            self.table.dropped_rows.clear()
        for session, version in written:
            self.table.release(session, version)
        if not self._compactions and (more or self._compaction_due()):
            self._compact([])
        self._finish_write()

    def _begin_write(self) -> None:
        self.written += 1
        self._had_text = self._had_text or bool(self.table)
        self._unsynced_since.append(self._clock.time())

    def _finish_write(self) -> None:
        self.synced += 1
        self._unsynced_since.popleft()
        self.on_synced()


def _retention(record: Record | None) -> Retention:
    return record.retention if record else (0, 0)


def _size_bytes(session: Session) -> int:
    return len(session.head.request.prompt) + len(session.tokens) * TOKEN_BYTES + SESSION_OVERHEAD_BYTES
