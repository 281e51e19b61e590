from simulated import running

from draftcell.lab.sim.machine import Hardware


def test_phones_keep_their_places_in_the_queue_when_a_jump_of_the_clock_makes_them_resume():
    crowd = {"cell": 0, "count": 96, "reply_tokens": 2000, "round_trip_ms": [10, 100]}
    sim = running(crowd, fixed_ms=100, hardware=Hardware(sync_s=0.05))
    sim.faults.inject("clock_jump")()
    assert sim.conclude().waits.longest_s[0] < 1.6
