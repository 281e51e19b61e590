"""What the index should hold, in little memory. SQLite checks no rows, so one that is gone would leave no trace.

Ids are put in buckets by their first bits. A search reads its whole bucket, and the ids must have the sum that is kept.
"""

import sqlite3
import struct

import numpy as np

from draftcell.storage.entries import CorruptError

ID = struct.Struct(">III")
BUCKET_BITS = 14
_SHIFT = 32 - BUCKET_BITS


def bucket(session: bytes) -> tuple[int, bytes, bytes]:
    """Its number, and two keys between which its ids lie."""
    number = int.from_bytes(session[:4].ljust(4)) >> _SHIFT
    return number, (number << _SHIFT).to_bytes(4), ((number + 1 << _SHIFT) - 1).to_bytes(4).ljust(ID.size, b"\xff")


def sum_of(sessions: list[bytes]) -> int:
    return sum(sum(ID.unpack(session)) for session in sessions) % 2**32


def by_bucket(ids: bytes) -> np.ndarray:
    """The ids are end to end."""
    if len(ids) % ID.size:
        raise CorruptError("an id in the index is garbled")
    words, sums = np.frombuffer(ids, ">u4").reshape(-1, 3), np.zeros(1 << BUCKET_BITS, np.uint32)
    np.add.at(sums, words[:, 0] >> _SHIFT, words.sum(axis=1, dtype=np.uint32))
    return sums


def indexed(db: sqlite3.Connection, segment: int, among: list[bytes] | None = None) -> bytes:
    """A segment's ids, end to end. They come as one value, since each row would cost a wait for the GIL."""
    only = "" if among is None else f"""AND id IN ({",".join(f"x'{session.hex()}'" for session in among)})"""
    (ids,) = db.execute(f"SELECT group_concat(hex(id), '') FROM sessions WHERE segment = {segment:d} {only}").fetchone()
    return bytes.fromhex(ids or "")
