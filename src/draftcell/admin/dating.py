"""The date of a new erasure: when the command began, by whichever clock makes that latest (`sessions.births`).

This machine's date may be behind, so the record store and the servers are asked for theirs.
"""

import asyncio
import time
from collections.abc import Iterable

import msgspec

from draftcell import __version__
from draftcell.admin.client import STATUS_WITHIN_S, AbsentError, AdminClient, AdminError, answering
from draftcell.errors import UserError
from draftcell.protocol.admin import Rider, ServerDate, ServerStatus
from draftcell.records.client import opened
from draftcell.records.store import ANSWER_WITHIN_S, LINEAGE, StoreError
from draftcell.settings import Fleet, ServerSettings


class Dating:
    """Owns the moment at which the command began, and the dates that others give that moment.

    Each is counted back from when it was asked for, so a slow answer can only make it later. Each question therefore
    follows another call, which has connected and logged in.
    """

    def __init__(self, phone: str) -> None:
        self.answered = False  # by the store or a server, even if with no date
        self.store_failure = ""
        self.failures: list[AdminError] = []  # of servers, at the last try
        self._phone = phone
        self._began, self._own = time.monotonic(), time.time()
        self._others: list[float] = []

    @property
    def date(self) -> float | None:
        """None if it would rest on this machine's clock alone."""
        return max(self._own, *self._others) if self._others else None

    async def ask(self, admin: AdminClient, fleet: Fleet) -> Iterable[ServerStatus | AdminError]:
        """Returns the servers' statuses."""
        self.store_failure, statuses = await asyncio.gather(self._ask_store(fleet), self._ask_servers(admin, fleet))
        return statuses

    async def _ask_store(self, fleet: Fleet) -> str:
        try:
            async with opened(fleet.records) as store, asyncio.timeout(2 * ANSWER_WITHIN_S):
                if not await store.read(LINEAGE):
                    return "no server has used it"
                since_s = time.monotonic() - self._began
                date = (await store.look(LINEAGE)).date
        except (StoreError, UserError, TimeoutError) as error:
            return str(error) or "no answer in time"
        self.answered = True
        if date is not None:
            self._others.append(date - since_s)
        return ""

    async def _ask_servers(self, admin: AdminClient, fleet: Fleet) -> Iterable[ServerStatus | AdminError]:
        statuses = await admin.statuses(fleet.servers)
        self.failures = [each for each in statuses.values() if isinstance(each, AdminError)]
        names = {name for name, status in answering(statuses).items() if status.release == __version__}
        self.answered |= names != answering(statuses).keys()  # a server of another release can erase all the same
        await asyncio.gather(*(self._ask_server(admin, each) for each in fleet.servers if each.name in names))
        return statuses.values()

    async def _ask_server(self, admin: AdminClient, server: ServerSettings) -> None:
        since_s, body = time.monotonic() - self._began, msgspec.json.encode(Rider(self._phone))
        try:
            async with admin.request("POST", server, "/erase/date", STATUS_WITHIN_S, body) as response:
                answer = msgspec.json.decode(await response.read(), type=ServerDate)
            self._others.append(max(answer.date - since_s, answer.born_on))
        except AbsentError as error:
            self.failures.append(error)
            return
        except AdminError:  # it will say why if it cannot erase either
            pass
        self.answered = True
