"""Phones that break the protocol page's limits. Each must be told why it is turned away."""

import asyncio
import contextlib

import aiohttp
from msgspec import msgpack

from .credentials import trust
from .drafts import packed
from .record import ALIVE, ASK, DRAFT, ERROR, HELLO, LOST, STATUS, is_relayed

CLOSE_WITHIN_S = 5


def misdeeds(cell, name):
    """What each sends, and how the reason must start."""
    hello = [HELLO, 1, cell, name, 1]
    after_hello = {
        "text frame": "hello",
        "not MessagePack": b"\xc1",
        "unknown tag": [15],
        "float seed": [ASK, 1, ["Hi", 2.0, 5]],
        "long draft": [DRAFT, 0, [1] * 65, False, 0, 0, 0],
        "negative position": [DRAFT, -1, [1], False, 0, 0, 0],
        "large message": [DRAFT, 0, [1], False, 0, 0, 0, bytes(139_264)],
        "short shape": [DRAFT, 0, [1, 2], False, 0, 0, 0, b"", b"\1\0"],
        "own parent": [DRAFT, 0, [1], False, 0, 0, 0, b"", b"\0\0"],
        "long packed draft": packed(0, [1] * 65, False),
        "empty packed draft": b"\0\0",
        "half a packed token": b"\0\0\1",
        "packed own parent": packed(0, [1], False, b"\0\0"),
    }
    return {
        "no Hello": ([[ALIVE]], ""),
        "wrong version": ([[HELLO, 2, cell, name, 1]], "denied: "),
        "wrong cell": ([[HELLO, 1, 999, name, 1]], ""),
        "wrong tokenizer": ([[HELLO, 1, cell, name, 2], [ASK, 1, ["Hi", 2, 5]]], "denied: "),
        "no tokens": ([hello, [ASK, 1, ["Hi", 2, 0]]], "Error bad_request"),
        "too many tokens": ([hello, [ASK, 1, ["Hi", 2, 8193]]], "Error bad_request"),
        "long prompt": ([hello, [ASK, 1, ["é" * 65_537, 2, 5]]], "Error bad_request"),
        "too fast": ([hello, *[[ALIVE]] * 800], ""),
    } | {what: ([hello, message], "") for what, message in after_hello.items()}


async def start_relay(socket, hello):
    for message in [*hello, None, True], LOST:
        await socket.send_bytes(msgpack.encode(message))
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(CLOSE_WITHIN_S):
            async for frame in socket:
                if (message := msgpack.decode(frame.data))[0] == STATUS and is_relayed(message[1:]):
                    return


async def reason_given(http, url, messages, relayed):
    """Return the error or close reason that the server gave, or None if it did not object."""
    async with http.ws_connect(url) as socket:
        with contextlib.suppress(ConnectionError):
            if relayed and len(messages) > 1:
                await start_relay(socket, messages[0])
                messages = messages[1:]
            for message in messages:
                if isinstance(message, str):
                    await socket.send_str(message)
                else:
                    await socket.send_bytes(message if isinstance(message, bytes) else msgpack.encode(message))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CLOSE_WITHIN_S):
                while (frame := await socket.receive()).type is aiohttp.WSMsgType.BINARY:
                    if (message := msgpack.decode(frame.data))[0] == ERROR:
                        return f"Error {message[2]}"
                return frame.extra or ""
    return None


async def flood(fleet, server, cell, name, for_s):
    """Through a relay, the largest drafts at nearly the highest rate, and nothing is read. It dials again if closed."""
    hello, draft = [HELLO, 1, cell, name, 1], msgpack.encode([DRAFT, 0, [1], False, 0, 0, 0, bytes(139_000)])
    async with aiohttp.ClientSession() as http:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(for_s):
                while True:
                    with contextlib.suppress(aiohttp.ClientError, ConnectionError):
                        socket = await http.ws_connect(fleet.urls[server])
                        await start_relay(socket, hello)
                        await socket.send_bytes(msgpack.encode([ASK, 1, ["Hi", 2, 8000]]))
                        while True:
                            await asyncio.gather(socket.send_bytes(draft), asyncio.sleep(0.005))
                    await asyncio.sleep(0.1)


async def break_limits(fleet, server, cell, record, relayed=False):
    cases, url = misdeeds(cell, fleet.names[-1]), fleet.urls[server]
    if fleet.layout.secure:
        cases["unsigned name"] = ([[HELLO, 1, cell, "0", 1]], "denied: ")
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=trust(fleet.folder))) as http:
        for name, (messages, prefix) in cases.items():
            record("limit", name=name, prefix=prefix, reason=await reason_given(http, url, messages, relayed))
