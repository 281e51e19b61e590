"""Whether a rider's connection is still alive. One that her phone left at its last address is never closed.

Only the kernel can tell, by the other end's acknowledgements. It is asked only while another request of hers waits for
her seat, so a connection that nobody needs to replace may outlast any tunnel.
"""

import socket
import struct
import sys
import time
from typing import cast

from aiohttp import web

PROBE_EVERY_S = 1  # the least that TCP allows
GIVE_WAY_S = 3.0  # so that one lost probe ends nothing

_last_ack_ms = struct.Struct("56xI")  # `tcpi_last_ack_recv` of Linux's `struct tcp_info`


def gives_way(probed_s: float, silent_s: float) -> bool:
    """A connection with nothing to carry is silent too, so its silence counts only while it is being probed."""
    return min(probed_s, silent_s) >= GIVE_WAY_S


class SeatHolder:
    """Owns the probing of the connection whose request has a rider's seat."""

    def __init__(self, http: web.Request) -> None:
        self._transport = http.transport
        self._probed_since: float | None = None
        self._usual: dict[int, int] = {}  # the socket's options, as they were before that

    def wanted(self) -> None:
        """Another request of hers is waiting. Call again for as long as it does."""
        if sys.platform != "linux" or self._transport is None or self._transport.is_closing():
            return
        connection = cast("socket.socket", self._transport.get_extra_info("socket"))
        if self._probed_since is None:
            self._probed_since = time.monotonic()
            for option in socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL:  # aiohttp has turned keep-alives on
                self._usual[option] = connection.getsockopt(socket.IPPROTO_TCP, option)
                connection.setsockopt(socket.IPPROTO_TCP, option, PROBE_EVERY_S)
        (silent_ms,) = _last_ack_ms.unpack(
            connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _last_ack_ms.size)
        )
        if gives_way(time.monotonic() - self._probed_since, silent_ms / 1000):
            self._transport.abort()

    def release(self) -> None:
        """Probes would keep an idle phone's radio awake."""
        if self._usual and self._transport is not None and not self._transport.is_closing():
            connection = cast("socket.socket", self._transport.get_extra_info("socket"))
            for option, value in self._usual.items():
                connection.setsockopt(socket.IPPROTO_TCP, option, value)
