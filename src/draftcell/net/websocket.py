"""Links over WebSockets."""

import asyncio
import contextlib
import logging
import socket
import ssl
from asyncio.staggered import staggered_race
from collections import deque
from collections.abc import Awaitable, Callable
from functools import partial
from http import HTTPStatus
from typing import cast

import picows
from picows import WSCloseCode, WSFrame, WSMsgType, WSTransport

from draftcell.net.fork import Fork
from draftcell.net.gate import Gate
from draftcell.net.names import addresses
from draftcell.net.radio import retry_often
from draftcell.ports import TOKEN_REFUSED, Acceptor, Receiver
from draftcell.protocol.limits import HELLO_WITHIN_S, MESSAGE_BURST

BETWEEN_SERVERS_BYTES = 64 << 20
CLOSE_REASON_BYTES = 120
CLOSE_WITHIN_S = 0.5
HEAD_START_S = 0.25  # as RFC 8305 advises
PAUSED_BUFFER_BYTES = 1 << 16
TLS_BUFFER_BYTES = (16 << 10) + 64  # one record, for a phone. The usual 16 end up resident (journal/soak.md).
MOST_PINGS = 16  # unanswered on one link
MAPPED_IPV4 = "::ffff:"  # as a listener on `::` sees such an address
BINARY = WSMsgType.BINARY

Opener = Callable[[str, int], Awaitable[socket.socket]]

# aiofastnet logs a traceback when the other end hangs up in a TLS handshake. The dial fails with that reason anyway.
logging.getLogger("asyncio").addFilter(
    lambda record: not (str(record.msg).startswith("SSL handshake failed") and "SSLTransport_" in record.msg)
)


