"""A copy that has missed recoveries gives overdue text no excuse."""

import pytest
from sim.test_expiry_by_line import ask_and_leave, holders
from sim.test_storm_checks import in_custody

from draftcell.lab.sim.world import ViolationError


@pytest.mark.parametrize("missed", [1, 2])
def test_overdue_text_is_caught_however_many_recoveries_a_copy_has_missed(monkeypatch, missed):
    sim, _ = in_custody(retention_s=15)
    monkeypatch.setattr("draftcell.sessions.lines.marks_of", lambda lines: {})
    ask_and_leave(sim)
    sim.run_for(1)
    start = sim.faults.inject("kill", sim.machines["s2"])
    for _ in range(missed):
        sim.faults.inject("power_cut")()
        sim.run_until(sim.serving, 10, "a recovery")
        sim.run_for(0.5)
    since_s = sim.now_s
    sim.run_for(10)
    assert "s2" in holders(sim)
    start()
    with pytest.raises(ViolationError, match="which nobody has used"):
        sim.run_for(30)
    assert 10 < sim.now_s - since_s < 18
