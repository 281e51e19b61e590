"""Fillers' turns run on through several batches, while their readers have text in hand."""

import pytest
from msgspec.structs import replace
from simulated import events, longest_gap_s, read_at_once, scenario

from draftcell.engine import acks
from draftcell.engine.prefill.cache import Cache
from draftcell.lab.scenario.spec import VerifierSpec
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.trial import Trial
from draftcell.settings import ControlSettings

QUICK = VerifierSpec(max_batch=16, fixed_ms=10, prefill_token_ms=0.01, cache_tokens=100_000)


@pytest.fixture
def strained(monkeypatch):
    """Where slots are scarce, turns run on only in a process that is short of time."""
    monkeypatch.setattr("draftcell.control.estimates.cpu.STRAINED_FROM", -1e9)


def station(call_s=0.0, **riders):
    plan = replace(scenario({"cell": 0, "count": 40, "draft_tokens_s": [2, 5]} | riders), verifier=QUICK)
    sim = Trial(plan, ControlSettings(), Hardware(call_s=call_s), seed=1)
    sim.run_for(3)
    return sim


def tokens_in_a_second(sim):
    since_s = sim.now_s
    sim.run_for(1)
    return sum(len(row["tokens"]) for row in events(sim, "ack", since_s))


@pytest.fixture
def steps(monkeypatch):
    """Whether each turn that was to run on could."""
    tried, run_on = [], Cache.run_on
    monkeypatch.setattr(Cache, "run_on", lambda *arguments: tried.append(run_on(*arguments)) or tried[-1])
    return tried


def test_with_slots_to_spare_turns_run_on_and_no_ack_is_gathered_for_over_a_quarter_of_a_second(steps):
    sim = station(count=4)
    steps.clear()
    tokens = tokens_in_a_second(sim)
    assert sum(steps) > tokens / 2 > 150
    assert 0.15 < longest_gap_s(sim, 3) < 0.25


def test_with_scarce_slots_and_time_to_spare_every_turn_is_bid_for(steps):
    sim = station()
    steps.clear()
    assert tokens_in_a_second(sim) > 1500
    assert not steps


def test_a_reader_who_has_run_out_of_text_waits_for_no_gathering(monkeypatch):
    read_at_once(monkeypatch)
    sim = station(count=4, reply_tokens=3000)
    sim.run_for(2)
    assert longest_gap_s(sim, 4) < acks.GATHER_S + 0.03


def test_a_busy_process_commits_once_for_several_batches(steps):
    sim = station(call_s=1.5e-5)
    steps.clear()
    tokens = tokens_in_a_second(sim)
    assert sum(steps) > tokens / 3 > 200
    assert longest_gap_s(sim, 3) < 1


def test_tokens_from_a_run_are_not_counted_as_accepted_drafts(strained, steps):
    meter = station().primary().node.resources.loop.schedulers[0].meter
    assert sum(steps) > meter.tokens / 2
    assert meter.accepted <= meter.drafted


def test_a_hung_verifier_holds_back_no_turn_that_is_between_batches(strained):
    sim = station()
    machine = sim.primary()
    scheduler = machine.node.resources.loop.schedulers[0]
    sim.run_until(lambda: scheduler._runs.waiting, 1, "a turn to be between batches", step_s=0.001)
    seats = [(seat, job.position) for (seat, job), _ in scheduler._runs.waiting]
    machine.verifier.hang()
    machine.node.resources.loop._lookahead._timer.cancel()
    sim.run_for(0.3)
    assert all(seat.sent == position + 1 for seat, position in seats)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_fault_during_runs_loses_no_token(fault, strained, steps):
    sim = station()
    assert any(steps) and longest_gap_s(sim, 2) < 1
    sim.faults.inject(fault)
    sim.run_for(2)
    sim.conclude()
