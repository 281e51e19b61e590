"""The files that hold archived sessions. Each has one cell's sessions from one span of its clock, end to end."""

import os
import struct
import weakref
import zlib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import astuple

from draftcell.protocol.peer import Head, encode
from draftcell.protocol.phone import Finish, Request
from draftcell.sessions.table import TOKEN_BYTES, owner
from draftcell.storage.entries import CorruptError
from draftcell.storage.files import look, reopen, version
from draftcell.storage.id_sums import by_bucket

PATTERN = "sessions-*"
CRC = struct.Struct("<I")
KEY = struct.Struct("<qq12sqq")
COPIED_AT_ONCE_BYTES = 1 << 20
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

    def __init__(self, span: Span, path: Path, size: int, flags: int = 0) -> None:
        self.span = span
        self.path = path
        self.file = os.open(path, os.O_RDWR | flags, 0o600)
        self.size = size  # of the part that the index has been told of
        self.id_sums = [by_bucket(b"")]  # and second, while a write is under way, what they will be after it
        self.checked = not size  # every row that an earlier process wrote
        weakref.finalize(self, os.close, self.file)
        self._seen = os.fstat(self.file)  # as this process left it

    def owns(self, found: os.stat_result) -> bool:
        return os.path.samestat(found, self._seen)

    def in_place(self) -> bool:
        return (found := look(self.path)) is not None and version(found) == version(self._seen)

    def write_again(self, scratch: Path) -> None:
        """Give its name to a copy of the open file, and go on with that."""
        copy = Segment(self.span, scratch / self.path.name, self.size, os.O_CREAT)
        for place in range(0, self.size, COPIED_AT_ONCE_BYTES):
            copy.write(place, self.read(place, min(COPIED_AT_ONCE_BYTES, self.size - place)))
        os.fsync(copy.file)
        copy.path.replace(self.path)
        reopen(self.file, os.dup(copy.file))
        self._seen = os.fstat(self.file)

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
        with self._changing():
            while written < len(data):
                written += os.pwrite(self.file, memoryview(data)[written:], place + written)

    def trim(self) -> None:
        with self._changing():
            os.ftruncate(self.file, self.size)

    @contextmanager
    def _changing(self) -> Iterator[None]:
        """Our own change must not hide another's."""
        untouched = version(os.fstat(self.file)) == version(self._seen)
        try:
            yield
        finally:
            if untouched:
                self._seen = os.fstat(self.file)


class Segments:
    """Owns a folder's open segments. Only the writing thread changes them."""

    def __init__(self, folder: Path, folder_file: int) -> None:
        self.open: dict[int, Segment] = {}
        self._folder = folder
        self._folder_file = folder_file
        self._spares: list[int] = []
        self._last = 0
        self._keep_spares()

    def load(self, span: Span, size: int, ids: bytes) -> None:
        try:
            segment = Segment(span, self._folder / span.file_name, size)
        except FileNotFoundError:
            raise CorruptError(f"{span.file_name} is missing") from None
        self.open[span.segment], self._last = segment, max(self._last, span.segment)
        segment.read(size, 0)
        segment.id_sums = [by_bucket(ids)]

    def astray(self) -> list[Segment]:
        """Those that a restart may not find whole."""
        return [segment for segment in self.open.values() if not segment.in_place()]

    def untidy(self) -> list[Path]:
        """The files that hold something of which the index knows nothing."""
        sizes = {segment.path: segment.size for segment in self.open.values()}
        return [path for path in self._folder.glob(PATTERN) if path.stat().st_size != sizes.get(path)]

    def tidy(self) -> None:
        """Delete what a crash left behind."""
        known = {segment.path: segment for segment in self.open.values()}
        for path in self.untidy():
            if path in known:
                known[path].trim()
            else:
                path.unlink()

    def covering(self, cell: int, touched: int, span_s: int) -> Segment:
        since = touched - touched % span_s
        for segment in self.open.values():
            if segment.span[1:] == (cell, since, since + span_s):
                return segment
        span = Span(self._last + 1, cell, since, since + span_s)
        if self._spares:
            os.close(self._spares.pop())
        segment = Segment(span, self._folder / span.file_name, 0, os.O_CREAT)
        os.fsync(self._folder_file)
        self.open[span.segment], self._last = segment, span.segment
        self._keep_spares()
        return segment

    def close(self) -> None:
        self.open = {}
        while self._spares:
            os.close(self._spares.pop())

    def _keep_spares(self) -> None:
        with suppress(OSError):
            while len(self._spares) < SPARE_FILES:
                self._spares.append(os.open(os.devnull, os.O_RDONLY))
