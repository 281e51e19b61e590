"""Long replies without lending, which a verifier can make faster than its one heir can copy them."""

from simulated import events, fleet


def outgrown():
    verifier = {"max_batch": 16, "fixed_ms": 120, "prefill_token_ms": 1.0, "cache_tokens": 100_000}
    full = {"count": 200, "join_s": [0, 5], "prompt_bytes": [100, 300], "reply_tokens": [800, 1000]}
    others = [{"cell": cell, "count": 40, "join_s": [20, 22], "reply_tokens": [20, 60]} for cell in (1, 2)]
    sim = fleet(verifier, full | {"draft_tokens_s": [5, 60]}, *others, seed=6)
    sim.run_for(50)
    return sim


def test_a_full_cell_of_long_replies_resumes_in_time():
    sim = outgrown()
    sim.faults.inject("kill")
    sim.conclude()


def test_a_full_cell_of_long_replies_does_not_shut_the_cell_of_its_heir():
    admitted = {row["phone"] for row in events(outgrown(), "admit", 25)}
    assert admitted & set(range(200, 240)) and admitted & set(range(240, 280))


def crowded():
    """Even with only their due turns, the copies of all the seats' replies would lag by more than the budget."""
    verifier = {"max_batch": 64, "fixed_ms": 35, "per_token_ms": 4, "prefill_token_ms": 3, "cache_tokens": 200_000}
    riders = {"count": 300, "join_s": [0, 5], "prompt_bytes": [60, 100], "reply_tokens": [600, 1000]}
    sim = fleet(verifier, riders | {"draft_tokens_s": [5, 60]})
    sim.run_for(45)
    return sim


def test_no_more_replies_are_admitted_than_could_resume_in_time():
    sim = crowded()
    guard = sim.primary().node.cells[0].service.guard
    assert guard.recovery_s <= 1.1 * guard.most_s
    sim.faults.inject("kill")
    sim.conclude()


def test_riders_for_whom_the_budget_has_no_time_are_refused():
    sim = crowded()
    answered = {row["phone"] for kind in ("admit", "refuse") for row in events(sim, kind)}
    assert answered == set(range(300))
