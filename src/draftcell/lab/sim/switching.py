"""Changes of model: as an operator makes them, and at random in a storm."""

import random
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from draftcell.lab.sim.machine import Machine
from draftcell.lab.sim.served import SLOT_S, primaries
from draftcell.lab.sim.trial import Trial
from draftcell.settings import ModelSettings, PilotSettings

REPLIES_END_WITHIN_S = 180.0
SPARE_LINKS_S = 3.0


def apply(trial: Trial, model: ModelSettings, pilot: PilotSettings | None = None) -> None:
    """Each server goes on with its engine until it starts again."""
    if not any(row["event"] == "model" for row in trial.rows):
        _note_leads(trial, {})
    for each in (model, pilot.model) if pilot else (model,):
        trial.note(trial.world.now, "model", seed=each.seed)
    trial.reload(replace(trial.fleet, model=model, pilot=pilot))


def _note_leads(trial: Trial, before: dict[int, list[int]]) -> None:
    """A change is dated at the last look, since a new primary may have checked a session at any time since."""
    since = trial.world.now - SLOT_S if before else trial.world.now
    alike: dict[int, list[int]] = {cell: [] for cell in trial.scenario.cells}
    for primary, cell, _ in primaries(trial):
        others = (each for each in trial.machines.values() if each is not primary)
        alike[cell] = [each.number for each in others if each.verifier.seed == primary.verifier.seed]
    for cell in (cell for cell in alike if alike[cell] != before.get(cell)):
        trial.note(since, "lead", cell=cell, alike=alike[cell])
    trial.world.after(SLOT_S, lambda: _note_leads(trial, alike))


def outdated(trial: Trial) -> list[Machine]:
    running = (machine for machine in trial.machines.values() if machine.process.alive)
    return [machine for machine in running if machine.verifier.seed != trial.fleet.model_of(machine.name).seed]


def restart(trial: Trial, group: Iterable[Machine]) -> None:
    """As `draftcell restart` does. The history shows no fault, so every wait is held to the 2 s."""
    left = set(group)
    starts = {machine: machine.member for machine in left}
    for machine in left:
        trial.call(machine, machine.node.drain)

    def back() -> bool:
        for machine in sorted(left, key=lambda machine: machine.number):
            if machine.node.drained():
                left.remove(machine)
                trial.world.after(0, trial.faults.kill(machine))
        return all(machine.member != start for machine, start in starts.items())

    trial.run_until(back, REPLIES_END_WITHIN_S, f"{list(starts)} to drain and start again")
    trial.run_for(SPARE_LINKS_S)
    trial.run_until(trial.whole, REPLIES_END_WITHIN_S, "every cell to be whole")


def switch(trial: Trial, model: ModelSettings, pilot: PilotSettings | None = None) -> None:
    apply(trial, model, pilot)
    for machine in outdated(trial):
        restart(trial, [machine])


def run_out(trial: Trial) -> None:
    """A drain is not over while replies need that server's engine, so no cell can be expected back there yet."""

    def stopped() -> bool:
        nodes = (each.node for each in trial.machines.values() if each.process.alive)
        return not any(node.resources.draining and node.running_out() for node in nodes)

    trial.run_until(stopped, REPLIES_END_WITHIN_S, "the replies of a drained engine to end", step_s=0.25)


def in_order(trial: Trial, rng: random.Random, say: Callable[[str], object], fault: Callable[[], object]) -> None:
    """Most often a pilot first, which meets a `fault`. It is then undone, or the whole fleet follows."""
    old = trial.fleet.model
    new = replace(old, seed=old.seed + 1)
    if piloted := rng.random() < 0.7:
        station = rng.choice(trial.fleet.cells).station_name
        say(f"* a pilot at {station}")
        switch(trial, old, PilotSettings(stations=(station,), model=new))
        trial.run_for(rng.uniform(3, 6))
        fault()
    say("* the pilot is undone" if (undone := piloted and rng.random() < 0.4) else "* every server changes its model")
    switch(trial, old if undone else new)


def at_random(trial: Trial, rng: random.Random, say: Callable[[str], object]) -> None:
    """The fleet file goes to and fro. Two servers keep each model, and the others take it up whenever they start."""
    first, names = trial.fleet.model, [server.name for server in trial.fleet.servers]
    models = [first, replace(first, seed=first.seed + 1)]
    keepers = rng.sample(names, 4)

    def change(to: int) -> None:
        stations = tuple(cell.station_name for cell in trial.fleet.cells if rng.random() < 0.5)
        pilot = PilotSettings(stations=stations, servers=tuple(keepers[1 - to :: 2]), model=models[1 - to])
        say(f"* the model has seed {models[to].seed}, and the pilot is {pilot.stations} on {pilot.servers}")
        apply(trial, models[to], pilot)

    change(0)
    for machine in outdated(trial):
        restart(trial, [machine])
    for _ in range(rng.randint(1, 6)):
        trial.world.after(rng.uniform(0, 15), lambda: change(rng.randrange(2)))
