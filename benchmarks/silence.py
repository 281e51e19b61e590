"""Needless changes of primary under packet loss, by silence limit. In the simulator: `python benchmarks/silence.py`

Every link between servers loses packets for ten minutes. An idle cell is the harder case, as it sends only heartbeats.
"""

from msgspec.structs import replace

from draftcell.lab.scenario.overrides import overridden
from draftcell.lab.scenario.spec import load_scenario
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.trial import Trial
from draftcell.replication import silence
from draftcell.settings import ControlSettings

LIMITS = {"0.4 s": {"MARGIN": 0}, "0.8 s": {"MARGIN": 0, "LEAST_S": 0.8}, "measured": {}}
quiet = load_scenario("quiet")

for phones, join_s in (1, 1000), (4, 0):
    scenario = replace(quiet, duration_s=2000, phones=(replace(quiet.phones[0], count=phones, join_s=join_s),))
    for loss in 0.03, 0.1:
        for name, constants in LIMITS.items():
            with overridden(vars(silence), constants):
                sim = Trial(scenario, ControlSettings(), Hardware(), seed=1)
                for machine in sim.machines.values():
                    sim.faults.lossy(machine, loss)
                epochs = set()
                for _ in range(1200):
                    sim.run_for(0.5)
                    epochs.add(sim.record(0).epoch)
            print(f"{'idle' if join_s else 'serving'}, {loss:.0%} loss, {name}: {len(epochs) - 1}", flush=True)
