"""After a power cut, every verifier of the pool prefills as fast as the primary's own."""

from simulated import events, fleet


def test_helpers_spend_their_time_on_prefill_while_phones_wait_for_it():
    verifier = {"max_batch": 8, "fixed_ms": 16, "prefill_token_ms": 1}
    riders = {"count": 60, "prompt_bytes": 500, "reply_tokens": 1000}
    sim = fleet(verifier | {"cache_tokens": 100_000}, riders, lend=True)
    sim.run_for(15)
    sim.faults.inject("power_cut")()
    since_s = sim.now_s + 1.5
    sim.run_for(4.5)
    for server in range(3):
        batches = [batch for batch in events(sim, "batch", since_s) if batch["server"] == server]
        prefill_s = sum(job[1] for batch in batches for job in batch["jobs"]) * verifier["prefill_token_ms"] / 1000
        assert prefill_s > 0.86 * (batches[-1]["end"] - batches[0]["t"])
