"""Connections to etcd, and noticing that it may have been restored.

A restore can take 0.2 s and keep the cluster's id, so neither timers nor ids show it. But it stops every member, and so
ends every connection. One connection to each member, its anchor, is therefore held open. A new connection leads to
the same store if an anchor answers after it was made. If none does, a new era begins.
An HTTP proxy's connections would not end, so none becomes an anchor until its URL has shown that it leads to no such.
"""

import asyncio
import ssl
from collections.abc import Callable, Coroutine, Iterable
from contextlib import suppress
from itertools import count
from math import inf
from typing import Any, TypeVar

import aiohttp

from draftcell.net.resolver import Resolver
from draftcell.records.etcd_proxies import objection
from draftcell.records.pacing import Backoff

VOUCH_WITHIN_S = 1.2
OWN_ANCHOR_FIRST_S = 0.4
ELECTION_S = 4.0  # two rounds, at etcd's default timeout
ASK_AGAIN_WITHIN_S = 0.3
CONNECT_WITHIN_S = 8.0  # an election, and the round trips of two connections, as a member's anchor comes first
TEND_EVERY_S = 5.0  # so that nothing on the way drops an anchor as idle
KEEP_CONNECTIONS_S = 600.0
HEALTH = "/health?exclude=NOSPACE"  # a store over its quota still has its quorum
FAILURES = (aiohttp.ClientError, OSError)

T = TypeVar("T")
Tls = ssl.SSLContext | None

_eras = count(1)  # shared, so that a move to other URLs is a break too


class EndedError(aiohttp.ClientConnectionError):
    """The connection had ended, so nothing was sent."""


async def _once(request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType) -> aiohttp.ClientResponse:
    """aiohttp would try again after these, and the refusal to reconnect would hide why the connection failed."""
    try:
        return await send(request)
    except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError) as error:
        raise aiohttp.ClientConnectionError(str(error)) from error


class EtcdConnection:
    """One connection to one member, which is never replaced behind its user's back."""

    def __init__(self, url: str, tls: Tls) -> None:
        self.url = url
        self.era = 0
        self._tls = tls or True
        self._made = False
        self._turn = asyncio.Lock()  # aiohttp's own queue would cancel its waiters when the connection is closed
        trace = aiohttp.TraceConfig()
        trace.on_connection_create_start.append(self._connecting)
        connector = aiohttp.TCPConnector(keepalive_timeout=KEEP_CONNECTIONS_S, limit=1, resolver=Resolver())
        self._http = aiohttp.ClientSession(
            connector=connector, trace_configs=[trace], timeout=aiohttp.ClientTimeout(), middlewares=[_once]
        )

    async def ask(
        self,
        path: str,
        body: str | None = None,
        headers: dict[str, str] | None = None,
        sending: Callable[[], object] = lambda: None,
    ) -> tuple[int, bytes, str]:
        """The answer's status, body and `Date`."""
        method, url = "GET" if body is None else "POST", self.url + path
        async with self._turn:
            sending()
            if self._http.closed:
                raise EndedError("the connection was closed")
            async with self._http.request(
                method, url, data=body, headers=headers, ssl=self._tls, allow_redirects=False
            ) as response:
                return response.status, await response.read(), response.headers.get("Date", "")

    async def close(self) -> None:
        await self._http.close()

    async def _connecting(self, *_: object) -> None:
        if self._made:
            raise EndedError("the connection was closed")
        self._made = True


