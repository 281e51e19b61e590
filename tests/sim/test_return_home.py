"""A cell goes home only when its home can serve it."""

from msgspec.structs import replace
from sim.test_hub import hub

from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.trial import Trial
from draftcell.settings import ControlSettings


def test_a_cell_stays_away_until_its_worker_has_room_in_the_hubs_cache():
    """The other worker's riders hold most of the cache for 15 s. One with a long text comes while the cell is away."""
    verifier = {"max_batch": 8, "fixed_ms": 150, "prefill_token_ms": 0.1, "cache_tokens": 4000}
    riders = {"prompt_bytes": 900, "reply_tokens": 100, "draft_tokens_s": 1}
    scenario = hub([1, 10], 90, verifier, riders, lend=False, servers=5)
    long = replace(scenario.phones[0], join_s=4, prompt_bytes=4000)
    sim = Trial(replace(scenario, phones=(long, scenario.phones[1])), ControlSettings(), Hardware(workers=2), 1)
    home = sim.primary()
    sim.run_for(2)
    wake = sim.faults.inject("hang_worker", cell=0)
    sim.run_for(3.5)
    wake()
    assert sim.primary() is not home
    sim.run_until(lambda: sim.primary() is home, 40, "the return home")
    sim.run_for(5)
    sim.conclude()
