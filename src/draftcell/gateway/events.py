"""Sending server-sent events so that any client reads them right, and a broken stream never looks whole."""

import asyncio
import contextlib
import json
import socket
import struct
from collections.abc import AsyncIterator, Callable
from typing import cast

import msgspec
from aiohttp import HttpVersion11, hdrs, web

from draftcell.client import ClientError
from draftcell.client.patience import awake_timeout

READER_PATIENCE_S = 30.0
FLUSH_POLL_S = 0.002
QUIET_S = 10.0  # a stream is silent for twice this at most. Proxies cut one after a minute, and some after half.
KEEP_ALIVE = b": keep-alive\n\n"
MOST_HELD_BYTES = 16 << 10
HEADERS = {
    "Content-Type": "text/event-stream; charset=utf-8",
    "Cache-Control": "no-cache, no-transform",
    "X-Accel-Buffering": "no",  # or nginx would hold events back until its buffer is full
}

# Only ASCII, since `requests` and other readers also end a line at U+0085, U+2028 and U+2029.
_ascii_json = json.JSONEncoder(separators=(",", ":")).encode


def event(data: object, name: str = "") -> bytes:
    line = msgspec.json.encode(data)
    if not line.isascii():
        line = _ascii_json(data).encode()
    if name:
        return b"event: %b\ndata: %b\n\n" % (name.encode(), line)
    return b"data: %b\n\n" % line


class _Body:
    """Owns a stream's events until the loop's next turn, and then writes them together.

    A write costs more than making its event. So a gateway that falls behind does less for each token, and catches up.
    """

    def __init__(self, transport: asyncio.Transport, chunked: bool) -> None:
        self.size = 0
        self._transport = transport
        self._chunked = chunked
        self._events: list[bytes] = []
        self._call_soon = asyncio.get_running_loop().call_soon
        self._quiet = True  # since the timer was set
        self._timer = asyncio.get_running_loop().call_later(QUIET_S, self._keep_alive)

    def add(self, data: bytes) -> None:
        if not self._events:
            self._call_soon(self.write)
        self._events.append(data)
        self.size += len(data)

    def write(self) -> None:
        data = b"".join(self._events)
        self._events.clear()
        self.size = 0
        if data and not self._transport.is_closing():
            self._quiet = False
            self._transport.write(b"%x\r\n%b\r\n" % (len(data), data) if self._chunked else data)

    def close(self) -> None:
        self._timer.cancel()

    def _keep_alive(self) -> None:
        """A long prefill, or thinking that the caller has asked not to see, makes no events."""
        if self._quiet:
            self.add(KEEP_ALIVE)
        self._quiet = True
        self._timer = asyncio.get_running_loop().call_later(QUIET_S, self._keep_alive)


async def stream(
    http: web.Request,
    events: AsyncIterator[bytes],
    failure: Callable[[ClientError], bytes],
    ended: Callable[[], object] = lambda: None,
) -> web.StreamResponse:
    """Send the events, and call `ended` after the last. If they raise, `failure` gives the stream's last words.

    No event has an `id` line, since the `openai` SDK would then fail on a keep-alive comment.

    HTTP/1.0, which nginx speaks by default, has no chunks, so any orderly close ends a body. Until the last event has
    left this process, the kernel is therefore told to reset the connection instead, even if the process is killed.
    """
    assert http.method != hdrs.METH_HEAD, "a proxy would give these events to the connection's next caller"
    response, transport, whole = web.StreamResponse(headers=HEADERS), http.transport, False
    if transport is None or transport.is_closing():
        return response
    unframed = http.version < HttpVersion11
    body = _Body(transport, chunked=not unframed)
    try:
        with contextlib.suppress(OSError):  # the reader has gone, or has stopped reading
            if unframed:
                response.force_close()  # aiohttp would keep the connection, if asked to, and the body would never end
                _reset_at_close(transport, True)
            await response.prepare(http)
            try:
                async for data in events:
                    body.add(data)
                    if body.size >= MOST_HELD_BYTES or http.protocol.writing_paused:
                        await _let_out(http, body)
            except ClientError as error:
                body.close()
                body.add(failure(error))
                body.write()
                await _flush(transport)
                return response
            ended()
            body.close()
            body.write()
            if unframed and not http.secure:  # TLS marks the end itself, and closes only once that has been read
                await _flush(transport)
                _reset_at_close(transport, False)
            whole = True
    finally:
        body.close()
        if not whole:
            transport.abort()
    return response


async def _let_out(http: web.Request, body: _Body) -> None:
    """Wait for a reader who is behind. A time limit costs as much as an event, so none is set for any other."""
    body.write()
    async with awake_timeout(READER_PATIENCE_S):
        await http.writer.drain()
    await asyncio.sleep(0)  # a long reply that is read again must not hold the loop


async def _flush(transport: asyncio.Transport) -> None:
    async with awake_timeout(READER_PATIENCE_S):
        await asyncio.sleep(FLUSH_POLL_S)  # uvloop writes at the end of a turn, and its TLS does not count those bytes
        while transport.get_write_buffer_size():
            await asyncio.sleep(FLUSH_POLL_S)


def _reset_at_close(transport: asyncio.Transport, reset: bool) -> None:
    connection = cast("socket.socket", transport.get_extra_info("socket"))
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", reset, 0))
