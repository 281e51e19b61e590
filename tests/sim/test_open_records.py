"""Waits that the records of requests leave out."""

from open_bugs import open_bug, promised
from sim.test_request_records import everywhere
from simulated import events, running


@open_bug("first-wait-is-lost-in-an-outage")
def test_a_record_has_the_wait_of_a_rider_who_first_asked_during_an_outage():
    sim = running({"count": 1, "join_s": 7, "reply_tokens": 3000})
    restore_power = sim.faults.inject("power_cut")
    sim.run_for(12)
    restore_power()
    sim.run_for(6)
    first_token = next(row for row in events(sim, "ack") if row["tokens"])
    waited_s = first_token["t"] - events(sim, "ask")[0]["t"]
    (record,) = everywhere(sim)
    assert waited_s > 10
    recorded_s = (record.waited_ms + record.first_token_ms) / 1000
    promised(recorded_s > waited_s - 1, f"she waited {waited_s:.1f} s, and her record says {recorded_s:.1f} s")
