"""The fleets of `chaos` whose servers fail a zone at a time."""

import random
from collections import Counter

import pytest
from simulated import events, running

from draftcell.lab.sim import chaos
from draftcell.lab.sim.custody import Custody
from draftcell.lab.sim.strikes import OF_A_ZONE, Strikes

FOUR_ZONES = [{"server": server, "zone": f"z{server // 2}"} for server in range(8)]


def test_they_draw_both_numbers_of_losses_and_homes_with_and_without_a_verifier():
    drawn = set()
    for seed in range(100):
        rng = random.Random(seed)
        scenario = chaos._zoned(rng, chaos._draw_scenario(rng, seed, orderly=True))
        drawn.add((scenario.losses, bool(scenario.stations[scenario.cells[0]].verifier.absent)))
        equipped = {station.zone for station in scenario.stations if not station.verifier.absent}
        assert equipped == {station.zone for station in scenario.stations}
    assert drawn == {(1, False), (1, True), (2, False), (2, True)}


@pytest.mark.parametrize("kind", OF_A_ZONE)
def test_two_whole_zones_are_lost_in_turn_and_the_cell_keeps_its_times(kind):
    sim = running(4, servers=8, stations=FOUR_ZONES, for_s=0)
    strikes = Strikes(sim, Custody(sim, sound=True), random.Random(2), Counter(), len)
    sim.run_for(4)
    strikes._lose_two_zones(kind, 3)
    first, second = events(sim, "fault")
    assert first["kind"] == OF_A_ZONE[kind] and not events(sim, "repair")
    assert first["servers"] != second["servers"]
    assert all(fault["servers"] in ([0, 1], [2, 3], [4, 5], [6, 7]) for fault in (first, second))
    assert first["leads"] or second["leads"]
    sim.conclude()
