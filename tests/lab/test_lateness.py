import pytest

from draftcell.lab.phones.lateness import Lateness
from draftcell.lab.sim.world import World


class SlowLoop(World):
    """Each turn takes 40 ms."""

    def call_at(self, when, callback):
        return super().call_at(max(when, self.now + 0.04), callback)


def test_a_slow_loop_is_late_by_one_turn_and_no_more():
    world = SlowLoop(0)
    lateness = Lateness(world, world.now)
    world.run_to(world.now + 10)
    figures = lateness.stop()
    assert figures["probes"] == pytest.approx(1000, abs=5)
    assert 30 <= figures["late_p99_ms"] <= figures["late_max_ms"] <= 40
