"""SIGTERM of a primary whose successor cannot prefill its text as fast as it grows."""

from sim import test_prefill as cached


def test_the_server_lets_the_replies_run_out_and_breaks_no_promise():
    sim = cached.running(20, 20, 20, group={"reply_tokens": 1500, "prompt_bytes": [2000, 4000]}, for_s=50)
    old = sim.primary()
    sim.faults.inject("drain")
    assert sim.run_until(lambda: sim.primary() is not old, 200, "a handover") > 25
    sim.conclude()
