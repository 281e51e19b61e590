"""An engine whose cache holds only so many sequences."""

from msgspec.structs import replace
from simulated import events, scenario

from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.trial import Trial
from draftcell.lab.sim.verifier import Accelerator
from draftcell.settings import ControlSettings

SEQUENCES = 20


def test_admission_keeps_within_them_and_no_server_holds_more(monkeypatch):
    keys, submit, forget = {}, Accelerator.submit, Accelerator.forget

    def counted_submit(verifier, jobs, done):
        keys.setdefault(verifier, set()).update(job.session for job in jobs)
        assert len(keys[verifier]) <= SEQUENCES
        submit(verifier, jobs, done)

    def counted_forget(verifier, key):
        keys.setdefault(verifier, set()).discard(key)
        forget(verifier, key)

    monkeypatch.setattr(Accelerator, "cache_sequences", SEQUENCES, raising=False)
    monkeypatch.setattr(Accelerator, "submit", counted_submit)
    monkeypatch.setattr(Accelerator, "forget", counted_forget)
    plan = scenario({"count": 30, "prefix": "help", "reply_tokens": [20, 80]}, fixed_ms=30, prefix_bytes={"help": 2000})
    plan = replace(plan, verifier=replace(plan.verifier, prefill_token_ms=0.5, cache_tokens=100_000))
    sim = Trial(plan, ControlSettings(), Hardware(), seed=1)
    sim.run_for(10)
    sim.primary().kill()
    sim.run_for(10)
    sim.conclude()
    assert events(sim, "refuse") and len({row["phone"] for row in events(sim, "ack")}) == 30
    assert max(len(row["jobs"]) for row in events(sim, "batch")) == plan.verifier.max_batch
