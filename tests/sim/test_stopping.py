"""The deadline of a server that has had SIGTERM."""

import pytest
from sim import test_prefill as cached
from sim.test_prefill import hosted_on_a_helper
from simulated import running

from draftcell.server.stopping import DRAIN_WITHIN_S, LAST_CALL_S, Stopping


@pytest.mark.parametrize(("used_s", "left_s"), [(0, LAST_CALL_S), (DRAIN_WITHIN_S - 1, 1)])
def test_replies_that_run_out_stop_the_last_call_and_never_add_to_it(monkeypatch, used_s, left_s):
    node, slow = running(for_s=0).primary().node, [False]
    monkeypatch.setattr(node, "running_out", lambda: slow[0])
    stopping = Stopping(node, 0)
    assert not stopping.overdue(used_s)
    slow[0] = True
    assert not any(stopping.overdue(now) for now in range(int(used_s), 61))
    assert not node.resources.stopping
    slow[0] = False
    assert not stopping.overdue(60 + left_s - 0.1)
    assert stopping.overdue(60 + left_s)


def test_a_cold_standby_that_turns_up_just_before_the_deadline_is_warmed_first():
    sim = cached.running(5, standbys=1, group={"reply_tokens": 3000, "prompt_bytes": 2000, "think_s": 100}, for_s=10)
    old, standby = sim.members()
    (spare,) = (machine for machine in sim.machines.values() if machine not in (old, standby))
    sim.faults.inject("kill", spare)
    sim.call(standby, standby.node.drain)
    sim.faults.inject("drain")
    sim.run_for(DRAIN_WITHIN_S - 2)
    spare.start(sim.fleet)
    sim.run_until(lambda: sim.primary() is spare, 20, "a handover")
    assert sim.conclude().waits.longest_s[0] < 1.5


def test_a_drain_that_cannot_end_is_given_up_in_time_to_exit_within_25_s():
    sim = running()
    for machine in sim.machines.values():
        sim.call(machine, machine.node.drain)
    node = sim.primary().node
    stopping = Stopping(node, sim.now_s)
    sim.run_until(lambda: stopping.overdue(sim.now_s), 24, "the drain to be given up, with a second left to exit")
    assert not node.drained()


def test_a_stop_waits_for_the_texts_that_only_this_verifier_has():
    sim, host = hosted_on_a_helper()
    assert host.node.running_out() and not sim.primary().node.running_out()
    host.node.drain()
    sim.run_until(lambda: not host.node.running_out(), 20, "the text to move")
