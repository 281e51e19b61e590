"""A history that is judged machine by machine gets the report of the whole, and its faults are still found."""

import copy
import json

import pytest

from draftcell.errors import UserError
from draftcell.lab.commands.check import check
from draftcell.lab.scenario.spec import load_scenario
from draftcell.lab.sim.run import simulate
from draftcell.settings import ControlSettings

SCENARIO = """
seed = 3
duration_s = 14
warmup_s = 2
servers = 4
lend = true
notice_bytes = 400
notice_every_s = 5
verifier = { max_batch = 8, fixed_ms = 60, prefill_token_ms = 0.1, cache_tokens = 20000 }
uplink = { capacity_mbit_s = 40 }
prefix_bytes = { trips = 800 }
faults = [{ at_s = 6, kind = "kill", servers = [0], for_s = 4 }]

[[phones]]
cells = 2
count = 12
prefix = "trips"
draft_tokens_s = [5, 30]
agreement = [0.4, 0.9]
channel = [0.35, 1]
round_trip_ms = [10, 40]
prompt_bytes = [30, 100]
reply_tokens = [20, 80]
"""


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    folder = tmp_path_factory.mktemp("run")
    (folder / "run.toml").write_text(SCENARIO)
    assert simulate(load_scenario(folder / "run.toml"), ControlSettings(), folder).held
    rows = [json.loads(line) for line in (folder / "history.jsonl").read_text().splitlines()]
    cells = {row[key]: row["cell"] for row in rows if row["event"] == "ask" for key in ("session", "phone")}
    machines = {"faults": [], "s0": [], "s1": [], "s2": [], "s3": [], "load0": [], "load1": []}
    for row in rows:
        if row["event"] in ("fault", "repair"):
            machines["faults"].append(row)
        elif row["event"] == "batch":
            machines[f"s{row['server']}"].append(row)
        elif row["event"] != "prefix":
            machines[f"load{row['cell'] if 'cell' in row else cells[row.get('session', row.get('phone'))]}"].append(row)
    return folder, machines


def in_parts(run, folder, machines):
    plan = str(run[0] / "run.toml")
    for name, rows in machines.items():
        (folder / f"{name}.jsonl").write_text("".join(f"{json.dumps(row)}\n" for row in rows))
    for name in machines.keys() - {"faults"}:
        check(plan, folder / "faults.jsonl", folder / f"{name}.jsonl", part=folder / f"{name}.part")
    return joined(plan, folder)


def joined(plan, folder):
    with pytest.raises(SystemExit) as ended:
        check(plan, folder, out=folder / "out")
    report = json.loads((folder / "out/report.json").read_text())
    assert ended.value.code == (not report["held"])
    return report


def first(rows, event, **keys):
    return next(row for row in rows if row["event"] == event and all(row.get(key) for key in keys))


def test_the_parts_give_the_report_of_the_whole(run, tmp_path):
    assert in_parts(run, tmp_path, run[1]) == json.loads((run[0] / "report.json").read_text())


def wrong_token(machines):
    first(machines["load1"], "ack", tokens=True)["tokens"][0] ^= 1


def lost_session(machines):
    machines["load0"].remove(first(machines["load0"], "stored", tokens=True))


def shorter_prompt(machines):
    first(machines["s1"], "batch", texts=True)["texts"][0][1] -= 1


def unstated_texts(machines):
    for row in machines["s1"]:
        row.pop("texts", None)


def skipped_prefill(machines):
    for text in (text for row in machines["s1"] for text in row.get("texts", ())):
        text[1] += 1


@pytest.mark.parametrize(
    ("plant", "promise", "complaint"),
    [
        (wrong_token, "exact", "was shown"),
        (lost_session, "saved", "is not stored"),
        (shorter_prompt, "bench", "took other text"),
        (unstated_texts, "bench", "never stated its text"),
        (skipped_prefill, "bench", "without 1 tokens"),
        (lambda machines: machines.pop("s1"), "bench", "none of its checks yielded"),
        (lambda machines: machines.pop("load1"), "bench", "neither a session nor a prefix"),
    ],
)
def test_a_fault_in_one_machines_history_is_found(run, tmp_path, plant, promise, complaint):
    plant(machines := copy.deepcopy(run[1]))
    assert complaint in " ".join(in_parts(run, tmp_path, machines)["promises"][promise]["examples"])


def test_parts_that_do_not_belong_together_are_refused(run, tmp_path):
    plan = str(run[0] / "run.toml")
    in_parts(run, tmp_path, run[1])
    (tmp_path / "z.part").write_bytes((tmp_path / "load0.part").read_bytes())
    with pytest.raises(UserError, match="in another part too"):
        joined(plan, tmp_path)
    check(plan, tmp_path / "s3.jsonl", part=tmp_path / "z.part")
    with pytest.raises(UserError, match="with other faults"):
        joined(plan, tmp_path)
    (tmp_path / "z.part").write_bytes((tmp_path / "load0.part").read_bytes()[:-9])
    with pytest.raises(UserError, match="not a part"):
        joined(plan, tmp_path)
