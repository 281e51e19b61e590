"""`draftcell measure`, and the file that it gives to `plan` and to scenarios."""

import subprocess
import tomllib

import msgspec
import pytest
from simulated import scenario

from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.lab.scenario.spec import load_scenario
from draftcell.tomlfile import write_toml


@pytest.mark.parametrize(
    ("model", "code", "said"),
    [
        ("plugin:announcer", 0, "passed"),
        ("plugin:planted:chatty", 0, "passed"),
        ("plugin:planted:SeesItsNeighbours", 1, "NOT exact"),
    ],
)
def test_it_says_whether_replies_are_exact_above_a_table_that_a_scenario_takes(tmp_path, model, code, said):
    command = *DRAFTCELL, "measure", model, "--prompt-tokens", "16", "--reply-tokens", "8", "--seed", "1"
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == code and said in done.stdout.splitlines()[1]
    crowd = msgspec.to_builtins(scenario({"count": 3}))
    crowd.pop("verifier", None)
    (tmp_path / "scenario.toml").write_bytes(msgspec.toml.encode(crowd) + done.stdout.encode())
    costs = tomllib.loads(done.stdout)["verifier"]
    assert load_scenario(tmp_path / "scenario.toml").verifier.fixed_ms == costs["fixed_ms"] > 0


def test_plan_takes_the_costs_in_place_of_the_engines_own(tmp_path):
    (costs := tmp_path / "costs.toml").write_text("# a comment\n[verifier]\nmax_batch = 1\nfixed_ms = 70.0\n")
    write_toml(crowd := tmp_path / "crowd.toml", scenario({"count": 4}, duration_s=6, warmup_s=2))
    command = *DRAFTCELL, "plan", "plugin:planted:RoundsByBatch", "--costs", costs, "--crowd", crowd, "--processes", "1"
    lines = subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()
    assert "fixed_ms = 70.0" in lines
    assert 1 <= int(lines[-4][26:34]) <= 1 / 0.070 / 5
