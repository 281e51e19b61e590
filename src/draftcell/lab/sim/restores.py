"""Long, quiet histories in which an operator restores and wipes what a storm would spare, even a reply's last copy.

The fleet is founded again on blank disks, goes on from backups without its newest server, and meets disks of its own
earlier lives. Dates are wrong, bits flip, servers sleep through a cell's removal, and riders ask the same again of
engines that waver. Each history favours a few kinds of step. In some, a server dies for good, and nobody gives it up.
"""

import random
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from draftcell.lab.scenario.spec import LONGEST_S, Group, Scenario, StationSpec, UplinkSpec, VerifierSpec
from draftcell.lab.sim import operations
from draftcell.lab.sim.custody import Custody
from draftcell.lab.sim.disk import Contents
from draftcell.lab.sim.erasing import EraseCommand
from draftcell.lab.sim.faults import Repair
from draftcell.lab.sim.machine import Hardware, Machine
from draftcell.lab.sim.visitors import Visit
from draftcell.lab.sim.wavering import WaveringTrial
from draftcell.lab.sim.world import BIRTH_DATE_S
from draftcell.settings import ControlSettings

RETENTION_S = 15
STEPS = 12
RIDERS = (100, 101)
BETWEEN_STEPS_S = 0.6  # so that the judge knows on which side of an ack each backup was taken
SERVES_WITHIN_S = 6.0
YEAR_S = 365 * 86_400
DATE_ERRORS_S = (0, -BIRTH_DATE_S, -3600, 70 * YEAR_S)


class Backup(NamedTuple):
    name: str
    folders: dict[Machine, Contents]
    records: dict[int, bytes]


def quiet_scenario(rng: random.Random, seed: int) -> Scenario:
    """Its own riders never come."""
    absent = Group(
        cells=rng.choice((1, 1, 2)),
        count=1,
        join_s=LONGEST_S,
        draft_tokens_s=10,
        agreement=0.5,
        channel=1,
        round_trip_ms=20,
        prompt_bytes=10,
        reply_tokens=10,
    )
    return Scenario(
        seed=seed,
        duration_s=LONGEST_S,
        servers=rng.choice((3, 3, 3, 4)),
        standbys=rng.choice((1, 2, 2, 2)),
        retention_s=RETENTION_S,
        verifier=VerifierSpec(max_batch=8, fixed_ms=40),
        uplink=UplinkSpec(capacity_mbit_s=40),
        phones=(absent,),
        stations=(StationSpec(server=0, site_disk=True),) * (random.Random(f"site/{seed}").random() < 0.2),
    )


def draw_fleet(rng: random.Random, seed: int) -> WaveringTrial:
    scenario = quiet_scenario(rng, seed)
    hardware = Hardware(launch_s=0.1, clock_error=rng.choice((0, 0.05)), clock_offset_s=rng.choice((0, 100_000)))
    return WaveringTrial(scenario, ControlSettings(), hardware, seed)


