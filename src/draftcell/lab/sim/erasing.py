"""`draftcell erase` in virtual time: its date, then the store, and then each server's own part."""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from draftcell.admin.dating import erasure_date
from draftcell.lab.sim.custody import Custody
from draftcell.lab.sim.machine import Machine
from draftcell.lab.sim.trial import Trial
from draftcell.protocol.admin import ERASE_WITHIN_S, ServerDate
from draftcell.server.purges import date_for_erasure, erasing
from draftcell.sessions.births import new_id
from draftcell.sessions.erasures import owner, writes

STEP_S = 0.02
RETRY_S = 0.5
TIMEOUT_S = 15.0

Steps = Iterator[None]  # which yields wherever it must wait


class Reach(NamedTuple):
    """What the command's machine can call."""

    servers: list[Machine]
    store: bool
    tells: bool = True  # or its link fails just after it has been given the date


class EraseCommand:
    """If it ends with success, no disk may hold a session to which the rider had been admitted when it began."""

    def __init__(
        self,
        trial: Trial,
        custody: Custody,
        phone: int | str,
        say: Callable[[str], object],
        reach: Reach | None = None,
        date_error_s: float = 0.0,
    ) -> None:
        self.done = False
        self.packed = b""  # if nobody gives it the date, it erases nothing
        self._trial = trial
        self._custody = custody
        self._say = say
        self._phone = str(phone)
        self._left = [trial.machines[server.name] for server in trial.fleet.servers]
        reach = reach or Reach(list(self._left), store=True)
        if (date := self._date(reach, trial.world.date() + date_error_s)) is not None:
            self.packed = owner(self._phone) + new_id(date, trial.world.rng.getrandbits(63))
            self._judged = trial.erasures.begin(self._phone, self.packed)
            if reach.tells:
                self.start(reach)

    def start(self, reach: Reach) -> None:
        """A second call is a run with `--id`."""
        self._step(self._run(reach))

    def _date(self, reach: Reach, own: float) -> float | None:
        store = self._trial.store
        answers = (
            [date_for_erasure(node, self._phone) for node in machine.nodes]
            for machine in reach.servers
            if _answers(machine)
        )
        servers = [ServerDate.of_workers(each) for each in answers if each]
        return erasure_date(own, store.date() if reach.store and not store.outages[None] else None, servers)

    def _step(self, steps: Steps) -> None:
        if next(steps, True) is None:
            self._trial.world.after(STEP_S, lambda: self._step(steps))

    def _run(self, reach: Reach) -> Steps:
        until_s, recorded = self._trial.now_s + TIMEOUT_S, False
        while self._trial.now_s < until_s and not self.done:
            recorded = recorded or (reach.store and self._record())
            calls = [self._call(machine) for machine in self._left if machine in reach.servers]
            while calls := [call for call in calls if next(call, True) is None]:
                yield
            if recorded and not self._left:
                self._say(f"* phone {self._phone} is erased")
                self.done = True
                self._judged.end(True)
                self._custody.erased(self._judged)
                return
            yield from [None] * int(RETRY_S / STEP_S)
        if not self.done:
            self._judged.end(False)

    def _record(self) -> bool:
        store, parts = self._trial.store, [self.packed[0]]
        steps = writes(parts, store.erasures(parts), self.packed)
        return not store.outages[None] and all(map(store.write_erasures, steps))

    def _call(self, machine: Machine) -> Steps:
        """Servers hear at different moments, so a rider can move or ask in between."""
        yield from [None] * self._trial.world.rng.choice((0, 1, 2, 20))
        process, until_s = machine.process, self._trial.now_s + ERASE_WITHIN_S
        done: list[Callable[[], bool]] = []
        while process.alive and self._trial.now_s < until_s and machine in self._left:
            answering = _answers(machine)
            done = done or [erasing(node, self.packed) for node in machine.nodes if answering]
            if answering and all(each() for each in done):
                self._judged.heard(machine)
                self._left.remove(machine)
                return
            yield


def _answers(machine: Machine) -> bool:
    process = machine.process
    return process.alive and not process.paused and (machine.parent is None or machine.parent.answering)
