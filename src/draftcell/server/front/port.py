"""The phones' port as the server sees it.

While the verifier is occupied, nothing that a phone says can be acted on. So the server is not woken for each message:
it reads all that has come just before it gives out turns, or at a timer once that is overdue.
"""

import asyncio
import select
import socket
import subprocess
import sys
import time
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from draftcell.engine.loop import BatchLoop
from draftcell.engine.seating.connections import PhoneConnection
from draftcell.errors import UserError
from draftcell.net.clock import RealClock
from draftcell.net.process import stop_at_once
from draftcell.net.websocket import MOST_PINGS
from draftcell.ports import Link
from draftcell.protocol.phone import File
from draftcell.server.front import MODULE, wire
from draftcell.server.front.wire import AWAY, CLOSE, MESSAGE, OPEN, OPTIONS, PAUSE, PING, READ, Down, FrontOptions, Up
from draftcell.settings import Fleet

SILENT_S = 2.5 * wire.BEAT_S
GATHER_S = 0.035  # before a timer, unless a batch is about to be planned
BACK_EARLY_S = 0.0015  # for the front to read what has come in its last nap, and pass it on
WORTH_A_WORD_S = 0.008  # the front is woken to hear of an absence that is so much longer than it knows
READ_BYTES = 1 << 18

decode = msgspec.msgpack.Decoder(list[Up]).decode


class FrontLink:
    """Fills `Link`, for a socket that the front holds."""

    __slots__ = ("_number", "_pinged", "_pings", "_port", "address")

    def __init__(self, port: "FrontEnd", number: int, address: str) -> None:
        self.address = address
        self._port = port
        self._number = number
        self._pinged = 0
        self._pings: deque[tuple[bytes, Callable[[], object]]] | None = None

    def send(self, data: bytes) -> None:
        self._port.tell((MESSAGE, self._number, data))

    def ping(self, answered: Callable[[], object]) -> None:
        self._pinged += 1
        self._pings = self._pings or deque(maxlen=MOST_PINGS)
        self._pings.append((serial := self._pinged.to_bytes(4), answered))
        self._port.tell((PING, self._number, serial))

    def answered(self, serial: bytes) -> None:
        while self._pings and self._pings[0][0] <= serial:
            self._pings.popleft()[1]()

    def read(self, on: bool) -> None:
        self._port.tell((READ if on else PAUSE, self._number, b""))

    def close(self, reason: str = "") -> None:
        if self._port.forget(self._number) is not None:
            self._port.tell((CLOSE, self._number, reason.encode()))


class FrontEnd:
    """Owns the links that one front holds for this process, which ends if that does, and waits while it is silent."""

    def __init__(self, clock: RealClock, down: socket.socket, up: socket.socket) -> None:
        self._links: dict[int, FrontLink] = {}
        self._connections: dict[int, PhoneConnection] = {}
        self._clock = clock
        self._loop = asyncio.get_running_loop()
        self._down, self._up = down, up
        self._up.setblocking(False)
        self._transport: asyncio.WriteTransport | None = None
        self._accept: Callable[[Link], PhoneConnection]
        self._batches: BatchLoop
        self._events: list[Down] = []
        self._frames = wire.Frames()
        self._answers: deque[asyncio.Future[wire.OptionsAnswer]] = deque()
        self._heard_at = float("inf")
        self._watching = False
        self._gather_s = self._told_back_at = 0.0
        self._buffer = memoryview(bytearray(READ_BYTES))

    def serve(self, accept: Callable[[Link], PhoneConnection], batches: BatchLoop) -> None:
        self._accept, self._batches = accept, batches

    async def connect(self, fleet: Fleet) -> None:
        self.follow(fleet)
        self._transport, _ = await self._loop.create_unix_connection(asyncio.Protocol, sock=self._down)
        self._watch(True)

    def follow(self, fleet: Fleet) -> None:
        # The uplink is granted to heavy drafts tick by tick, as they are heard.
        self._gather_s = 0.0 if any(cell.bytes_per_draft_token for cell in fleet.cells) else GATHER_S

    def detach(self) -> bool:
        """The front sends what it has been given. False if it was not connected."""
        self._flush()
        self._watch(False)
        transport, self._transport = self._transport, None
        if transport is not None:
            transport.close()
        return transport is not None

    def read(self) -> None:
        if self._transport is not None and (not self._watching or time.monotonic() > self._heard_at + SILENT_S):
            self._read()

    def tell(self, event: Down) -> None:
        if not self._events:
            self._loop.call_soon(self._flush)
        self._events.append(event)

    def forget(self, number: int) -> PhoneConnection | None:
        self._links.pop(number, None)
        return self._connections.pop(number, None)

    def before_timer(self) -> None:
        if time.monotonic() > self._heard_at + self._gather_s:
            self.read()

    def after_timer(self) -> None:
        self._watch(self._transport is not None and not self._batches.occupied())
        if not self._events and self._back_at() > max(self._told_back_at, time.monotonic()) + WORTH_A_WORD_S:
            self._write([])

    def _back_at(self) -> float:
        """When this process will next read."""
        back_at = min(self._batches.next_read_at() - self._clock.offset_s, self._heard_at + self._gather_s)
        return 0.0 if self._watching else max(back_at - BACK_EARLY_S, 0.0)

    def _flush(self) -> None:
        events, self._events = self._events, []
        if events:
            self._write(events)

    def _write(self, events: list[Down]) -> None:
        """If the front has ended, the next read says so."""
        if self._transport is not None and not self._transport.is_closing():
            if not self._watching:
                self._told_back_at = self._back_at()
                events.append((AWAY, int(self._told_back_at * 1e6), b""))
            self._transport.write(wire.frame(events))

    def _watch(self, on: bool) -> None:
        if on and not self._watching:
            self._loop.add_reader(self._up.fileno(), self._read)
        elif self._watching and not on:
            self._loop.remove_reader(self._up.fileno())
        self._watching = on

    def _read(self) -> None:
        try:
            data = self._buffer[: self._up.recv_into(self._buffer)]
        except BlockingIOError:
            if time.monotonic() > self._heard_at + SILENT_S:
                # A server that went on would hold its cells with no phone able to reach it.
                waiting = select.poll()
                waiting.register(self._up, select.POLLIN)
                waiting.poll()
                self._read()
            return
        if not data:
            stop_at_once("stopping, since the process that holds the phones' links has ended")
        self._heard_at = time.monotonic()
        connections, offset_s = self._connections, self._clock.offset_s
        for body in self._frames.cut(data):
            for kind, number, content, at in decode(body):
                if kind != MESSAGE:
                    self._changed(kind, number, content)
                elif (connection := connections.get(number)) is not None:
                    connection.received(content, at + offset_s)

    def _changed(self, kind: int, number: int, content: bytes) -> None:
        if kind == OPEN:
            link = self._links[number] = FrontLink(self, number, content.decode())
            self._connections[number] = self._accept(link)
        elif kind == OPTIONS:
            if not (answer := self._answers.popleft()).cancelled():
                answer.set_result(msgspec.msgpack.decode(content, type=wire.OptionsAnswer))
        elif kind == PING:
            if number in self._links:
                self._links[number].answered(content)
        elif (connection := self.forget(number)) is not None:
            connection.closed(content.decode())


