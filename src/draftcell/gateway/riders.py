"""Riders who call a station's gateway with their own tokens. Each gets a phone of her own, under her name.

The gateway checks no signature. It shows each new token to the cell, which has the fleet's secrets, the identity
provider's keys and the revoked names as they are now. A token's claims are believed only once the cell has taken it.
"""

import asyncio
import hmac
import time
from collections import OrderedDict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import ExitStack, asynccontextmanager, contextmanager
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

from aiohttp import web

from draftcell.client import Client, DeniedError, RefusedError
from draftcell.client.credential import TokenSource, check_credential, rider_of
from draftcell.gateway.checks import Checks, expiry_of, lane_of
from draftcell.gateway.errors import bad_key, busy
from draftcell.gateway.liveness import SeatHolder
from draftcell.gateway.pool import PhonePool
from draftcell.gateway.responses.memory import ResponseMemory
from draftcell.gateway.responses.streamed import Streamed
from draftcell.gateway.turnstile import Turnstile
from draftcell.protocol.phone import SEAT_IN_USE

TRUSTED_S = 10.0  # for a token that the cell has taken. The cell still checks her name whenever text is asked for.
MOST_RIDERS = 2000  # each holds a link to the cell's servers
MOST_WAITING = 8  # requests of one rider, behind the one that has her seat
MOST_REQUESTS = 32  # of one rider at once, on all routes
PRESS_EVERY_S = 0.5
IDLE_S = 60.0
SWEEP_EVERY_S = 5.0

T = TypeVar("T")
MakeClient = Callable[[str | TokenSource], Client]


@dataclass
class LatestToken:
    """What a rider shares with her phone. If the phone referred to her, only a collection could free them."""

    text: str

    def get(self) -> str:
        return self.text


class GatewayRider:
    """Owns one rider's phone. It dials with the token of her latest request, so it outlasts any one token."""

    def __init__(self, name: str, token: str, make: MakeClient, wait_s: float) -> None:
        self.name = name
        self._token = LatestToken(token)
        self.client = client = make(self._token.get)
        self.proxy = client.become_proxy()
        self._wait_s = wait_s
        self.pool = PhonePool(lambda number: client, 1, MOST_WAITING, wait_s)
        self.requests = 0  # under way
        self.seen_at = time.monotonic()
        self.turn_to_read = asyncio.Lock()  # so that her bodies take only one of the threads that read them
        self.streamed = Streamed(client)
        self._holder: SeatHolder | None = None
        self._in_line = 0  # of her requests, those that want her seat or have it
        self._readers: dict[bytes, web.Request] = {}  # by the name of the reply that each is reading

    def has(self, token: str) -> bool:
        return hmac.compare_digest(token.encode(), self._token.text.encode())

    def use(self, token: str) -> None:
        """Her phone may be dialling with an expired token just now, to ask about her stored responses."""
        if token != self._token.text:
            self._token.text = token
            self.client.token_changed()

    @contextmanager
    def place(self) -> Iterator[None]:
        """A place in her line, which a request takes before any work or memory is spent on it."""
        if self._in_line > MOST_WAITING:
            raise busy(f"{MOST_WAITING} of your requests are waiting for your seat")
        self._in_line += 1
        try:
            yield
        finally:
            self._in_line -= 1

    async def run(
        self, http: web.Request, reply: bytes | None, use: Callable[[Client], Awaitable[web.StreamResponse]]
    ) -> web.StreamResponse:
        """Give the request her phone, once those ahead of it have ended. `reply` names its reply, if that is known."""

        async def seated(client: Client) -> web.StreamResponse:
            pressing.cancel()
            holder = self._holder = SeatHolder(http)
            self.proxy.wanted = holder.wanted
            try:
                return await once_her_seat_is_free(partial(use, client), until)
            finally:
                self._holder = None
                self.proxy.let_go()
                holder.release()

        until, pressing = time.monotonic() + self._wait_s, asyncio.create_task(self._press())
        try:
            with self.reading(reply, http):
                return await self.pool.run("", seated)
        finally:
            pressing.cancel()

    async def _press(self) -> None:
        """While a request waits for her seat, the connection that has it must show that it is alive."""
        while True:
            if self._holder is not None:
                self._holder.wanted()
            await asyncio.sleep(PRESS_EVERY_S)

    @contextmanager
    def reading(self, reply: bytes | None, http: web.Request) -> Iterator[None]:
        """End any earlier request for that reply. Its connection may have died unnoticed, and it has her one seat."""
        if reply is None:
            yield
            return
        if (earlier := self._readers.get(reply, http)) is not http and earlier.transport is not None:
            earlier.transport.abort()
        self._readers[reply] = http
        try:
            yield
        finally:
            if self._readers.get(reply) is http:
                del self._readers[reply]


