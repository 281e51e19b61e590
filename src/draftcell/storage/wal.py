"""SQLite ignores its log from the first damaged frame onwards, and says nothing. This counts what that loses.

The layout is given at https://www.sqlite.org/fileformat.html#the_write_ahead_log
"""

import struct
from pathlib import Path

HEADER = struct.Struct(">4s12xII8x")  # the magic number, and two salts
FRAME = struct.Struct(">4xIII8x")  # the file's size if the frame ends a commit, and the salts
PAGE_BYTES = 4096
MAGIC = (b"\x37\x7f\x06\x82", b"\x37\x7f\x06\x83")


def commit_frames(database: Path) -> list[int] | None:
    """The frames, counted from 1, that end a commit. None if the log has no header that could tell."""
    try:
        data = database.with_name(f"{database.name}-wal").read_bytes()
    except FileNotFoundError:
        return []
    if len(data) <= HEADER.size:
        return []
    magic, *salts = HEADER.unpack_from(data)
    if magic not in MAGIC:
        return None
    starts = range(HEADER.size, len(data) - FRAME.size, FRAME.size + PAGE_BYTES)
    frames = enumerate((FRAME.unpack_from(data, start) for start in starts), 1)
    # Frames left from an earlier pass over the file differ in both salts, and damage to one frame is unlikely to.
    return [number for number, (size, first, second) in frames if size and (first == salts[0] or second == salts[1])]
