"""A verifier that is slow from its start has no quicker past to be compared with."""

from simulated import flowing, longest_gap_s, running


def test_a_cell_that_recovers_on_a_verifier_with_no_room_moves_to_one_that_has():
    sim = running({"count": 6, "reply_tokens": 3000}, max_batch=1, fixed_ms=10)
    home = sim.primary()
    sim.faults.inject("power_cut")()
    sim.run_until(lambda: home.process.alive, 1, "a restart", step_s=0.001)
    sim.faults.inject("slow_verifier", home)
    sim.run_for(10)
    since_s = sim.now_s
    sim.run_for(10)
    assert longest_gap_s(sim, since_s) < 2


def test_a_cell_returns_to_a_home_that_started_slow_and_is_now_quick():
    sim = running(14, max_batch=1, fixed_ms=10)
    home = sim.primary()
    sim.faults.inject("kill")()
    sim.run_until(lambda: home.process.alive, 1, "a restart", step_s=0.001)
    repair = sim.faults.inject("slow_verifier", home)
    sim.run_for(6)
    repair()
    sim.run_for(20)
    assert sim.primary() is home


def test_an_empty_cell_goes_home_although_a_move_there_would_be_too_slow_for_any_rider():
    sim = running({"count": 1, "join_s": 40}, max_batch=4, fixed_ms=1000)
    home = sim.primary()
    sim.faults.inject("kill")()
    sim.run_to(39)
    assert sim.primary() is home
    assert flowing(sim, 6)


MOSTLY_IDLE = {"count": 40, "think_s": [4, 8], "reply_tokens": [3, 8], "join_s": [0, 6]}


def test_idle_phones_keep_no_cell_from_a_sound_home_whose_verifier_is_weaker():
    weaker = [{"server": 0, "verifier": {"fixed_ms": 160}}]
    sim = running(MOSTLY_IDLE, max_batch=4, fixed_ms=40, stations=weaker, for_s=15)
    home = sim.primary()
    sim.faults.inject("kill")()
    sim.run_until(lambda: sim.primary() not in (home, None), 6, "the failover")
    sim.run_until(lambda: sim.primary() is home, 30, "the return")


def test_a_primary_that_has_lost_its_shaper_hands_over_to_a_weaker_verifier():
    weaker = [{"server": number, "verifier": {"fixed_ms": 160}} for number in (1, 2)]
    sim = running(MOSTLY_IDLE, max_batch=4, fixed_ms=40, stations=weaker, for_s=15)
    home = sim.primary()
    sim.faults.cut([("s0", "shaper0")])
    sim.run_until(lambda: sim.primary() not in (home, None), 20, "the handover")
