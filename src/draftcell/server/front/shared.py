"""A front of a server that has workers. Several share the port, and each passes a link to the worker of its cell.

A link cannot go to a front by its cell: the phone names that only in its hello, inside TLS.
"""

import asyncio
import select
import socket
import sys
from contextlib import suppress
from time import monotonic

import msgspec

from draftcell.net.process import crash
from draftcell.ports import Link
from draftcell.protocol.packed import read_phone
from draftcell.protocol.phone import Hello
from draftcell.server.front import wire
from draftcell.server.front.process import PhoneLinks, PhoneReceiver, ServerEnd, beat_for_ever, main
from draftcell.server.front.wire import CLOSE, MESSAGE, OPEN

NAP_MS = 2
MOST_UNSENT_BYTES = 16 << 20  # for one worker. Messages up to `SHORT_BYTES` may add as much again.
SHORT_BYTES = 1024
BEHIND = "the server's process for that cell is too far behind to take this message"
RESTARTING = "the server's process for that cell is starting again"


class WorkerEnd(ServerEnd):
    """Owns one worker's links. It never waits for that worker, since the others have their own riders."""

    def __init__(self, front: "SharedFront", number: int, down: socket.socket, up: socket.socket) -> None:
        super().__init__()
        self.number, self.file_number = number, down.fileno()
        self._front = front
        self._up = up
        self._unsent = bytearray()
        self._waiting_bytes = 0  # those, and the events'
        up.setblocking(False)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._front.joined(self)

    def connection_lost(self, error: Exception | None) -> None:
        self._front.left(self)
        self._up.close()
        while self.links:
            self.links.popitem()[1].close(RESTARTING)

    def tell(self, kind: int, number: int, data: bytes = b"") -> None:
        if not self._events:
            self._front.look_soon()
        self._events.append((kind, number, data, monotonic()))
        self._waiting_bytes += len(data)
        if self._waiting_bytes > MOST_UNSENT_BYTES and kind == MESSAGE:
            self._shed(number, len(data))

    def _shed(self, number: int, size: int) -> None:
        """The link that adds to a long queue gives way, so that a flood ends neither the worker nor other links."""
        if size > SHORT_BYTES or self._waiting_bytes > 2 * MOST_UNSENT_BYTES:
            self._events[-1] = CLOSE, number, BEHIND.encode(), monotonic()
            self._waiting_bytes -= size
            self.links.pop(number).close(BEHIND)

    def holds_back(self, until: float) -> bool:
        """Pass on what has come, unless the worker is away until then."""
        if self._events and until >= self._away_until:
            self.flush()
        return bool(self._events)

    def flush(self) -> None:
        self._unsent += wire.frame(self._events)
        self._events = []
        with suppress(OSError):  # it is behind, or it has ended, which the other socket will say
            del self._unsent[: self._up.send(self._unsent)]
        self._waiting_bytes = len(self._unsent)


class SharedFront(PhoneLinks):
    """Its own server, the parent, gives it only options and workers."""

    def __init__(self, down: socket.socket, up: socket.socket) -> None:
        super().__init__(down, up)
        self.ends: dict[int, WorkerEnd] = {}
        self._looking = False

    def joined(self, end: WorkerEnd) -> None:
        self.ends[end.number] = end
        self._server.register(end.file_number, select.POLLIN)

    def left(self, end: WorkerEnd) -> None:
        self._server.unregister(end.file_number)
        if self.ends.get(end.number) is end:
            del self.ends[end.number]

    def end_for(self, cell: int) -> WorkerEnd | None:
        return self.ends.get(self._options.workers.of(cell))

    def look_soon(self) -> None:
        if not self._looking:
            self._looking = True
            self._loop.call_soon(self._look)

    def _look(self) -> None:
        self._looking, until = False, monotonic() + NAP_MS / 1000
        if sum(end.holds_back(until) for end in self.ends.values()):
            self._server.poll(NAP_MS)
            self.look_soon()

    def _accept(self, link: Link) -> PhoneReceiver:
        """Any worker will do to limit strangers, and to answer one that looks for a station."""
        self._opened += 1
        phone = RoutedPhone(self, self._opened, link)
        phone.move(list(self.ends.values())[self._opened % len(self.ends)] if self.ends else None)
        return phone


class RoutedPhone(PhoneReceiver):
    __slots__ = ("_front", "_link", "_spoken")

    def __init__(self, front: SharedFront, number: int, link: Link) -> None:
        super().__init__(front, number)
        self._front = front
        self._link = link
        self._spoken = False

    def move(self, end: WorkerEnd | None) -> None:
        if self._phones.links.pop(self._number, None) is not None:
            self._phones.tell(CLOSE, self._number)
        if end is None:
            self._link.close(RESTARTING)
        else:
            self._phones, end.links[self._number] = end, self._link
            end.tell(OPEN, self._number, self._link.address.encode())

    def received(self, data: bytes) -> None:
        if not self._spoken:
            self._spoken = True
            if (cell := _cell_in(data)) is not None and (end := self._front.end_for(cell)) is not self._phones:
                self.move(end)
                if end is None:
                    return
        self._phones.tell(MESSAGE, self._number, data)


def _cell_in(first: bytes) -> int | None:
    with suppress(msgspec.DecodeError, UnicodeError, RecursionError):  # a worker tells the phone what is wrong
        if isinstance(message := read_phone(first), Hello):
            return message.cell
    return None


async def run(down: socket.socket, up: socket.socket, desk: socket.socket) -> None:
    """Each worker's two sockets come through `desk`."""
    loop = asyncio.get_running_loop()
    loop.set_exception_handler(crash)
    front, joining = SharedFront(down, up), {}
    await loop.create_unix_connection(lambda: front, sock=down)

    def join() -> None:
        number, files, _, _ = socket.recv_fds(desk, 1, 2)
        if files:
            theirs, ours = (socket.socket(fileno=file) for file in files)
            end = WorkerEnd(front, number[0], theirs, ours)
            joining[end.number] = loop.create_task(loop.create_unix_connection(lambda: end, sock=theirs))

    def beat() -> None:
        front.flush()
        for end in front.ends.values():
            end.flush()

    loop.add_reader(desk.fileno(), join)
    await beat_for_ever(beat)


if __name__ == "__main__":
    main(run, sys.argv[1:])
