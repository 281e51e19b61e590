"""Phones that keep every limit, and ask for as much as they can. Nobody else may notice."""

import asyncio
import contextlib
import itertools

import aiohttp
from msgspec import msgpack

from .credentials import trust
from .record import ADMIT, ASK, ERROR, HELLO, REFUSE, RESUME, is_wait

ANSWER_S = 4


async def _call(socket, message):
    """Return the session, if it is admitted. A refusal's time to retry is ignored."""
    await socket.send_bytes(msgpack.encode(message))
    async with asyncio.timeout(ANSWER_S):
        while (frame := await socket.receive()).type is aiohttp.WSMsgType.BINARY:
            tag, ticket, *fields = msgpack.decode(frame.data)
            if (tag in (ADMIT, REFUSE, ERROR) or is_wait([tag, ticket, *fields])) and ticket == message[1]:
                return fields[0] if tag == ADMIT else None
    raise ConnectionError


async def long_prompts(socket, rng):
    for ticket in itertools.count(1):
        await _call(socket, [ASK, ticket, [rng.randbytes(rng.choice([4_000, 20_000, 65_000])).hex(), 1, 3]])


async def many_blocks(socket, rng):
    for ticket in itertools.count(1):
        blocks = [rng.randbytes(rng.choice([1, 130])).hex() for _ in range(255)]
        await _call(socket, [ASK, ticket, ["?", 1, 3, 0, [], blocks]])


async def two_sessions(socket, rng):
    sessions = []
    for ticket in itertools.count(1):
        if len(sessions) < 2:
            sessions += filter(None, [await _call(socket, [ASK, ticket, [rng.randbytes(8_000).hex(), 1, 4000]])])
        else:
            await _call(socket, [RESUME, ticket, sessions[ticket % 2], 0])
        await asyncio.sleep(0.01)


async def hellos(socket, rng):
    """Each is answered with all the prefixes."""
    await socket.receive(ANSWER_S)


HABITS = long_prompts, many_blocks, two_sessions, hellos


async def greedy(fleet, cell, habit, rng):
    """It follows the cell from primary to primary, until it is cancelled."""
    hello = [HELLO, 1, cell, await fleet.credential(f"greedy-{rng.getrandbits(32)}"), 1, 0]
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=trust(fleet.folder))) as http:
        while True:
            url = fleet.urls[(await fleet.members()).get(cell, [cell])[0]]
            with contextlib.suppress(aiohttp.ClientError, OSError):
                for _ in range(20):
                    async with http.ws_connect(url, timeout=aiohttp.ClientWSTimeout(ws_close=0.5)) as socket:
                        await socket.send_bytes(msgpack.encode(hello))
                        await habit(socket, rng)
                    await asyncio.sleep(0.02)
            await asyncio.sleep(0.1)
