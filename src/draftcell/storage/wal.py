"""SQLite ignores its log from the first damaged frame onwards, and says nothing. This reads the log as a restart would.

The layout is given at https://www.sqlite.org/fileformat.html#the_write_ahead_log
"""

import os
import struct
from collections.abc import Iterator
from itertools import accumulate
from pathlib import Path

import numpy as np

HEADER = struct.Struct(">4s12xII8x")  # the magic number, and two salts
FRAME = struct.Struct(">4xIII8x")  # the file's size if the frame ends a commit, and the salts
PAGE_BYTES = 4096
MAGIC = (b"\x37\x7f\x06\x82", b"\x37\x7f\x06\x83")
FRAME_BYTES = FRAME.size + PAGE_BYTES
HEADER_SALTS = slice(16, 24)
NUMBER, SIZE, SALTS, SUMS, PAGE = slice(4), slice(4, 8), slice(8, 16), slice(16, 24), slice(24, None)  # of a frame
# SQLite's checksum adds each word to the two sums before it, so the words' weights are Fibonacci numbers.
_PAIRS = accumulate(range(1 + PAGE_BYTES // 4), lambda pair, _: (pair[1], sum(pair) % 2**32), initial=(0, 1))
WEIGHTS = np.array(list(_PAIRS)[::-1], np.uint32)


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
    starts = range(HEADER.size, len(data) - FRAME.size, FRAME_BYTES)
    frames = enumerate((FRAME.unpack_from(data, start) for start in starts), 1)
    # Frames left from an earlier pass over the file differ in both salts, and damage to one frame is unlikely to.
    return [number for number, (size, first, second) in frames if size and (first == salts[0] or second == salts[1])]


def sound_frames(database: Path) -> int:
    """How many frames of its log SQLite reads."""
    try:
        file = database.with_name(f"{database.name}-wal").open("rb", 0)
    except FileNotFoundError:
        return 0
    with file:
        header = file.read(HEADER.size)
        return sum(map(len, commits_after(file.fileno(), header, HEADER.size, b""))) if sound_header(header) else 0


def commits_after(file: int, header: bytes, place: int, last: bytes) -> Iterator[np.ndarray]:
    """The frames of each sound commit from that place on. `last` is the frame that ends there, if one does."""
    before, most = last[SUMS] or header[-8:], 4
    while True:
        data = os.pread(file, most * FRAME_BYTES, place)
        frames = np.frombuffer(data, np.uint8, len(data) - len(data) % FRAME_BYTES).reshape(-1, FRAME_BYTES)
        sound, start = _count_sound(frames, header[HEADER_SALTS], before), 0
        for end in (np.flatnonzero(frames[:sound, SIZE].any(axis=1)) + 1).tolist():
            yield frames[start:end]
            start, before = end, frames[end - 1, SUMS].tobytes()
        if sound < most:
            return
        place, most = place + start * FRAME_BYTES, most * 8


def sound_header(header: bytes) -> bool:
    if len(header) < HEADER.size:
        return False
    return (np.frombuffer(header, np.uint32, 6) @ WEIGHTS[-6:]).astype(">u4").tobytes() == header[-8:]


def _count_sound(frames: np.ndarray, salts: bytes, before: bytes) -> int:
    """Each checksum runs on from the one before, over the frame's first two words and its page."""
    frames = frames[: _leading(frames[:, SALTS] == np.frombuffer(salts, np.uint8))]
    stored = np.vstack([np.frombuffer(before, ">u4"), frames[:, SUMS].view(">u4")]).astype(np.uint32)
    words = np.hstack([frames[:, NUMBER], frames[:, SIZE], frames[:, PAGE]]).view(np.uint32)
    words[:, 0] += stored[:-1, 0] + stored[:-1, 1]
    words[:, 1] += stored[:-1, 1]
    return _leading(words @ WEIGHTS == stored[1:])


def _leading(rows: np.ndarray) -> int:
    """How many rows are true throughout, before the first that is not."""
    return int(np.logical_and.accumulate(rows.all(axis=1)).sum())
