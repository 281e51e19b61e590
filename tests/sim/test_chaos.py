"""A quick set of random fault schedules, and proof that the checks on them can fail."""

import pytest
from planted import caught, planted
from simulated import running

from draftcell.lab.sim.chaos import CROWD, PROMISING, Storm, run_seed
from draftcell.lab.sim.pressures import PRESSURES
from draftcell.lab.sim.world import ViolationError


@pytest.mark.parametrize("seed", range(8))
def test_a_storm(seed):
    outcome = run_seed(seed, only="first")
    assert outcome.failure == ""
    assert outcome.faults and outcome.checks


def test_most_seeds_judge_every_wait_and_some_seat_hundreds(monkeypatch):
    runs, pressed = [], []
    monkeypatch.setattr(Storm, "_run", lambda storm, run: runs.append((storm.outcome.seed, run)))
    monkeypatch.setattr(Storm, "_restore", lambda storm: None)
    monkeypatch.setattr(Storm, "_erase_late", lambda storm: None)
    monkeypatch.setattr(Storm, "_press", lambda storm, pressure: pressed.append(storm.outcome.fleet))
    for seed in range(1000):
        run_seed(seed)
    monkeypatch.undo()
    assert len({seed for seed, run in runs if run.orderly and run.policies == PROMISING}) > 500
    assert len(pressed) > 150 and set(pressed) == {draw.__name__ for draw in PRESSURES}
    outcome = run_seed(next(seed for seed, run in runs if run.orderly and run.crowded), only="second")
    assert (outcome.failure, outcome.waits_judged) == ("", True)
    assert outcome.most_seated >= CROWD


@pytest.mark.parametrize(
    ("bug", "complaint"),
    [
        ("an ack before the standbys have it", "synced only on"),
        ("an ack before the primary has synced", "synced"),
        ("a confirmation before the standby has synced", "synced"),
        ("no epoch check at all", "went from epoch"),
        ("a takeover by a standby that was unlisted", "lacks tokens"),
        ("a new log that leaves out running sessions", "synced"),
    ],
)
def test_random_faults_catch_a_planted_bug(bug, complaint):
    assert any(complaint in caught(bug, seed, only="first") for seed in range(100))


def restart_a_wiped_standby_as_the_others_die():
    sim = running()
    primary, standby, other = sim.members()
    sim.faults.wipe(standby)()
    sim.faults.wipe(other)()
    sim.faults.kill(primary)
    sim.run_for(5)


def let_a_swap_that_lists_a_standby_land_late():
    sim = running(standbys=1, servers=4)
    store, standby, swaps = sim.store, sim.members()[1], []
    wake = sim.faults.pause(standby)
    sim.run_until(lambda: standby.name not in sim.record(0).names, 2, "the standby to be unlisted")
    sim.run_until(lambda: sim.record(0).reserve, 3, "a new reserve")
    sim.run_for(0.1)

    def time_out(cell, old, new, done, failed):
        swaps.append((cell, old, new))
        sim.faults.etcd_down()
        sim.world.after(0.01, lambda: failed("timed out"))

    sim.primary().node.cells[0].context.records.swap = time_out
    wake()
    sim.run_until(lambda: swaps, 5, "a swap to time out")
    sim.faults.pause(standby)
    sim.faults.pause(sim.machines["s2"])  # that swap's reserve, since acks may skip one of the two
    sim.run_for(4)
    assert store.swap(*swaps[0])


@pytest.mark.parametrize(
    ("bug", "script"),
    [
        ("a takeover by a standby that has restarted", restart_a_wiped_standby_as_the_others_die),
        ("a swap that timed out is taken not to land", let_a_swap_that_lists_a_standby_land_late),
    ],
)
def test_a_script_catches_a_planted_bug_that_few_seeds_reach(bug, script):
    script()
    with planted(bug), pytest.raises(ViolationError, match="lacks tokens"):
        script()


def test_many_recoveries_in_a_fleets_first_seconds_expire_nothing_early():
    assert run_seed(9202027, only="first").failure == ""
