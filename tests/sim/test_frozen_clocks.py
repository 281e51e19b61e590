"""A virtual machine can be frozen with both of its clocks, and then takes its sessions for younger than they are."""

import pytest
from sim.test_erasures_spread import put
from sim.test_expiry_by_line import QUIET, holders
from sim.test_later_replies import EARLIER, ERASURE, reply
from simulated import running

from draftcell.protocol import phone as wire

PAUSED_S = 60


def erased_in_a_pause(sim, machines, stopped="both"):
    """Returns what wakes those machines, and when the erasure was made."""
    wake = sim.faults.inject_into("pause", machines)
    sim.run_for(1)
    put(sim.store, ERASURE)
    sim.store.leases[ERASURE] = erased_at = sim.world.now
    sim.run_for(PAUSED_S - 1)
    for machine in machines:
        if stopped != "neither":
            machine.process.jump(-PAUSED_S)
        if stopped == "both":
            for process in machine.process, *machine.process.children:
                process.date_error_s -= PAUSED_S
    return wake, erased_at


def with_an_earlier_reply(**keys):
    sim = running(QUIET, for_s=4, **keys)
    sim.watch.erased.add(reply(sim, wire.Ask(1, EARLIER)).all(wire.Admit)[0].session)
    return sim


def assert_erased(sim):
    sim.run_until(lambda: all(ERASURE in each.node.erasures for each in sim.machines.values()), 30, "the erasure")
    sim.run_for(15)
    assert holders(sim, EARLIER) == []


@pytest.mark.parametrize("stopped", ["neither", "steady", "both"])
def test_an_erasure_takes_an_earlier_reply_whichever_clocks_stood_still_in_a_pause(stopped):
    sim = with_an_earlier_reply()
    wake, _ = erased_in_a_pause(sim, list(sim.machines.values()), stopped)
    wake()
    assert_erased(sim)


@pytest.mark.parametrize("teller", ["a server that ran on", "the command"])
def test_frozen_servers_that_cannot_read_the_store_do_not_go_by_anothers_age_either(teller):
    sim = with_an_earlier_reply(servers=4)
    frozen = sim.members()
    (other,) = (each for each in sim.machines.values() if each not in frozen)
    rejoin = sim.faults.inject("partition", other)  # or its news would lie in their sockets, with a small age
    wake, erased_at = erased_in_a_pause(sim, frozen)
    for machine in frozen:
        sim.faults.cut_from_records(machine)
    wake()
    if teller == "the command":
        sim.call(frozen[0], lambda: frozen[0].node.records.take(ERASURE, {ERASURE: sim.world.now - erased_at}))
    rejoin()
    assert_erased(sim)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="frozen-machine-spares-erased-text.md")
def test_an_erasure_takes_an_earlier_reply_although_the_freeze_came_late_in_an_outage_of_the_store():
    sim = running(QUIET, for_s=4)
    heal = sim.store.cut_off(None)
    sim.run_for(2 * PAUSED_S)
    sim.watch.erased.add(reply(sim, wire.Ask(1, EARLIER)).all(wire.Admit)[0].session)
    wake, _ = erased_in_a_pause(sim, list(sim.machines.values()))
    heal()
    wake()
    assert_erased(sim)
