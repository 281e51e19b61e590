"""A starved server is sent no writes, but the promises still hold for its copy and for the cell."""

from math import inf

from sim.test_erasure import FINISHED, erase, holders
from sim.test_shedding import LONG, fed, starve
from simulated import Probe, flowing, longest_gap_s, running

from draftcell.lab.sim.custody import texts_in


def with_old_text(age_s, **keys):
    """s1 has a finished reply of that age and the start of a running one, and is then starved for good."""
    sim = running(LONG | {"count": 1}, servers=5, fixed_ms=200, for_s=2, **keys)
    probe = Probe(sim)
    probe.ask(FINISHED)
    probe.finish()
    probe.link.close()
    sim.run_for(age_s)
    sim.machines["s1"].node.resources.shortage._overloaded.until = inf
    sim.run_until(lambda: "s1" not in fed(sim), 3, "its stream to end")
    assert "s1" in holders(sim)
    return sim


def test_acks_can_skip_a_standby_beside_a_starved_reserve_while_the_records_are_down():
    sim = running(LONG, servers=6, for_s=2)
    sim.store.swap_late = lambda *swap: None
    sim.faults.inject("etcd_down")
    starve(sim, "s3", for_s=4)
    assert sim.record(0).reserve.name == "s3" and sim.machines["s3"].node.resources.shortage.starved
    sim.faults.inject("kill", sim.machines["s1"])
    since_s = sim.now_s
    starve(sim, "s3", for_s=4)
    assert len(flowing(sim, 1)) == LONG["count"] and longest_gap_s(sim, since_s) < 2


def test_it_drops_each_session_that_expires_and_keeps_the_rest():
    sim = with_old_text(25, retention_s=30)
    sim.run_until(lambda: "s0" not in holders(sim), 20, "the reply to expire", step_s=0.5)
    sim.run_for(7)
    assert not holders(sim)
    assert "s1" not in fed(sim) and len(texts_in(sim.machines["s1"].folder.contents[0])) == 1


def test_it_hears_of_an_erasure_from_its_primary():
    sim = with_old_text(0)
    erase(sim, sim.primary())
    sim.run_for(1)
    assert not holders(sim) and "s1" not in fed(sim)
