"""Connections to an HTTP port. One is a stranger unless its first request has good credentials.

aiohttp would hold dozens of a connection's requests, and wait for ever for a caller that does not read. So it is shown
only the head of a stranger's first request, whose answer ends the connection.
"""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import Any, cast

from aiohttp import EMPTY_PAYLOAD, StreamReader, hdrs, web
from aiohttp.http import RawRequestMessage

from draftcell.protocol.limits import HELLO_WITHIN_S, MAX_STRANGERS
from draftcell.protocol.strangers import Strangers

MOST_HEAD_BYTES = 1 << 16


class Caller(web.RequestHandler):
    """Owns one connection. A stranger has `HELLO_WITHIN_S` to ask, and as long again to take its answer."""

    def __init__(self, server: web.Server, strangers: Strangers["Caller"], **options: Any) -> None:
        super().__init__(server, loop=asyncio.get_running_loop(), **options)
        self.known: bool | None = None  # until its first head is judged
        self._strangers = strangers
        self._held = b""
        self._shown = 0  # of those bytes

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._stream = cast("asyncio.Transport", transport)
        self._timer = self._loop.call_later(HELLO_WITHIN_S, self._drop)
        address = (transport.get_extra_info("peername") or [""])[0]
        if (other := self._strangers.add(self, address, MAX_STRANGERS)) is not None:
            other._drop()

    def connection_lost(self, error: BaseException | None) -> None:
        self._timer.cancel()
        self._strangers.discard(self)
        super().connection_lost(error)

    def data_received(self, data: bytes) -> None:
        if self.known:
            self._parse(data)
        elif self.known is None:
            self._held += data
            head, end, _ = self._held[:MOST_HEAD_BYTES].partition(b"\r\n\r\n")
            shown, self._shown = self._shown, len(head) + len(end)
            if len(self._held) > self._shown:
                self._stream.pause_reading()
            self._parse(self._held[shown : self._shown])

    def _parse(self, data: bytes) -> None:
        """The parser's error is in a cycle with the frame that caught it, and that frame has the caller's bytes."""
        super().data_received(data)
        if self._messages and not isinstance(last := self._messages[-1][0], RawRequestMessage):
            last.exc.__traceback__ = last.exc.__context__ = last.exc.__cause__ = None

    def judged(self, known: bool) -> None:
        """A stranger's body is read and dropped, since most clients look for no answer until they have sent it."""
        rest, self._held, self.known = self._held[self._shown :], b"", known
        self._timer.cancel()
        if known:
            self._strangers.discard(self)
        else:
            self._timer = self._loop.call_later(HELLO_WITHIN_S, self._drop)
        if rest and self.transport is not None:
            self._stream.resume_reading()
            self.data_received(rest)

    def _drop(self) -> None:
        self._strangers.discard(self)
        self._stream.abort()


def callers(runner: web.AppRunner, good: Callable[[str], bool], **options: Any) -> Callable[[], asyncio.Protocol]:
    """The protocols for a runner that is set up. `good` judges an Authorization header, and `options` are aiohttp's."""
    server = cast("web.Server", runner.server)
    usual = server.request_factory

    def request(message: RawRequestMessage, body: StreamReader, caller: Any, *more: Any) -> web.BaseRequest:
        if caller.known is None:
            caller.judged(good(message.headers.get(hdrs.AUTHORIZATION, "")))
        if not caller.known:
            message, body = message._replace(should_close=True), EMPTY_PAYLOAD
        return usual(message, body, caller, *more)

    server.request_factory = request
    return partial(Caller, server, Strangers[Caller](), access_log=None, **options)
