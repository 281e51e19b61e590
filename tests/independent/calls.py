"""A plain phone for single cases: one link to the cell's primary, and every message as it comes."""

import asyncio
import contextlib
import secrets
import time
from dataclasses import dataclass, field

import aiohttp
from msgspec import msgpack

from .credentials import trust
from .record import ACK, ADMIT, ALIVE, ASK, ERROR, HELLO, LEAVE, REFUSE, STATUS, doubt_of

LOOK, POSTED = 11, 27
MARK = "\ufdd2"


@dataclass
class Answer:
    end: str = "silence"  # "finished", "enough", "refused", an error's code, or why the link closed
    session: bytes | None = None
    cached: int = 0
    tokens: list = field(default_factory=list)
    times: list = field(default_factory=list)  # of the acks with new tokens, from the request


class Call:
    def __init__(self, socket):
        self.socket, self.status, self.ticket = socket, None, 0

    async def send(self, *message):
        await self.socket.send_bytes(msgpack.encode(message))

    async def next(self, within_s=4):
        """The next message, or the reason for which the link closed."""
        frame = await self.socket.receive(within_s)
        if frame.type is not aiohttp.WSMsgType.BINARY:
            return None, frame.extra or "closed"
        if (message := msgpack.decode(frame.data))[0] == STATUS:
            self.status = message[1:]
        return message

    async def notice(self):
        await self.send(LOOK, True)
        while (message := await self.next())[0] not in (POSTED, None):
            pass
        return message[1:3]

    async def ask(self, request, **options):
        return await self.request(ASK, request, doubt_of(self.status), **options)

    async def request(self, tag, *fields, most=10**6, within_s=20, leave=True):
        self.ticket += 1
        await self.send(tag, self.ticket, *fields)
        answer, began, alive_at = Answer(), time.monotonic(), 0
        while answer.end == "silence" and (now_s := time.monotonic() - began) < within_s:
            if now_s > alive_at + 2 and (alive_at := now_s):
                await self.send(ALIVE, 0)
            kind, ticket, *rest = await self.next()
            if kind is None:
                return Answer(ticket, answer.session, answer.cached, answer.tokens, answer.times)
            if kind == STATUS or ticket != self.ticket:
                continue
            if kind == ADMIT:
                answer.session, answer.cached = rest[0], sum(rest[2:3])
            elif kind in (REFUSE, ERROR):
                answer.end = "refused" if kind == REFUSE else rest[0]
            elif kind == ACK and answer.session:
                answer.tokens += rest[1]
                answer.times += [time.monotonic() - began] * bool(rest[1])
                answer.end = "finished" if rest[2] else "enough" if len(answer.tokens) >= most else answer.end
        if leave:
            await self.send(LEAVE)
        return answer


@contextlib.asynccontextmanager
async def call(fleet, name=None, cell=0, token=None, within_s=20):
    token, deadline = token or await fleet.credential(name or secrets.token_hex(6)), time.monotonic() + within_s
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=trust(fleet.folder))) as http:
        while time.monotonic() < deadline:
            url, link = fleet.urls[(await fleet.members()).get(cell, [0])[0]], None
            with contextlib.suppress(aiohttp.ClientError, OSError):
                async with asyncio.timeout(4):
                    link = Call(await http.ws_connect(url, timeout=aiohttp.ClientWSTimeout(ws_close=0.5)))
                    await link.send(HELLO, 1, cell, token)
                    await link.next()
            if link and link.status and link.status[1]:
                yield link
                return
            await asyncio.sleep(0.2)
    raise TimeoutError(f"cell {cell} has no primary")
