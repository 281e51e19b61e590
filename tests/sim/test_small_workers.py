"""Seeds of `chaos` whose hubs have small verifiers, and cells of very different sizes."""

import pytest

from draftcell.lab.sim.chaos import run_seed
from draftcell.lab.sim.world import LateError

SEEDS = {
    "a quiet cell's long prompt starts beside a busy one": (101000490, "hub"),
    "and with one slot, the busy one keeps its times": (60002026, "hub"),
    "helpers keep their texts through a failover": (82000124, "notices"),
    "newcomers' notices keep no cell from home": (91000157, "notices"),
    "the warm standby takes over from a deaf primary": (65000179, "hub"),
}


@pytest.mark.parametrize(("seed", "fleet"), SEEDS.values(), ids=SEEDS)
def test_the_fleet_keeps_its_promises(seed, fleet):
    failures = run_seed(seed, only=fleet).failures
    assert all(each.kind == "late" for each in failures), failures
    if failures:
        raise LateError(failures[0].what)