class WebSocketLink(picows.WSListener):
    def __init__(self, attach: Callable[["WebSocketLink"], Receiver], most_bytes: int) -> None:
        self._attach = attach
        self._most_bytes = most_bytes
        self._transport: WSTransport | None = None
        self._receiver: Receiver | None = None
        self._early: list[bytes] = []
        self._parts = bytearray()
        self._scraps = (0, 0)
        self._pings: deque[tuple[bytes, Callable[[], object]]] | None = None
        self._pinged = 0
        self._reason = "the connection was lost"
        self._closed = False
        self.file_number = -1
        self.address = ""
        self.reached = False
        self.dialling: asyncio.Task[None] | None = None

    def send(self, data: bytes) -> None:
        if self._transport is not None:
            self._transport.send(BINARY, data)
        elif not self._closed:
            self._early.append(data)

    def ping(self, answered: Callable[[], object]) -> None:
        if self._transport is not None:
            self._pinged += 1
            self._pings = self._pings or deque(maxlen=MOST_PINGS)
            self._pings.append((payload := self._pinged.to_bytes(4), answered))
            self._transport.send_ping(payload)

    def read(self, on: bool) -> None:
        if self._transport is not None:
            stream = self._transport.underlying_transport
            if not on:  # or the kernel would grow the buffer to megabytes, and the sender would fill it
                stream.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, PAUSED_BUFFER_BYTES)
            (stream.resume_reading if on else stream.pause_reading)()

    def close(self, reason: str = "") -> None:
        self._receiver = None
        self._hang_up(reason)
        if self.dialling is not None:
            self.dialling.cancel()

    def fail(self, reason: str) -> None:
        """The dial is over. Its time may have run out just as the link opened, and an open link reports its own end."""
        if not self._closed and self.dialling is not None:
            self._closed = True
            self._attach(self).closed(reason)

    def on_ws_connected(self, transport: WSTransport) -> None:
        if self._closed:
            transport.disconnect(graceful=False)
            return
        self.dialling = None
        self._transport = transport
        self.file_number = transport.underlying_transport.get_extra_info("socket").fileno()
        self.address = (transport.underlying_transport.get_extra_info("peername") or [""])[0].removeprefix(MAPPED_IPV4)
        transport.underlying_transport.set_write_buffer_limits(high=4 * self._most_bytes)
        self._receiver = self._attach(self)
        for data in self._early:
            self.send(data)
        self._early.clear()

    def on_ws_frame(self, transport: WSTransport, frame: WSFrame) -> None:
        try:
            if self._closed or self._receiver is None:
                if frame.msg_type == WSMsgType.CLOSE:
                    transport.disconnect()
            elif frame.msg_type == BINARY and frame.fin:
                self._receiver.received(frame.get_payload_as_bytes())
            else:
                self._take_scrap(frame, self._receiver)
        except Exception as error:  # picows would only close the link, and hide the fault from the process
            _report(error)
            self._hang_up("internal error")

    def _take_scrap(self, frame: WSFrame, receiver: Receiver) -> None:
        kind = frame.msg_type
        if self._too_many_scraps():
            self._hang_up(f"a link may carry {MESSAGE_BURST} pings and fragments a second at most")
        elif kind == WSMsgType.PING and self._transport is not None:
            self._transport.send_pong(frame.get_payload_as_bytes())
        elif kind in (BINARY, WSMsgType.CONTINUATION):
            self._parts += frame.get_payload_as_memoryview()
            if len(self._parts) > self._most_bytes:
                self._hang_up(f"a message may have {self._most_bytes} bytes at most")
            elif frame.fin:
                data, self._parts = bytes(self._parts), bytearray()
                receiver.received(data)
        elif kind == WSMsgType.CLOSE:
            self._reason = (frame.get_close_message() or b"the other end closed the link").decode(errors="replace")
            self._hang_up("")
        elif kind == WSMsgType.PONG:
            payload = frame.get_payload_as_bytes()
            while self._pings and self._pings[0][0] <= payload:  # a client may answer only the latest of several
                self._pings.popleft()[1]()
        else:
            self._hang_up("messages must be binary")

    def _too_many_scraps(self) -> bool:
        """Frames that are not whole messages never reach the receiver, which counts the rest."""
        second = int(asyncio.get_running_loop().time())
        self._scraps = (second, self._scraps[1] + 1 if self._scraps[0] == second else 1)
        return self._scraps[1] > MESSAGE_BURST

    def on_ws_disconnected(self, transport: WSTransport) -> None:
        receiver, self._receiver, self._transport, self._closed = self._receiver, None, None, True
        try:
            if receiver is not None:
                receiver.closed(self._reason)
        except Exception as error:
            _report(error)

    def pause_writing(self) -> None:
        transport, self._transport, self._closed = self._transport, None, True
        self._reason = "the other end stopped reading"
        if transport is not None:
            transport.disconnect(graceful=False)

    def _hang_up(self, reason: str) -> None:
        transport, self._transport, self._closed = self._transport, None, True
        self._reason = reason or self._reason
        if transport is not None:
            text = reason.encode()[:CLOSE_REASON_BYTES].decode(errors="ignore").encode()
            transport.send_close(WSCloseCode.POLICY_VIOLATION if reason else WSCloseCode.OK, text)
            # Closing a socket with unread input resets it, and the reset can overtake the reason.
            if not reason:
                transport.disconnect()
            asyncio.get_running_loop().call_later(CLOSE_WITHIN_S, transport.disconnect, False)


def _report(error: Exception) -> None:
    asyncio.get_running_loop().call_exception_handler({"message": "a link's receiver failed", "exception": error})


async def open_directly(host: str, port: int) -> socket.socket:
    """Each of the host's addresses has a head start on the next, so a silent one hides none."""
    attempts = [partial(_open_address, address, port) for address in await addresses(host)]
    if len(attempts) == 1:  # a race takes several turns of the loop, which are long in a busy process
        return await attempts[0]()
    connection, _, errors = await staggered_race(attempts, HEAD_START_S)
    if connection is None:
        raise cast("Exception", errors[-1])
    return cast("socket.socket", connection)


async def _open_address(address: str, port: int) -> socket.socket:
    transport, _ = await asyncio.get_running_loop().create_connection(asyncio.Protocol, address, port)
    with contextlib.closing(transport):
        connection: socket.socket = transport.get_extra_info("socket").dup()
    return connection


