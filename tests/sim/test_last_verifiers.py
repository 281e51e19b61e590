"""A station with no verifier makes do with slow ones, and gives its cell up if it reaches none."""

import pytest
from msgspec.structs import replace
from simulated import events, fleet, flowing, longest_gap_s

from draftcell.lab.sim import switching
from draftcell.settings import PilotSettings

GPU = {"max_batch": 16, "fixed_ms": 30, "prefill_token_ms": 0.02, "cache_tokens": 200_000}
STEADY = {"count": 4, "reply_tokens": 3000, "channel": 1}


def line(stations, verifiers, verifier=GPU, riders=4):
    """The first station has the riders. The verifiers are listed after the stations."""
    absent = [{"server": number, "verifier": {"absent": True}} for number in range(stations)]
    sim = fleet(verifier, STEADY | {"count": riders}, servers=stations + verifiers, lend=True, stations=absent)
    sim.run_for(8)
    assert len(flowing(sim)) == riders
    return sim


def tokens_since(sim, since_s):
    return sum(len(row["tokens"]) for row in events(sim, "ack", since_s))


def test_riders_keep_their_turns_when_every_verifier_slows_down():
    sim = line(1, 2)
    since_s = sim.now_s
    for name in ("s1", "s2"):
        sim.machines[name].verifier.slow_to(130)
    sim.run_for(20)
    assert longest_gap_s(sim, since_s) < 2
    assert tokens_since(sim, since_s) > 4 * 20 / 0.13 / 2  # a turn in every other batch


def test_riders_leave_the_one_verifier_that_slows_down():
    sim = line(1, 3)
    service = sim.primary().node.cells[0].service
    slow = max(service.helpers.up(), key=lambda helper: helper.sessions)
    sim.machines[slow.name].verifier.slow_to(600)
    sim.run_for(4)
    assert not slow.sessions and len(flowing(sim)) == 4


def test_one_late_batch_on_the_last_verifier_costs_little_more_than_that_batch():
    sim = line(2, 2, GPU | {"fixed_ms": 70}, riders=1)
    sim.faults.inject("kill", sim.machines["s3"])
    sim.run_for(4)
    since_s, verifier = sim.now_s, sim.machines["s2"].verifier
    verifier.slow_to(700)
    sim.run_for(0.3)
    verifier.slow_to(70)
    sim.run_for(5)
    assert 0.5 <= longest_gap_s(sim, since_s) < 2 and flowing(sim)


@pytest.mark.parametrize("from_the_start", [True, False])
def test_a_turn_that_waits_for_one_long_batch_and_then_its_own_is_not_given_up(from_the_start):
    stations = [{"server": 0, "verifier": {"absent": True}}]
    verifier = GPU | {"fixed_ms": 800 if from_the_start else 500}
    riders = [STEADY | {"cell": cell, "count": 1, "join_s": 8} for cell in range(3)]
    sim = fleet(verifier, *riders, servers=3, lend=True, stations=stations)
    sim.run_for(16)
    for machine in sim.machines.values():
        machine.verifier.slow_to(800)
    sim.run_for(4)
    since_s = sim.now_s
    sim.run_for(15)
    assert len(flowing(sim)) == 3 and longest_gap_s(sim, since_s) < 2


def cut_from_the_verifiers(sim, *names):
    paths = [(name, verifier) for name in names for verifier in ("s4", "s5")]
    return sim.faults.cut([*paths, *((to, sender) for sender, to in paths)])


def test_a_station_that_reaches_no_verifier_hands_over_and_gets_its_cell_back_only_once_it_does():
    sim = line(4, 2)
    since_s, epoch = sim.now_s, sim.record(0).epoch
    repair = cut_from_the_verifiers(sim, "s0")
    sim.run_for(30)
    assert len(flowing(sim)) == 4 and longest_gap_s(sim, since_s) < 5
    assert sim.primary().name != "s0" and sim.record(0).epoch == epoch + 1
    repair()
    sim.run_until(lambda: sim.primary() is sim.machines["s0"], 30, "the cell to go home")
    assert len(flowing(sim)) == 4


def test_so_does_one_that_reaches_only_a_pilots_verifiers():
    absent = [{"server": number, "verifier": {"absent": True}} for number in range(4)]
    sim = fleet(GPU, STEADY, {"cell": 3, "count": 1}, servers=8, lend=True, stations=absent)
    sim.run_for(8)
    model = replace(sim.fleet.model, seed=sim.fleet.model.seed + 1)
    switching.switch(sim, sim.fleet.model, PilotSettings(stations=("s3",), servers=("s6", "s7"), model=model))
    since_s, epoch = sim.now_s, sim.record(0).epoch
    cut_from_the_verifiers(sim, "s0")
    sim.run_for(30)
    assert flowing(sim) >= {0, 1, 2, 3} and longest_gap_s(sim, since_s) < 5
    assert sim.primary().name != "s0" and sim.record(0).epoch == epoch + 1


def test_a_cell_stays_where_it_is_if_no_standby_reaches_a_verifier_either():
    sim = line(4, 2)
    epoch = sim.record(0).epoch
    repair = cut_from_the_verifiers(sim, "s0", "s1", "s2", "s3")
    sim.run_for(10)
    repair()
    sim.run_for(8)
    assert sim.record(0).epoch == epoch and len(flowing(sim)) == 4
