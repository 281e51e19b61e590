"""The checker judges a verifier's jitter as independent draws."""

from simulated import events, fleet


def test_a_verifier_does_not_repeat_its_jitter_after_a_restart():
    sim = fleet({"max_batch": 8, "fixed_ms": 60, "jitter": 0.5}, {"count": 2, "reply_tokens": 3000})
    for _ in range(3):
        sim.run_for(3)
        sim.faults.inject("power_cut")()
    times = [round(row["end"] - row["t"], 9) for row in events(sim, "batch")]
    assert len(set(times)) == len(times) > 20