class Connections:
    """Owns every connection to one store, and its present era."""

    def __init__(self, urls: Iterable[str]) -> None:
        self.era = 0
        self._open: set[EtcdConnection] = set()
        self._anchors: dict[str, EtcdConnection] = {}
        self._unsent: dict[tuple[EtcdConnection, str], asyncio.Task[int]] = {}  # questions, by anchor and path
        self._sounded_at: dict[str, float] = {}  # by member, while `silent` waits for its answer
        self._tasks: set[asyncio.Task[Any]] = set()
        self._closing: set[asyncio.Task[None]] = set()
        self._tended_at = -inf
        self._heard_at = -inf  # when an anchor last answered
        self.keep_to(urls)

    def keep_to(self, urls: Iterable[str]) -> None:
        """Only these members have anchors. Any other is on trial, and may be of another store."""
        self._urls = [url.rstrip("/") for url in urls]
        for anchor in [anchor for url, anchor in self._anchors.items() if url not in self._urls]:
            self.drop(anchor)

    async def connect(self, url: str, tls: Tls) -> EtcdConnection:
        while (connection := await self._connect(url, tls)) is None:
            pass
        return connection

    def drop(self, connection: EtcdConnection) -> None:
        if connection in self._open:
            self._open.remove(connection)
            if self._anchors.get(connection.url) is connection:
                del self._anchors[connection.url]
            self._closing.add(closing := asyncio.create_task(connection.close()))
            closing.add_done_callback(self._closing.discard)

    def tend(self, tls: Tls) -> None:
        """Try each anchor and replace those that have ended, so that members can restart one at a time."""
        if (now := asyncio.get_running_loop().time()) >= self._tended_at + TEND_EVERY_S:
            self._tended_at = now
            for url in self._urls:
                self._spawn(self._tend(url, tls))

    def silent(self, url: str, for_s: float) -> bool:
        """It has ignored what a member answers at once, however slow its store. One that has not is asked again."""
        if (anchor := self._anchors.get(url)) is None:
            return True
        now = asyncio.get_running_loop().time()
        if url not in self._sounded_at:
            self._sounded_at[url] = now
            self._spawn(self._status(anchor, "/version")).add_done_callback(lambda _: self._sounded_at.pop(url))
        return now >= self._sounded_at[url] + for_s

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        await asyncio.gather(*(connection.close() for connection in self._open), *self._closing)

    async def _connect(self, url: str, tls: Tls) -> EtcdConnection | None:
        """None if it became the member's anchor."""
        first = all(each.url != url for each in self._open)  # so the check need not wait for this dial
        check = self._spawn(objection(url, tls)) if first else None
        self._open.add(connection := EtcdConnection(url, tls))
        try:
            await connection.ask("/version")
            while not connection.era:
                era = self.era
                vouched = bool(self._anchors) and await self._vouched(url)
                if not (vouched and url in self._anchors):
                    check = check or self._spawn(objection(url, tls))
                    if reason := await check:
                        raise aiohttp.ClientConnectionError(reason)
                if era == self.era:
                    if not vouched:
                        self._begin_era()
                    connection.era = self.era
        except BaseException:
            self.drop(connection)
            raise
        finally:
            if check is not None:
                check.cancel()
        anchored = url in self._urls and self._anchors.setdefault(url, connection) is connection
        return None if anchored else connection

    def _begin_era(self) -> None:
        self.era = next(_eras)
        for connection in [each for each in self._open if each.era]:
            self.drop(connection)

    async def _vouched(self, url: str) -> bool:
        """The member's own anchor is asked first, since a question about the quorum can hold one up for seconds."""
        loop = asyncio.get_running_loop()
        began, own = loop.time(), self._anchors.get(url)
        asking: set[asyncio.Task[int]] = set()
        try:
            if own is not None:
                asking.add(first := self._spawn(self._status(own, "/version")))
                await asyncio.wait(asking, timeout=OWN_ANCHOR_FIRST_S)
                if first.done() and first.result():
                    return True
            asking |= {self._spawn(self._in_quorum(each)) for each in self._anchors.values() if each.url != url}
            while asking and (left_s := self._give_up_at(began) - loop.time()) > 0:
                answered, asking = await asyncio.wait(asking, timeout=left_s, return_when=asyncio.FIRST_COMPLETED)
                if any(task.result() for task in answered):
                    return True
            return False
        finally:
            for task in asking:
                task.cancel()

    def _give_up_at(self, began: float) -> float:
        """While some anchor answers, the store is only distant or between leaders."""
        return max(began + VOUCH_WITHIN_S, min(began, self._heard_at) + ELECTION_S)

    async def _in_quorum(self, anchor: EtcdConnection) -> int:
        """Another member counts only with a quorum, since one that was cut off may have run through a restore."""
        if status := await self._status(anchor, "/version"):  # which it answers at once, even in an election
            backoff = Backoff(ASK_AGAIN_WITHIN_S)
            while (status := await self._status(anchor, HEALTH)) and status != 200:
                backoff.failed()
                await backoff.wait()
        return status

    async def _status(self, anchor: EtcdConnection, path: str) -> int:
        """0 if the anchor has ended. A question that is given up goes on waiting, or a pause would end it.

        All who ask before a question is sent share it, so no queue grows however slowly the anchor answers.
        """

        async def ask() -> int:
            try:
                status, *_ = await anchor.ask(path, sending=lambda: self._unsent.pop((anchor, path)))
            except FAILURES:
                self.drop(anchor)
                return 0
            self._heard_at = asyncio.get_running_loop().time()
            return status

        if (anchor, path) not in self._unsent:
            self._unsent[anchor, path] = self._spawn(ask())
        return await asyncio.shield(self._unsent[anchor, path])

    async def _tend(self, url: str, tls: Tls) -> None:
        with suppress(*FAILURES):
            async with asyncio.timeout(CONNECT_WITHIN_S):
                if (anchor := self._anchors.get(url)) is not None and await self._status(anchor, "/version"):
                    return
                if (spare := await self._connect(url, tls)) is not None:
                    self.drop(spare)

    def _spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._tasks.discard)
        return task
