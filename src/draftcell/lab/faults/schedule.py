"""Carries out a scenario's faults on a running cluster, and writes each fault and repair into the history."""

import asyncio
import random
from collections.abc import Callable
from contextlib import suppress
from itertools import groupby
from operator import attrgetter
from pathlib import Path

from draftcell.history import History
from draftcell.lab.cluster.fleet import ON_ETCD, Cluster
from draftcell.lab.cluster.leads import Lead
from draftcell.lab.faults.kinds import Damage
from draftcell.lab.scenario.spec import Fault, Scenario
from draftcell.ports import Clock

ROLLBACK_S = 6.0  # a copy is begun this long before its fault, so that it is at least 5 s old
AIM_WITHIN_S = 10.0
WITHOUT_SERVER = {"power_cut", "drop_phones", "restart_shaper", "lose_record", "rollback_record", *ON_ETCD}


class Faults:
    def __init__(
        self,
        scenario: Scenario,
        cluster: Cluster,
        clock: Clock,
        start: float,
        history: History,
        say: Callable[[str], object],
    ) -> None:
        self._scenario = scenario
        self._cluster = cluster
        self._clock = clock
        self._start = start
        self._history = history
        self._say = say
        self._damage = Damage(cluster, scenario.seed)
        self._rng = random.Random(scenario.seed)
        self._over = asyncio.Event()

    async def run(self) -> None:
        """Return when every fault has been repaired."""
        for cell in {fault.cell for fault in self._scenario.faults if fault.kind == "rollback_record"}:
            await self._damage.note_record(cell)
        by_time = attrgetter("at_s")
        async with asyncio.TaskGroup() as tasks:
            for at_s, faults in groupby(sorted(self._scenario.faults, key=by_time), by_time):
                tasks.create_task(self._together(self._start + at_s, list(faults)))

    def end(self) -> None:
        """Repair now whatever outlasts the run, so that the sessions can be read back."""
        self._over.set()

    async def _together(self, when: float, faults: list[Fault]) -> None:
        """Faults of one moment are all aimed before any strikes, and at different standbys."""
        await self._until(when - ROLLBACK_S)
        fresh = when - ROLLBACK_S < self._start
        copies = [
            await self._damage.copy_folders(each.cell, fresh) if each.kind == "rollback" else None for each in faults
        ]
        await self._until(when)
        if self._over.is_set():
            return
        leads, servers = await self._aim(faults)
        await asyncio.gather(*map(self._strike, faults, servers, copies, [leads] * len(faults)))

    async def _aim(self, faults: list[Fault]) -> tuple[dict[int, Lead], list[str | None]]:
        """If an earlier fault has left a role empty, wait a while for it to be filled."""
        deadline = self._clock.time() + AIM_WITHIN_S
        while True:
            leads = await self._cluster.look()
            servers: list[str | None] = []
            for fault in faults:
                lead = leads.get(fault.cell)
                if lead is None or fault.target == "primary":
                    servers.append(lead.server if lead else None)
                else:
                    standbys = [name for name in sorted(lead.status.standbys) if self._damage.spared(name)]
                    standbys = [name for name in standbys if name not in servers]
                    servers.append(self._rng.choice(standbys) if standbys else None)
            aimed = all(server or fault.kind in WITHOUT_SERVER for fault, server in zip(faults, servers, strict=True))
            if aimed or self._clock.time() > deadline or self._over.is_set():
                return leads, servers
            await asyncio.sleep(0.05)

    async def _strike(self, fault: Fault, server: str | None, copies: Path | None, leads: dict[int, Lead]) -> None:
        if server is None and fault.kind not in WITHOUT_SERVER:
            self._say(f"{fault.kind} is left out: cell {fault.cell} has no {fault.target}")
            return
        if server is None:
            server = f"s{fault.cell}"
        keys = {"kind": fault.kind, "target": fault.target, "cell": fault.cell, "server": int(server[1:])}
        alone = fault.kind not in WITHOUT_SERVER
        led = sorted(cell for cell, lead in leads.items() if alone and lead.server == server)
        what = f"{fault.kind} of {server}, the {fault.target}" if alone else fault.kind
        struck = self._clock.time()
        self._history.add(struck, "fault", **keys, leads=led)
        self._say(f"{what} in cell {fault.cell}")
        async with self._damage.inflict(fault, server, copies):
            await self._until(struck + fault.for_s)
            repaired = self._clock.time()
        self._history.add(repaired, "repair", **keys)
        self._say(f"{fault.kind} is over")

    async def _until(self, when: float) -> None:
        with suppress(TimeoutError):
            await asyncio.wait_for(self._over.wait(), max(when - self._clock.time(), 0))
