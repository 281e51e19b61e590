"""The hash that stands for a reply wherever part of it, or a verdict on it, passes between servers.

A length cannot stand for a text, since a faulty engine can give two replies to one request. The hash is CRC-32 of the
tokens. It follows from the tokens alone, so no stored format depends on it, and it grows with the reply at the cost of
the new tokens only. It guards against faults and not against forgery: servers already trust each other.
"""

from array import array
from zlib import crc32

EMPTY = 0  # the hash of no tokens

hash_of = crc32  # of a text, from its last tokens and the hash of any before them


def hash_at(tokens: "array[int]", position: int) -> int:
    """The hash of the first `position` tokens, worked out afresh."""
    return crc32(tokens[:position])
