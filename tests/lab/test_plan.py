"""`draftcell plan`, and the file of `draftcell samples` that it reads."""

import asyncio
import json
import subprocess
import sys
from pathlib import Path

import pytest
from real_fleet import real_fleet
from simulated import scenario

from draftcell.guess.tokens import encoder
from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.lab.plan.costs import measure_costs
from draftcell.lab.plan.riders import KINDS, Served, search, station
from draftcell.lab.plan.texts import TextRecorder, record_samples
from draftcell.models.load import load_text, load_verifier
from draftcell.models.standin.recording import END_ID, load_recording
from draftcell.models.text import reply_text
from draftcell.net.clock import RealClock
from draftcell.settings import ModelSettings
from draftcell.tomlfile import write_toml


def test_the_costs_that_are_measured_are_the_stand_ins():
    costs = {"fixed_ms": 8.0, "per_sequence_ms": 0.2, "per_token_ms": 0.1, "prefill_token_ms": 0.05}

    async def measure():
        return await measure_costs(load_verifier(ModelSettings(max_batch=16, **costs), RealClock()))

    measured = asyncio.run(measure())
    assert {name: getattr(measured, name) for name in costs} == pytest.approx(costs, rel=0.03)


@pytest.mark.parametrize("first", [0, 7, 5000])
@pytest.mark.parametrize(
    ("goodput", "seats", "riders"), [(2000, 1000, 400), (2000, 90, 90), (10**5, 1000, 1000), (5, 9, 1), (4, 9, 0)]
)
def test_the_search_ends_within_a_twentieth_of_the_most_riders(goodput, seats, riders, first):
    tried = []

    def serve(count):
        tried.append(count)
        return Served(count, slowest_5_percent_tokens_s=goodput / count, in_time=count <= seats)

    assert riders / 1.05 <= search(serve, 5, first, 1000).riders <= riders
    assert len(set(tried)) == len(tried) <= 12


def test_a_station_keeps_its_groups_in_proportion():
    crowd = station(scenario({"count": 30}, {"count": 10}, {"cell": 1, "count": 99}), KINDS[2], 9)
    assert [(group.cell, group.count, group.ranked) for group in crowd.phones] == [(0, 7, 4), (0, 2, 4)]


def test_no_question_that_is_asked_has_its_reply_in_the_corpus(tmp_path):
    text = load_text("hash")
    replies = {f"question {n}": reply_text(text, range(5000 + n, 5010 + n)) for n in range(20)}
    lines = [json.dumps({"question": question, "reply": reply}) for question, reply in replies.items()]
    (file := tmp_path / "samples.jsonl").write_text("\n".join(lines * 2))
    asked, corpus = asyncio.run(record_samples(file, "", text, TextRecorder(text, None), tmp_path))
    known = {tuple(json.loads(line)["reply"]) for line in Path(corpus).read_text().splitlines()}
    asked = {tuple(line.reply) for line in load_recording(asked).lines.values()}
    assert len(known) == 16 and asked and not asked & known
    assert asked | known <= {(*encoder(text)(reply), END_ID) for reply in replies.values()}


def test_drafts_let_a_station_serve_more_riders(tmp_path):
    write_toml(
        crowd := tmp_path / "crowd.toml", scenario({"count": 1, "draft_tokens_s": 40}, duration_s=12, warmup_s=4)
    )
    fleet = 'cells = []\nservers = [{name = "a"}, {name = "b"}]\n[model]\nmax_batch = 2\nfixed_ms = 40'
    (tmp_path / "fleet.toml").write_text(fleet)
    command = *DRAFTCELL, "plan", "--fleet", tmp_path / "fleet.toml", "--crowd", crowd, "--rate", "6"
    lines = subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()
    none, chains, ranked = (int(line[26:34]) for line in lines[-4:-1])
    assert "fixed_ms = 40.0" in lines
    assert 6 <= none <= 2 / 0.040 / 6 < chains and none < ranked


@pytest.mark.cluster
def test_samples_are_made_through_a_cell_and_a_second_run_adds_what_is_missing(tmp_path, monkeypatch):
    questions, out = tmp_path / "questions.txt", tmp_path / "corpus.jsonl"
    with real_fleet(tmp_path, model=ModelSettings(fixed_ms=2)) as fleet:
        # With random seeds, one run in a hundred has a token that is no word.
        seeded = "import secrets; secrets.randbits = lambda _: 7; from draftcell.cli.main import main; main()"
        monkeypatch.setattr("real_fleet.DRAFTCELL", (sys.executable, "-c", seeded))
        questions.write_bytes(b"Next train?\r\n\r\nNext train?\r\nWhich platform?")
        assert fleet.run("samples", questions, out, "--max-tokens", 9).returncode == 0
        first = out.read_text()
        out.write_text(first.rstrip())
        questions.write_text(f"Next train?\n{'Why? ' * 30_000}\nIs it late?")
        second = fleet.run("samples", questions, out, "--max-tokens", 9)
    assert (second.returncode, second.stderr.count("\n")) == (1, 1) and "the prompt has" in second.stderr
    assert out.read_text().startswith(first)
    samples = list(map(json.loads, out.read_text().splitlines()))
    assert sorted(each["question"] for each in samples) == ["Is it late?", "Next train?", "Which platform?"]
    assert {len(each["reply"].split()) for each in samples} == {9}
