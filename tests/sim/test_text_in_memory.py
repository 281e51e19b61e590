"""No server's memory keeps erased or expired text. These look through all that its core and its verifier can reach."""

import pytest
from heap import holders
from msgspec.structs import replace
from recorded import recorded_scenario
from sim.test_hub import CACHE, hub
from simulated import Probe

from draftcell.cell.erasures.links import TEXTS_KEPT_S
from draftcell.lab.scenario.spec import fleet_for
from draftcell.lab.sim.cluster import Cluster
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.verifier import Accelerator
from draftcell.lab.sim.workers import ToOwner
from draftcell.protocol import phone as wire
from draftcell.server.purges import erasing
from draftcell.sessions.erasures import owner
from draftcell.settings import ControlSettings

RETENTION_S = 15


def of_the_lab(each):
    return type(each).__module__.startswith("draftcell.lab") and not isinstance(each, Accelerator | ToOwner)


@pytest.mark.parametrize("erased", [True, False], ids=["erased", "expired"])
@pytest.mark.parametrize("kind", ["no cache", "a cache", "workers", "guesses"])
def test_a_riders_text_leaves_every_server_though_her_link_stays_open(tmp_path, kind, erased):
    verifier = {"fixed_ms": 200} | ({} if kind == "no cache" else CACHE)
    counts = [2, 2] if kind == "workers" else [2]
    plan = hub(counts, 1000, verifier, {"join_s": [900, 900]}, lend=True, prefix_bytes={"trips": 2000})
    if kind == "guesses":
        plan = replace(plan, corpus=recorded_scenario(tmp_path).corpus)
    plan = replace(plan, retention_s=900 if erased else RETENTION_S)
    sim = Cluster(plan, fleet_for(plan, ControlSettings()), Hardware(cores=4), seed=1)
    sim.begin()
    sim.run_for(4)
    assert len(sim.primary().nodes) == len(counts)
    probe, replies = Probe(sim), []
    for seed, max_tokens in (1, 5), (2, 3000):  # hers is the first request with the operator's prefix
        blocks = sim.fleet.prefixes["trips"], "a private turn " * 40
        probe.heard.clear()
        probe.ask(wire.Request("a private question " * 40, seed, max_tokens, prefix=blocks))
        sim.run_for(2)
        replies.append(probe.tokens()[:4])

    def held():
        roots = [machine.nodes for machine in sim.machines.values()]
        return [path for reply in replies for path in holders(roots, "a private", reply, of_the_lab)]

    other = Probe(sim, name="other")  # who keeps that prefix in the cache, and leaves her seat empty
    other.ask(wire.Request("Hello", 1, 3000, prefix=blocks[:1]))
    assert held()
    if erased:
        erasing(sim.primary().nodes[0], owner("probe") + bytes(8))
    for _ in range(int(TEXTS_KEPT_S) // 3):
        other.send(wire.Alive())
        sim.run_for(3)
    assert held() == []
