"""A census that a running primary needs, and that one server does not answer."""

import pytest
from simulated import running


@pytest.mark.parametrize("merged_before", [False, True])
def test_a_primary_gives_way_to_a_recovery_if_its_census_lacks_only_a_spare(merged_before):
    """A spare that was merged earlier in the epoch is not called again, so only the roll call shows its silence."""
    sim = running(2, servers=6, for_s=1)
    if merged_before:
        sim.faults.inject("power_cut")()
        sim.settle()
    primary = sim.primary()
    spare = next(machine for name, machine in sim.machines.items() if name not in sim.record(0).holders)
    sim.faults.inject("isolate", spare)
    mend = sim.faults.inject("etcd_down")
    sim.run_for(3)
    starts = [sim.faults.inject("kill", each) for each in sim.machines.values() if each not in (primary, spare)]
    sim.run_for(2)
    for start in starts:
        start()
    mend()
    sim.run_until(lambda: sim.serving() and sim.record(0).unmerged == (spare.name,), 5, "a recovery without the spare")
