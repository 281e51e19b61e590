"""`draftcell restart`"""

import asyncio
import errno
import sys
import time
import zlib
from collections.abc import Collection, Iterator
from pathlib import Path

import msgspec

from draftcell.admin.causes import some
from draftcell.admin.client import AbsentError, AdminClient, AdminError, AdminRefusedError, answering
from draftcell.admin.groups import cells_of, groups, needed, unready
from draftcell.admin.overview import overview
from draftcell.cli.options import LOCAL_FLEET, ONLY_ABSENT, FleetPath, Seconds, Several, named_server
from draftcell.cli.overdue import leave_word
from draftcell.editions.current import current_fleet
from draftcell.editions.edition import by_whom
from draftcell.errors import UserError
from draftcell.net.credentials import Credentials
from draftcell.protocol.limits import PROMISED_RESUME_S
from draftcell.records.client import opened
from draftcell.records.lineage import decoded
from draftcell.records.store import RESTART, Store, StoreError
from draftcell.settings import Fleet

LOOK_EVERY_S = 0.5
SAY_EVERY_S = 15.0
ORDER_WITHIN_S = 30.0
STOPS_WITHIN_S = 3.0  # of being drained, if it had the order. Or else someone has only drained it.
HOME_WITHIN_S = 20.0  # after which a cell that has yet to return is left to do so by itself
WHOLE_WITHIN_S = 120.0


class RestartProgress(msgspec.Struct):
    """Kept in the record store. A server is known to have restarted when its `start` is no longer the one here."""

    begun: str = ""
    edition: str = ""
    starts: dict[str, int] = {}
    going: dict[str, int] = {}  # the group that may be on its way
    run: int = 0  # rises with each command, so that the one before finds its next swap refused
    of_all: bool = False  # no servers were named, so a later run with none may go on with it
    secrets: int = 0  # their checksum. A server that restarted before a rotation may have links of the old one.
    of_model: bool = False  # some server had a new model waiting


class StoppedError(Exception):
    """Going on could do harm."""


def restart(
    *servers: str,
    fleet: FleetPath = LOCAL_FLEET,
    without: Several | None = None,
    afresh: bool = False,
    timeout_s: Seconds = WHOLE_WITHIN_S,
) -> None:
    """Restart the servers in groups that share no cell. Each drains first, so running replies go on.

    Servers that are dead or drained are passed over. It exits with 1 as soon as a group is not whole again in time.
    Run it again, from any machine, and it goes on with the servers that are left.
    It exits with 3 if it passed over a server that could not be reached, since that one may still be running.

    Examples: `draftcell restart --fleet fleet.toml`, `draftcell restart north south --fleet fleet.toml`

    Parameters
    ----------
    servers
        Their names. The default is every server.
    without
        Servers to pass over, such as one that did not come back in the last run.
    afresh
        Include the servers that an unfinished run has already restarted.
    timeout_s
        How long a group has to be whole again, once it has drained.
    """
    settings = current_fleet(fleet)
    chosen, excused = ([named_server(settings, name).name for name in each] for each in (servers, without or ()))
    code = asyncio.run(roll(settings, chosen, excused, afresh, timeout_s, fleet))
    if code != 1 and (dark := asyncio.run(_dark_cells(settings))):
        print(f"these cells are not served, as `draftcell status` explains: {some(dark)}", file=sys.stderr)
        code = 1
    sys.exit(code)


async def _dark_cells(fleet: Fleet) -> list[str]:
    """Those that stay so for longer than a failover takes."""
    dark, until = {cell.id for cell in fleet.cells}, time.monotonic() + PROMISED_RESUME_S
    async with AdminClient(fleet) as admin:
        while True:
            seen = overview(fleet, await admin.statuses(fleet.servers))
            dark -= {view.cell for view in seen.cells if view.serving}
            if not dark or time.monotonic() > until:
                return [str(cell) for cell in sorted(dark)]
            await asyncio.sleep(LOOK_EVERY_S)


