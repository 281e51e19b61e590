"""A server with a wrong date denies good tokens, so it leaves its cells to the others.

It compares dates only while it denies phones. Every HTTP answer has one, so that takes no token, which might not work.
"""

import asyncio
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from email.utils import parsedate_to_datetime
from statistics import median_high, median_low

from draftcell.admin.client import STATUS_WITHIN_S, AdminClient, AdminError
from draftcell.admin.groups import near
from draftcell.cell.node import Node
from draftcell.engine.seating.connections import MANY_DENIALS
from draftcell.errors import UserError
from draftcell.net.credentials import Credentials
from draftcell.protocol.admin import Concern
from draftcell.settings import ServerSettings

EVERY_S = 3.0
WRONG_S = 60.0


def error_s(leads_s: list[float], before_s: float = 0.0) -> float:
    """By how much this date is ahead of most, given its lead over each other server's. Its own is one of them.

    A tie or silence shows nothing new, so what was found before stands.
    """
    near_s, far_s = sorted([median_low([0.0, *leads_s]), median_high([0.0, *leads_s])], key=abs)
    return before_s if not leads_s or abs(near_s) <= WRONG_S < abs(far_s) else near_s


class DateCheck:
    """Owns the outcome of the last comparison."""

    def __init__(self, node: Node, credentials: Credentials, tell: Callable[[bool], object]) -> None:
        self._node, self._credentials, self._tell = node, credentials, tell
        self._error_s = 0.0

    @property
    def _wrong(self) -> bool:
        return abs(self._error_s) > WRONG_S

    def concerns(self) -> Iterator[Concern]:
        if self._wrong:
            way = "ahead of" if self._error_s > 0 else "behind"
            yield Concern(
                "denials", f"its date is {abs(self._error_s):.0f} s {way} most servers', so it gives up its cells"
            )

    async def run(self) -> None:
        resources, denied = self._node.resources, 0
        while True:
            await asyncio.sleep(EVERY_S)
            before, denied = denied, (denials := resources.listener.denials).total
            if (denied != before and denials.in_a_row >= MANY_DENIALS) or self._wrong:
                with suppress(UserError):  # a certificate is being replaced
                    async with AdminClient(resources.fleet, reader=self._credentials) as admin:
                        others = near(resources.fleet, self._node.me.name)
                        leads_s = await asyncio.gather(*(_lead_s(admin, server) for server in others))
                    self._error_s = error_s([each for each in leads_s if each is not None], self._error_s)
                self._tell(self._wrong)


async def _lead_s(admin: AdminClient, server: ServerSettings) -> float | None:
    """None if it gives no answer, or this process was paused meanwhile."""
    began = time.monotonic()
    with suppress(AdminError, ValueError):
        async with admin.request("HEAD", server, "/", STATUS_WITHIN_S) as response:
            lead_s = time.time() - parsedate_to_datetime(response.headers.get("Date", "")).timestamp()
            return lead_s if time.monotonic() < began + STATUS_WITHIN_S else None
    return None
