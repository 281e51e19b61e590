"""Short batches share writes while the verifier waits for the primary, and at no other time."""

import pytest
from simulated import running

from draftcell.engine.lookahead import Lookahead
from draftcell.lab.sim.world import World


@pytest.mark.parametrize(("planning_s", "behind"), [(0.0, False), (0.003, False), (0.006, True)])
def test_the_loop_is_behind_only_if_plans_go_on_coming_after_the_batch_has_ended(planning_s, behind):
    world = World(1)
    lookahead = Lookahead(world, lambda: True, lambda: None, lambda: setattr(world, "now", world.now + planning_s))
    for _ in range(100):
        lookahead.before(ends_at := world.now + 0.005)
        world.run_to(ends_at + 0.01)
    assert lookahead.behind == behind


@pytest.mark.parametrize(("fixed_ms", "behind", "shared"), [(5, False, False), (5, True, True), (30, True, False)])
def test_writes_are_shared_and_a_kill_loses_no_token(monkeypatch, fixed_ms, behind, shared):
    if behind:
        monkeypatch.setattr(Lookahead, "behind", True)
    sim = running(12, max_batch=2, fixed_ms=fixed_ms, for_s=2)
    node = sim.primary().node
    log, batches = node.cells[0].context.copy, node.resources.loop.runner.meter.seconds
    writes, count = log.written, batches.count
    sim.run_for(1)
    writes_a_batch = (log.written - writes) / (batches.count - count)
    assert writes_a_batch < 0.6 if shared else writes_a_batch > 0.95
    sim.faults.inject("kill")
    sim.run_for(2)
    sim.conclude()


def test_reads_of_uneven_length_do_not_make_the_plan_late():
    world, unread_s, late_s = World(1), [], []

    def read():
        world.now += unread_s.pop() if unread_s else 0.0

    lookahead = Lookahead(world, lambda: True, read, lambda: late_s.append(world.now - ends_at))
    for batch in range(100):
        unread_s.append((0.001, 0.003)[batch % 2])
        lookahead.before(ends_at := world.now + 0.03)
        world.run_to(ends_at + 0.01)
    assert max(late_s[50:]) < 0
