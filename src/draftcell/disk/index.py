"""Where each frame of a segment lies. The rows are in memory. Their file only spares a start from reading every frame.

That file is rows end to end. A later row for the same frame replaces an earlier one, and a size of 0 deletes it.
"""

from bisect import bisect_left
from collections.abc import Collection

import numpy as np

# `order` is the first four bytes of an id, and then the frame's place. `second` counts from the start of the span.
ROW = np.dtype([("order", "<i8"), ("size", "<u4"), ("second", "<i4"), ("owner", "<i4"), ("sum", "<u4")])
BLOCK = -1  # the second of a block of text that sessions share. Its `sum` is not a checksum, but counts them.
PLACES = 1 << 32
TWO_OWNERS, HALF_BITS = 0x55, 12  # see `owner_key`

Row = tuple[int, int, int, int, int]


def key(name: bytes) -> int:
    """Of a session's id, an owner or a digest. Others may have the same."""
    return int.from_bytes(name[:4], signed=True)


def owner_key(phone: bytes, user: bytes | None) -> int:
    """A row has room for one key, so a session with two owners gets a flag and the first 12 bits of each one's."""
    if user is None:
        return key(phone)
    return TWO_OWNERS << 2 * HALF_BITS | _half(phone) << HALF_BITS | _half(user)


def with_owners(rows: np.ndarray, owners: Collection[bytes]) -> list[Row]:
    """The rows of all those owners' sessions, and a few others."""
    if not owners:
        return []
    keys, halves = rows["owner"], [_half(owner) for owner in owners]
    found = np.isin(keys, [key(owner) for owner in owners])
    shared = np.flatnonzero(keys >> 2 * HALF_BITS == TWO_OWNERS)
    for shift in 0, HALF_BITS:
        found[shared] |= np.isin((keys[shared] >> shift) % (1 << HALF_BITS), halves)
    chosen: list[Row] = rows[found].tolist()
    return chosen


def _half(owner: bytes) -> int:
    return int.from_bytes(owner[:2]) >> 16 - HALF_BITS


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
