"""Two false alarms of the simulator in a change of model.

`tests/checker/test_allowances.py` plants the needless lending that the notes of primaries are there to catch.
"""

import random
from collections import Counter

import pytest
from sim.test_engines import new, pilot_at, started
from simulated import events

from draftcell.lab.sim import switching
from draftcell.lab.sim.custody import Custody
from draftcell.lab.sim.strikes import Strikes
from draftcell.lab.sim.world import LateError


@pytest.mark.parametrize("after_s", [6, 6.06, 6.12, 6.18])
def test_a_history_notes_a_new_primary_before_its_first_batch(after_s):
    sim = started(cells=[4], lend=False)
    switching.apply(sim, new(sim))
    sim.run_for(after_s)
    old = sim.primary()
    old.node.drain()
    sim.run_until(lambda: sim.primary() is not old, 5, "a handover", step_s=0.001)
    handed_at = sim.world.now
    sim.run_for(1)
    noted_at = events(sim, "lead", since_s=sim.now_s - 1.5)[0]["t"]
    assert handed_at - 0.3 < noted_at <= handed_at


def drain_the_pilot_once(sim, monkeypatch):
    """It has a reply of 40 s to finish, and only one other server has its engine."""
    pilot_at(sim, "s0")
    strikes = Strikes(sim, Custody(sim, sound=True), random.Random(1), Counter(), len)
    strike, targets = strikes._strike, [sim.machines["s0"]]
    monkeypatch.setattr("draftcell.lab.sim.strikes.ONE_AT_A_TIME", ["drain"])
    monkeypatch.setattr(strikes, "_strike", lambda kind, for_s: targets and strike(kind, for_s, 0, targets.pop()))
    sim.run_until(lambda: events(sim, "ack"), 120, "a reply of the pilot's model", step_s=0.25)
    began_s = sim.now_s
    strikes.one_at_a_time()
    return sim.now_s - began_s


def one_long_reply_at_a_time():
    return started(cells=[{"count": 1, "join_s": 20, "reply_tokens": 800, "draft_tokens_s": 1}])


def test_a_cell_is_not_expected_home_while_its_drained_home_finishes_a_pilots_replies(monkeypatch):
    assert drain_the_pilot_once(one_long_reply_at_a_time(), monkeypatch) > 40


def test_but_a_drain_that_outlasts_the_time_for_replies_is_caught(monkeypatch):
    sim = one_long_reply_at_a_time()
    monkeypatch.setattr(switching, "REPLIES_END_WITHIN_S", 20)
    with pytest.raises(LateError, match="the replies of a drained engine to end"):
        drain_the_pilot_once(sim, monkeypatch)


def meet_other_faults_with_the_pilot(kind, sim, monkeypatch):
    """Its home has met a fault of that kind, from which only a drain comes back."""
    pilot_at(sim, "s0")
    sim.run_until(lambda: events(sim, "ack"), 120, "a reply of the pilot's model", step_s=0.25)
    repair = sim.faults.inject(kind, sim.machines["s0"])
    if kind == "drain":
        repair()
    sim.run_until(lambda: sim.serving() and sim.primary().name != "s0", 10, "the cell to leave")
    monkeypatch.setattr("draftcell.lab.sim.strikes.ONE_AT_A_TIME", ["drop_phones"])
    began_s = sim.now_s
    Strikes(sim, Custody(sim, sound=True), random.Random(1), Counter(), len).one_at_a_time()
    return sim.now_s - began_s


def test_nor_is_it_after_a_later_fault_while_that_drain_goes_on(monkeypatch):
    assert meet_other_faults_with_the_pilot("drain", one_long_reply_at_a_time(), monkeypatch) > 40


def test_but_a_pilots_cell_that_stays_away_with_no_drain_is_caught(monkeypatch):
    with pytest.raises(LateError, match="had waited 30 s for every cell to be whole and at home"):
        meet_other_faults_with_the_pilot("kill", one_long_reply_at_a_time(), monkeypatch)
