"""The record of a run: one JSON object a line, each with `t` and `event`."""

import time
from typing import NamedTuple

import msgspec

HELLO, ASK, RESUME, DRAFT, ALIVE, LEAVE = range(6)
STATUS, ADMIT, ACK, REFUSE, ERROR = range(16, 21)
COMPOSE, PREFIXES = 8, 24
LOST = [ALIVE, None, 0, True]


def is_relayed(status_fields):
    return status_fields[7:8] == [True]


class Violation(NamedTuple):
    check: str
    t: float
    detail: str


class Recorder:
    def __init__(self, path, origin):
        self._file = path.open("wb")
        self._origin = origin

    def __call__(self, event, **keys):
        line = {"t": round(time.time() - self._origin, 6), "event": event, **keys}
        self._file.write(msgspec.json.encode(line) + b"\n")

    def close(self):
        self._file.close()


def read(path):
    return msgspec.json.Decoder().decode_lines(path.read_bytes())


def write(path, events):
    path.write_bytes(msgspec.json.Encoder().encode_lines(events))
