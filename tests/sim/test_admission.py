"""A cell that is over a limit admits nobody, says which limit it is, and opens again by itself."""

import logging

import pytest
from simulated import events, fleet, running

from draftcell.engine.limits import Limit
from draftcell.engine.prefill.budget import CacheBudget
from draftcell.lab.sim.machine import Hardware
from draftcell.pool.risks import Risk

CACHED = {"max_batch": 16, "fixed_ms": 60, "prefill_token_ms": 0.1, "cache_tokens": 100_000}


def admitted(sim, since_s):
    """The new requests that have had a token since then."""
    return len({row["session"] for row in events(sim, "ack", since_s) if row["tokens"] and not row["position"]})


def reopens(sim):
    since_s = sim.now_s
    sim.run_until(lambda: admitted(sim, since_s), 5, "a newcomer's first token")


def test_an_heir_with_far_too_little_cpu_admits_nobody_until_it_has_more():
    riders = {"count": 90, "reply_tokens": [20, 120]}
    sim = running(riders, max_batch=32, fixed_ms=100, hardware=Hardware(call_s=1e-6), for_s=4)
    sim.faults.inject("kill")
    sim.run_for(2)
    for machine in sim.machines.values():  # or the other standby would take the cell
        machine.process._call_s = 120e-6
    sim.run_for(3)
    since_s = sim.now_s
    sim.run_for(10)
    assert events(sim, "ask", since_s) and not admitted(sim, since_s)
    assert sim.primary().node.cells[0].meter.limits.most_common()[0][0] is Limit.CPU
    for machine in sim.machines.values():
        machine.process._call_s = 1e-6
    reopens(sim)
    sim.conclude()


def test_a_cell_that_its_neighbours_failover_has_no_time_for_replaces_no_leaver(monkeypatch, caplog):
    caplog.set_level(logging.INFO, "draftcell")
    sim = fleet(CACHED, {"count": 60, "reply_tokens": [20, 600]})
    sim.run_for(3)
    monkeypatch.setattr(CacheBudget, "most_sessions", lambda *_: 3)
    sim.run_for(18)
    assert events(sim, "ask", 4) and not admitted(sim, 4)
    limits = sim.primary().node.cells[0].meter.limits
    sim.run_until(lambda: limits[Limit.FAILOVER] == len(events(sim, "refuse")) > 0, 0.2, "all to arrive", step_s=0.001)
    assert any("resume late" in each.text for each in sim.primary().node.concerns())
    assert set(sim.conclude().tally.reasons) == {Limit.FAILOVER}


def test_a_cell_that_has_refused_everybody_for_seconds_says_so_once(caplog):
    caplog.set_level(logging.INFO, "draftcell")
    running({"count": 30, "reply_tokens": 3000}, max_batch=2, fixed_ms=100, for_s=14)
    (said,) = [each for each in caplog.messages if "no new request" in each]
    assert "has been admitted for 5 s; refusals by limit: turns" in said


@pytest.mark.parametrize("lend", [False, True])
def test_a_verifier_that_is_too_slow_for_any_failover_serves_one_rider_at_a_time(lend):
    riders = {"count": 3, "reply_tokens": 3, "join_s": 15, "questions": 1}
    sim = fleet(CACHED | {"fixed_ms": 1900}, riders, lend=lend)
    sim.run_for(50)
    turns = [row["phone"] for row in events(sim, "ack") if row["tokens"]]
    assert len(set(turns)) == 3 and turns == sorted(turns, key=turns.index)


def test_a_small_cell_that_its_neighbours_failover_has_no_time_for_opens_once_it_has(monkeypatch):
    staying, brief = {"count": 5, "reply_tokens": 3000}, {"count": 1, "reply_tokens": 10}
    sim = fleet(CACHED, staying, brief)
    sim.run_for(3)
    monkeypatch.setattr(CacheBudget, "most_sessions", lambda *_: 3)
    sim.run_for(1)
    sim.run_for(14)
    assert not admitted(sim, 4)
    monkeypatch.undo()
    reopens(sim)
    sim.conclude()


def test_a_cell_that_its_neighbours_failover_has_no_time_for_admits_nobody_while_nobody_leaves(monkeypatch):
    staying = {"count": 5, "reply_tokens": 3000}
    sim = fleet(CACHED, staying, staying | {"join_s": [4, 5]})
    sim.run_for(3)
    monkeypatch.setattr(CacheBudget, "most_sessions", lambda *_: 3)
    sim.run_for(13)
    assert events(sim, "refuse") and not admitted(sim, 4)


def test_a_cell_whose_own_failover_does_not_fit_is_shut_until_it_does(monkeypatch):
    sim = fleet(CACHED, {"count": 40, "reply_tokens": [20, 200]})
    sim.run_for(3)
    monkeypatch.setattr(Risk, "prefill_s", 10.0)
    sim.run_for(1)
    since_s = sim.now_s
    sim.run_for(12)
    assert not admitted(sim, since_s)
    monkeypatch.undo()
    reopens(sim)
    sim.conclude()
