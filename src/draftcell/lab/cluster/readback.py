"""Reads every session back from the cluster, as `stored` events."""

import asyncio
from collections.abc import Awaitable, Callable

from draftcell.admin.client import AdminClient, AdminError
from draftcell.history import History
from draftcell.lab.cluster.leads import CellLeader
from draftcell.ports import Clock
from draftcell.settings import Fleet

READS_A_RETENTION = 3
LAST_READ_WITHIN_S = 30.0
RETRY_S = 0.25


class Readback:
    """A session is recorded once, as it last was: after the run, or when a read finds that it has expired."""

    def __init__(
        self,
        fleet: Fleet,
        admin: AdminClient,
        look: Callable[[], Awaitable[dict[int, CellLeader]]],
        clock: Clock,
        history: History,
    ) -> None:
        self._fleet = fleet
        self._admin = admin
        self._look = look
        self._clock = clock
        self._history = history
        self._seen: dict[int, dict[str, list[int]]] = {cell.id: {} for cell in fleet.cells}

    async def keep_up(self, duration_s: float) -> None:
        """If sessions could expire before the last read, read often enough that none does so unseen."""
        retention_s = self._fleet.retention_s
        while duration_s + LAST_READ_WITHIN_S > retention_s:
            every_s = retention_s / READS_A_RETENTION
            await asyncio.sleep(every_s)
            await self._read_all(every_s)

    async def finish(self) -> list[str]:
        """The last read. Returns what kept any cell from being read."""
        problems = await self._read_all(LAST_READ_WITHIN_S)
        for cell, sessions in self._seen.items():
            if cell not in problems:
                self._record(sessions)
        return [f"cell {cell} could not be read back: {problem}" for cell, problem in problems.items()]

    async def _read_all(self, within_s: float) -> dict[int, str]:
        deadline = self._clock.time() + within_s
        problems = dict.fromkeys(self._seen, "it has no serving primary")
        while True:
            for cell, lead in (await self._look()).items():
                if cell in problems and (server := self._fleet.server(lead.server)):
                    began = self._clock.time()
                    try:
                        now = {each.session: each.tokens for each in await self._admin.sessions(server, cell)}
                    except AdminError as error:
                        problems[cell] = str(error)
                    else:
                        self._history.add(began, "read", cell=cell)
                        self._record(
                            {name: old for name, old in self._seen[cell].items() if name not in now}, gone=True
                        )
                        self._seen[cell] = now
                        del problems[cell]
            if not problems or self._clock.time() > deadline:
                return problems
            await asyncio.sleep(RETRY_S)

    def _record(self, sessions: dict[str, list[int]], **keys: bool) -> None:
        for session, tokens in sessions.items():
            self._history.add(self._clock.time(), "stored", session=session, tokens=tokens, **keys)
