"""A rider turns back, and its `Leave` is lost as the new station falls out of range. That link stays open there."""

from itertools import pairwise

import pytest
from simulated import Probe, events, running

from draftcell.protocol import phone as wire


@pytest.mark.parametrize("leaves", [True, False])
def test_a_move_that_was_given_up_stops_the_reply_only_once(leaves):
    sim = running({"count": 2, "reply_tokens": 3000}, {"cell": 4, "count": 1}, servers=8, fixed_ms=700, for_s=20)
    restarts = [sim.faults.kill(sim.machines[f"s{number}"]) for number in range(4, 8)]
    for restart in restarts[:3]:
        restart()
    sim.run_until(lambda: sim.record(4).unmerged and sim.serving(4), 10, "the new cell to be served in doubt")
    session = sim.riders[0].phone.session
    (given_up := Probe(sim, name="0", cell=4)).send(wire.Resume(1, session.id, len(session.tokens), from_cell=0))
    given_up.wait_for(wire.Wait)
    if leaves:
        given_up.send(wire.Leave())
    sim.run_for(0.1)
    sim.faults.dead_air(4)
    sim.run_for(3)
    since_s = sim.now_s
    sim.run_for(15)
    times = [row["t"] - sim.start_s for row in events(sim, "ack", since_s) if row["phone"] == 0]
    assert max(later - t for t, later in pairwise([since_s, *times, sim.now_s])) < 2
