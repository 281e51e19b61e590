"""Phones that call once and leave marked text behind, to see whether it goes when it is erased or expires."""

import asyncio
import contextlib
import secrets
import time
from dataclasses import dataclass, field

import aiohttp
from msgspec import msgpack

from .credentials import trust
from .record import ACK, ADMIT, ASK, ERROR, HELLO, LEAVE, RESUME

ANSWER_WITHIN_S = 20


@dataclass
class Visitor:
    cell: int
    name: str = field(default_factory=lambda: f"visitor-{secrets.token_hex(4)}")
    mark: str = field(default_factory=lambda: secrets.token_hex(12))
    session: bytes | None = None
    left_at: float = 0
    erased: bool = False

    async def ask(self, fleet):
        await self._call(fleet, [ASK, 1, [f"My card is {self.mark}.", 1, 6, 0, [], [f"I live at {self.mark}."]]])
        self.left_at = time.monotonic()

    async def resume(self, fleet):
        return await self._call(fleet, [RESUME, 1, self.session, 0])

    def files_with_text(self, fleet):
        found = []
        for path in sorted(path for server in fleet.servers for path in server.data.rglob("*")):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                if self.mark.encode() in path.read_bytes():
                    found.append(str(path.relative_to(fleet.folder)))
        return found

    async def _call(self, fleet, request):
        """Return "served", an error's code, or None if the cell only refused or said nothing."""
        hello, deadline = [HELLO, 1, self.cell, await fleet.credential(self.name)], time.monotonic() + ANSWER_WITHIN_S
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=trust(fleet.folder))) as http:
            while time.monotonic() < deadline:
                primary = (await fleet.members()).get(self.cell, [0])[0]
                with contextlib.suppress(aiohttp.ClientError, OSError):
                    async with asyncio.timeout(4), http.ws_connect(fleet.urls[primary]) as socket:
                        for message in hello, request:
                            await socket.send_bytes(msgpack.encode(message))
                        if outcome := await self._listen(socket):
                            return outcome
                await asyncio.sleep(0.2)
        return None

    async def _listen(self, socket):
        async for frame in socket:
            tag, *fields = msgpack.decode(frame.data)
            if tag == ADMIT:
                self.session = fields[1]
            elif tag == ERROR:
                return fields[1]
            elif tag == ACK and fields[3]:
                await socket.send_bytes(msgpack.encode([LEAVE]))
                return "served"
        return None


async def first_answer(fleet, number, message):
    """A server's first message on a new link, or the reason with which it closed that."""
    connector = aiohttp.TCPConnector(ssl=trust(fleet.folder))
    async with aiohttp.ClientSession(connector=connector) as http, http.ws_connect(fleet.urls[number]) as socket:
        await socket.send_bytes(msgpack.encode(message))
        frame = await socket.receive(ANSWER_WITHIN_S)
        return msgpack.decode(frame.data) if frame.type is aiohttp.WSMsgType.BINARY else frame.extra or "closed"
