"""A record can come to list a draining server that has not been told."""

import pytest
from simulated import running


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/drained-server-is-listed-unawares.md")
def test_nor_is_one_whose_listing_lands_after_its_primary_has_died(monkeypatch):
    sim, swaps = running(servers=3, standbys=1), []
    draining = sim.machines["s1"].node
    draining.drain()
    sim.run_until(draining.drained, 5, "the drain")
    with monkeypatch.context() as slow_store:
        slow_store.setattr(sim.store, "swap", lambda *swap: swaps.append(swap))
        sim.faults.kill(sim.machines["s2"])
        sim.run_until(lambda: any(b"s1" in new for *_, new in swaps), 3, "a swap that lists s1", step_s=0.0001)
        sim.faults.kill(sim.machines["s0"])
        sim.run_for(0.2)
    drained = draining.drained()
    sim.store.swap(*swaps[-1])
    assert not (drained and "s1" in sim.record(0).names)
