"""Cells that could leave a server too late. Each has its file in journal/bugs, and a mark until it is mended."""

import pytest
from sim.test_spare_links import LONG
from simulated import fleet, flowing, running

from draftcell.client.links import Links


def test_replies_resume_when_a_verifier_with_much_cold_text_becomes_slow():
    verifier = {"max_batch": 1, "fixed_ms": 30, "prefill_token_ms": 2, "jitter": 0.2, "cache_tokens": 8000}
    riders = {"prompt_bytes": [400, 2000], "reply_tokens": 300}
    groups = [riders | {"count": count, "cell": cell} for cell, count in enumerate((14, 4, 4))]
    for seed in range(3, 13):
        sim = fleet(verifier, *groups, seed=seed, lend=False)
        sim.run_for(8)
        sim.faults.inject("slow_verifier")
        sim.conclude()


def test_a_few_early_phones_with_no_spare_link_do_not_hold_up_a_drain(monkeypatch):
    due_times = Links._due_times

    def no_spares(links):
        early = links in [sim.riders[n].phone.links for n in range(6) if n in sim.riders and sim.riders[n].phone]
        return {} if early and links.primary else due_times(links)

    sim = running(LONG | {"count": 6}, LONG | {"count": 14, "join_s": 2}, for_s=0)
    monkeypatch.setattr(Links, "_due_times", no_spares)
    sim.run_for(10)
    (old := sim.primary()).node.drain()
    sim.run_until(lambda: sim.primary() is not old, 10, "the handover")


def test_newcomers_that_wait_for_prefill_do_not_hold_up_a_drain():
    """They are most of the seats, and open no spare link before their first tokens."""
    verifier = {"max_batch": 16, "fixed_ms": 40, "prefill_token_ms": 1, "cache_tokens": 400_000}
    newcomers = {"count": 20, "join_s": [8, 9], "prompt_bytes": 14_000, "reply_tokens": 30, "think_s": 500}
    sim = fleet(verifier, {"count": 10, "prompt_bytes": 80, "reply_tokens": 4000}, newcomers, lend=False)
    sim.run_for(12)
    (old := sim.primary()).node.drain()
    sim.run_until(lambda: sim.primary() is not old, 10, "the handover")
    sim.run_for(3)


@pytest.mark.parametrize("fixed_ms", [20, 600])
def test_replies_resume_after_a_power_cut_however_slow_the_homes_verifier_comes_back(fixed_ms):
    verifier = {"max_batch": 8, "fixed_ms": 20, "prefill_token_ms": 0.1, "max_batch_tokens": 64}
    sim = fleet(verifier, {"count": 3, "prompt_bytes": 2000, "reply_tokens": 1000}, lend=False)
    sim.run_for(3)
    home = sim.primary()
    sim.faults.inject("power_cut")()
    sim.run_until(lambda: home.process.alive, 1, "a restart", step_s=0.001)
    home.verifier.slow_to(fixed_ms)
    sim.run_for(1)
    sim.run_until(lambda: len(flowing(sim, 1)) == 3, 4, "every reply to go on")
