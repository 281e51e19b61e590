"""Where each frame of a segment lies. The rows are in memory. Their file only spares a start from reading every frame.

That file is rows end to end. A later row for the same frame replaces an earlier one, and a size of 0 deletes it.
"""

from bisect import bisect_left

import numpy as np

# `order` is the first four bytes of an id, and then the frame's place. `second` counts from the start of the span.
ROW = np.dtype([("order", "<i8"), ("size", "<u4"), ("second", "<i4"), ("owner", "<i4"), ("sum", "<u4")])
BLOCK = -1  # the second of a block of text that sessions share. Its `sum` is not a checksum, but counts them.
PLACES = 1 << 32

Row = tuple[int, int, int, int, int]


def key(name: bytes) -> int:
    """Of a session's id, an owner or a digest. Others may have the same."""
    return int.from_bytes(name[:4], signed=True)


def as_array(rows: list[Row]) -> np.ndarray:
    return np.array(rows, ROW)


def merged(written: bytes) -> np.ndarray:
    """The rows that stand, in order."""
    rows = np.frombuffer(written, ROW)
    order = rows["order"].argsort(kind="stable")
    stands = rows["size"][order] > 0
    stands[:-1] &= np.diff(rows["order"][order]) != 0
    return rows.take(order[stands])


def with_keys(rows: np.ndarray, keys: list[int]) -> list[Row]:
    firsts = np.array(keys, np.int64) * PLACES
    starts, ends = rows["order"].searchsorted([firsts, firsts + (PLACES - 1)])
    return [row for each in (starts < ends).nonzero()[0] for row in rows[starts[each] : ends[each]].tolist()]


def with_key(rows: np.ndarray, wanted: int) -> list[Row]:
    """For the search that every new session makes. Unlike `with_keys`, it keeps the GIL."""
    start = end = bisect_left(orders := rows["order"].data, wanted * PLACES)
    while end < len(orders) and orders[end] // PLACES == wanted:
        end += 1
    return rows[start:end].tolist() if start < end else []
