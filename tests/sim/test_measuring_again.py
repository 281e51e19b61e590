"""An idle verifier that was slow at its start learns only from trial batches that it has become quick."""

from simulated import events, fleet, running


def with_a_slow_home(fixed_ms):
    sim = running({"count": 6, "reply_tokens": 3000}, fixed_ms=100)
    home = sim.primary()
    sim.faults.inject("kill")()
    sim.run_until(lambda: home.process.alive, 1, "a restart", step_s=0.001)
    home.verifier.slow_to(fixed_ms)
    sim.run_for(12)
    assert sim.primary() is not home
    return sim, home


def test_a_cell_returns_to_a_home_that_had_room_but_was_too_slow_for_the_move():
    sim, home = with_a_slow_home(950)
    assert not home.node.cells[0].condition().lacks(6)
    home.verifier.slow_to(100)
    sim.run_until(sim.at_home, 12, "the return home")
    sim.conclude()


def test_a_cell_does_not_return_to_a_home_whose_only_slow_batch_was_taken_for_a_hang():
    sim = running({"count": 6, "reply_tokens": 3000}, fixed_ms=100)
    home = sim.primary()
    home.verifier.slow_to(1000)
    sim.run_until(lambda: sim.primary() is not home, 2, "a handover")
    for _ in range(30):
        sim.run_for(0.5)
        assert sim.primary() is not home
    home.verifier.slow_to(100)
    sim.run_until(sim.at_home, 12, "the return home")
    sim.conclude()


def test_trial_batches_give_way_to_a_cell_that_fails_over():
    sim, home = with_a_slow_home(1100)
    runner, _, other = home.node.resources.loop.runner, *sorted(sim.members()[1:], key=lambda each: each is not home)
    sim.run_until(lambda: runner.idle, 6, "a rest")
    sim.run_until(lambda: not runner.idle, 3, "more trial batches")
    other.node.drain()
    since_s = sim.now_s
    sim.faults.inject("kill")
    sim.run_for(2.5)
    assert sim.primary() is home and any(row["tokens"] for row in events(sim, "ack", since_s + 0.5))


def test_no_batch_is_queued_behind_a_trial_batch_whose_text_is_still_in_the_cache():
    verifier = {"max_batch": 4, "fixed_ms": 200, "jitter": 0.3, "prefill_token_ms": 1, "cache_tokens": 24_000}
    sim = fleet(verifier, {"count": 6, "reply_tokens": 3000})
    sim.run_for(6)
    loop = sim.primary().node.resources.loop

    def wake_or_probe(wake=loop.wake):
        if loop.runner.idle and loop.next_read_at():  # the batch has ended before the timer for planning the next
            del loop.wake
            loop.runner.probe_again(loop.runner.due_at, loop.has_work)
        wake()

    loop.wake = wake_or_probe
    sim.run_until(lambda: loop.runner.probing_again, 10, "a trial batch")
    sim.conclude()
