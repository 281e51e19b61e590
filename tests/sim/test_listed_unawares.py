"""A record can come to list a draining server that has not been told."""

import pytest
from simulated import running

from draftcell.errors import UserError


def test_a_server_that_its_primary_listed_just_before_dying_is_not_drained():
    sim = running(servers=3, standbys=1)
    draining = sim.machines["s1"].node
    draining.drain()
    sim.run_until(draining.drained, 5, "the drain")
    sim.faults.kill(sim.machines["s2"])
    sim.run_until(lambda: "s1" in sim.record(0).names, 3, "s1 to be listed again", step_s=0.0001)
    sim.faults.kill(sim.machines["s0"])
    for _ in range(200):
        sim.run_for(0.01)
        assert not draining.drained()


@pytest.mark.parametrize("restarts", [False, True])
def test_one_whose_listing_may_land_after_its_primary_has_died_keeps_its_copy(monkeypatch, restarts):
    sim, swaps = running(servers=3, standbys=1), []
    draining = sim.machines["s1"].node
    draining.drain()
    sim.run_until(lambda: not draining.indispensable(), 5, "the drain")
    with monkeypatch.context() as slow_store:
        slow_store.setattr(sim.store, "swap", lambda *swap: swaps.append(swap))
        sim.faults.kill(sim.machines["s2"])
        sim.run_until(lambda: any(b"s1" in new for *_, new in swaps), 3, "a swap that lists s1", step_s=0.0001)
        sim.faults.kill(sim.machines["s0"])
        sim.run_for(0.2)
        if restarts:
            sim.faults.inject("kill", sim.machines["s1"])()
            sim.run_until(lambda: sim.machines["s1"].process.alive, 3, "s1 to start")
            (draining := sim.machines["s1"].node).drain()
            sim.run_for(0.2)
    assert draining.drained()
    with pytest.raises(UserError, match="the primary of cell 0 has not said"):
        draining.discard()
    assert any(sim.store.swap(*swap) for swap in swaps)
    assert "s1" in sim.record(0).names and len(draining.copies[0].table)
