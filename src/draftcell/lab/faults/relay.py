"""The network between stations, for scenarios that delay or break it: `python -m draftcell.lab.faults.relay PLAN`.

Each line on standard input lists the directions that are now cut, as [from, to] pairs of names. A cut direction is
silent. Nothing passes, not even a close, and when it heals the bytes come through late, as TCP would resend them.

Every message between servers passes here, so one costs a read, an entry in a timer wheel and a write, and no task.
"""

import asyncio
import sys
from collections import deque
from functools import partial
from pathlib import Path
from typing import cast

import msgspec
import uvloop
from msgspec import Struct

from draftcell.lab.cluster.processes import LOOPBACK
from draftcell.lab.phones.lateness import SLOT_S, collect_seldom
from draftcell.net.process import prepare
from draftcell.net.wheel import Wheel

MOST_HELD_BYTES = 4 << 20  # in one direction of one connection: a TCP window, beyond which the sender waits
SYN_EVERY_S = 1.0
CLOSE = b""  # travels like data, behind all that was sent

Direction = tuple[str, str]


class Route(Struct):
    port: int  # where `source` dials instead of `target`
    source: str
    target: str
    target_port: int
    round_trip_ms: float = 0.0


class Forwarder:
    """Owns which directions are cut, and the ends whose bytes wait for one to heal."""

    def __init__(self) -> None:
        self.clock = Wheel(SLOT_S)
        self.cuts: set[Direction] = set()
        self.stalled: set[_RelayEnd] = set()

    def accept(self, route: Route) -> asyncio.Protocol:
        return _Dialler(self, route)

    def cut(self, directions: set[Direction]) -> None:
        self.cuts = directions
        stalled, self.stalled = self.stalled, set()
        for end in stalled:
            end.deliver()


class _RelayEnd(asyncio.Protocol):
    """A socket, and the bytes that were read from it but not yet written to the other end."""

    transport: asyncio.Transport

    def __init__(self, forwarder: Forwarder, direction: Direction, delay_s: float) -> None:
        self.other: _RelayEnd | None = None  # until both sockets are open
        self._forwarder = forwarder
        self._direction = direction
        self._delay_s = delay_s
        self._arrived: deque[bytes] = deque()  # their delay is over
        self._held_bytes = 0
        self._reading = True
        self._full = False  # its socket takes no more for now

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self._held_bytes += len(data)
        if self._held_bytes >= MOST_HELD_BYTES and data:
            self._reading = False
            self.transport.pause_reading()
        if self._delay_s:
            clock = self._forwarder.clock
            clock.call_at(clock.time() + self._delay_s, partial(self._arrive, data))
        else:
            self._arrive(data)

    def connection_lost(self, exc: Exception | None) -> None:
        self.data_received(CLOSE)
        self.resume_writing()

    def pause_writing(self) -> None:
        self._full = True

    def resume_writing(self) -> None:
        self._full = False
        if self.other is not None:
            self.other.deliver()

    def deliver(self) -> None:
        """Write what has arrived, unless a cut or a full socket holds it up."""
        if (other := self.other) is None:
            return
        if self._direction in self._forwarder.cuts:
            self._forwarder.stalled.add(self)
            return
        while self._arrived and not other._full:
            data = self._arrived.popleft()
            self._held_bytes -= len(data)
            if data == CLOSE:
                other.transport.close()
            elif not other.transport.is_closing():
                other.transport.write(data)
        if not self._reading and self._held_bytes < MOST_HELD_BYTES and not self.transport.is_closing():
            self._reading = True
            self.transport.resume_reading()

    def _arrive(self, data: bytes) -> None:
        self._arrived.append(data)
        self.deliver()


class _Dialler(_RelayEnd):
    """The end that opened the connection. Its target is dialled when it first sends something."""

    def __init__(self, forwarder: Forwarder, route: Route) -> None:
        super().__init__(forwarder, (route.source, route.target), route.round_trip_ms / 2000)
        self._route = route
        self._dialling: asyncio.Task[None] | None = None

    def data_received(self, data: bytes) -> None:
        if self._dialling is None and data != CLOSE:
            self._dialling = asyncio.create_task(self._dial())
        super().data_received(data)

    async def _dial(self) -> None:
        """A handshake needs both directions, and a dialler that has given up by then was never heard of."""
        back = self._route.target, self._route.source
        while not self._forwarder.cuts.isdisjoint((self._direction, back)):
            await asyncio.sleep(SYN_EVERY_S)
            if self.transport.is_closing():
                return
        far = _RelayEnd(self._forwarder, back, self._delay_s)
        try:
            await asyncio.get_running_loop().create_connection(lambda: far, LOOPBACK, self._route.target_port)
        except OSError:
            self.transport.close()
            return
        self.other, far.other = far, self
        self.deliver()
        far.deliver()


async def _run(routes: list[Route]) -> None:
    forwarder, loop = Forwarder(), asyncio.get_running_loop()
    servers = [await loop.create_server(partial(forwarder.accept, route), LOOPBACK, route.port) for route in routes]
    collect_seldom()
    while line := await asyncio.to_thread(sys.stdin.buffer.readline):
        forwarder.cut(msgspec.json.decode(line, type=set[Direction]))
    for server in servers:
        server.close()


if __name__ == "__main__":
    prepare()
    uvloop.run(_run(msgspec.json.decode(Path(sys.argv[1]).read_bytes(), type=list[Route])))
