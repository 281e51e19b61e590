"""A listening socket that keeps a storm of connections from stalling the event loop or using up its files."""

import contextlib
import socket
from typing import Any

from draftcell.protocol.limits import HELLO_WITHIN_S, MAX_STRANGERS

ACCEPTS_A_TURN = 16  # a TLS handshake can take 2 ms, and heartbeats must get in between


class Gate(socket.socket):
    def __init__(self, host: str, port: int) -> None:
        super().__init__(fileno=socket.create_server((host, port)).detach())
        self.handshaking: dict[int, socket.socket] = {}  # by file number, oldest first
        self._accepts = 0
        if hasattr(socket, "TCP_DEFER_ACCEPT"):
            # Accept only once the first bytes are here, so that pacing the accepts paces the handshakes.
            self.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, int(HELLO_WITHIN_S) // 3)

    def accept(self) -> tuple[socket.socket, Any]:
        """The loop calls this until it would block, and again at its next turn."""
        self._accepts += 1
        if self._accepts % (ACCEPTS_A_TURN + 1) == 0:
            raise BlockingIOError
        try:
            connection, address = super().accept()
        except BlockingIOError:
            raise
        except OSError as error:  # out of files or memory
            self._drop_oldest()
            raise BlockingIOError from error
        self.handshaking.pop(connection.fileno(), None)
        self.handshaking[connection.fileno()] = connection
        if len(self.handshaking) > MAX_STRANGERS:
            self._drop_oldest()
        return connection, address

    def _drop_oldest(self) -> None:
        if self.handshaking:
            with contextlib.suppress(OSError):  # it has already closed
                self.handshaking.pop(next(iter(self.handshaking))).shutdown(socket.SHUT_RDWR)
