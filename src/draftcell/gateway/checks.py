"""The lines in which riders' tokens wait to be shown to the cell. Each check is a new link there, so they are few.

Only the cell judges a token. What the gateway can see of one decides only whom it may keep waiting.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass, field
from enum import Enum, auto
from math import inf

from draftcell.client.credential import claims_of
from draftcell.client.patience import awake_timeout
from draftcell.gateway.errors import busy

MOST_WAITING = 2048  # callers, in each lane
MOST_FOR_A_TOKEN = 32  # callers


class Lane(Enum):
    KNOWN = auto()  # the cell has taken this very token, so no stranger can stand in this line
    NEW = auto()
    EXPIRED = auto()  # by this machine's date, which may be wrong


AT_ONCE = {Lane.KNOWN: 64, Lane.NEW: 64, Lane.EXPIRED: 16}


def lane_of(taken_before: bool, expires: float, today: float) -> Lane:
    if expires <= today:
        return Lane.EXPIRED
    return Lane.KNOWN if taken_before else Lane.NEW


def expiry_of(token: str) -> float:
    """The date that it claims."""
    expires = claims_of(token).get("exp")
    return expires if isinstance(expires, int | float) else inf


@dataclass
class SameToken:
    callers: int = 0
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)


class Checks:
    """Owns the lanes, and the callers who are in them."""

    def __init__(self, wait_s: float) -> None:
        self._wait_s = wait_s
        self._free = {lane: asyncio.Semaphore(most) for lane, most in AT_ONCE.items()}
        self._callers = dict.fromkeys(Lane, 0)
        self._by_token: dict[str, SameToken] = {}

    @asynccontextmanager
    async def turn(self, token: str, lane: Lane) -> AsyncIterator[None]:
        """Callers who show the same token go one at a time, so the first one's check can serve the rest."""
        same = self._by_token.get(token) or SameToken()
        if same.callers >= MOST_FOR_A_TOKEN:
            raise busy(f"{MOST_FOR_A_TOKEN} of your requests are waiting for your token to be checked")
        if self._callers[lane] >= MOST_WAITING:
            raise busy("the gateway is full: too many tokens are waiting to be checked")
        self._by_token[token] = same
        same.callers += 1
        self._callers[lane] += 1
        try:
            async with AsyncExitStack() as held:
                try:
                    async with awake_timeout(self._wait_s):
                        await held.enter_async_context(same.turn)
                        await held.enter_async_context(self._free[lane])
                except TimeoutError:
                    raise busy(f"the gateway could not check your token within {self._wait_s:g} s") from None
                yield
        finally:
            self._callers[lane] -= 1
            same.callers -= 1
            if not same.callers:
                del self._by_token[token]