def attach(
    fronts: Sequence[FrontEnd], accept: Callable[[Link], PhoneConnection], batches: BatchLoop, clock: RealClock
) -> None:
    """Have what phones say read before each plan, and before a timer if it has gathered for long enough."""

    def read() -> None:
        for front in fronts:
            front.read()

    def run_timer(callback: Callable[[], object]) -> None:
        for front in fronts:
            front.before_timer()
        callback()
        for front in fronts:
            front.after_timer()

    for front in fronts:
        front.serve(accept, batches)
    batches.read_phones, clock.run_timer = read, run_timer


class PhonePort(FrontEnd):
    """Owns a front's process, and what that is told to listen on and to publish."""

    def __init__(
        self, clock: RealClock, options: Callable[[Fleet], FrontOptions], module: str = MODULE, *more: socket.socket
    ) -> None:
        (down, their_down), (up, their_up) = socket.socketpair(), socket.socketpair()
        super().__init__(clock, down, up)
        self.files: dict[str, File] = {}
        self._options = options
        self._configuring = asyncio.Lock()
        with their_down, their_up:
            files = [each.fileno() for each in (their_down, their_up, *more)]
            command = sys.executable, "-P", "-m", module, *map(str, files)
            self._process = subprocess.Popen(command, stdin=subprocess.DEVNULL, pass_fds=files)
        self.pid = self._process.pid

    async def listen(self, fleet: Fleet) -> None:
        async with self._configuring:
            await self.connect(fleet)
            await self._configure(fleet, self._options(fleet))

    async def publish(self, fleet: Fleet, texts: dict[str, bytes]) -> None:
        """Reading the files may take a second, for which a phone that resumes should not wait. So it comes later."""
        async with self._configuring:
            if self._transport is not None:
                options = replace(self._options(fleet), publish=fleet.publish, texts=texts)
                self.files = await self._configure(fleet, options)

    async def reload(self, fleet: Fleet) -> None:
        await self.publish(fleet, {})

    async def allow_origins(self, fleet: Fleet) -> None:
        async with self._configuring:
            if self._transport is not None:
                await self._configure(fleet, replace(self._options(fleet), only_origins=True))

    async def close(self) -> None:
        if self.detach():
            with suppress(subprocess.TimeoutExpired):
                await asyncio.to_thread(self._process.wait, SILENT_S)
        self._process.kill()
        self._process.wait()

    async def _configure(self, fleet: Fleet, options: FrontOptions) -> dict[str, File]:
        self.follow(fleet)
        self._answers.append(answer := asyncio.Future[wire.OptionsAnswer]())
        self.tell((OPTIONS, 0, wire.encode(options)))
        if problem := (await answer).problem:
            raise UserError(problem)
        return answer.result().files
