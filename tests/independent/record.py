"""The record of a run: one JSON object a line, each with `t` and `event`."""

import time
from typing import NamedTuple

import msgspec

HELLO, ASK, RESUME, DRAFT, ALIVE, LEAVE = range(6)
STATUS, ADMIT, ACK, REFUSE, ERROR = range(16, 21)
COMPOSE, FIND, PREFIXES, FOUND = 8, 9, 24, 25
LOST = [ALIVE, None, 0, True]


def is_relayed(status_fields):
    return status_fields[7:8] == [True]


def is_wait(message):
    return message[0] == ACK and message[2:4] == [65535, []]


def doubt_of(status_fields):
    return sum(status_fields[8:9])


def vouch_of(message):
    return sum(message[{ASK: 3, COMPOSE: 5, RESUME: 7}[message[0]] :])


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


def own_ticket(ticket, session):
    """The phone's, of which a handover has made that one for an `Admit` of that session."""
    return ticket ^ (2**30 + int.from_bytes(session[:4]) // 4) if ticket >= 2**30 else ticket
