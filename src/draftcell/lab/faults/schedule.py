"""Carries out a scenario's faults on a running cluster, and writes each fault and repair into the history."""

import asyncio
import random
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import groupby
from operator import attrgetter
from pathlib import Path

from msgspec.structs import replace

from draftcell.history import History
from draftcell.lab.cluster.fleet import RealCluster
from draftcell.lab.cluster.leads import CellLeader
from draftcell.lab.faults.kinds import Damage
from draftcell.lab.faults.records import named_primary
from draftcell.lab.scenario.spec import NOT_OF_SERVERS, Fault, Scenario
from draftcell.lab.scenario.struck import cells_backed, cells_struck
from draftcell.ports import Clock

ROLLBACK_S = 6.0  # a copy is begun this long before its fault, so that it is at least 5 s old
AIM_WITHIN_S = 10.0
WITHOUT_SERVER = {"power_cut", *NOT_OF_SERVERS}

Backers = dict[int, list[str]]  # each cell's standbys and reserve


class FaultSchedule:
    def __init__(
        self,
        scenario: Scenario,
        cluster: RealCluster,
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
        copies = [await self._copy(each, fresh) if each.kind == "rollback" else {} for each in faults]
        await self._until(when)
        if self._over.is_set():
            return
        leads, servers = await self._aim(faults)
        primaries = await self._primaries(leads)
        backers = {cell: _backers(lead) for cell, lead in leads.items()}
        strike = partial(self._strike, primaries=primaries, backers=backers)
        await asyncio.gather(*map(strike, faults, servers, copies))

    async def _primaries(self, leads: dict[int, CellLeader]) -> dict[int, str]:
        """Who leads each cell. A busy server may not have said so in time, and then the cell's record tells."""
        primaries = {cell: lead.server for cell, lead in leads.items()}
        unknown = [cell for cell in self._scenario.cells if cell not in leads]
        named = await asyncio.gather(*(named_primary(self._cluster, cell) for cell in unknown))
        for cell, name in zip(unknown, named, strict=True):
            if name is not None and self._cluster.awake(name):
                primaries[cell] = name
        return primaries

    async def _copy(self, fault: Fault, fresh: bool) -> dict[str, Path]:
        """For each server that the fault may strike, where its folder has been copied to."""
        fleet, copy = self._cluster.fleet, self._damage.copy_folders
        if not fault.servers:
            return dict.fromkeys(self._cluster.servers, await copy(fault.cell, fresh))
        cells = {name: cell.id for cell in fleet.cells for name in fleet.candidates(cell)}
        struck = [f"s{number}" for number in fault.servers]
        return {name: await copy(cell, fresh) for name, cell in cells.items() if name in struck}

    async def _aim(self, faults: list[Fault]) -> tuple[dict[int, CellLeader], list[str | None]]:
        """If an earlier fault has left a role empty, wait a while for it to be filled."""
        deadline = self._clock.time() + AIM_WITHIN_S
        while True:
            leads = await self._cluster.look()
            servers: list[str | None] = []
            for fault in faults:
                lead = leads.get(fault.cell)
                if fault.servers:
                    servers.append(f"s{fault.servers[0]}")
                elif lead is None or fault.target == "primary":
                    servers.append(lead.server if lead else None)
                else:
                    standbys = [name for name in sorted(lead.status.standbys) if self._damage.spared(name)]
                    standbys = [name for name in standbys if name not in servers and name in self._cluster.fleet.ring]
                    servers.append(self._rng.choice(standbys) if standbys else None)
            aimed = all(server or fault.kind in WITHOUT_SERVER for fault, server in zip(faults, servers, strict=True))
            if aimed or self._clock.time() > deadline or self._over.is_set():
                return leads, servers
            await asyncio.sleep(0.05)

    async def _strike(
        self, fault: Fault, server: str | None, copies: dict[str, Path], primaries: dict[int, str], backers: Backers
    ) -> None:
        if fault.servers:
            await self._strike_servers(fault, fault.servers, copies, primaries, backers)
            return
        if server is None and fault.kind not in WITHOUT_SERVER:
            self._say(f"{fault.kind} is left out: cell {fault.cell} has no {fault.target}")
            return
        if server is None:
            server = f"s{self._scenario.homes[fault.cell]}"
        keys = {"kind": fault.kind, "target": fault.target, "cell": fault.cell, "server": int(server[1:])}
        alone = fault.kind not in WITHOUT_SERVER
        led = sorted(cell for cell, name in primaries.items() if alone and name == server)
        what = f"{fault.kind} of {server}, the {fault.target}" if alone else fault.kind
        struck = self._clock.time()
        self._history.add(struck, "fault", **keys, leads=led, backs=cells_backed([server], backers))
        self._say(f"{what} in cell {fault.cell}")
        self._history.add(await self._hold(fault, server, copies, struck), "repair", **keys)
        self._say(f"{fault.kind} is over")

    async def _strike_servers(
        self,
        fault: Fault,
        numbers: tuple[int, ...],
        copies: dict[str, Path],
        primaries: dict[int, str],
        backers: Backers,
    ) -> None:
        names, struck = [f"s{number}" for number in numbers], self._clock.time()
        up = [name for name, server in self._cluster.servers.items() if server.running]
        led = cells_struck(self._cluster.fleet, fault.kind, names, primaries, up)
        backs = cells_backed(names, backers)
        self._history.add(struck, "fault", kind=fault.kind, servers=numbers, leads=led, backs=backs)
        self._say(f"{fault.kind} of {', '.join(names)}")
        of_one = replace(fault, kind="kill") if fault.kind == "power_cut" else fault
        repairs = await asyncio.gather(*(self._hold(of_one, name, copies, struck) for name in names))
        self._history.add(min(repairs), "repair", kind=fault.kind, servers=numbers)
        self._say(f"{fault.kind} is over")

    async def _hold(self, fault: Fault, server: str, copies: dict[str, Path], struck: float) -> float:
        """Returns when its repair began."""
        async with self._damage.inflict(fault, server, copies.get(server)):
            await self._until(struck + fault.for_s)
            return self._clock.time()

    async def _until(self, when: float) -> None:
        with suppress(TimeoutError):
            await asyncio.wait_for(self._over.wait(), max(when - self._clock.time(), 0))


def _backers(lead: CellLeader) -> list[str]:
    status = lead.status
    return [*status.standbys, status.reserve] if status.reserve else status.standbys
