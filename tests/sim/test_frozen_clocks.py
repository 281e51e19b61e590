"""A virtual machine can be frozen with both of its clocks, and then takes its sessions for younger than they are."""

import pytest
from sim.test_erasures_spread import put
from sim.test_expiry_by_line import QUIET, holders
from sim.test_later_replies import EARLIER, ERASURE, reply
from simulated import running

from draftcell.protocol import phone as wire

PAUSED_S = 60
OUTLIVES = pytest.mark.xfail(strict=True, raises=AssertionError, reason="frozen-machine-spares-erased-text.md")


@pytest.mark.parametrize("stopped", ["neither", "steady", pytest.param("both", marks=OUTLIVES)])
def test_an_erasure_takes_an_earlier_reply_whichever_clocks_stood_still_in_a_pause(stopped):
    sim = running(QUIET, for_s=4)
    sim.watch.erased.add(reply(sim, wire.Ask(1, EARLIER)).all(wire.Admit)[0].session)
    wake = sim.faults.inject_into("pause", list(sim.machines.values()))
    sim.run_for(1)
    put(sim.store, ERASURE)
    sim.store.leases[ERASURE] = sim.world.now
    sim.run_for(PAUSED_S - 1)
    for machine in sim.machines.values():
        if stopped != "neither":
            machine.process.jump(-PAUSED_S)
        if stopped == "both":
            machine.process.date_error_s -= PAUSED_S
    wake()
    sim.run_until(lambda: all(ERASURE in each.node.erasures for each in sim.machines.values()), 30, "the erasure")
    sim.run_for(15)
    assert holders(sim, EARLIER) == []
