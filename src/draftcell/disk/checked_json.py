"""Small files of JSON with a checksum, since a flipped bit in a name or a number would still read as JSON."""

from typing import TypeVar
from zlib import crc32

import msgspec
from msgspec import Raw, Struct

T = TypeVar("T")


class _Checked(Struct):
    crc: int
    body: Raw


def encode(value: object) -> bytes:
    body = msgspec.json.encode(value)
    return msgspec.json.encode(_Checked(crc32(body), Raw(body)))


def decode(data: bytes, kind: type[T]) -> T:
    """Raises `ValueError` if it is damaged."""
    try:
        return msgspec.json.decode(_body(data), type=kind)
    except msgspec.DecodeError as error:
        raise ValueError(str(error)) from None


def _body(data: bytes) -> bytes:
    try:
        checked = msgspec.json.decode(data, type=_Checked)
    except msgspec.ValidationError:
        return data  # releases up to 0.7.0 wrote the body alone
    if crc32(checked.body) != checked.crc:
        raise ValueError("its checksum is wrong")
    return bytes(checked.body)
