"""The date of a new erasure: when the command began, at the latest (`sessions.births`).

This machine's date may be behind, so the record store and the servers are asked for theirs.
"""

import asyncio
import time
from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from draftcell import __version__
from draftcell.admin.client import STATUS_WITHIN_S, AbsentError, AdminClient, AdminError, answering
from draftcell.errors import UserError
from draftcell.net.clock import machine_id
from draftcell.protocol.admin import Rider, ServerDate, ServerStatus
from draftcell.records.client import opened
from draftcell.records.store import ANSWER_WITHIN_S, LINEAGE, StoreError
from draftcell.settings import Fleet, ServerSettings


def erasure_date(own: float, store: float | None, servers: list[ServerDate], machine: str = "") -> float | None:
    """The latest of the dates, but for one that others outvote. None if it would rest on this machine's alone.

    The command and the store may run on any server's machine, so it takes two servers to outvote a date.
    """
    heard_peers = any(server.of_peers > 0 for server in servers)
    elsewhere = bool(machine) and any(server.machine not in ("", machine) for server in servers)
    if store is None and len(servers) < 2 and not (heard_peers or elsewhere):
        return None
    theirs = sorted(server.date for server in servers)
    dates = [server.born_on for server in servers] + ([] if store is None else [store])
    if len(servers) < 2:
        dates += [server.of_peers for server in servers]
    if len(servers) < 2 or store is None:
        dates.append(own)
    return max(dates + (theirs[:-1] if len(servers) > 2 else theirs))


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
        self._of_store: float | None = None
        self._of_servers: list[ServerDate] = []

    @property
    def date(self) -> float | None:
        return erasure_date(self._own, self._of_store, self._of_servers, machine_id())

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
                date = (await store.look_at([LINEAGE]))[0].date
        except (StoreError, UserError, TimeoutError) as error:
            return str(error) or "no answer in time"
        self.answered = True
        if date is not None:
            self._of_store = date - since_s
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
            self._of_servers.append(replace(answer, date=answer.date - since_s, of_peers=answer.of_peers - since_s))
        except AbsentError as error:
            self.failures.append(error)
            return
        except AdminError:  # it will say why if it cannot erase either
            pass
        self.answered = True
