"""How long a server that has had SIGTERM goes on draining."""

import os
import socket
from contextlib import suppress
from typing import Protocol

DRAIN_WITHIN_S = 23.0  # of the 25 s that a stop may take; the rest is for closing the folder and exiting
LAST_CALL_S = 8.0  # before the deadline, which is kept for the handover itself
RUN_OUT_WITHIN_S = 900.0  # and then a cell moves whatever that costs, as riders who move in could keep it for ever
SERVICE_MANAGER_S = 45.0


class Draining(Protocol):
    """A node, or all of a server's workers."""

    def drain(self, stopping: bool = False) -> None: ...

    def drained(self) -> bool: ...

    def running_out(self) -> bool: ...


class Stopping:
    """Owns the deadline. The last call's time stands still while a handover would break the 2 s."""

    def __init__(self, node: Draining, now: float) -> None:
        self._node = node
        self._began_at = now
        self._left_s = LAST_CALL_S
        self.deadline = now + DRAIN_WITHIN_S

    def overdue(self, now: float) -> bool:
        if now >= self._began_at + RUN_OUT_WITHIN_S:
            self._node.drain(stopping=True)
        elif self._node.running_out():
            self.deadline = max(self.deadline, now + self._left_s)
        self._left_s = min(self.deadline - now, LAST_CALL_S)
        return now >= self.deadline


def ask_for_time() -> None:
    """Tell systemd, if it is listening, that the server is still stopping in good order."""
    if address := os.environ.get("NOTIFY_SOCKET"):
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as manager, suppress(OSError):
            notice = f"EXTEND_TIMEOUT_USEC={SERVICE_MANAGER_S * 1e6:.0f}"
            manager.sendto(notice.encode(), "\0" + address[1:] if address.startswith("@") else address)
