"""A fault that begins during a storm and outlasts it, so that progress is judged before everything is repaired."""

import random
from collections.abc import Callable

from draftcell.lab.check.waits import LONGEST_WAIT_S
from draftcell.lab.sim.faults import Repair
from draftcell.lab.sim.machine import Machine
from draftcell.lab.sim.trial import Trial
from draftcell.lab.sim.world import LateError, Process

AILMENTS = ("hang_verifier", "slow_verifier", "full_disk", "cut_from_records")  # the server still answers
ABSENCES = ("kill", "pause", "isolate")
LOOK_EVERY_S = 0.02


class Lasting:
    """Strikes every process that the server starts, until it is ended."""

    def __init__(self, trial: Trial, kind: str, machine: Machine, say: Callable[[str], object]) -> None:
        self.kind = kind
        self._trial = trial
        self._machine = machine
        self._say = say
        self._struck: Process | None = None
        self._repairs: list[Repair] = []
        self._ended = False

    def hold(self) -> None:
        machine = self._machine
        if self._ended:
            return
        woken = self.kind == "pause" and not machine.process.paused  # by the repair of another pause
        if machine.process.alive and (machine.process is not self._struck or woken):
            self._struck = machine.process
            self._say(f"* lasting {self.kind} of {machine}")
            self._repairs.append(self._trial.faults.inject(self.kind, machine, self._trial.scenario.cells[0]))
        self._trial.world.after(LOOK_EVERY_S, self.hold)

    def end(self) -> None:
        self._ended = True
        self._say(f"* repair: lasting {self.kind} of {self._machine}")
        while self._repairs:
            self._repairs.pop(0)()

    def leaves_a_way(self, store_troubled: bool, cell: int = 0) -> bool:
        """Whether every rider of the cell must be served in spite of it, now that all other faults are repaired.

        An ailing server can still give its copy, so it holds nobody up. An absent one may leave a doubt, unless every
        other process of the record is still running with its copy, and has had no reason to doubt the store.
        A standby that acks may have skipped also needs a second one.
        """
        trial, record, name = self._trial, self._trial.record(cell), self._machine.name
        if record is None or cell not in trial.store.values:
            return False  # the operator has yet to rebuild it
        if self.kind in AILMENTS:
            return True
        running = {
            node.me: node.copies for each in trial.machines.values() if each.process.alive for node in each.nodes
        }
        intact = all(
            member in running and not (cell in running[member] and running[member][cell].removed)
            for member in (record.primary, *record.backers)
            if member.name != name
        )
        lone_heir = record.primary.name == name and record.skips and len(record.backers) == 1
        return intact and not (store_troubled or lone_heir or trial.store.tampered or record.quorum or record.unmerged)

    def judge_waiting(self) -> None:
        """Every cell must be served, and may be in doubt of this server and no other.

        One that was served a moment ago may be changing primaries, which has the usual wait.
        """
        trial, served, now = self._trial, self._trial.ledger.served, self._trial.world.now
        unexplained = [cell for cell in trial.scenario.cells if cell in trial.store.values]
        while unexplained := [cell for cell in unexplained if not self._explains(cell)]:
            for cell in unexplained:
                if served.seconds(cell, now) <= served.seconds(cell, trial.world.now - LONGEST_WAIT_S):
                    what = f"cell {cell} stood still, although it lacked only {self._machine.name}"
                    raise LateError(f"at {trial.now_s:.3f} s, {what}: {trial.describe()}")
            trial.run_for(LOOK_EVERY_S)

    def _explains(self, cell: int) -> bool:
        name, machines = self._machine.name, self._trial.machines.values()
        others = [each for each in machines if each is not self._machine or self.kind in AILMENTS]
        rows = [row for each in others if (row := each.status(cell))]
        return any(row.serving and row.missing in ([], [name]) for row in rows)


def draw_lasting(trial: Trial, rng: random.Random, within_s: float, say: Callable[[str], object]) -> Lasting | None:
    """For half the storms whose fleet has a server to spare."""
    if len(trial.fleet.ring) < 3 or rng.random() < 0.5:
        return None
    members = trial.members(rng.choice(trial.scenario.cells))
    lasting = Lasting(trial, rng.choice((*AILMENTS, *ABSENCES)), rng.choice((members[0], *members)), say)
    trial.world.after(rng.uniform(0, within_s), lasting.hold)
    return lasting
