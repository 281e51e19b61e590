"""The gateway's phones. A credential holds one seat, so each request under way has a phone to itself."""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import ExitStack, asynccontextmanager, nullcontext, suppress
from typing import TypeVar

from draftcell.client import Client, ClientError, DeniedError, RefusedError, UnavailableError
from draftcell.client.patience import Patience, awake_timeout
from draftcell.client.phone import TOKEN_DENIED
from draftcell.gateway.errors import ApiError, busy
from draftcell.net.clock import RealClock
from draftcell.protocol.limits import TOO_OFTEN

DENIED_REST_S = 5.0
PROBE_S = 3.0  # long enough to dial, or to see most failovers through
SEAT_WITHIN_S = 1.0  # a short refusal, as for a phone that has just sent long prompts, is not worth a 429

T = TypeVar("T")


class PhonePool:
    """Makes phones as they are needed, up to `size`. The first is made at once, so that bad options show early."""

    def __init__(self, make: Callable[[int], Client], size: int, most_waiting: int, wait_s: float) -> None:
        self._make = make
        self._clients = [make(0)]
        self._closed = False
        # Among equals, the phone used last goes first: its links are open and it may still have its seat.
        self._idle = list(self._clients)
        self._overdrawn_until: dict[Client, float] = {}
        self._denied: set[Client] = set()  # for their tokens, with no reply since; they are taken last
        self._size = size
        self._free = asyncio.Semaphore(size)
        self._line = asyncio.Lock()  # only the first of the new requests waits at `_free`
        self._most_waiting = most_waiting
        self._wait_s = wait_s
        self._waiting = 0
        self._probe: asyncio.Task[None] | None = None

    def counts(self) -> dict[str, int]:
        used = len(self._clients) - len(self._idle)
        return {"busy": used, "free": self._size - used, "denied": len(self._denied), "waiting": self._waiting}

    def holding_text(self) -> list[Client]:
        return [client for client in self._clients if client.holds_text]

    async def reaches_cell(self) -> bool:
        """Whether a serving primary has let one of the phones in. Idle phones do not dial, so one is made to."""
        if not self._linked():
            if self._probe is None or self._probe.done():
                self._probe = asyncio.create_task(self._dial())
            await asyncio.shield(self._probe)
        return self._linked()

    def _linked(self) -> bool:
        return any(client.primary for client in self._clients)

    async def _dial(self) -> None:
        with suppress(TimeoutError, ClientError, ApiError):
            async with awake_timeout(PROBE_S):
                await self.run("", Client.prefixes)

    async def run(self, text: str, ask: Callable[[Client], Awaitable[T]], secret: bytes = b"") -> T:
        """On one phone after another, while the trouble is that phone's own.

        From its first denial, which a silent server delays, a request has `wait_s` to find a good phone. The try
        after that is its last. The phone that was just denied is resting then, so one bad token never ends a request.
        """
        patience: Patience | None = None
        until = math.inf
        with ExitStack() as stack:
            while True:
                left_s = None if patience is None else patience.left_s
                try:
                    async with self.lease(text, left_s, secret) as client:
                        until = min(until, time.monotonic() + SEAT_WITHIN_S)
                        return await ask(client)
                except RefusedError as error:
                    if time.monotonic() > until or not self._has_another(error):
                        raise
                except DeniedError as error:
                    if left_s == 0 or not self._has_another(error):
                        raise
                    until = math.inf
                    if patience is None:
                        patience = Patience(RealClock(), self._wait_s, lambda: None)
                        stack.callback(patience.cancel)

    @asynccontextmanager
    async def lease(self, text: str, left_s: float | None = None, secret: bytes = b"") -> AsyncIterator[Client]:
        """A phone can quote only its own sessions, so the idle one that has sent most of the text is taken.

        A request that was denied gives what is left of its patience. It has queued once, so it skips the line.
        """
        if left_s is None and self._free.locked() and self._waiting >= self._most_waiting:
            raise self._busy("its queue is full")
        self._waiting += 1
        line = self._line if left_s is None else nullcontext()
        try:
            async with awake_timeout(self._wait_s if left_s is None else left_s), line:
                await self._free.acquire()
        except TimeoutError:
            raise self._busy(f"none came free in {self._wait_s:g} s") from None
        finally:
            self._waiting -= 1
        try:
            client = self._take(text, secret)
        except BaseException:
            self._free.release()
            raise
        rests = False
        try:
            yield client
            self._denied.discard(client)
        except RefusedError as error:
            if TOO_OFTEN in str(error):
                self._overdrawn_until[client] = time.monotonic() + error.retry_s
            raise
        except DeniedError as error:
            if str(error).startswith(TOKEN_DENIED):
                self._denied.add(client)
                rests = self._has_another(error)
            raise
        finally:
            if rests:  # so that requests queue for the good phones, and do not keep failing on this one
                asyncio.get_running_loop().call_later(DENIED_REST_S, self._give_back, client)
            else:
                self._give_back(client)

    def _has_another(self, error: RefusedError | DeniedError) -> bool:
        """Whether another phone could make the request. One long prompt or bad token must cost no other caller."""
        if isinstance(error, DeniedError):
            return str(error).startswith(TOKEN_DENIED) and len(self._denied) < self._size
        return TOO_OFTEN in str(error) and (bool(self._solvent()) or len(self._clients) < self._size)

    def move(self, servers: Sequence[str], cell: int) -> None:
        """Replies under way continue in that cell."""
        for client in self._clients:
            client.move(servers, cell)

    def close(self) -> None:
        """Replies under way end with an error, and so do the requests that were waiting."""
        self._closed = True
        for client in self._clients:
            client.close()

    def _take(self, text: str, secret: bytes) -> Client:
        good = [client for client in self._solvent() if client not in self._denied]
        if not good and len(self._clients) < self._size:
            return self._add()
        # Of denied phones, the one that was tried longest ago: its token is the likeliest to have been renewed.
        choices = reversed(good or self._solvent()[:1] or self._idle)
        client = max(choices, key=lambda idle: idle.known_chars(text, secret))
        self._idle.remove(client)
        return client

    def _give_back(self, client: Client) -> None:
        self._idle.append(client)
        self._free.release()

    def _solvent(self) -> list[Client]:
        return [client for client in self._idle if self._overdrawn_until.get(client, 0.0) <= time.monotonic()]

    def _add(self) -> Client:
        if self._closed:
            raise UnavailableError("the gateway is stopping")
        self._clients.append(self._make(len(self._clients)))
        return self._clients[-1]

    def _busy(self, why: str) -> ApiError:
        return busy(f"the gateway's phones ({len(self._clients)}) are all in use, and {why}")
