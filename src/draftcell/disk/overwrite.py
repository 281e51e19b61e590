"""Takes erased and expired text out of the files of a full disk, by writing zeros over it.

A compaction needs room, but a frame can be overwritten where it lies, and that costs no other frame. What goes is what
the waiting compactions would delete. No manifest says so yet, so a start before there is room finds the copy damaged,
and keeps every frame that is sound. A crash at any step therefore loses no live session.
"""

from collections.abc import Collection, Iterable

from msgspec import DecodeError

from draftcell.disk import index
from draftcell.disk.log import MANIFEST, Log
from draftcell.disk.segment import Hole, Segment
from draftcell.protocol.peer import Piece
from draftcell.replication import log_format
from draftcell.sessions import texts

Entry = log_format.Standing | Piece | str | None  # None if it cannot be decoded


class Survivors:
    """Of the sessions and blocks of text in a cell's logs and waiting writes, those that are still needed."""

    def __init__(self, held: Collection[bytes], segments: list[Segment], entries: Iterable[Entry]) -> None:
        """A session is alive if memory holds it or a segment does, so the dead must have left the segments' rows."""
        pieces = [entry for entry in entries if isinstance(entry, Piece)]
        keys = list({index.key(piece.session) for piece in pieces})
        self.sessions = set(held)
        for segment in segments:
            self.sessions.update(piece.session for _, piece in segment.stored(index.with_keys(segment.rows, keys)))
        self._digests: set[str] = set()
        for piece in pieces:
            if piece.head is not None and piece.session in self.sessions:
                self._digests.update(piece.head.request.prefix)

    def need(self, entry: Entry) -> bool:
        if isinstance(entry, Piece):
            return entry.session in self.sessions
        if isinstance(entry, str):
            return texts.digest(entry) in self._digests
        return True


class LogContents:
    """Where a log has its entries."""

    def __init__(self, log: Log) -> None:
        self.entries: dict[Hole, Entry] = {}
        self._log = log
        self._scraps: list[Hole] = []  # between the sound frames, such as one that a crash left half overwritten
        for place, size, body in log.scan():
            if body is None:
                self._scraps.append((place, size))
            elif not body.startswith(MANIFEST):
                self.entries[place, size] = decoded(body[1:])

    def keep_only(self, survivors: Survivors) -> None:
        dead = [hole for hole, entry in self.entries.items() if not survivors.need(entry)]
        self._log.zero([*dead, *self._scraps])


def decoded(entry: bytes) -> Entry:
    try:
        return log_format.decode(entry)
    except DecodeError:
        return None
