"""A cell that has lost every standby goes on as soon as a new one has its running sessions."""

import pytest
from planted import BUGS, planted
from sim.test_differing import resume, wavering
from simulated import LONG, Probe, longest_gap_s, stored

from draftcell.lab.sim.world import ViolationError
from draftcell.replication import catch_up
from draftcell.replication.election import Election
from draftcell.replication.standby import Standby
from draftcell.replication.streams import Streams


@pytest.fixture(autouse=True)
def slow_catch_ups(monkeypatch):
    monkeypatch.setattr(catch_up, "CHUNK_SESSIONS", 1)
    monkeypatch.setattr(catch_up, "PAGE_SESSIONS", 8)


def lose_every_standby():
    """The probe's reply is at rest by then, and among the last that a new standby would get."""
    riders = {"count": 8, "reply_tokens": 3, "stay_s": 6}, {"count": 12, "reply_tokens": 3000}
    sim = wavering(*riders, servers=6, station_round_trip_ms=20)
    sim.run_for(3)
    (probe := Probe(sim)).ask(LONG)
    sim.run_for(0.5)
    probe.link.close()
    sim.run_for(4)
    lost_s = sim.now_s
    for name in "s1", "s2", "s3":
        sim.faults.kill(sim.machines[name])
    sim.run_for(2.5)
    assert sim.record(0).names == ["s0", "s4", "s5"] and not sim.primary().status(0).standbys
    assert 0 < longest_gap_s(sim, lost_s) < 2
    return sim, probe.tokens()


def a_reply_at_rest_is_resumed_meanwhile():
    sim, text = lose_every_standby()
    probe = resume(sim, text)
    sim.run_for(0.5)
    assert probe.tokens()
    sim.run_until(lambda: len(sim.primary().status(0).standbys) == 2, 30, "the archive")
    sim.faults.inject("kill")
    sim.conclude()


def the_primary_is_lost_meanwhile():
    sim, text = lose_every_standby()
    wake = sim.faults.inject("pause")
    sim.run_for(4)
    assert sim.record(0).epoch == 1
    wake()
    sim.run_until(sim.serving, 5, "the cell to be served")
    assert stored(sim, LONG)[: len(text)] == text


def only_one_new_standby_has_the_archive():
    sim, _ = lose_every_standby()
    sim.machines["s5"].folder.sync_s = 0.03
    sim.machines["s5"].node.copies[0].whole = True  # as it would be after an earlier spell as a standby
    sim.run_until(lambda: sim.primary().status(0).standbys == ["s4"], 30, "the archive")
    assert sim.record(0).skips
    sim.faults.inject("kill")
    sim.run_for(20)
    assert not sim.serving()


MUTANTS = {
    "held-unsent": (lose_every_standby, (Streams._from_the_start, "self.seq == follower.early_seq", "False")),
    "standby-lacks-woken": (
        a_reply_at_rest_is_resumed_meanwhile,
        (Streams._from_the_start, "piece.session not in given", "False"),
    ),
    "standby-leads": (the_primary_is_lost_meanwhile, (Election._poll, "context.copy.early or ", "")),
    "standby-seconds": (only_one_new_standby_has_the_archive, (Standby._holdings, " and not copy.early", "")),
}


@pytest.mark.parametrize("mutant", MUTANTS)
def test_a_history_holds_and_catches_its_mutant(mutant, monkeypatch):
    history, *edits = MUTANTS[mutant]
    history()
    monkeypatch.setitem(BUGS, mutant, edits)
    with planted(mutant), pytest.raises((AssertionError, ViolationError)):
        history()


@pytest.mark.parametrize("kind", ["pause", "power_loss", "partition"])
def test_standbys_that_all_fall_silent_cost_riders_well_under_the_promised_wait(kind):
    riders = {"count": 8, "reply_tokens": 3, "stay_s": 6}, {"count": 12, "reply_tokens": 3000}
    sim = wavering(*riders, servers=6, station_round_trip_ms=20)
    sim.run_for(7)
    lost_s = sim.now_s
    for name in "s1", "s2", "s3":
        sim.faults.inject(kind, sim.machines[name])
    sim.run_for(3)
    assert 0 < longest_gap_s(sim, lost_s) < 1.3


def test_a_dead_server_beyond_the_silent_standbys_costs_riders_no_more():
    sim = wavering({"count": 12, "reply_tokens": 3000}, servers=7, station_round_trip_ms=20)
    sim.run_for(5)
    lost_s = sim.now_s
    for name in "s1", "s2", "s3", "s4":
        sim.faults.inject("power_loss", sim.machines[name])
    sim.run_for(3)
    assert 0 < longest_gap_s(sim, lost_s) < 1.3
