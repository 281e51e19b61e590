"""Histories in which a cell hears of an erasure late, with replies from before and after it.

The store goes down, or a site is cut off, and the operator erases a phone or a gateway's user from one side of the cut.
Servers lose power, pause and fill their disks meanwhile. In some histories one clock is wrong.
"""

import random
from collections import Counter
from collections.abc import Callable

from msgspec.structs import replace

from draftcell.client.quoting import Earlier
from draftcell.lab.scenario.spec import StationSpec
from draftcell.lab.sim.custody import Custody
from draftcell.lab.sim.erasing import EraseCommand, Reach
from draftcell.lab.sim.faults import Repair
from draftcell.lab.sim.findings import Excuse, Harm
from draftcell.lab.sim.machine import Hardware, Machine
from draftcell.lab.sim.restores import quiet_scenario
from draftcell.lab.sim.trial import Trial
from draftcell.lab.sim.visitors import Visit
from draftcell.protocol.phone import Circle, Request, session_id
from draftcell.sessions.births import date_of
from draftcell.sessions.erasures import owner
from draftcell.settings import ControlSettings

PHONE, GATEWAY, USERS = 100, 101, ("ada", "bob")
SYSTEM_PROMPT = "You are the metro's assistant. Answer briefly, and never guess. " * 3
DATE_ERRORS_S = (-3600, -5, 5, 3600, 3600)
MISHAPS = ("power_cut", "power_cut", "kill", "pause", "full_disk", "clock_jump")
STEPS = 8
SERVES_WITHIN_S = 15.0


def draw_fleet(rng: random.Random, seed: int) -> Trial:
    site = (StationSpec(server=0, site_disk=True),) * (rng.random() < 0.6)
    scenario = replace(quiet_scenario(rng, seed), servers=4, standbys=2, retention_s=900, stations=site)
    hardware = Hardware(launch_s=0.1, clock_error=rng.choice((0, 0, 0.01)), clock_offset_s=rng.choice((0, 100_000)))
    return Trial(scenario, ControlSettings(), replace(hardware, workers=0 if site else rng.choice((0, 2))), seed)


class LateErasures:
    """Owns the cut, and the commands that it has left unfinished."""

    def __init__(self, trial: Trial, rng: random.Random, counts: Counter[str], say: Callable[[str], object]) -> None:
        self._trial = trial
        self._custody = Custody(trial, sound=True)
        self._rng = rng
        self._counts = counts
        self._say = say
        self._machines = list(trial.machines.values())
        self._site = [trial.machines[name] for name in trial.fleet.cells[0].site]
        self._commands: list[EraseCommand] = []
        self._quotable: list[Earlier] = []  # the gateway's
        self._questions = 0
        self._desk_error_s = 0.0
        self._clocks_are_right = not trial.hardware.clock_error

    def run(self) -> None:
        trial, rng = self._trial, self._rng
        if rng.random() < 0.5:
            self._spoil_a_date()
        trial.run_for(rng.uniform(1, 6))
        self._ask()
        heal = self._cut()
        steps = rng.choices([self._ask, self._erase, self._wait, self._mishap], (4, 1, 2, 2), k=STEPS)
        steps.insert(rng.randrange(STEPS // 2), self._erase)
        for step in steps:
            step()
        self._say("* the cut ends")
        heal()
        if rng.random() < 0.3:
            trial.run_for(rng.uniform(0, 2))
            self._mishap()
        trial.settle()
        for command in self._commands:
            command.start(Reach(self._machines, store=True))
        trial.run_until(lambda: all(each.done for each in self._commands), SERVES_WITHIN_S, "the erasures to finish")
        trial.run_for(3)  # for the judge to look again
        # This fleet is meant to need that excuse, so it must not use up the share of those that are not.
        trial.excused[Excuse.ERASURE_WON_AS_DRAWN] = trial.excused.pop(Excuse.ERASURE_WON, set())

    def _spoil_a_date(self) -> None:
        home, other = self._machines[0], self._rng.choice(self._machines)
        error_s, whose = self._rng.choice(DATE_ERRORS_S), self._rng.choice(["store", "desk", home, home, home, other])
        self._say(f"* the date of {whose} is out by {error_s} s")
        self._counts["one wrong date"] += 1
        self._clocks_are_right = False
        if isinstance(whose, Machine):
            whose.date_error_s = error_s  # from its next start
            if self._rng.random() < 0.8:
                self._trial.faults.inject("kill", whose)()
                self._trial.settle()
        elif whose == "store":
            self._trial.store.date_error_s = error_s
        else:
            self._desk_error_s = error_s

    def _cut(self) -> Repair:
        self._say("* the site is cut off" if self._site else "* the store goes down")
        if self._site:
            return self._trial.faults.inject_into("backhaul_cut", self._site[:1])
        return self._trial.faults.inject("etcd_down")

    def _ask(self) -> None:
        """The gateway's users share a system prompt, which it quotes from its last request."""
        trial, rng = self._trial, self._rng
        self._questions += 1
        own = Request("Which platform?", self._questions, max_tokens=8)
        circle = Circle(bytes(16), user=owner(user := rng.choice(USERS)))
        labelled = replace(own, seed=1000 + self._questions, prefix=(SYSTEM_PROMPT,), circle=circle)
        for phone, request, quotable in (PHONE, own, []), (GATEWAY, labelled, self._quotable):
            visit = Visit(trial, self._custody, rng, phone, rng.choice(trial.scenario.cells), request, quotable)
            self._say(f"* phone {phone}{f' for {user}' * (phone == GATEWAY)} asks for {visit.session.hex()}")
        trial.run_for(3.5)
        self._quotable = [Earlier(session_id(str(GATEWAY), labelled), labelled.blocks, (), (), 0, circle.secret, ())]

    def _erase(self) -> None:
        trial, rng = self._trial, self._rng
        name, outside = rng.choice((PHONE, GATEWAY, *USERS, *USERS)), [m for m in self._machines if m not in self._site]
        if self._site:
            reach = rng.choice((Reach(outside, store=True), Reach([], store=True), Reach(self._site, store=False)))
        else:
            reach = Reach(rng.sample(self._machines, 1), store=False, tells=rng.random() < 0.3)
        self._say(f"* erase {name}, which reaches {reach}")
        self._counts["late erasure"] += 1
        command = EraseCommand(trial, self._custody, name, self._say, reach, self._desk_error_s)
        if command.packed:
            self._commands.append(command)
            if self._clocks_are_right and date_of(command.packed) > trial.world.date() + 0.1:
                trial.fail(Harm.LOST, "with right clocks, an erasure got a date that is still to come")
        trial.run_for(rng.choice((0.1, 2, 4)))

    def _wait(self) -> None:
        self._trial.run_for(self._rng.choice((2, 5, 20)))

    def _mishap(self) -> None:
        trial, rng = self._trial, self._rng
        kind, machine = rng.choice(MISHAPS), rng.choice(self._site or self._machines)
        self._say(f"* {kind} of {self._site if kind == 'power_cut' and self._site else machine}")
        self._counts[kind] += 1
        self._clocks_are_right &= kind != "clock_jump"
        if kind == "power_cut" and self._site:
            repair = trial.faults.inject_into("power_loss", self._site)
        else:
            repair = trial.faults.inject(kind, machine)
        trial.run_for(rng.uniform(0.1, 4))
        repair()
        trial.run_for(2)
