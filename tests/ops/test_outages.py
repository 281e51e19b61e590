"""What a server tells a scraper of the time in which a cell had no primary."""

import pytest
from simulated import running

from draftcell.server.metrics.outages import Outages


def watched(sim):
    """A function that lets seconds pass, and gives the longest outage that the standbys then report."""
    watches = {machine.node: Outages() for machine in sim.members()[1:]}

    def watch(seconds):
        for _ in range(seconds):
            sim.run_for(1)
            for node, outages in watches.items():
                outages.sample(node.cells, sim.world.time())
        return max(outages.longest_s(0) for outages in watches.values())

    return watch


@pytest.mark.parametrize("dark_s", [0, 4, 7, 12])
def test_an_outage_is_never_overstated_and_is_shown_for_a_minute(dark_s):
    watch = watched(sim := running())
    repair = sim.store.cut_off(None)
    sim.faults.inject("kill", sim.primary())
    watch(dark_s)
    repair()
    while not sim.serving():
        dark_s += 1
        watch(1)
    assert dark_s - 3 < watch(30) < dark_s
    assert watch(31) == 0


def test_a_standby_that_was_only_cut_off_reports_none():
    watch = watched(sim := running())
    repair = sim.faults.inject("partition", sim.members()[1])
    watch(12)
    repair()
    assert watch(5) == 0
