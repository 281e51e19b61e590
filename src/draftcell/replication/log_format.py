"""The entries of a cell's log. They are merged in order, and the last one gives the copy's standing."""

import msgspec
from msgspec import Struct

from draftcell.protocol.peer import Lines, Piece, Progress, Record
from draftcell.sessions.archive import Sums, Totals
from draftcell.sessions.moves import Moves
from draftcell.sessions.table import Erasures


class Checkpoint(Struct, array_like=True, gc=False):
    """What a compaction changed besides the log."""

    gone: list[bytes]  # sessions whose earlier entries no longer count, as they were archived or erased
    totals: Totals  # those that changed; all of them at the start of a log
    erasures: Erasures
    rewriting: bool  # older logs are still needed
    text_sums: Sums = {}  # for those of the totals that have one
    moves: Moves = {}  # like `totals`; 0 for a second whose rows have been written again


class Entry(Struct, array_like=True, omit_defaults=True, gc=False):
    record: Record | None
    whole: bool
    clock: int
    mark: int
    pieces: list[Piece]  # a session's first one in a log is whole, and names its prefix by digests
    texts: dict[str, str] = {}  # by digest: those that this log does not hold yet
    checkpoint: Checkpoint | None = None
    in_step_epoch: int = 0
    lines: Lines | None = None  # with a checkpoint, and when they have changed
    in_step_seq: int = 0
    removed: Progress | None = None


entries = msgspec.msgpack.Decoder(Entry)
