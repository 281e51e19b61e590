"""A server's copy of one cell: the table in memory, and the same on disk as a log that is folded now and then."""

from collections import deque
from collections.abc import Callable

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from draftcell.ports import Clock, Disk
from draftcell.protocol.peer import Piece, Record, encode
from draftcell.sessions.table import Table

FOLD_EVERY_ENTRIES = 250
FOLD_AT_BYTES = 500_000  # so that a fold is a small write, however long the prompts are
HOT_S = 3


class Entry(Struct, array_like=True, gc=False):
    """The stored format. Entries are merged in order, and the last one gives the copy's standing."""

    record: Record | None
    whole: bool
    clock: int
    mark: int
    pieces: list[Piece]


_entries = msgspec.msgpack.Decoder(Entry)


class SessionLog:
    def __init__(self, cell: int, disk: Disk, clock: Clock, stored: list[bytes]) -> None:
        self.table = Table()
        self.record: Record | None = None  # the newest that a primary has shown this server; its epoch is a fence
        self.whole = False  # it once completed a catch-up
        self.discarded = False  # by this process, which a record may still list
        self.written = 0
        self.synced = 0
        self.on_synced: Callable[[], object] = lambda: None
        self._cell = cell
        self._disk = disk
        self._clock = clock
        self._unsynced_since: deque[float] = deque()
        self._unfolded: dict[bytes, None] = {}  # sessions that are not yet whole in a cold entry
        self._headed: dict[bytes, int] = {}  # of those: a time that the cold entry with its request outlasts
        self._entries_since_fold = self._bytes_since_fold = 0
        mark = 0
        for entry in map(_entries.decode, stored):
            self.record, self.whole, self.table.clock, mark = entry.record, entry.whole, entry.clock, entry.mark
            for piece in entry.pieces:
                self.table.merge(piece)
                if entry.record is None:  # as in a cold entry
                    self._headed[piece.session] = piece.touched
                else:
                    self._unfolded[piece.session] = None
        self.table.expire(mark)
        self._standing = self._entry([])

    def save(self, pieces: list[Piece]) -> int:
        """Write pieces that the table already holds. They are on disk once `synced` reaches the number returned."""
        standing = self._entry([])
        if not pieces and standing == self._standing:
            return self.written
        expired, self._standing = standing.mark > self._standing.mark, standing
        self._unfolded.update({piece.session: None for piece in pieces})
        entry = encode(self._entry(pieces))
        self._entries_since_fold += 1
        self._bytes_since_fold += len(entry)
        self._begin_write()
        if expired or self._entries_since_fold >= FOLD_EVERY_ENTRIES or self._bytes_since_fold >= FOLD_AT_BYTES:
            self._fold()
        else:
            self._disk.append(self._cell, entry, self._finish_write)
        return self.written

    def discard(self) -> None:
        """Drop the sessions of a cell that has long been held by others. The epoch stays."""
        self.table.sessions.clear()
        self.whole, self.discarded = False, True
        self._standing = self._entry([])
        self._unfolded.clear()
        self._headed.clear()
        self._begin_write()
        self._disk.fold(self._cell, b"", encode(self._standing), 0, self.table.clock + 1, self._finish_write)

    def stalled_s(self, now: float) -> float:
        """How long the oldest write has been waiting for the disk."""
        return now - self._unsynced_since[0] if self._unsynced_since else 0.0

    def _entry(self, pieces: list[Piece]) -> Entry:
        return Entry(self.record, self.whole, self.table.clock, self.table.mark, pieces)

    def _fold(self) -> None:
        """Replace the log. A session that has come to rest is written whole, for the last time.

        A busy one has its tokens written at every fold, but its request only once, among those at rest.
        """
        table = self.table
        hot: list[Piece] = []
        cold: list[Piece] = []
        before, self._headed = self._headed, {}
        for session in filter(None, map(table.sessions.get, self._unfolded)):
            piece = session.piece(0)
            if session.finish or session.touched < table.clock - HOT_S:
                cold.append(piece)
                continue
            if (headed := before.get(session.id, -1)) < table.mark:
                cold.append(replace(piece, tokens=b""))
                headed = session.touched
            self._headed[session.id], piece.head = headed, None
            hot.append(piece)
        self._unfolded = dict.fromkeys(self._headed)
        self._entries_since_fold = self._bytes_since_fold = 0
        cold_entry = encode(Entry(None, False, 0, 0, cold)) if cold else b""
        self._disk.fold(self._cell, cold_entry, encode(self._entry(hot)), table.clock, table.mark, self._finish_write)

    def _begin_write(self) -> None:
        self.written += 1
        self._unsynced_since.append(self._clock.time())

    def _finish_write(self) -> None:
        self.synced += 1
        self._unsynced_since.popleft()
        self.on_synced()
