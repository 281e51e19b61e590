"""A simulated process that computes keeps its other work waiting."""

import pytest

from draftcell.lab.sim.cpu import BusyProcess
from draftcell.lab.sim.world import BIRTH_S, World
from draftcell.sessions.drafts import HeldDraft


def test_only_calls_of_the_core_take_time_and_a_pause_holds_what_is_queued():
    world, draft, times = World(1), HeldDraft(), []
    process = BusyProcess(world, 1.0, 0.0, call_s=0.01)

    def work(calls):
        times.append(process.time() - BIRTH_S)
        for _ in range(calls):
            draft.clear()
            world.time()
        times.append(process.time() - BIRTH_S)

    for calls in (30, 20, 10):
        process.run(None, lambda calls=calls: work(calls))
    world.after(0.4, process.pause)
    world.after(2, process.resume)
    world.run_to(BIRTH_S + 3)
    assert times == pytest.approx([0, 0.3, 0.3, 0.5, 2, 2.1])
    assert process.cpu_s() == pytest.approx(0.6)