async def roll(
    fleet: Fleet,
    chosen: Collection[str] = (),
    without: Collection[str] = (),
    afresh: bool = False,
    timeout_s: float = WHOLE_WITHIN_S,
    path: Path | None = None,
) -> int:
    """With none chosen, every server. Returns the exit code.

    Given the fleet file's `path`, it leaves word for the servers that a change of model passes over.
    """
    async with opened(fleet.records) as store, AdminClient(fleet) as admin:
        try:
            return await Roll(fleet, store, admin, without, timeout_s).run(chosen, afresh, path)
        except StoreError as error:
            why = f"the record store does not answer: {error}"
        except (StoppedError, AdminError) as error:
            why = str(error)
    print(f"stopped: {why}", "Run this again to go on with the servers that are left.", sep="\n", file=sys.stderr)
    return 1


def _is_dead(error: AdminError) -> bool:
    """Only its own machine's refusal of the connection shows that a server is not running."""
    return getattr(error.__cause__, "errno", None) == errno.ECONNREFUSED


class Roll:
    """Owns one run's progress, and its latest look at the fleet."""

    def __init__(
        self, fleet: Fleet, store: Store, admin: AdminClient, without: Collection[str], limit_s: float
    ) -> None:
        self._fleet, self._store, self._admin = fleet, store, admin
        self._without, self._limit_s = without, limit_s
        self._began = time.monotonic()
        self._back: dict[str, int] = {}  # the starts that this run has seen to be whole
        self._ordered: set[str] = set()  # by this run

    async def run(self, chosen: Collection[str], afresh: bool, path: Path | None = None) -> int:
        self._saved = await self._store.read(RESTART)
        await self._look()
        progress = self._progress = self._resume(
            decoded(self._saved, RestartProgress) or RestartProgress(), chosen, afresh
        )
        await self._save()
        crashed = set[str]()
        while True:
            await self._until_whole(progress.going)
            returned = {name: status.start for name, status in self._up.items() if name in (chosen or self._up)}
            progress.starts = returned | progress.starts  # one that was silent may have been running all along
            for name, start in progress.starts.items():
                if self._start(name) not in (None, start) and self._up[name].outdated:
                    if name in crashed:
                        raise StoppedError(f"{name} keeps starting again with its old model, so read its log")
                    crashed.add(name)  # which is no change of model
                    progress.starts[name] = self._up[name].start
            if not (plan := groups(self._fleet, self._cells, left := self._left())):
                break
            group = plan[0] if self._back else plan[0][:1]  # one goes first, in case none can start
            if again := [name for name in progress.going if name in left]:  # the last run's order may yet arrive
                group = groups(self._fleet, self._cells, again)[0]
            await self._until_whole({}, group)
            left = self._left()
            progress.going = {name: progress.starts[name] for name in group if name in left}
            self._back = {name: start for name, start in self._back.items() if name not in progress.going}
            await self._save()
            self._say(f"{len(self._back)} restarted, {len(left)} left; now {some(group)}")
            orders = (self._order(name) for name in progress.going)
            for error in filter(None, await asyncio.gather(*orders)):
                await self._save()
                raise error
        if kept := self._unchanged():
            raise StoppedError(f"all are done but {some(kept)}: {self._needed[kept[0]]}")
        passed = [name for name in chosen or self._answers if self._start(name) in (None, progress.starts.get(name))]
        if path and progress.of_model and self._fleet.edition:
            unchosen = [name for name in self._answers if chosen and name not in chosen]
            await leave_word(path, self._fleet, [*self._without, *unchosen], self._up)
        self._progress = RestartProgress(run=progress.run)
        await self._save()
        self._say(f"{len(self._back)} restarted" + f"; passed over {some(passed)}" * bool(passed))
        errors = (self._answers[name] for name in passed if name not in self._without)
        if silent := [str(error) for error in errors if isinstance(error, AdminError) and not _is_dead(error)]:
            self._say(f"these may only be paused or cut off, so restart them when they return: {some(silent)}")
        return ONLY_ABSENT if silent else 0

    def _resume(self, last: RestartProgress, chosen: Collection[str], afresh: bool) -> RestartProgress:
        """Whatever is new, the last run's group must be whole before another goes."""
        for name, error in self._answers.items():
            if isinstance(error, AdminError) and not isinstance(error, AbsentError) and name not in self._without:
                raise UserError(f"{error}. It is not dead, so mend that, or name it in --without")
        going = {name: start for name, start in last.going.items() if name in self._cells and name not in self._without}
        starts = {name: status.start for name, status in self._up.items() if name in (chosen or self._up)}
        starts = going | starts  # their orders may yet arrive, whoever is chosen now
        fleet = self._fleet
        secrets = zlib.crc32(b"".join(Credentials(fleet.secret_file, fleet.other_secret_files).derived()))
        fresh = RestartProgress(by_whom(), fleet.edition, starts, going, last.run + 1, not chosen, secrets)
        fresh.of_model = any(status.outdated for status in self._up.values())
        fresh.of_model |= last.of_model and last.edition == fresh.edition
        unfinished = last.of_all and any(self._start(name) in (start, None) for name, start in last.starts.items())
        if afresh or chosen or not unfinished or (last.edition, last.secrets) != (fresh.edition, fresh.secrets):
            return fresh
        self._say(f"going on with the restart that was begun {last.begun}")
        return msgspec.structs.replace(fresh, begun=last.begun, starts=starts | last.starts)

    def _left(self) -> list[str]:
        return [name for name in self._unchanged() if name not in self._needed]

    def _unchanged(self) -> list[str]:
        unchanged = (name for name, start in self._progress.starts.items() if self._start(name) == start)
        return [name for name in unchanged if name not in self._without and not self._up[name].draining]

    def _start(self, name: str) -> int | None:
        return self._up[name].start if name in self._up else None

    async def _order(self, name: str) -> AdminError | None:
        self._ordered.add(name)
        try:
            await self._admin.call("POST", named_server(self._fleet, name), "/restart", ORDER_WITHIN_S)
        except AbsentError:
            pass  # with nothing to drain it may be gone before it has answered
        except AdminError as error:
            if isinstance(error, AdminRefusedError):
                del self._progress.going[name]
            return error
        return None

    async def _until_whole(self, going: dict[str, int], next_up: Collection[str] = ()) -> None:
        """A drain has a limit of its own, so the time here counts from its end."""
        drained_at = said_at = time.monotonic()
        idle_since: dict[str, float] = {}
        if going:
            await self._look()
        while True:
            now = time.monotonic()
            idle = (name for name, start in going.items() if self._start(name) == start and self._up[name].drained)
            idle_since = {name: idle_since.get(name, now) for name in idle if name not in self._ordered}
            going = {name: start for name, start in going.items() if now <= idle_since.get(name, now) + STOPS_WITHIN_S}
            old = [name for name, start in going.items() if self._start(name) == start and self._up[name].draining]
            drained_at = now if old else drained_at
            troubles = [f"{name} is draining" for name in old] or list(self._troubles(going, next_up))
            homes = (view for view in self._seen.cells if view.home in going and view.primary != view.home)
            away = [f"cell {view.cell} has yet to return home" for view in homes if now < drained_at + HOME_WITHIN_S]
            if not (troubles or away):
                new = {name: self._up[name].start for name in going if self._up[name].start != going[name]}
                return self._back.update(new)
            if troubles and now > drained_at + self._limit_s:
                raise StoppedError(some(troubles))
            if now > said_at + SAY_EVERY_S:
                said_at = now
                first, *others = troubles or away
                self._say(f"waiting: {first}" + f", and {len(others)} more" * bool(others))
            await asyncio.sleep(LOOK_EVERY_S)
            await self._look()

    def _troubles(self, going: Collection[str], next_up: Collection[str]) -> Iterator[str]:
        for name in (*going, *self._back):
            if (status := self._up.get(name)) is None:
                yield f"no answer from {self._answers[name]}"
            elif status.start != self._back.get(name, status.start):
                raise StoppedError(f"{name} has started again by itself since its restart, so read its log")
            elif name in going and status.problem:
                yield f"on {name}: {status.problem}"
        cells = {cell for name in (*going, *next_up) for cell in self._cells[name]}
        yield from dict.fromkeys(unready(self._fleet, self._up, self._seen, cells))

    async def _look(self) -> None:
        self._answers = await self._admin.statuses(self._fleet.servers)
        self._up, self._seen = answering(self._answers), overview(self._fleet, self._answers)
        self._cells, self._needed = cells_of(self._fleet, self._up), needed(self._fleet, self._up)

    async def _save(self) -> None:
        value = msgspec.json.encode(self._progress)
        if not await self._store.swap(RESTART, self._saved, value):
            raise StoppedError("another `draftcell restart` has taken over")
        self._saved = value

    def _say(self, text: str) -> None:
        print(f"{time.monotonic() - self._began:4.0f} s  {text}", flush=True)