class WebSocketNetwork:
    """Dials links, with fresh `headers` for each. `opener` makes the socket, for traffic that goes through a shaper."""

    def __init__(
        self,
        tls: ssl.SSLContext | None = None,
        headers: Callable[[], dict[str, str]] = dict,
        opener: Opener = open_directly,
        within_s: float = HELLO_WITHIN_S,
    ) -> None:
        self.tls = tls
        self._headers = headers
        self._opener = opener
        self._within_s = within_s

    def dial(self, url: str, receiver: Receiver) -> WebSocketLink:
        unattached = [receiver]  # given up when it is attached, or the two would stay a cycle after the link's end
        link = WebSocketLink(lambda _: unattached.pop(), BETWEEN_SERVERS_BYTES)
        link.dialling = asyncio.get_running_loop().create_task(self._connect(url, link))
        return link

    async def _connect(self, url: str, link: WebSocketLink) -> None:
        connection: socket.socket | None = None

        async def open_socket(where: picows.WSParsedURL) -> socket.socket:
            nonlocal connection
            connection = await self._opener(where.host, where.port)
            link.reached = True
            return connection

        try:
            async with asyncio.timeout(self._within_s):
                await picows.ws_connect(
                    lambda: link,
                    url,
                    ssl_context=self.tls,
                    extra_headers=self._headers(),
                    max_frame_size=BETWEEN_SERVERS_BYTES,
                    max_redirects=0,
                    websocket_handshake_timeout=None,
                    read_buffer_init_size=2048,
                    socket_factory=open_socket,
                )
        except TimeoutError:
            link.fail("no answer in time")
        except picows.WSInvalidStatusError as error:
            unauthorized = error.response is not None and error.response.status == HTTPStatus.UNAUTHORIZED
            link.fail(TOKEN_REFUSED if unauthorized else str(error))
        except (OSError, picows.WSError) as error:
            link.fail(str(error) or "the other end hung up during the handshake")
        else:
            link.fail("the connection was lost")
        finally:
            if connection is not None and link.dialling is not None:  # picows would wait for an answer for ever
                with contextlib.suppress(OSError):  # it has already closed
                    connection.shutdown(socket.SHUT_RDWR)


async def listen(
    host: str,
    port: int,
    accept: Acceptor,
    *,
    tls: ssl.SSLContext | None = None,
    most_bytes: int = BETWEEN_SERVERS_BYTES,
    authorized: Callable[[str], bool] = lambda header: True,
    page_allowed: Callable[[str], bool] = lambda origin: False,
    divert: Callable[[bytes], asyncio.Protocol | None] | None = None,
    by_radio: bool = False,
    shared: bool = False,
) -> asyncio.Server:
    """Accept links whose Authorization header passes, and whose messages have `most_bytes` at most.

    A web page, which its browser marks with an Origin header, must also pass `page_allowed`.
    `divert` sees each request's start, and may give another protocol for it.
    """
    gate = Gate(host, port, shared)
    if by_radio:
        retry_often(gate)

    def attach(link: WebSocketLink) -> Receiver:
        gate.let_through(link.file_number)
        return accept(link)

    def upgrade(request: picows.WSUpgradeRequest) -> WebSocketLink | picows.WSUpgradeResponseWithListener:
        if (origin := request.headers.get("Origin")) is not None and not page_allowed(origin):
            status, reason = HTTPStatus.FORBIDDEN, "web pages of this origin may not use this port"
        elif not authorized(request.headers.get("Authorization", "")):
            status, reason = HTTPStatus.UNAUTHORIZED, "credentials needed"
        else:
            return WebSocketLink(attach, most_bytes)
        refusal = picows.WSUpgradeResponse.create_error_response(status, f"{reason}\n".encode())
        return picows.WSUpgradeResponseWithListener(refusal, None)

    listener = await picows.ws_create_server(
        upgrade,
        sock=gate,
        use_aiofastnet=True,  # which accepts through the socket's own method
        ssl=tls,
        ssl_handshake_timeout=HELLO_WITHIN_S if tls else None,
        ssl_shutdown_timeout=CLOSE_WITHIN_S if tls else None,
        ssl_incoming_bio_size=TLS_BUFFER_BYTES if tls and by_radio else None,
        ssl_outgoing_bio_size=TLS_BUFFER_BYTES if tls and by_radio else None,
        backlog=4096,
        enable_auto_pong=False,
        max_frame_size=most_bytes,
        websocket_handshake_timeout=HELLO_WITHIN_S,
        read_buffer_init_size=2048,
        start_serving=False,
    )
    if divert is not None:  # picows has no call for this, and can itself answer only with a whole body at once
        usual = listener._protocol_factory  # type: ignore[attr-defined]
        listener._protocol_factory = partial(Fork, lambda start: divert(start) or usual())  # type: ignore[attr-defined]
    return await gate.open(listener)
