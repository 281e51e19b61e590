"""Any edit of verifiers, zones, lending and pilots is refused, or leaves every cell served with its own model."""

import random

import pytest
from msgspec.structs import replace
from sim.test_engines import BARE, CACHED, NEW, OLD, models_given, new, started

from draftcell.admin.groups import needed
from draftcell.editions.coverage import uncovered
from draftcell.errors import UserError
from draftcell.lab.sim import switching
from draftcell.settings import OwnVerifier, PilotSettings, check_verifiers

SERVERS, CELLS, EDITS = 11, 3, 4


def random_edit(sim, rng):
    fleet, names = sim.fleet, list(sim.machines)
    match rng.choice(["verifiers", "verifiers", "zones", "lend", "pilot"]):
        case "verifiers":
            chosen = rng.sample(names, rng.randint(2, 4))
            servers = [replace(s, verifier=replace(s.verifier, absent=s.name not in chosen)) for s in fleet.servers]
            return replace(fleet, servers=tuple(servers))
        case "zones":
            return replace(fleet, servers=tuple(replace(s, zone=rng.choice("WXYZ")) for s in fleet.servers))
        case "lend":
            return replace(fleet, lend=not fleet.lend)
    stations, servers = (rng.choice(fleet.cells).station_name,), tuple(rng.sample(fleet.verifiers(), 2))
    pilot = PilotSettings(stations=stations, servers=servers, model=new(sim))
    return replace(fleet, pilot=None if fleet.pilot else pilot)


def statuses(sim):
    return {name: machine.node.status() for name, machine in sim.machines.items()}


def refused(sim, edit):
    try:
        check_verifiers(edit)
    except UserError:
        return True
    running = [name for name, status in statuses(sim).items() if status.engine]
    return bool(list(uncovered(sim.fleet, edit, running)))


def restart_outdated(sim):
    """In the file's order, but for those that a cell cannot do without yet."""
    while outdated := [name for name, status in statuses(sim).items() if status.outdated]:
        kept = needed(sim.fleet, statuses(sim))
        free = [name for name in outdated if name not in kept]
        assert free, kept
        switching.restart(sim, [sim.machines[free[0]]])


@pytest.mark.parametrize("seed", range(6))
def test_an_edit_is_refused_or_leaves_every_cell_its_own_model(seed):
    rng = random.Random(seed)
    bare = [{"server": number, "verifier": {"absent": True}} for number in range(SERVERS - 3)]
    sim = started(BARE, cells=[2] * CELLS, servers=SERVERS, stations=bare)
    applied = 0
    while applied < EDITS:
        if refused(sim, edit := random_edit(sim, rng)):
            continue
        applied += 1
        sim.reload(edit)
        assert models_given(sim).keys() == set(range(CELLS)), "a cell went dark before the restarts"
        restart_outdated(sim)
        pilots = {cell.id for cell in edit.pilot_cells()}
        assert models_given(sim) == {cell: {NEW if cell in pilots else OLD} for cell in range(CELLS)}


def test_a_drain_does_not_wait_to_warm_a_standby_that_has_yet_to_start_its_verifier():
    bare = [{"server": number, "verifier": {"absent": True}} for number in (1, 2)]
    sim = started(CACHED, cells=[{"count": 4, "reply_tokens": [200, 500]}], servers=4, stations=bare)
    sim.reload(replace(sim.fleet, servers=tuple(replace(each, verifier=OwnVerifier()) for each in sim.fleet.servers)))
    sim.run_for(3)
    sim.call(home := sim.machines["s0"], home.node.drain)
    sim.run_until(lambda: sim.primary() is not home, 30, "the cell to move")
