"""Sending server-sent events so that any client reads them right, and a broken stream never looks whole."""

import asyncio
import contextlib
import json
import socket
import struct
from collections.abc import AsyncIterator, Callable
from typing import cast

from aiohttp import HttpVersion11, web

from draftcell.client import ClientError
from draftcell.client.patience import awake_timeout

READER_PATIENCE_S = 30.0
FLUSH_POLL_S = 0.002
HEADERS = {
    "Content-Type": "text/event-stream; charset=utf-8",
    "Cache-Control": "no-cache, no-transform",
    "X-Accel-Buffering": "no",  # or nginx would hold events back until its buffer is full
}

# Only ASCII, since `requests` and other readers also end a line at U+0085, U+2028 and U+2029.
_ascii_json = json.JSONEncoder(separators=(",", ":")).encode


def event(data: object, name: str = "") -> bytes:
    head = name and f"event: {name}\n"
    return f"{head}data: {_ascii_json(data)}\n\n".encode()


async def stream(
    http: web.Request, events: AsyncIterator[bytes], failure: Callable[[ClientError], bytes]
) -> web.StreamResponse:
    """No keep-alive comments are sent, since the `openai` SDK fails on one in a stream that has ids.

    HTTP/1.0, which nginx speaks by default, has no chunks, so any orderly close ends a body. Until the last event has
    left this process, the kernel is therefore told to reset the connection instead, even if the process is killed.
    """
    response, transport, whole = web.StreamResponse(headers=HEADERS), http.transport, False
    if transport is None or transport.is_closing():
        return response
    unframed = http.version < HttpVersion11

    async def send(data: bytes) -> None:
        async with awake_timeout(READER_PATIENCE_S):
            await response.write(data)

    try:
        with contextlib.suppress(OSError):  # the reader has gone, or has stopped reading
            if unframed:
                _reset_at_close(transport, True)
            await response.prepare(http)
            try:
                async for data in events:
                    await send(data)
            except ClientError as error:
                await send(failure(error))
                await _flush(transport)
                return response
            if unframed and not http.secure:  # TLS marks the end itself, and closes only once that has been read
                await _flush(transport)
                _reset_at_close(transport, False)
            whole = True
    finally:
        if not whole:
            transport.abort()
    return response


async def _flush(transport: asyncio.Transport) -> None:
    async with awake_timeout(READER_PATIENCE_S):
        await asyncio.sleep(FLUSH_POLL_S)  # uvloop writes at the end of a turn, and its TLS does not count those bytes
        while transport.get_write_buffer_size():
            await asyncio.sleep(FLUSH_POLL_S)


def _reset_at_close(transport: asyncio.Transport, reset: bool) -> None:
    connection = cast("socket.socket", transport.get_extra_info("socket"))
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", reset, 0))
