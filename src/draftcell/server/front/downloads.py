"""The files that phones fetch from their port: the tokenizer, and whatever the operator publishes.

A file is asked for by its SHA-256, which only a phone with a good token is told. So a request needs no token, a browser
sends no preflight, and any cache may keep the answer for good.
"""

import asyncio
import gzip
import re
import socket
from collections.abc import Mapping
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from time import monotonic
from typing import NamedTuple

from draftcell.errors import UserError
from draftcell.protocol.limits import HELLO_WITHIN_S
from draftcell.protocol.phone import File
from draftcell.textfile import LFS_POINTER, NOT_FETCHED

MOST_FILE_BYTES = 512 << 20
# The HTTP library would slow the front's start, which phones wait for after a power cut.
REQUEST_LINE = re.compile(rb"(GET|HEAD) \S*[?&]file=(\w*)")
TAKES_GZIP = re.compile(rb"\naccept-encoding:.*gzip", re.IGNORECASE)
CHUNK_BYTES = 32_768  # acks get in between two of these
CATCH_UP_S = 0.01  # the front naps, so its timers are late
STALLED_S = 60.0
LAST_CHUNKS = 4  # that TLS and the kernel may still hold when a file has been written
MOST_REQUESTS = 32  # on one connection
LAST = "Connection: close\r\n"
TCP_NOTSENT_LOWAT = 25  # `socket` lacks it in a Python that was built for old systems, such as conda-forge's
FOR_PAGES = "Access-Control-Allow-Origin: *\r\nCross-Origin-Resource-Policy: cross-origin\r\n"
FOUND = (
    f"HTTP/1.1 200 OK\r\n{FOR_PAGES}Content-Type: application/octet-stream\r\nX-Content-Type-Options: nosniff\r\n"
    "Cache-Control: public, max-age=31536000, immutable\r\nVary: Accept-Encoding\r\n"
)
MISSING = f"HTTP/1.1 404 Not Found\r\n{FOR_PAGES}", b"there is no such file: find the station again\n"


class LoadedFile(NamedTuple):
    file: File
    plain: bytes
    zipped: bytes | None


def check_file(path: Path, whole: bool = False) -> bytes:
    """The start of a file that may be published, or all of it."""
    try:
        if not (path.is_file() and 0 < path.stat().st_size <= MOST_FILE_BYTES):
            raise UserError(f"publish: {path} must be a file of 1 byte to {MOST_FILE_BYTES >> 20} MiB")
        with path.open("rb") as file:
            data = file.read(-1 if whole else len(LFS_POINTER))
    except OSError as error:
        raise UserError(f"publish: {path}: cannot read the file: {error.strerror}") from None
    if data.startswith(LFS_POINTER.encode()):
        raise UserError(f"publish: {path}: {NOT_FETCHED}")
    return data


def hold(name: str, source: Path | bytes) -> LoadedFile:
    """A copy in memory, so that the operator may write over the file. This takes time, but not the GIL."""
    data = source if isinstance(source, bytes) else check_file(source, whole=True)
    zipped = gzip.compress(data, 6, mtime=0) if name.endswith(".json") else None
    return LoadedFile(File(sha256(data).hexdigest(), len(data)), data, zipped)


class Downloads:
    """Owns the files, and the one rate that all their downloads share by turns."""

    def __init__(self) -> None:
        self.files: Mapping[str, LoadedFile] = {}  # by SHA-256
        self.bytes_s = 1.0
        self._free_at = 0.0

    def protocol(self, start: bytes) -> asyncio.Protocol | None:
        """For a connection that begins by asking for a file."""
        return asyncio.StreamReaderProtocol(asyncio.StreamReader(), self._serve) if REQUEST_LINE.match(start) else None

    async def _serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Whoever knows no file is a stranger, and gets one answer."""
        with suppress(OSError, EOFError, asyncio.LimitOverrunError):
            # Or the kernel would take megabytes for each phone that is slow to read.
            writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, CHUNK_BYTES)
            writer.transport.set_write_buffer_limits(1)  # so that nothing is left to wait for at the close
            left, quiet_s = MOST_REQUESTS, HELLO_WITHIN_S
            while left:
                request = await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), quiet_s)
                if not (asked := REQUEST_LINE.match(request)):
                    break
                head, body = answer = self._answer(asked[2].decode(), TAKES_GZIP.search(request) is not None)
                left = 0 if answer is MISSING else left - 1
                await self._send(writer, f"{head}{'' if left else LAST}Content-Length: {len(body)}\r\n\r\n".encode())
                await self._send(writer, body if asked[1] == b"GET" else b"")
                if asked[1] == b"GET" and answer is not MISSING:
                    quiet_s = LAST_CHUNKS * STALLED_S
            if quiet_s > HELLO_WITHIN_S:
                await asyncio.wait_for(reader.read(1), quiet_s)  # the phone hangs up once it has the end
            writer.close()
            return
        writer.transport.abort()

    async def _send(self, writer: asyncio.StreamWriter, data: bytes) -> None:
        for start in range(0, len(data), CHUNK_BYTES):
            await self._turn(len(chunk := data[start : start + CHUNK_BYTES]))
            writer.write(chunk)
            async with asyncio.timeout(STALLED_S):
                await writer.drain()

    def _answer(self, digest: str, takes_gzip: bool) -> tuple[str, bytes]:
        if (held := self.files.get(digest)) is None:
            return MISSING
        if held.zipped and takes_gzip:
            return f"{FOUND}Content-Encoding: gzip\r\n", held.zipped
        return FOUND, held.plain

    async def _turn(self, size: int) -> None:
        now = monotonic()
        self._free_at = max(self._free_at, now - CATCH_UP_S) + size / self.bytes_s
        await asyncio.sleep(self._free_at - now)
