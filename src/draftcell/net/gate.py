"""A listening socket that keeps a storm of connections from stalling the event loop or using up its files."""

import asyncio
import contextlib
import socket
from itertools import count
from typing import Any

from draftcell.errors import UserError
from draftcell.net.pacing import Handshake, PacedLoop
from draftcell.protocol.limits import HELLO_WITHIN_S, MAX_STRANGERS
from draftcell.protocol.strangers import Strangers, crowd_of

ACCEPTS_A_TURN = 16  # about as many as a turn has handshakes, so that the first of a rush do not wait for the last
# More than a whole cell's phones is a flood. The kernel's queue knows no fairness, so it is then emptied into this one.
FLOOD = 1024
ACCEPTS_IN_A_FLOOD = 128


def listening_socket(host: str, port: int, shared: bool = False) -> socket.socket:
    """`::` takes each kind of address that the machine has. A name that has both stands for its IPv4 address."""
    if host == "::" and not socket.has_dualstack_ipv6():
        host = "0.0.0.0"
    try:
        family, *_, address = min(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM), key=lambda info: info[0])
        return socket.create_server(address, family=family, reuse_port=shared, dualstack_ipv6=address[0] == "::")
    except (OSError, OverflowError) as error:
        raise UserError(f"cannot listen on {host}:{port}: {error}") from error


class Gate(socket.socket):
    def __init__(self, host: str, port: int, shared: bool = False) -> None:
        """If it is `shared`, the kernel spreads callers over the processes that listen so."""
        super().__init__(fileno=listening_socket(host, port, shared).detach())
        self._handshakes: dict[int, Handshake] = {}  # by file number
        self._strangers = Strangers[Handshake]()
        self._paced: PacedLoop | None = None
        self._serials = count()
        self._this_turn = 0
        self._crowd = 0  # the strangers when the kernel's queue was last empty, and all who have come since
        # A connection that sends nothing then takes no stranger's place.
        self.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, int(HELLO_WITHIN_S) // 3)

    async def open(self, listener: asyncio.Server) -> asyncio.Server:
        """Start aiofastnet's listener on this socket. It shows no transport until the handshake is over."""
        self._paced = listener._loop = PacedLoop(listener.get_loop(), self._handshakes)  # type: ignore[attr-defined]
        await listener.start_serving()
        return listener

    def accept(self) -> tuple[socket.socket, Any]:
        """The loop calls this until it would block, and again at its next turn."""
        if self._this_turn >= (ACCEPTS_A_TURN if self._crowd < FLOOD else ACCEPTS_IN_A_FLOOD):
            self._this_turn = 0
            raise BlockingIOError
        try:
            connection, address = super().accept()
        except BlockingIOError:
            self._this_turn, self._crowd = 0, len(self._strangers)
            raise
        except OSError as error:  # out of files or memory
            self._drop(self._strangers.least_wanted)
            raise BlockingIOError from error
        self._this_turn, self._crowd = self._this_turn + 1, self._crowd + 1
        self.let_through(number := connection.fileno())  # one that closed in its handshake may have had this number
        handshake = self._handshakes[number] = Handshake(next(self._serials), crowd_of(address[0]), connection, number)
        self._drop(self._strangers.add(handshake, handshake.address, MAX_STRANGERS))
        return connection, address

    def let_through(self, file_number: int) -> None:
        """Its handshake is over."""
        if (handshake := self._handshakes.pop(file_number, None)) is not None:
            self._strangers.discard(handshake)
            if self._paced is not None:
                self._paced.release(handshake)

    def _drop(self, handshake: Handshake | None) -> None:
        """Its transport reads nothing but the end, and so closes at no cost."""
        if handshake is not None:
            with contextlib.suppress(OSError):  # it has already closed
                handshake.connection.shutdown(socket.SHUT_RDWR)
                while handshake.connection.recv(1 << 16):
                    pass
            self.let_through(handshake.file_number)
