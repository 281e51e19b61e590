"""A verifier is heard through its server's loop, so a loop whose turns are slow must not blame the verifier."""

from simulated import running


def starve(sim, process, turns):
    """Each turn runs only what was due when it began. No one of the pauses is long enough to count as a sleep."""
    for _ in range(turns):
        process.pause()
        sim.run_for(0.28)
        process.busy_s += 0.28
        process.resume()


def busy_primary():
    sim = running(20, fixed_ms=20, for_s=2)
    primary = sim.primary()
    primary.verifier._clock = primary.process  # as in a real server
    return sim, primary


def test_slow_turns_do_not_pass_for_a_verifier_that_has_hung(caplog):
    caplog.set_level("INFO")
    sim, primary = busy_primary()
    for _ in range(30):
        starve(sim, primary.process, 1)
        assert not any("hung" in each.text for each in primary.node.concerns())
    assert "has hung" not in caplog.text


def test_one_that_has_hung_is_found_all_the_same():
    sim, primary = busy_primary()
    primary.verifier.hang()
    starve(sim, primary.process, 8)
    assert any("hung" in each.text for each in primary.node.concerns())
