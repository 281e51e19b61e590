import pytest

from draftcell.lab.phones.lateness import PROBE_EVERY_S, Lateness
from draftcell.lab.sim.world import World


class SlowLoop(World):
    """Each turn takes as long as four probes."""

    def call_at(self, when, callback):
        return super().call_at(max(when, self.now + 4 * PROBE_EVERY_S), callback)


def test_a_slow_loop_is_late_by_one_turn_and_no_more():
    world = SlowLoop(0)
    lateness = Lateness(world, world.now)
    world.run_to(world.now + 1000 * PROBE_EVERY_S)
    figures = lateness.stop()
    assert figures["probes"] == pytest.approx(1000, abs=5)
    probe_ms = round(1000 * PROBE_EVERY_S)
    assert 3 * probe_ms <= figures["late_p99_ms"] <= figures["late_max_ms"] <= 4 * probe_ms
