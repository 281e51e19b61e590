"""What a server and its front tell each other: lists of events, each list after its length."""

import time
from collections.abc import Iterator

import msgspec
from msgspec import Struct

from draftcell.protocol.phone import File
from draftcell.protocol.workers import ONE, Workers
from draftcell.settings import TlsSettings

LENGTH_BYTES = 4
BEAT_S = 0.1  # the front says something at least this often

# A link's number is never used twice. PING comes back once the phone has answered, and OPTIONS with an `OptionsAnswer`.
# OPEN carries the phone's address. PAUSE stops the reading of a link, and READ starts it again.
# AWAY has, in place of a link, the microsecond by `time.monotonic` until which the server will read nothing.
MESSAGE, OPEN, CLOSE, PING, OPTIONS, PAUSE, READ, AWAY = range(8)

Up = tuple[int, int, bytes, float]  # the kind, the link, the data, and when it happened by `time.monotonic`
Down = tuple[int, int, bytes]


class FrontOptions(Struct, frozen=True):
    """The first options open the port. Later ones change the certificate, the origins and the files."""

    host: str
    port: int
    most_bytes: int
    tls: TlsSettings | None
    origins: tuple[str, ...] | None
    needs_token: bool
    download_mbit_s: float
    publish: dict[str, str] = {}  # paths, by name
    texts: dict[str, bytes] = {}  # the model's files, which are sent once and kept
    workers: Workers = ONE
    only_origins: bool = False  # so no file is read, and nothing can fail


class OptionsAnswer(Struct, frozen=True):
    problem: str = ""
    files: dict[str, File] = {}


encode = msgspec.msgpack.Encoder().encode


def frame(events: list[Up] | list[Down]) -> bytes:
    body = encode(events)
    return len(body).to_bytes(LENGTH_BYTES) + body


def until_beat_s() -> float:
    """Beats keep to the date's tenths of a second, when the server is awake for its heartbeats anyway."""
    return BEAT_S - (time.time() + BEAT_S / 20) % BEAT_S + BEAT_S / 20


class Frames:
    """Owns the bytes of a frame that has not all arrived."""

    def __init__(self) -> None:
        self._bytes = bytearray()

    def cut(self, data: bytes | memoryview) -> Iterator[bytearray]:
        held = self._bytes
        held += data
        while len(held) >= (end := LENGTH_BYTES + int.from_bytes(held[:LENGTH_BYTES])):
            body = held[LENGTH_BYTES:end]
            del held[:end]
            yield body
