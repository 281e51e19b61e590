"""Frames: how records lie in a file, so that damage to one costs no other.

A frame is `EDGE`, a body and its CRC-32, and `EDGE` again. In between, that byte is escaped. So a reader finds the next
frame without trusting any length, and no text can hold a frame. The checksum starts from the file's `salt` plus the
frame's place. So a frame is sound only where it was written, and not even text that damage has split can pass for one.
"""

from collections.abc import Iterable, Iterator
from zlib import crc32

EDGE, ESCAPE = b"\xc1", b"\xf5"  # UTF-8 has neither, so text does not grow
_ESCAPED_EDGE, _ESCAPED_ESCAPE = ESCAPE + b"\x01", ESCAPE + b"\x02"
_CRC_BYTES = 4
_RESIDUE = 0x2144DF1C  # the CRC-32 of anything that ends with its own


def seal(body: bytes, place: int, salt: int = 0) -> bytes:
    """The frame to write at that place in a file."""
    return seal_all([body], place, salt)


def seal_all(bodies: Iterable[bytes], place: int = 0, salt: int = 0) -> bytes:
    """Their frames end to end, to write from that place on."""
    insides = []
    for body in bodies:
        checked = body + crc32(body, salt + place).to_bytes(_CRC_BYTES, "little")
        insides.append(inside := checked.replace(ESCAPE, _ESCAPED_ESCAPE).replace(EDGE, _ESCAPED_EDGE))
        place += len(inside) + 2
    return EDGE + (2 * EDGE).join(insides) + EDGE if insides else b""


def unseal(frame: bytes, place: int, salt: int = 0) -> bytes | None:
    """The body, or None if the frame is damaged."""
    checked = frame[1:-1].replace(_ESCAPED_EDGE, EDGE).replace(_ESCAPED_ESCAPE, ESCAPE)
    sound = frame[:1] == frame[-1:] == EDGE and len(checked) >= _CRC_BYTES and crc32(checked, salt + place) == _RESIDUE
    return checked[:-_CRC_BYTES] if sound else None


def scan(data: bytes, salt: int = 0) -> Iterator[tuple[int, int, bytes | None]]:
    """The place, size and body of each frame in a file. Each stretch between sound frames comes too, with no body."""
    sound_until, start = 0, data.find(EDGE)
    while start >= 0 and (end := data.find(EDGE, start + 1)) >= 0:
        if (body := unseal(data[start : end + 1], start, salt)) is None:
            start = end
            continue
        if start > sound_until:
            yield sound_until, start - sound_until, None
        yield start, end + 1 - start, body
        sound_until, start = end + 1, data.find(EDGE, end + 1)
    if len(data) > sound_until:
        yield sound_until, len(data) - sound_until, None
