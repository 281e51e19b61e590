"""A planned move adds its gap to every wait in progress, so the moment matters."""

import pytest
from simulated import events, running

from draftcell.cell.handover.rule import Load, Plight, timely
from draftcell.lab.sim.machine import Hardware


def test_a_reply_is_waiting_until_its_last_ack_goes_out():
    sim = running({"count": 1, "reply_tokens": 30}, fixed_ms=500, hardware=Hardware(sync_s=0.2), for_s=0)
    sim.run_until(lambda: sim.serving() and sim.primary().node.resources.checked(), 10, "a reply")
    scheduler, process = sim.primary().node.cells[0].service.scheduler, sim.primary().process
    sim.run_until(lambda: not scheduler.running, 30, "its last token", step_s=0.01)
    waited_s = sim.start_s + sim.now_s - events(sim, "ack")[-1]["t"]  # as its phone sees it, up to 20 ms away
    assert 0.05 < waited_s <= scheduler.longest_wait_s(process.time()) <= waited_s + 0.021
    sim.run_until(lambda: not scheduler.longest_wait_s(process.time()), 1, "its last ack", step_s=0.01)


@pytest.mark.parametrize("overdue", [False, True])
@pytest.mark.parametrize(
    ("sessions", "batch_s", "wait_s", "goes"),
    [(5, 0.6, 1.48, False), (5, 0.6, 1.18, True), (48, 0.06, 1.48, True), (0, 0.6, 1.7, False), (0, 0.6, 0, True)],
)
def test_a_primary_with_long_batches_hands_over_just_after_one(sessions, batch_s, wait_s, goes, overdue):
    assert timely(Plight(sessions, wait_s, load=Load(2, batch_s, sessions, sessions)), 0.51, overdue) == goes
