"""`simulate`, `chaos` and `scale`, as a user runs them."""

import json
import os
import subprocess
import sys

import pytest

SCENARIO = """
seed = 3
duration_s = 12
warmup_s = 2
verifier = {max_batch = 8, fixed_ms = 60}
uplink = {capacity_mbit_s = 40}
faults = [{at_s = 5, kind = "kill", target = "primary", cell = 0, for_s = 2}]

[[phones]]
cell = 0
count = 10
draft_tokens_s = [5, 60]
agreement = [0.4, 0.9]
channel = [0.35, 1]
round_trip_ms = [10, 40]
prompt_bytes = 50
reply_tokens = [10, 100]
"""


def draftcell(*arguments, hash_seed=0):
    command = [sys.executable, "-m", "draftcell", *map(str, arguments)]
    return subprocess.run(command, env=os.environ | {"PYTHONHASHSEED": str(hash_seed)}, capture_output=True, text=True)


def test_a_scenario_gives_the_same_history_in_any_process(tmp_path):
    (scenario := tmp_path / "small.toml").write_text(SCENARIO)
    for number in (1, 2):
        assert draftcell("simulate", scenario, "--out", tmp_path / str(number), hash_seed=number).returncode == 0
    assert (tmp_path / "1/history.jsonl").read_bytes() == (tmp_path / "2/history.jsonl").read_bytes()
    report = json.loads((tmp_path / "1/report.json").read_text())
    assert report["held"]
    assert report["goodput_tokens_s"] > 100
    assert len(report["faults"]) == 1


def test_a_seed_replays_exactly_in_any_process():
    first, second = (draftcell("chaos", "--replay", 4, "--only", "first", hash_seed=number) for number in (1, 2))
    assert (first.returncode, first.stdout) == (0, second.stdout)
    assert "* repair" in first.stdout


def test_each_seeds_outcome_is_written_and_is_the_same_alone(tmp_path):
    greedy = "chaos", "--only", "greedy_phone", "--out"
    assert draftcell(*greedy, tmp_path / "all", "--seeds", 2, "--jobs", 1).returncode == 0
    assert draftcell(*greedy, tmp_path / "one", "--replay", 1, hash_seed=1).returncode == 0
    rows = [json.loads(line) for name in ("all", "one") for line in (tmp_path / name).read_text().splitlines()]
    assert [(row["seed"], row["fleet"], row["failure"]) for row in rows] == [(n, "greedy_phone", "") for n in (0, 1, 1)]
    assert rows[1] == rows[2]


@pytest.mark.parametrize(
    ("arguments", "complaint"),
    [
        (("chaos", "--seeds", 0), "--seeds"),
        (("chaos", "--only", "bus"), "train"),
        (("scale", 3), "from 10"),
        (("simulate", "quiet", "--floor=-1"), "--floor"),
    ],
)
def test_bad_input_gets_one_line(arguments, complaint):
    result = draftcell(*arguments)
    assert (result.returncode, result.stderr.count("\n")) == (2, 1)
    assert complaint in result.stderr
