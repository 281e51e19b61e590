"""Looking up hosts' names, so that a slow or dead name delays no other.

A lookup cannot be cancelled, and the loops' own pools have a few threads for all names. A server dials a dead peer many
times a second, which fills such a pool. So each name has one lookup at a time, on a thread of its own.
"""

import asyncio
import ipaddress
import socket
import threading
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache
from time import monotonic

FRESH_WITHIN_S = 0.1  # after that, a name's last answer is used
KEPT_NAMES = 4096


class Name:
    """Owns the lookup of one name, and its last answer. Loops on several threads may share it."""

    def __init__(self, host: str) -> None:
        self._host = host
        self._lock = threading.Lock()
        self._began_at: float | None = None  # while a lookup runs
        self._waiting: set[Callable[[], object]] = set()
        self._known: list[str] = []
        self._failure = ""

    async def addresses(self) -> list[str]:
        loop, ended = asyncio.get_running_loop(), asyncio.Event()

        def wake() -> None:
            with suppress(RuntimeError):  # the loop has closed
                loop.call_soon_threadsafe(ended.set)

        with self._lock:
            if self._began_at is None:
                threading.Thread(target=self._look_up, name=f"looking up {self._host}", daemon=True).start()
                self._began_at = monotonic()
            self._waiting.add(wake)
            within_s = self._began_at + FRESH_WITHIN_S - monotonic() if self._known else None
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(within_s):
                    await ended.wait()
        finally:
            with self._lock:
                self._waiting.discard(wake)
        if not (known := self._known):
            raise OSError(f"cannot find {self._host}: {self._failure}")
        return known

    def _look_up(self) -> None:
        try:
            found = socket.getaddrinfo(self._host, None, type=socket.SOCK_STREAM)
            self._known = list(dict.fromkeys(str(info[4][0]) for info in found))
        except (OSError, ValueError) as error:
            self._failure = str(error)
            if getattr(error, "errno", None) != socket.EAI_AGAIN:  # a silent name server says nothing of the name
                self._known = []
        with self._lock:
            self._began_at = None
            for wake in self._waiting:
                wake()


_name = lru_cache(KEPT_NAMES)(Name)


async def addresses(host: str) -> list[str]:
    """At least one, best first, or `OSError`. A lookup outlasts a caller who gives up, and answers the next."""
    with suppress(ValueError):
        ipaddress.ip_address(host)
        return [host]
    return await _name(host).addresses()
