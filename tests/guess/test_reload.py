"""A corpus on real servers: at the start, on reload, and when its file is bad."""

import asyncio
import json
import subprocess

import pytest
from msgspec.structs import replace
from real_fleet import real_fleet, until
from recorded import write_lines

from draftcell.client import Request
from draftcell.guess.load import compile_kernels
from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.settings import ModelSettings

REPLY = [*range(100, 140), 2]
LINE = {"prompt": [1], "reply": REPLY, "guesses": [[0]] * len(REPLY), "confidences": [[0.5]] * len(REPLY)}


def batches_for_a_reply(fleet):
    def batches():
        rows = fleet.http("a", "/metrics")[1].splitlines()
        return sum(float(row.split()[-1]) for row in rows if row.startswith("draftcell_batch_seconds_count"))

    async def ask(seed):
        async with fleet.client("ada") as client:
            reply = client.ask(Request("1", seed, 96))
            async for _ in reply:
                pass
            assert reply.tokens == REPLY

    before = batches()
    asyncio.run(ask(int(before)))
    return batches() - before


@pytest.mark.cluster
def test_a_corpus_comes_and_goes_with_reload_and_a_bad_one_changes_nothing(tmp_path):
    compile_kernels()  # into Numba's cache, or each server would compile them at once
    model = ModelSettings(replies=write_lines(tmp_path / "asked.jsonl", [LINE]), fixed_ms=10)
    good = [{"reply": " ".join(map(str, REPLY))}] * 20
    corpus = write_lines(tmp_path / "corpus.jsonl", [*good * 300, {"answer": "past the first glance"}])
    with real_fleet(tmp_path, "ab", model=model, corpus=corpus) as fleet:
        until(lambda: "makes no guesses" in fleet.http("a", "/status")[1], 120)
        assert batches_for_a_reply(fleet) == len(REPLY)

        write_lines(tmp_path / "corpus.jsonl", good)
        assert fleet.run("reload", "a").returncode == 0
        assert batches_for_a_reply(fleet) < len(REPLY) / 4
        assert "guesses" not in json.dumps(json.loads(fleet.http("a", "/status")[1])["concerns"])

        (tmp_path / "corpus.jsonl").write_text("The next train leaves at 9:15.\n")
        refused = fleet.run("reload", "a")
        assert (refused.returncode, refused.stderr.count("\n")) == (1, 1) and "corpus.jsonl: line 1" in refused.stderr
        assert batches_for_a_reply(fleet) < len(REPLY) / 4
        serve = [*DRAFTCELL, "serve", "--fleet", fleet.file, "--name", "b", "--data", tmp_path / "other"]
        stopped = subprocess.run(serve, capture_output=True, text=True, timeout=60)
        assert (stopped.returncode, stopped.stderr.count("\n")) == (2, 1) and "corpus.jsonl: line 1" in stopped.stderr

        fleet.write(replace(fleet.settings, corpus=None))
        assert fleet.run("reload", "a").returncode == 0
        assert batches_for_a_reply(fleet) == len(REPLY)
