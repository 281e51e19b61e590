"""A cell in doubt may hold only the start of a reply, which expires at its own age as the missing server returns."""

import pytest
from sim.test_expiry_by_line import QUIET
from simulated import LONG, Probe, running, stored

from draftcell.lab.sim.findings import TextError
from draftcell.protocol.phone import Alive, session_id

RETENTION_S = 15


def in_doubt_with_a_start_from(ago_s):
    """Two servers go back to old backups, and the one that has the whole reply is cut off.

    Returns the fleet, what was shown, and the repair of the cut.
    """
    sim = running(QUIET, retention_s=RETENTION_S, for_s=2)
    restored, missing = [sim.machines["s0"], sim.machines["s2"]], sim.machines["s1"]
    (probe := Probe(sim)).ask(LONG)
    sim.run_for(1)
    backups = {machine: machine.folder.copy() for machine in restored}
    for _ in range(ago_s):
        probe.send(Alive())
        sim.run_for(1)
    starts = [sim.faults.restore(machine, backup) for machine, backup in backups.items()]
    rejoin = sim.faults.inject_into("partition", [missing])
    for start in starts:
        start()
    sim.run_until(lambda: sim.record(0).unmerged == ("s1",) and sim.serving(), 8, "a recovery without s1")
    sim.run_for(1)
    assert 0 < len(stored(sim, LONG)) < len(probe.tokens())
    return sim, probe.tokens(), rejoin


def judge_the_record_again(sim):
    sim.store.on_change(0, sim.store.values[0])


def test_the_primary_may_have_expired_that_start_before_its_standby_has():
    """The missing server's marks are taken before its sessions, and the record may change at any moment between."""
    sim, shown, rejoin = in_doubt_with_a_start_from(RETENTION_S + 3)
    rejoin()
    sim.run_until(lambda: stored(sim, LONG) is None, 5, "the stale copy to expire", step_s=0.0001)
    for _ in range(100):
        judge_the_record_again(sim)
        sim.run_for(0.0002)
    sim.run_until(lambda: not sim.record(0).unmerged, 10, "the doubt to end")
    assert stored(sim, LONG)[: len(shown)] == shown


def test_a_listed_server_that_lacks_a_younger_start_is_caught():
    sim, _, _ = in_doubt_with_a_start_from(RETENTION_S - 7)
    sim.primary().node.copies[0].table.get(session_id("probe", LONG)).tokens.pop()
    with pytest.raises(TextError, match="which lacks tokens shown"):
        judge_the_record_again(sim)
