"""The connections that carry calls to one etcd member.

A stalled member's kernel goes on accepting dials, and the member later makes a TLS handshake for each, even for those
that were given up. So the number of dials must not grow with the number of calls that wait.
"""

import asyncio
import ssl
from math import inf
from typing import Any

from draftcell.records.etcd_connections import CONNECT_WITHIN_S, Connections, EtcdConnection

DIALS_AT_ONCE = 4
DIAL_AGAIN_S = 0.5  # however many are pending, since a network that has healed may never answer those


class ConnectionPool:
    """Owns the idle connections and the dials. A call takes whichever connection is free first."""

    def __init__(self, connections: Connections, url: str) -> None:
        self.waiting: set[asyncio.Task[Any] | None] = set()
        self._connections = connections
        self._url = url
        self._tls: ssl.SSLContext | None = None
        self._idle: list[EtcdConnection] = []
        self._dials: set[asyncio.Task[EtcdConnection]] = set()
        self._dialled_at = -inf
        self._news: asyncio.Future[BaseException | None] | None = None  # of a free connection, or why a dial failed

    async def take(self) -> EtcdConnection:
        loop = asyncio.get_running_loop()
        self.waiting.add(caller := asyncio.current_task())
        try:
            while not self._idle:
                few = len(self._dials) < min(len(self.waiting), DIALS_AT_ONCE)
                if few or loop.time() >= self._dialled_at + DIAL_AGAIN_S:
                    self._dialled_at = loop.time()
                    self._dials.add(dial := loop.create_task(self._dial()))
                    dial.add_done_callback(self._dialled)
                news = self._news = self._news or loop.create_future()
                await asyncio.wait([news], timeout=DIAL_AGAIN_S)
                if news.done() and (failure := news.result()) and not self._idle:
                    raise failure
            return self._idle.pop()
        finally:
            self.waiting.remove(caller)

    def give_back(self, connection: EtcdConnection) -> None:
        self._idle.append(connection)
        self._tell(None)

    def use(self, tls: ssl.SSLContext | None) -> None:
        """Calls that are waiting dial again."""
        self.empty()
        self._tls = tls
        self._tell(None)

    def empty(self) -> None:
        for dial in self._dials:
            dial.cancel()
        self._dials.clear()
        while self._idle:
            self._connections.drop(self._idle.pop())

    async def _dial(self) -> EtcdConnection:
        """It outlasts the call that began it, since a distant member would otherwise never be reached."""
        async with asyncio.timeout(CONNECT_WITHIN_S):
            return await self._connections.connect(self._url, self._tls)

    def _dialled(self, dial: asyncio.Task[EtcdConnection]) -> None:
        wanted = dial in self._dials
        self._dials.discard(dial)
        if dial.cancelled():
            return
        if (failure := dial.exception()) is None:
            (self.give_back if wanted else self._connections.drop)(dial.result())
        elif wanted and not isinstance(failure, TimeoutError):  # each call has its own limit
            self._tell(failure)

    def _tell(self, failure: BaseException | None) -> None:
        if self._news is not None:
            self._news.set_result(failure)
            self._news = None
