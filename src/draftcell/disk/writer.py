"""A server's end of its writer process. A thread would have to win the GIL from the loop at each step of a write."""

import socket
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path

PROGRAM = Path(__file__).with_name("writer_process.py")
WAIT_S = 5.0  # for it to start, or to end


class Writer:
    """Owns the process. It shares the folder's lock, so no new server overlaps it."""

    def __init__(self, *locks: int) -> None:
        self._socket, theirs = socket.socketpair()
        self._socket.settimeout(WAIT_S)
        with theirs:
            command = [sys.executable, "-I", "-S", str(PROGRAM)]
            self.process = subprocess.Popen(command, stdin=theirs.fileno(), stdout=subprocess.DEVNULL, pass_fds=locks)

    def wait_until_started(self) -> None:
        with suppress(OSError):
            self._socket.recv(1)

    def link(self) -> socket.socket | None:
        """For one cell's appends. None if the process cannot take them."""
        with suppress(OSError), ExitStack() as undo:
            ours, theirs = map(undo.enter_context, socket.socketpair())
            socket.send_fds(self._socket, [b"!"], [theirs.fileno()])
            return socket.socket(fileno=ours.detach())
        return None

    def close(self) -> None:
        self._socket.close()
        self.process.kill()
        with suppress(subprocess.TimeoutExpired):
            self.process.wait(WAIT_S)
