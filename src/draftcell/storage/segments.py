"""The files that hold archived sessions. Each has one cell's sessions from one span of its clock, end to end."""

import os
import struct
import weakref
import zlib
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import astuple

from draftcell.protocol.peer import Head, encode
from draftcell.protocol.phone import Finish, Request
from draftcell.sessions.table import TOKEN_BYTES, owner
from draftcell.storage.entries import CorruptError

PATTERN = "sessions-*"
CRC = struct.Struct("<I")
KEY = struct.Struct("<qq12sqq")
SPARE_FILES = 4  # so that a crowd of connections, using up the limit on open files, cannot stop a write

_bodies = msgspec.msgpack.Decoder(tuple[Head, Finish, bytes])


class Span(NamedTuple):
    segment: int
    cell: int
    since: int
    until: int

    @property
    def file_name(self) -> str:
        return f"sessions-{self.cell}-{self.since}-{self.until}-{self.segment}"


class Row(NamedTuple):
    """A session's line in the index."""

    segment: int
    id: bytes
    touched: int
    length: int
    owner: int
    place: int
    size: int


def owner_key(name: bytes) -> int:
    return int.from_bytes(name[:4], signed=True)


def packed(segment: int, session: bytes, touched: int, head: Head, finish: Finish, tokens: bytes) -> tuple[int, bytes]:
    """The owner's key, and the body. The body's checksum covers its row too, since SQLite checks no values."""
    fields = list(astuple(head.request))
    for default in reversed(Request.__struct_defaults__):  # they would be a twentieth of a small session
        if fields[-1] != default:
            break
        fields.pop()
    key, body = owner_key(owner(head.phone)), encode(((head.phone, fields), finish, tokens))
    row = KEY.pack(segment, key, session, touched, len(tokens) // TOKEN_BYTES)
    return key, CRC.pack(zlib.crc32(body, zlib.crc32(row))) + body


class Segment:
    """Owns one open file. It is closed once no thread refers to it, so a read never meets a closed file."""

    def __init__(self, span: Span, file: int, size: int) -> None:
        self.span = span
        self.file = file
        self.size = size  # of the part that the index has been told of
        weakref.finalize(self, os.close, file)

    def read(self, place: int, size: int) -> bytes:
        if not 0 <= place <= place + size <= os.fstat(self.file).st_size:
            raise CorruptError(f"{self.span.file_name} is cut short")
        return os.pread(self.file, size, place)

    def unpacked(self, row: Row) -> tuple[Head, Finish, bytes]:
        data = self.read(row.place, row.size)
        body, key = memoryview(data)[CRC.size :], KEY.pack(row.segment, row.owner, row.id, row.touched, row.length)
        if CRC.pack(zlib.crc32(body, zlib.crc32(key))) != data[: CRC.size]:
            raise CorruptError(f"session {row.id.hex()} in {self.span.file_name} fails its checksum")
        return _bodies.decode(body)

    def write(self, place: int, data: bytes) -> None:
        written = 0
        while written < len(data):
            written += os.pwrite(self.file, memoryview(data)[written:], place + written)


class Segments:
    """Owns a folder's open segments. Only the writing thread changes them."""

    def __init__(self, folder: Path, folder_file: int) -> None:
        self.open: dict[int, Segment] = {}
        self._folder = folder
        self._folder_file = folder_file
        self._spares: list[int] = []
        self._last = 0
        self._keep_spares()

    def load(self, span: Span, size: int) -> None:
        try:
            segment = Segment(span, os.open(self._folder / span.file_name, os.O_RDWR), size)
        except FileNotFoundError:
            raise CorruptError(f"{span.file_name} is missing") from None
        self.open[span.segment], self._last = segment, max(self._last, span.segment)
        segment.read(size, 0)

    def tidy(self) -> None:
        """Delete what a crash left behind that the index knows nothing of."""
        for segment in self.open.values():
            os.ftruncate(segment.file, segment.size)
        known = {segment.span.file_name for segment in self.open.values()}
        for path in self._folder.glob(PATTERN):
            if path.name not in known:
                path.unlink()

    def covering(self, cell: int, touched: int, span_s: int) -> Segment:
        since = touched - touched % span_s
        for segment in self.open.values():
            if segment.span[1:] == (cell, since, since + span_s):
                return segment
        span = Span(self._last + 1, cell, since, since + span_s)
        if self._spares:
            os.close(self._spares.pop())
        segment = Segment(span, os.open(self._folder / span.file_name, os.O_CREAT | os.O_RDWR, 0o600), 0)
        os.fsync(self._folder_file)
        self.open[span.segment], self._last = segment, span.segment
        self._keep_spares()
        return segment

    def delete(self, segment: Segment) -> None:
        (self._folder / segment.span.file_name).unlink(missing_ok=True)

    def close(self) -> None:
        self.open = {}
        while self._spares:
            os.close(self._spares.pop())

    def _keep_spares(self) -> None:
        with suppress(OSError):
            while len(self._spares) < SPARE_FILES:
                self._spares.append(os.open(os.devnull, os.O_RDONLY))