async def once_her_seat_is_free(ask: Callable[[], Awaitable[T]], until: float) -> T:
    """Her request at another gateway may have it. This one then waits as it would behind one here."""
    while True:
        try:
            return await ask()
        except RefusedError as refusal:
            if not str(refusal).startswith(SEAT_IN_USE) or time.monotonic() + refusal.retry_s > until:
                raise
            retry_s = refusal.retry_s
        await asyncio.sleep(retry_s)


RIDER = web.RequestKey("rider", GatewayRider)  # of a request that came with her own token


class Riders:
    """Owns the riders who have called lately, and the tokens that the cell has lately taken."""

    def __init__(
        self,
        make: MakeClient,
        wait_s: float,
        memory: ResponseMemory,
        linked: Callable[[Client], object] = lambda phone: None,
    ) -> None:
        """`linked` is told each phone that has just found the primary, so that `make` can start the next one there."""
        self._linked = linked
        self._make = make
        self._wait_s = wait_s
        self._memory = memory
        self._riders: dict[str, GatewayRider] = {}
        self._idle: OrderedDict[str, GatewayRider] = OrderedDict()  # those with no request, longest away first
        self._trusted_until: dict[str, float] = {}  # by token: a date, as its own expiry is
        self._checks = Checks(wait_s)
        self._turnstile = Turnstile()
        self._signing_in: set[GatewayRider] = set()  # a move takes their phones along too

    @asynccontextmanager
    async def signed_in(self, token: str) -> AsyncIterator[GatewayRider]:
        """The token's rider, who is kept until the block ends. Raises an `ApiError` if the cell denies it."""
        rider = self._trusted(token) or await self._check(token)
        if rider.requests >= MOST_REQUESTS:
            raise busy(f"{MOST_REQUESTS} of your requests are under way")
        rider.use(token)
        rider.requests += 1
        self._idle.pop(rider.name, None)
        try:
            yield rider
        finally:
            rider.requests -= 1
            if not rider.requests:
                rider.seen_at = time.monotonic()
                self._idle[rider.name] = rider

    def pools(self) -> list[PhonePool]:
        return [rider.pool for rider in (*self._riders.values(), *self._signing_in)]

    def absent(self) -> set[Client]:
        """The phones of riders who have no request under way, and whose links have closed."""
        return {rider.client for rider in self._idle.values() if rider.client.primary is None}

    async def keep_sweeping(self) -> None:
        """Let idle riders go. One with a stored response stays, since only her phone can hear that it was erased."""
        while True:
            await asyncio.sleep(SWEEP_EVERY_S)
            self._trusted_until = {token: until for token, until in self._trusted_until.items() if until > time.time()}
            self._drop_long_idle()

    def _drop_long_idle(self) -> None:
        for rider in list(self._idle.values()):
            if time.monotonic() <= rider.seen_at + IDLE_S:
                return
            if not self._memory.needs(rider.client):
                self._drop(rider)

    def _trusted(self, token: str) -> GatewayRider | None:
        trusted = 0 < self._trusted_until.get(token, 0) - time.time() <= TRUSTED_S
        return self._riders.get(rider_of(token)) if trusted else None

    async def _check(self, token: str) -> GatewayRider:
        """On a new phone, since a forged token may have the name of a rider who is here.

        If she is not here, that phone becomes hers, so her first request costs one handshake.
        """
        try:
            check_credential(token)
        except ValueError:
            raise bad_key("send your phone token as the API key") from None
        taken_before = (here := self._riders.get(rider_of(token))) is not None and here.has(token)
        async with self._checks.turn(token, lane_of(taken_before, expiry_of(token), time.time())):
            if (rider := self._trusted(token)) is not None:  # by the check of another of her requests
                return rider
            with ExitStack() as unless_kept:
                newcomer = await self._sign_in(token, unless_kept)
                self._trust(token)
                if newcomer.name not in self._riders:
                    self._make_room()
                    self._riders[newcomer.name] = newcomer
                    unless_kept.pop_all()
                return self._riders[newcomer.name]

    async def _sign_in(self, token: str, closing: ExitStack) -> GatewayRider:
        newcomer = GatewayRider(rider_of(token), token, self._make, self._wait_s)
        newcomer.client.wake_by = self._turnstile.enter
        closing.callback(newcomer.pool.close)
        self._signing_in.add(newcomer)
        try:
            await newcomer.client.sign_in()
        except DeniedError as denial:
            raise bad_key(str(denial)) from None
        finally:
            self._signing_in.remove(newcomer)
        self._linked(newcomer.client)
        return newcomer

    def _trust(self, token: str) -> None:
        self._trusted_until[token] = min(time.time() + TRUSTED_S, expiry_of(token))

    def _make_room(self) -> None:
        """The rider who has been away longest goes, with her stored responses."""
        if len(self._riders) < MOST_RIDERS:
            return
        if not self._idle:
            raise busy(f"the gateway is full: it is serving {MOST_RIDERS} riders")
        rider = next(iter(self._idle.values()))
        self._memory.forget_phone(rider.client)
        self._drop(rider)

    def _drop(self, rider: GatewayRider) -> None:
        del self._riders[rider.name], self._idle[rider.name]
        rider.pool.close()