class Restores:
    """Owns the backups, and the servers that are down."""

    def __init__(
        self, trial: WaveringTrial, rng: random.Random, counts: Counter[str], say: Callable[[str], object]
    ) -> None:
        self._trial = trial
        self._custody = Custody(trial, sound=False)
        self._rng = rng
        self._counts = counts
        self._say = say
        self._machines = list(trial.machines.values())
        self._usual = rng.choice(self._machines)  # the one that is most often left out
        self._backups = [Backup("blank", {}, {})]
        self._down: dict[Machine, Repair] = {}
        self._visits: dict[int, Visit] = {}
        self._dead: Machine | None = None

    def run(self) -> None:
        rng = self._rng
        steps = {self._wait: 4, self._back_up: 3, self._start_over: 4, self._old_disk: 3, self._start_all: 3}
        steps |= {self._power_cut: 1, self._stop: 2, self._old_store: 1, self._erase: 2, self._remove_cell: 1}
        steps |= {self._found_again: 1, self._bad_bits: 2}
        weights = [weight * rng.choice((0.2, 1, 1, 3)) for weight in steps.values()]
        if rng.random() < 0.4:
            for machine in self._machines:
                machine.date_error_s = rng.choice(DATE_ERRORS_S)
            self._say(f"* the dates are out by {[machine.date_error_s for machine in self._machines]} s")
            self._counts["wrong dates"] += 1
        drawn, fate = rng.choices(list(steps), weights, k=STEPS), random.Random(f"dead/{self._trial.scenario.seed}")
        if fate.random() < 0.4:
            drawn.insert(fate.randrange(STEPS), self._die)
        for step in [*drawn, self._start_all]:
            if rng.random() < 0.6:
                self._ask()
            self._counts[step.__name__.lstrip("_")] += 1
            step()
            self._trial.run_for(BETWEEN_STEPS_S)
        trial = self._trial
        if self._dead is None:
            trial.settle()
        trial.run_until(lambda: all(map(trial.serving, trial.scenario.cells)), SERVES_WITHIN_S, "every cell")
        trial.run_for(2 * BETWEEN_STEPS_S)
        self._custody.await_expiry(but=self._dead)

    def _die(self) -> None:
        """In a power cut, after which the others may have old disks."""
        self._dead = self._any_server()
        self._kill(*self._machines)
        self._say(f"* {self._dead} never returns")
        if self._rng.random() < 0.6:
            self._restore(self._any_backup(), *(machine for machine in self._machines if machine is not self._dead))
        self._start_all()

    def _ask(self) -> None:
        for phone in RIDERS:
            if phone not in self._visits or self._visits[phone].over:
                cell = self._rng.choice(self._trial.scenario.cells)
                visit = self._visits[phone] = Visit(self._trial, self._custody, self._rng, phone, cell)
                self._say(f"* phone {phone} asks cell {cell} for {visit.session.hex()}")
        self._trial.run_for(2 * BETWEEN_STEPS_S)

    def _wait(self) -> None:
        self._trial.run_for(RETENTION_S * self._rng.choice((0.2, 0.4, 0.6, 1.4, 3)))

    def _back_up(self) -> None:
        trial, folders = self._trial, {machine: machine.folder.copy() for machine in self._machines}
        self._backups.append(Backup(f"as at {trial.now_s:.1f} s", folders, dict(trial.store.values)))
        self._say("* every disk and the store are backed up")

    def _start_over(self) -> None:
        """All go back together, most often but for one server, which stays away."""
        rng, backup = self._rng, self._any_backup()
        away = self._any_server() if rng.random() < 0.7 else None
        if rng.random() < 0.5:
            self._back_up()
        self._kill(*self._machines)
        self._restore(backup, *(machine for machine in self._machines if machine is not away))
        if rng.random() < 0.6:
            self._restore_store(backup)
        self._start_all(away)

    def _found_again(self) -> None:
        """A disk of the first founding comes back once the second has run for a while, perhaps for longer."""
        blank = self._backups[0]
        self._back_up()
        self._kill(*self._machines)
        self._restore(blank, *self._machines)
        self._restore_store(blank)
        self._start_all()
        self._wait()
        self._ask()
        self._trial.run_for(self._rng.uniform(0, 0.6) * RETENTION_S)
        self._kill(*self._machines)
        self._restore(self._backups[-1], self._any_server())
        self._start_all()

    def _old_disk(self) -> None:
        machine = self._any_server()
        self._kill(*(self._machines if self._rng.random() < 0.6 else [machine]))
        self._restore(self._any_backup(), machine)
        self._start_all()

    def _bad_bits(self) -> None:
        """Every disk may be hit at once. Each then lacks one frame, and must still give all the rest."""
        struck = self._rng.choice(([self._any_server()], self._machines))
        self._kill(*self._rng.choice((struck, self._machines)))
        self._leave()
        for machine in struck:
            for copy in (copy for copy in machine.folder.contents.values() if copy.entries):
                session = copy.lose_a_frame(self._rng)
                self._say(f"* {machine} loses a frame of {session.hex() if session else 'no session'}")
                if session is not None:
                    self._custody.write_off(*struck, only=session)
        self._start_all()

    def _old_store(self) -> None:
        self._restore_store(self._any_backup())
        self._start_all()

    def _power_cut(self) -> None:
        self._kill(*self._machines)
        self._start_all(self._any_server() if self._rng.random() < 0.4 else None)

    def _stop(self) -> None:
        if not self._down:
            self._kill(self._rng.choice((self._any_server(), self._trial.primary())))
            self._await_service()

    def _erase(self) -> None:
        self._say(f"* erase phone {RIDERS[0]}")
        EraseCommand(self._trial, self._custody, RIDERS[0], self._say)
        self._trial.run_for(2)

    def _remove_cell(self) -> None:
        trial, rng = self._trial, self._rng
        if len(trial.fleet.cells) > 1:
            sleepers = rng.sample(self._machines, rng.choice((0, 1, 1, 2)))
            self._say(f"* cell 0 leaves the fleet file, while {sleepers} sleep")
            self._leave()
            repairs = [*map(trial.faults.pause, sleepers), operations.remove_cell(trial, 0)]
            trial.run_for(RETENTION_S * rng.choice((0.5, 1.3, 1.3)))
            for repair in rng.sample(repairs, len(repairs)):
                repair()
            self._await_service()

    def _start_all(self, but: Machine | None = None) -> None:
        """The operator then rebuilds any lost record, and gives up the server that stays away."""
        if self._dead is not None:
            but = None
        if but is not None:
            self._say(f"* go on without {but}")
            self._custody.write_off(but)
        for machine in [machine for machine in self._down if machine not in (but, self._dead)]:
            self._say(f"* start {machine}")
            self._down.pop(machine)()
        self._trial.run_for(BETWEEN_STEPS_S)
        self._trial.faults.go_on_without(*([but.name] if but else []))
        self._await_service()

    def _kill(self, *machines: Machine) -> None:
        for machine in (machine for machine in machines if machine not in self._down):
            self._say(f"* kill {machine}")
            self._down[machine] = self._trial.faults.kill(machine)

    def _restore(self, backup: Backup, *machines: Machine) -> None:
        self._say(f"* the disks of {list(machines)} are {backup.name}")
        self._leave()
        for machine in machines:
            machine.folder.contents = {cell: held.copy() for cell, held in backup.folders.get(machine, {}).items()}
        self._custody.write_off()

    def _restore_store(self, backup: Backup) -> None:
        self._say(f"* the store is {backup.name}")
        self._trial.store.restore(backup.records)

    def _leave(self) -> None:
        for visit in self._visits.values():
            visit.leave()

    def _await_service(self) -> None:
        trial, until_s = self._trial, self._trial.now_s + SERVES_WITHIN_S
        while trial.now_s < until_s and not all(map(trial.serving, trial.scenario.cells)):
            trial.run_for(0.1)

    def _any_server(self) -> Machine:
        return self._rng.choice((self._usual, self._rng.choice(self._machines)))

    def _any_backup(self) -> Backup:
        return self._rng.choice((self._backups[0], self._backups[-1], self._rng.choice(self._backups)))
