"""Sharing a loop between strangers' handshakes and its other work.

One read of a TLS handshake can take 2 ms, and a caller chooses when each becomes ready. So it is those reads that are
paced. They have a slice of each turn, and what does not fit waits, with addresses served in rotation.
"""

import asyncio
import heapq
import socket
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from time import monotonic
from typing import Any

SLICE_S = 0.02  # heartbeats must get in between


@dataclass(eq=False)
class Handshake:
    serial: int
    address: str
    connection: socket.socket
    file_number: int
    read: Callable[[], object] | None = field(default=None, init=False)  # while its transport is reading

    def __lt__(self, other: "Handshake") -> bool:
        """The oldest of an address goes first, so that a rush gets in one by one, and not all at its end."""
        return self.serial < other.serial


class PacedLoop:
    """Stands in for the loop to one listener's transports, and differs only in when it lets `handshakes` read."""

    def __init__(self, loop: asyncio.AbstractEventLoop, handshakes: dict[int, Handshake]) -> None:
        self._loop = loop
        self._handshakes = handshakes
        self._ready: dict[str, list[Handshake]] = {}  # a heap for each address, and the next address first
        self._spent_s = 0.0
        self._next_turn: asyncio.Handle | None = None

    def __getattr__(self, name: str) -> Any:
        setattr(self, name, method := getattr(self._loop, name))
        return method

    def add_reader(self, file_number: int, read: Callable[..., object], *arguments: object) -> None:
        if (handshake := self._handshakes.get(file_number)) is None:
            self._loop.add_reader(file_number, read, *arguments)
        else:
            handshake.read = partial(read, *arguments) if arguments else read
            self._loop.add_reader(file_number, self._readable, handshake)

    def remove_reader(self, file_number: int) -> None:
        if (handshake := self._handshakes.get(file_number)) is not None:
            handshake.read = None
        self._loop.remove_reader(file_number)

    def release(self, handshake: Handshake) -> None:
        """It reads when it likes from now on."""
        read, handshake.read = handshake.read, None
        if read is not None:
            self._loop.add_reader(handshake.file_number, read)

    def _readable(self, handshake: Handshake) -> None:
        if self._ready or self._spent_s >= SLICE_S:
            self._loop.remove_reader(handshake.file_number)
            heapq.heappush(self._ready.setdefault(handshake.address, []), handshake)
        else:
            self._read(handshake)
        self._next_turn = self._next_turn or self._loop.call_soon(self._turn)

    def _turn(self) -> None:
        self._spent_s, self._next_turn = 0.0, None
        while self._ready and self._spent_s < SLICE_S:
            waiting = self._ready.pop(next(iter(self._ready)))
            handshake = heapq.heappop(waiting)
            if waiting:
                self._ready[handshake.address] = waiting
            if handshake.read is not None:
                self._loop.add_reader(handshake.file_number, self._readable, handshake)
                self._read(handshake)
        if self._ready or self._spent_s:
            self._next_turn = self._loop.call_soon(self._turn)

    def _read(self, handshake: Handshake) -> None:
        if handshake.read is not None:
            began = monotonic()
            handshake.read()
            self._spent_s += monotonic() - began
