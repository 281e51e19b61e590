"""Finds where each of a phone's messages ends, so that the shaper charges for them however TCP groups the bytes."""

from collections.abc import Callable

from draftcell.lab.shaper.uplink import PACKET_BYTES

TLS_HANDSHAKE = 0x16
# A longer message goes on in pieces. They are whole packets, so it costs the same, and no message has to fit in memory.
PIECE_BYTES = 46 * PACKET_BYTES

Bytes = bytes | bytearray


class Framer:
    """A stream is either TLS records, or an HTTP head and then WebSocket frames."""

    __slots__ = ("_buffer", "_left_bytes", "_measure")

    def __init__(self) -> None:
        self._buffer = bytearray()
        self._left_bytes = 0  # of the current message; 0 until its length is known
        self._measure: Callable[[Bytes], int] = self._opening

    def is_one(self, data: bytes) -> bool:
        """It is exactly the next message, as most reads are, and so need not be fed."""
        between = not (self._buffer or self._left_bytes) and self._measure in (_frame_bytes, _record_bytes)
        return between and self._measure(data) == len(data) <= PIECE_BYTES

    def feed(self, data: bytes) -> None:
        self._buffer += data

    def take(self) -> bytearray | None:
        """The next message, if all of it is here."""
        buffer = self._buffer
        if not buffer:
            return None
        left_bytes = self._left_bytes or self._measure(buffer)
        size_bytes = min(left_bytes, PIECE_BYTES)
        if not 0 < size_bytes <= len(buffer):
            self._left_bytes = left_bytes
            return None
        self._left_bytes = left_bytes - size_bytes
        message = buffer[:size_bytes]
        del buffer[:size_bytes]
        return message

    def _opening(self, buffer: Bytes) -> int:
        if buffer[0] == TLS_HANDSHAKE:
            self._measure = _record_bytes
            return _record_bytes(buffer)
        end = buffer.find(b"\r\n\r\n")
        if end < 0:
            return PIECE_BYTES if len(buffer) >= PIECE_BYTES else 0
        self._measure = _frame_bytes
        return end + 4


def _record_bytes(buffer: Bytes) -> int:
    return 5 + int.from_bytes(buffer[3:5]) if len(buffer) >= 5 else 0


def _frame_bytes(buffer: Bytes) -> int:
    if len(buffer) < 2:
        return 0
    mask_bytes, length = 4 * (buffer[1] >> 7), buffer[1] & 0x7F
    if length < 126:
        return 2 + mask_bytes + length
    head_bytes = 4 if length == 126 else 10
    return head_bytes + mask_bytes + int.from_bytes(buffer[2:head_bytes]) if len(buffer) >= head_bytes else 0
