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
