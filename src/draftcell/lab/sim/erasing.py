"""`draftcell erase` in virtual time: the command's own rounds, against each server's own part."""

from collections.abc import Callable, Iterator

from draftcell.cell.erasure import Erasing
from draftcell.cell.erasure_rounds import ErasureRounds
from draftcell.lab.sim.custody import Custody
from draftcell.lab.sim.disk import Contents
from draftcell.lab.sim.machine import Machine
from draftcell.lab.sim.trial import Trial
from draftcell.protocol.admin import ERASE_WITHIN_S, Erasure
from draftcell.sessions.table import owner

STEP_S = 0.02
RETRY_S = 0.5
TIMEOUT_S = 15.0

Steps = Iterator[None]  # which yields wherever it must wait


class EraseCommand:
    """If it ends with success, no disk may hold a session to which the rider had been admitted when it began."""

    def __init__(self, trial: Trial, custody: Custody, phone: int, say: Callable[[str], object]) -> None:
        self._trial = trial
        self._custody = custody
        self._say = say
        self._phone = str(phone)
        self._folders: dict[Machine, Contents] = {}  # as each answered; a storm may put an old one back afterwards
        admitted = (row for row in trial.rows if row["event"] == "admit" and row["phone"] == phone)
        self._sessions = {bytes.fromhex(row["session"]) for row in admitted}
        names, cells = [server.name for server in trial.fleet.servers], [cell.id for cell in trial.fleet.cells]
        self._rounds = ErasureRounds(self._phone, names, cells)
        trial.watch.erasing[self._phone] += 1
        for marks in trial.ledger.marks.values():
            for session in (session for session, mark in marks.items() if mark.phone == self._phone):
                trial.erased.add(session)
                trial.watch.excuse(session)
        self._step(self._run())

    def _step(self, steps: Steps) -> None:
        if next(steps, True) is None:
            self._trial.world.after(STEP_S, lambda: self._step(steps))
        else:
            self._trial.watch.erasing[self._phone] -= 1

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
                same = (each for each, held in self._folders.items() if each.folder.contents is held)
                self._custody.erased(self._phone, self._sessions, same)
                return
            if not rounds.has_news:
                yield from [None] * int(RETRY_S / STEP_S)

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
        seconds = self._trial.watch.erased_before
        for cell, copy in copies.items():
            second = max(erasing.before.get(cell, 0), copy.table.erasures.get(owner(self._phone), 0))
            seconds[self._phone, cell] = max(seconds.get((self._phone, cell), 0), second)
        while erasing.unconfirmed:
            yield
        purge = copies.purge()
        while copies.purges_done < purge:
            yield
        self._folders[machine] = machine.folder.contents
        self._rounds.answered(machine.name, erasing.answer)
