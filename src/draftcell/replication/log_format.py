"""The entries of a cell's log. Each is a frame on the disk, so damage to one costs no other.

A write has the copy's standing, then any blocks of text that the log lacks, and then a piece for each session that
has changed. A session's first piece in a log is whole, and names its blocks by their digests. Each later one carries
the session's rank and stamp and the hash of the text before it, so one that follows a lost piece cannot be joined on.
"""

import msgspec
from msgspec import Struct

from draftcell.protocol.peer import Lines, Piece, Progress, Record, Removal, Retention, Waits


class Absent(Struct, frozen=True, gc=False):
    """For how long the cell has been out of this server's fleet file (`cell.removals`)."""

    edition: int = 0  # the number of that file's
    seconds: int = 0
    agreed_s: int = 0
    retentions_s: tuple[tuple[str, int], ...] = ()


class Standing(Struct, omit_defaults=True, gc=False):
    """All of a copy but its sessions. The last in the log counts. Fields go by name, so more can be added."""

    record: Record | None
    whole: bool
    clock: int
    progress: Progress
    removed: Removal | None = None
    lines: Lines = {}  # those that have changed; all of them at a compaction
    gone: list[bytes] = []  # sessions whose earlier pieces no longer count, as they were archived or erased
    rewriting: bool | None = None  # at a compaction: whether older logs are still needed
    waits: Waits = {}  # as for `lines`
    marked_under: dict[int, tuple[int, ...]] = {}  # the rest of each of `lines`, which has only clocks and marks
    served_under: Retention | None = None  # if it is not the record's
    absent: Absent | None = None


_standings, _others = msgspec.msgpack.Decoder(Standing), msgspec.msgpack.Decoder(Piece | str)
_MAP_STARTS = (*(bytes([first]) for first in range(0x80, 0x90)), b"\xde")  # in MessagePack


def decode(entry: bytes) -> Standing | Piece | str:
    return _standings.decode(entry) if entry.startswith(_MAP_STARTS) else _others.decode(entry)
