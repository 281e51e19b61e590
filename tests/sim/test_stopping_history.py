"""The simulator writes a drain into the history as the bench does."""

from simulated import events, running


def test_a_drain_is_repaired_only_once_its_process_has_stopped():
    sim = running()
    process = sim.primary().process
    sim.faults.inject("drain")()
    assert process.alive and not events(sim, "repair")
    sim.run_until(lambda: not process.alive, 10, "the drained server to stop")
    assert [row["kind"] for row in events(sim, "repair")] == ["drain"]
