"""`recover` stops no cell that is being served because the store has only just begun to refuse writes."""

import pytest
from simulated import doubts, flowing, running

from draftcell.lab.sim.records import RecordClient
from draftcell.server.admin import recover


def go_on_without(sim, gone):
    for name in sorted(sim.machines.keys() - {gone}):
        recover(sim.machines[name].node, 0, [gone])


@pytest.fixture
def sim():
    sim = running(servers=4)
    sim.faults.inject("kill", sim.machines["s1"])
    sim.faults.inject("power_cut")()
    doubts(sim, "s1")
    sim.run_for(8)
    return sim


def test_a_primary_tries_the_store_again_before_it_steps_down(sim, monkeypatch):
    with monkeypatch.context() as quota:
        quota.setattr(RecordClient, "probe", lambda client, done: done("it is over its quota"))
        quota.setattr(RecordClient, "swap", lambda client, *swap: sim.world.after(0.01, lambda: swap[-1]("quota")))
        go_on_without(sim, "s1")
        sim.run_for(2)
        assert len(flowing(sim)) == 6
    sim.run_for(8)
    go_on_without(sim, "s1")
    sim.run_until(lambda: sim.serving() and not sim.record(0).unmerged, 5, "the doubt to end")


def test_a_quota_that_trips_just_after_that_try_stops_nothing_either(sim, monkeypatch):
    monkeypatch.setattr(RecordClient, "swap", lambda client, *swap: sim.world.after(0.01, lambda: swap[-1]("quota")))
    go_on_without(sim, "s1")
    sim.run_for(2)
    assert len(flowing(sim)) == 6
