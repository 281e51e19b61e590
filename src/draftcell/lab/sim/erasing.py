"""`draftcell erase` in virtual time: the command's own rounds, against each server's own part."""

from collections.abc import Callable, Iterator

from draftcell.cell.erasure import Erasing
from draftcell.cell.erasure_rounds import ErasureRounds
from draftcell.lab.sim.custody import Custody
from draftcell.lab.sim.machine import Machine
from draftcell.lab.sim.trial import Trial
from draftcell.protocol.admin import ERASE_WITHIN_S, Erasure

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
        self._judged = trial.erasures.begin(self._phone)
        names, cells = [server.name for server in trial.fleet.servers], [cell.id for cell in trial.fleet.cells]
        self._rounds = ErasureRounds(self._phone, names, cells)
        self._step(self._run())

    def _step(self, steps: Steps) -> None:
        if next(steps, True) is None:
            self._trial.world.after(STEP_S, lambda: self._step(steps))

    def _run(self) -> Steps:
        trial, rounds = self._trial, self._rounds
        until_s = trial.now_s + TIMEOUT_S
        while trial.now_s < until_s:
            names, erasure = rounds.begin()
            calls = [self._call(trial.machines[name], erasure) for name in names]
            while calls := [call for call in calls if next(call, True) is None]:
                yield
            if not (rounds.has_news or rounds.problems):
                self._say(f"* phone {self._phone} is erased")
                self._judged.end(True)
                self._custody.erased(self._judged)
                return
            if not rounds.has_news:
                yield from [None] * int(RETRY_S / STEP_S)
        self._judged.end(False)

    def _call(self, machine: Machine, erasure: Erasure) -> Steps:
        process, until_s = machine.process, self._trial.now_s + 2 * ERASE_WITHIN_S
        serving = self._serve(machine, erasure)
        while process.alive and self._trial.now_s < until_s:
            if not process.paused and next(serving, True) is not None:
                return
            yield
        self._rounds.failed(machine.name, f"{machine} does not answer")

    def _serve(self, machine: Machine, erasure: Erasure) -> Steps:
        erasing, copies = Erasing(machine.node, erasure), machine.node.copies
        while erasing.unconfirmed:
            yield
        purge = copies.purge()
        while copies.purges_done < purge:
            yield
        if not erasing.left and erasing.before.keys() >= machine.node.cells.keys():
            self._judged.heard(machine)
        self._rounds.answered(machine.name, erasing.answer)
