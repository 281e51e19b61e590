"""The stand-in that replays recorded text: its target, its drafters, and the checker's view of it."""

import json

import pytest
from recorded import recorded_scenario, write_lines

from draftcell.errors import UserError
from draftcell.lab.phones.recorded_drafters import RankedRecordedDrafter, RecordedDrafter
from draftcell.lab.report.report import assess
from draftcell.lab.scenario.spec import load_scenario
from draftcell.lab.sim.cluster import as_events
from draftcell.lab.sim.run import simulate
from draftcell.lab.sim.world import World
from draftcell.models.base import CHAIN, Job
from draftcell.models.standin.hashed import HashVerifier
from draftcell.models.standin.recording import load_recording
from draftcell.protocol.phone import Finish, Request
from draftcell.settings import ControlSettings, ModelSettings

LINE = {"prompt": [1, 9], "reply": [0, 6, 2], "guesses": [[0, 8], [7, 6], [2, 4]], "confidences": [[0.6, 0.1]] * 3}
CUT = {"prompt": [3], "reply": [4] * 4, "guesses": [[4]] * 4, "confidences": [[1.0]] * 4}
PLAN = """seed = 1
duration_s = 5
{}
verifier = {{max_batch = 4, fixed_ms = 30}}
uplink = {{capacity_mbit_s = 40}}
phones = [{{count = 1, draft_tokens_s = 9, channel = 1, round_trip_ms = 9}}]
"""


@pytest.fixture
def replies(tmp_path):
    return write_lines(tmp_path / "asked.jsonl", [LINE, CUT])


@pytest.mark.parametrize(
    ("prompt", "draft", "parents", "tokens", "finish"),
    [
        ("1 9", [], CHAIN, [0], Finish.NOT_YET),
        ("1 9", [0, 7], CHAIN, [0, 6], Finish.NOT_YET),
        ("1 9", [8, 0, 7, 6], [-1, -1, 1, 1], [0, 6, 2], Finish.END_TOKEN),
        ("1 9", [0, 6, 2, 0], CHAIN, [0, 6, 2], Finish.END_TOKEN),
        ("3", [4, 4, 4], CHAIN, [4, 4, 4, 4], Finish.LENGTH),
    ],
)
def test_the_target_gives_the_recorded_reply(replies, prompt, draft, parents, tokens, finish):
    world, results = World(1), []
    verifier = HashVerifier(ModelSettings(replies=replies), world)
    verifier.submit([Job(b"s", Request(prompt, 5, 4), [], 0, draft, parents)], results.append)
    world.run_to(world.now + 1)
    assert [(verdict.tokens, verdict.finish) for verdict in results[0].verdicts] == [(tokens, finish)]


def test_drafters_give_what_was_recorded_for_a_position_and_take_their_time(replies):
    world, request, chain, steps = World(1), Request("1 9", 5, 9), [], []
    plain = RecordedDrafter(world, 10, load_recording(replies))
    plain.begin(request, [0], chain.append)
    plain.run_to(9)
    RankedRecordedDrafter(world, 10, load_recording(replies), 2).guess(request, [0], [99, 99, 99], steps.append)
    world.run_to(world.now + 0.45)
    assert (chain, steps) == ([7, 2, 0, 7], [[(7, 0.6), (6, 0.1)]])


def test_paths_count_from_the_scenario_and_only_recorded_text_needs_no_agreement(tmp_path, replies):
    (path := tmp_path / "plan.toml").write_text(PLAN.format('replies = "asked.jsonl"'))
    assert load_scenario(path).replies == replies
    path.write_text(PLAN.format(""))
    with pytest.raises(UserError, match=r"phones\[0\].agreement: missing"):
        load_scenario(path)
    write_lines(tmp_path / "bad.jsonl", [LINE, LINE | {"guesses": []}])
    path.write_text(PLAN.format('replies = "bad.jsonl"'))
    with pytest.raises(UserError, match=r"bad.jsonl: line 2: .*needs guesses"):
        load_scenario(path)


@pytest.mark.parametrize("ranked", [0, 4])
def test_a_run_keeps_the_promises_and_the_checker_finds_a_changed_token(tmp_path, ranked):
    scenario = recorded_scenario(tmp_path, corpus=False, ranked=ranked, count=6, duration_s=6)
    report = simulate(scenario, ControlSettings(), tmp_path)
    assert report.held and report.reply_s.p99 > 0
    rows = [json.loads(row) for row in (tmp_path / "history.jsonl").read_text().splitlines()]
    next(row for row in rows if row["event"] == "ack")["tokens"][0] += 1
    assert not assess(as_events(rows), scenario, "flow").promises["exact"].held
