"""Random fault schedules, with phones that draft trees."""

import pytest
from msgspec.structs import replace

from draftcell.lab.sim import chaos


@pytest.mark.parametrize("seed", range(1, 7))
def test_trees_keep_the_promises_through_faults(seed, monkeypatch):
    plain = chaos._draw_scenario

    def ranked(*arguments):
        scenario = plain(*arguments)
        groups = (replace(group, ranked=1 + seed % 4, confidence_bias=(0, 3)) for group in scenario.phones)
        return replace(scenario, phones=tuple(groups))

    monkeypatch.setattr(chaos, "_draw_scenario", ranked)
    monkeypatch.setattr(chaos.Storm, "_press", lambda storm, pressure: None)  # those fleets draft no trees
    monkeypatch.setattr(chaos.Storm, "_restore", lambda storm: None)  # nor does this one
    monkeypatch.delitem(chaos.LATER_RUNS, "zones")  # so that each seed runs the fleets that it always has
    outcome = chaos.run_seed(seed)
    assert outcome.failure == ""
    assert outcome.faults and outcome.checks
