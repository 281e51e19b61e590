"""Cases that a fix left out. Each names its file in journal/bugs."""

import pytest
from sim.test_admission import CACHED, admitted
from sim.test_limits_of_time import LONG, known
from simulated import fleet, running

from draftcell.engine.prefill.budget import CacheBudget


@known("admitted-phones-with-no-share", "fair .* under 0.1% of the uplink")
def test_a_rider_who_moves_in_has_a_share_while_the_shaper_is_cut_off():
    sim = running(LONG | {"count": 1, "move_s": 5}, LONG | {"cell": 1, "count": 1}, for_s=4)
    sim.faults.cut([(name, "shaper1") for name in sim.machines])
    sim.run_for(12)
    sim.conclude()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="small-cell-is-shut-beside-a-failure.md")
def test_a_small_cell_replaces_its_leavers_although_its_neighbours_failover_has_no_time(monkeypatch):
    sim = fleet(CACHED, {"count": 5, "reply_tokens": 3000}, {"count": 1, "reply_tokens": 10})
    sim.run_for(3)
    monkeypatch.setattr(CacheBudget, "most_sessions", lambda *_: 3)
    sim.run_for(15)
    assert admitted(sim, 4)
