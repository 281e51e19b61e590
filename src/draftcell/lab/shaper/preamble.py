"""The line of JSON that opens a connection to the shaper. It says what a radio link would know, and costs nothing."""

import asyncio
import socket
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from draftcell.errors import UserError
from draftcell.net.websocket import Opener
from draftcell.protocol.limits import MAX_NAME_CHARS
from draftcell.settings import Milliseconds

MAX_PREAMBLE_BYTES = 2048
CONNECTED = b"\n"

Address = tuple[str, int]


class Preamble(Struct, frozen=True, omit_defaults=True):
    phone: Annotated[str, Meta(min_length=1, max_length=MAX_NAME_CHARS)]
    channel: Annotated[float, Meta(ge=1e-6, le=1)]
    round_trip_ms: Milliseconds
    server: str  # host:port, as in the fleet file
    credential: str = ""  # the phone's own, if the fleet has a secret
    confirm: bool = False  # asks for CONNECTED once the server has accepted
    fading: Annotated[float, Meta(ge=0, le=1)] = 0.0
    seed: Annotated[int, Meta(ge=0)] = 0  # for the fading


preamble_decoder = msgspec.json.Decoder(Preamble)


def parse_address(text: str) -> Address:
    host, _, port = text.rpartition(":")
    if not host or not port.isdecimal() or not 0 < int(port) < 65_536:
        raise UserError(f"{text}: an address must be HOST:PORT, with a port from 1 to 65535")
    return host.strip("[]"), int(port)


def through_shaper(
    shaper: Address,
    phone: str,
    channel: float,
    round_trip_ms: float,
    credential: str = "",
    fading: float = 0.0,
    seed: int = 0,
) -> Opener:
    """An opener for `WebSocketNetwork` whose connections all pass through the shaper."""

    async def open_socket(host: str, port: int) -> socket.socket:
        loop = asyncio.get_running_loop()
        preamble = Preamble(
            phone, channel, round_trip_ms, f"{host}:{port}", credential, True, fading, seed if fading else 0
        )
        connection = socket.socket(socket.AF_INET6 if ":" in shaper[0] else socket.AF_INET)
        try:
            connection.setblocking(False)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await loop.sock_connect(connection, shaper)
            await loop.sock_sendall(connection, msgspec.json.encode(preamble) + b"\n")
            # A dial to a dead server must fail here, as on a real network, before any work goes into a TLS session.
            if await loop.sock_recv(connection, len(CONNECTED)) != CONNECTED:
                raise ConnectionRefusedError(f"{host}:{port} cannot be reached")
        except BaseException:
            connection.close()
            raise
        return connection

    return open_socket
