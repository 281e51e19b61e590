"""`draftcell erase` in virtual time: the store first, and then each server's own part."""

from collections.abc import Callable, Iterator

from draftcell.lab.sim.custody import Custody
from draftcell.lab.sim.machine import Machine
from draftcell.lab.sim.trial import Trial
from draftcell.protocol.admin import ERASE_WITHIN_S
from draftcell.server.purges import erasing
from draftcell.sessions.births import new_id
from draftcell.sessions.erasures import owner, writes

STEP_S = 0.02
RETRY_S = 0.5
TIMEOUT_S = 15.0

Steps = Iterator[None]  # which yields wherever it must wait


class EraseCommand:
    """If it ends with success, no disk may hold a session to which the rider had been admitted when it began."""

    def __init__(self, trial: Trial, custody: Custody, phone: int | str, say: Callable[[str], object]) -> None:
        self._trial = trial
        self._custody = custody
        self._say = say
        self._phone = str(phone)
        self._packed = owner(self._phone) + new_id(trial.world.date(), trial.world.rng.getrandbits(63))
        self._judged = trial.erasures.begin(self._phone, self._packed)
        self._left = [trial.machines[server.name] for server in trial.fleet.servers]
        self._step(self._run())

    def _step(self, steps: Steps) -> None:
        if next(steps, True) is None:
            self._trial.world.after(STEP_S, lambda: self._step(steps))

    def _run(self) -> Steps:
        until_s, recorded = self._trial.now_s + TIMEOUT_S, False
        while self._trial.now_s < until_s:
            recorded = recorded or self._record()
            calls = list(map(self._call, self._left))
            while calls := [call for call in calls if next(call, True) is None]:
                yield
            if recorded and not self._left:
                self._say(f"* phone {self._phone} is erased")
                self._judged.end(True)
                self._custody.erased(self._judged)
                return
            yield from [None] * int(RETRY_S / STEP_S)
        self._judged.end(False)

    def _record(self) -> bool:
        store, parts = self._trial.store, [self._packed[0]]
        steps = writes(parts, store.erasures(parts), self._packed)
        return not store.outages[None] and all(map(store.write_erasures, steps))

    def _call(self, machine: Machine) -> Steps:
        """Servers hear at different moments, so a rider can move or ask in between."""
        yield from [None] * self._trial.world.rng.choice((0, 1, 2, 20))
        process, until_s = machine.process, self._trial.now_s + ERASE_WITHIN_S
        done: list[Callable[[], bool]] = []
        while process.alive and self._trial.now_s < until_s:
            answering = not process.paused and (machine.parent is None or machine.parent.answering)
            done = done or [erasing(node, self._packed) for node in machine.nodes if answering]
            if answering and all(each() for each in done):
                self._judged.heard(machine)
                self._left.remove(machine)
                return
            yield
