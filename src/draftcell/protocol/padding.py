"""Acks all have one size, since an onlooker could tell from their sizes which question is being answered."""

from draftcell.protocol.phone import Ack, encode

ACK_BYTES = 256  # holds the longest order and 36 tokens of any vocabulary; a longer ack takes a multiple
BIN_16, BIN_HEADER_BYTES = b"\xc5", 3

_LONGER_ARRAY = bytes([0x90 + len(Ack.__struct_fields__) + 2])  # with the tag, and one more field
_FILLERS = [BIN_16 + size.to_bytes(2) + bytes(size) for size in range(ACK_BYTES)]


def encode_ack(ack: Ack) -> bytes:
    """The padding is a further field, which phones ignore."""
    data = encode(ack)
    return _LONGER_ARRAY + data[1:] + _FILLERS[-(len(data) + BIN_HEADER_BYTES) % ACK_BYTES]
