"""A text that lost a merge is never served under its own id, so no verifier should spend time on it."""

from sim.test_expiry_by_line import QUIET
from simulated import LONG, Probe, running

from draftcell.sessions.other_texts import set_aside


def test_a_standby_does_not_warm_a_text_that_lost_a_merge():
    sim = running(QUIET)
    name = Probe(sim).ask(LONG)
    sim.run_for(1)
    node = sim.machines["s1"].node
    table = node.copies[0].table
    assert set_aside(table, table.get(name).piece(0))
    assert [session for session, _ in node._running_elsewhere()] == [name]
