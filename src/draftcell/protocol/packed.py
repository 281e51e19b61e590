"""A draft in the fewest bytes, with no timing. On the floor share, ten bytes take a phone 2 ms or more.

Two bytes of header come first, then two for each token, then the shape. All numbers are big-endian.
"""

from struct import Struct

import msgspec

from draftcell.protocol.limits import MAX_DRAFT_TOKENS
from draftcell.protocol.phone import Draft, FromPhone, from_phone

MESSAGEPACK, FOLLOWS, SHAPED = 1 << 15, 1 << 14, 1 << 13  # every MessagePack array starts with the first of these bits
POSITIONS = SHAPED
TOKENS = 1 << 16
HEADER_BYTES = SHAPE_BYTES = 2

_numbers = [Struct(f">{1 + tokens}H") for tokens in range(MAX_DRAFT_TOKENS + 1)]
_of_chains = {numbers.size: numbers for numbers in _numbers[1:]}  # by the size of the message
_of_trees = {numbers.size + SHAPE_BYTES * tokens: numbers for tokens, numbers in enumerate(_numbers) if tokens}


def pack(position: int, tokens: list[int], follows: bool, shape: bytes) -> bytes | None:
    """None if a number is too large for this form."""
    if position >= POSITIONS or max(tokens) >= TOKENS:
        return None
    return _numbers[len(tokens)].pack(FOLLOWS * follows | SHAPED * bool(shape) | position, *tokens) + shape


def read_phone(data: bytes) -> FromPhone:
    """Any message from a phone. Raises what `from_phone.decode` does."""
    if len(data) < HEADER_BYTES or (flags := data[0] << 8) & MESSAGEPACK:
        return from_phone.decode(data)
    if (numbers := (_of_trees if flags & SHAPED else _of_chains).get(len(data))) is None:
        raise msgspec.DecodeError(
            f"it is neither a MessagePack array nor a packed draft of 1 to {MAX_DRAFT_TOKENS} tokens"
        )
    header, *tokens = numbers.unpack_from(data)
    try:
        return Draft(header % POSITIONS, tokens, header >= FOLLOWS, None, 0, 0, b"", data[numbers.size :])
    except ValueError as error:
        raise msgspec.DecodeError(error) from None
