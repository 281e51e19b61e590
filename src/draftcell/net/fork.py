"""Two protocols on one port, told apart by a request's first line."""

import asyncio
from collections.abc import Callable
from typing import cast

from draftcell.protocol.limits import HELLO_WITHIN_S

LONGEST_LINE = 2048


class Fork(asyncio.Protocol):
    """Hands its connection, and what has come so far, to the protocol that `choose` gives for that."""

    def __init__(self, choose: Callable[[bytes], asyncio.Protocol | asyncio.BufferedProtocol]) -> None:
        self._choose = choose
        self._held = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast("asyncio.Transport", transport)
        self._timer = asyncio.get_running_loop().call_later(HELLO_WITHIN_S, self._transport.abort)

    def connection_lost(self, error: Exception | None) -> None:
        self._timer.cancel()

    def data_received(self, data: bytes) -> None:
        held = self._held = self._held + data
        if b"\n" not in held and len(held) < LONGEST_LINE:
            return
        self._timer.cancel()
        self._transport.set_protocol(protocol := self._choose(held))
        protocol.connection_made(self._transport)
        if isinstance(protocol, asyncio.Protocol):
            protocol.data_received(held)
            return
        while held and not self._transport.is_closing():
            buffer = memoryview(protocol.get_buffer(len(held)))
            size = min(len(buffer), len(held))
            buffer[:size], held = held[:size], held[size:]
            protocol.buffer_updated(size)
