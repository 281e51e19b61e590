"""Phones that share a secret share the start of their requests in the cache, and nothing else."""

from simulated import Probe, events, fleet

from draftcell.lab.sim.custody import Custody
from draftcell.lab.sim.erasing import EraseCommand
from draftcell.protocol import phone as wire

CACHED = {"max_batch": 8, "fixed_ms": 20, "prefill_token_ms": 0.5}
SYSTEM, EARLIER = "s" * 2000, "e" * 1200  # 500 and 300 tokens
OURS, THEIRS = wire.Circle(b"1" * 16, len(SYSTEM)), wire.Circle(b"2" * 16, len(SYSTEM))


def prefilled(sim, name, circle):
    since_s, probe = sim.now_s, Probe(sim, name=name)
    probe.ask(wire.Request("?", int(since_s * 1000), 2, prefix=(SYSTEM, EARLIER), circle=circle))
    probe.finish()
    probe.send(wire.Leave())
    sim.run_for(1)
    return sum(job[1] for batch in events(sim, "batch", since_s) if batch["server"] == 0 for job in batch["jobs"]) - 1


def test_only_the_circles_part_is_shared_and_one_phone_keeps_its_circles_apart():
    sim = fleet(CACHED, {"count": 1, "join_s": 900})
    asks = [("a", OURS), ("b", OURS), ("a", OURS), ("a", THEIRS), ("a", None), ("c", wire.Circle(OURS.secret))]
    assert [prefilled(sim, *ask) for ask in asks] == [800, 300, 0, 800, 800, 800]


def test_an_erasure_of_any_sender_takes_the_shared_part_from_every_cache():
    sim = fleet(CACHED, {"count": 1, "join_s": 900})
    custody = Custody(sim, sound=True)
    for name in "ab":
        prefilled(sim, name, OURS)
    for name in "ab":
        EraseCommand(sim, custody, name, print)
        sim.run_for(3)
    assert [machine.node.resources.prefill.cache.held for machine in sim.machines.values()] == [0, 0, 0]
    assert prefilled(sim, "c", OURS) == 800
