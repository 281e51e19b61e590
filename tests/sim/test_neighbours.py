"""Two neighbouring servers that fall silent together, so that one cell loses its primary and a standby."""

import pytest
from simulated import events, running


@pytest.mark.parametrize("kind", ["isolate", "power_loss"])
def test_a_rider_who_moves_in_finds_the_third_server_in_time(kind):
    sim = running({"cell": 0, "count": 2}, {"cell": 3, "count": 2, "reply_tokens": 2000}, servers=6)
    for name in ("s0", "s1"):
        sim.faults.inject(kind, sim.machines[name])
    sim.run_for(4)
    moved_s = sim.now_s
    sim.move(3, 0)
    sim.run_for(2.5)
    assert any(row["phone"] == 3 and row["tokens"] for row in events(sim, "ack", moved_s + 0.1))
