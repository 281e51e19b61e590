"""One phone connection through the shaper, and the connection to the server that it asked for."""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import cast

from draftcell.lab.shaper.framing import Framer
from draftcell.lab.shaper.preamble import CONNECTED, MAX_PREAMBLE_BYTES, Address
from draftcell.lab.shaper.uplink import Pipe
from draftcell.protocol.limits import HELLO_WITHIN_S

MOST_HELD_BYTES = 512 << 10  # each way; beyond it the sender is left to wait, as behind a full socket
BOOKKEEPING_BYTES = 400  # what holding a message costs besides its bytes
CLOSE_WITHIN_S = 5.0

# Reads a preamble, and gives the phone's pipe, the server's address and `confirm`, unless it is to be refused.
Route = Callable[[bytes], tuple[Pipe, Address, bool] | None]


class _ProxyEnd(asyncio.Protocol):
    """A socket, and the bytes that were read from it but have not yet arrived at the other end."""

    transport: asyncio.Transport
    other: "_ProxyEnd"
    pipe: Pipe

    def __init__(self) -> None:
        self.held_bytes = 0
        self.blocked = False  # the other end is not taking any more
        self.silent = False  # it is left unread, as if nothing crossed the air
        self._reading = True

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def pause_writing(self) -> None:
        self.other.blocked = True

    def resume_writing(self) -> None:
        self.other.blocked = False
        self.other.pump()

    def arrive(self, data: bytes | bytearray) -> None:
        self.held_bytes -= len(data) + BOOKKEEPING_BYTES
        if not self.other.transport.is_closing():
            self.other.transport.write(data)
        if not self._reading:
            self.pump()

    def pump(self) -> None:
        """Read only while there is room."""
        room = self.held_bytes < MOST_HELD_BYTES and not (self.blocked or self.silent)
        if room != self._reading and not self.transport.is_closing():
            self._reading = room
            if room:
                self.transport.resume_reading()
            else:
                self.transport.pause_reading()

    def close(self) -> None:
        self.transport.close()
        if self.transport.get_write_buffer_size():
            asyncio.get_running_loop().call_later(CLOSE_WITHIN_S, self.transport.abort)


class _ServerEnd(_ProxyEnd):
    def __init__(self, phone: "PhoneEnd") -> None:
        super().__init__()
        self.other, self.pipe = phone, phone.pipe
        self.answered = False

    def data_received(self, data: bytes) -> None:
        self.answered = True
        self.held_bytes += len(data) + BOOKKEEPING_BYTES
        self.pipe.down(partial(self.arrive, data))
        if self.blocked or self.held_bytes >= MOST_HELD_BYTES:
            self.pump()

    def connection_lost(self, exc: Exception | None) -> None:
        """Drop what the phone had queued. It learns of the close after what was already on its way down."""
        self.pipe.close()
        self.pipe.down(self.other.close)


class PhoneEnd(_ProxyEnd):
    other: _ServerEnd

    def __init__(self, route: Route, everyone: set["PhoneEnd"], off_air: bool) -> None:
        super().__init__()
        self.stranded = False  # at an address that the phone no longer has
        self._off_air = off_air
        self._route = route
        self._everyone = everyone
        self._preamble = b""
        self._framer = Framer()
        self._dialling: asyncio.Task[None] | None = None
        self._joined = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._everyone.add(self)
        self._deadline = asyncio.get_running_loop().call_later(HELLO_WITHIN_S, self.cut)

    def data_received(self, data: bytes) -> None:
        if self._joined and self.held_bytes < MOST_HELD_BYTES and not self.blocked and self._framer.is_one(data):
            self._send_up(data)
        elif self._joined:
            self._framer.feed(data)
            self.pump()
        elif self._dialling is None:
            self._read_preamble(data)
        else:
            self._hold(data)

    def pump(self) -> None:
        while self.held_bytes < MOST_HELD_BYTES and (message := self._framer.take()):
            self._send_up(message)
        super().pump()

    def _send_up(self, message: bytes | bytearray) -> None:
        self.held_bytes += len(message) + BOOKKEEPING_BYTES
        self.pipe.up(len(message), partial(self.arrive, message))

    def silence(self, on: bool) -> None:
        """Neither end is told. What they send meanwhile arrives at the end, unless the link has been `stranded`."""
        self._off_air = on or self.stranded
        for end in (self, self.other) if self._joined else ():
            end.silent = self._off_air
            end.pump()

    def cut(self) -> None:
        """Break both connections now, with whatever is on its way."""
        self.transport.abort()
        if self._joined:
            self.other.transport.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        self._everyone.discard(self)
        self._deadline.cancel()
        if self._joined:
            if not self.other.answered:
                self.pipe.close()  # a dial that is given up before its handshake is answered sends no more
            self.pipe.finish(self.other.close)
        elif self._dialling is not None:
            self._dialling.cancel()

    def _read_preamble(self, data: bytes) -> None:
        self._preamble += data
        line, ended, rest = self._preamble.partition(b"\n")
        if len(line) > MAX_PREAMBLE_BYTES:
            self.cut()
        elif ended and (route := self._route(line)):
            self.pipe, server, confirm = route
            self._preamble = b""
            self._dialling = asyncio.get_running_loop().create_task(self._dial(server, confirm))
            self._hold(rest)
        elif ended:
            self.cut()

    def _hold(self, data: bytes) -> None:
        """Nothing is charged until the server has accepted."""
        self._framer.feed(data)
        self.held_bytes += len(data)
        super().pump()

    async def _dial(self, server: Address, confirm: bool) -> None:
        self.other = other = _ServerEnd(self)
        try:
            await asyncio.get_running_loop().create_connection(lambda: other, *server)
        except OSError:
            self.cut()
        else:
            self._deadline.cancel()
            if confirm and not self.transport.is_closing():
                self.transport.write(CONNECTED)
            self._joined, self.held_bytes = True, 0
            self.silence(self._off_air)
