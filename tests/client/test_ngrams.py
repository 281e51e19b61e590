"""The table of n-grams, from the command that builds it to a reply that it speeds up."""

import asyncio
import json
import random
import subprocess
import sys
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
import pytest
from client.real_cell import cell_in, phone, target
from client.stub_cell import in_loop

from draftcell.cli.ngrams import ngrams
from draftcell.client import Request, load_drafter
from draftcell.errors import UserError
from draftcell.guess.index import START
from draftcell.models.ngrams.build import build_table
from draftcell.models.ngrams.drafter import Guesser, NgramDrafter
from draftcell.models.ngrams.table import ORDER, NgramTable
from draftcell.models.noise import noise, noise_of

VECTOR = json.loads((Path(__file__).parents[1] / "vectors" / "ngrams.json").read_bytes())
DATA = bytes.fromhex(VECTOR["table"])


def built(replies, most_bytes, tokenizer=1):
    return build_table(
        np.array([token for reply in replies for token in (START, *reply)], np.int32), tokenizer, most_bytes
    )


def test_the_vector():
    assert built(VECTOR["replies"], 1000, VECTOR["tokenizer"]) == DATA
    assert NgramTable(DATA).tokenizer == VECTOR["tokenizer"]
    for case in VECTOR["cases"]:
        guesser = Guesser(NgramTable(DATA), case["prompt"], case["temperature"], int(case["seed"]))
        guesser.guesses(case["tokens"][:1], [6, 77, 6])  # another branch leaves no trace
        np.testing.assert_allclose(guesser.guesses(case["tokens"], case["path"]), case["guesses"], 0, 1e-9)


@pytest.mark.parametrize(("count", "most_bytes"), [(1, 1000), (60, 1000), (60, 5000), (60, 10**6)])
def test_a_table_holds_the_most_frequent_contexts_with_their_counts(count, most_bytes):
    draw = random.Random(count)
    replies = [draw.choices(range(7), range(1, 8), k=draw.randint(1, 12)) for _ in range(count)]
    data, seen, held = built(replies, most_bytes), defaultdict(Counter), {}
    for reply in replies:
        for at, token in enumerate(reply):
            backwards, rows = (START, *reply[:at])[::-1], NgramTable(data).rows(reply[:at])
            for length in range(min(ORDER, at + 1) + 1):
                seen[backwards[:length]][token] += 1
            held |= {backwards[:length]: row for length, row in enumerate(rows)}
    for context, (row, left) in held.items():
        total = seen[context].total() + len(seen[context])
        best = sorted(seen[context].items(), key=lambda each: (-each[1], each[0]))[:4]
        assert [(word >> 8, word & 255) for word in row] == [(token, int(255 * n / total + 0.5)) for token, n in best]
        assert left == pytest.approx(len(seen[context]) / total, abs=0.002)
    dropped = [seen[context].total() for context in seen.keys() - held.keys()]
    assert max(dropped, default=0) <= min(seen[context].total() for context in held)
    assert (most_bytes - 28 if dropped else 0) < len(data) <= most_bytes


@pytest.mark.parametrize(
    ("data", "words"),
    [
        (b"", "not made by"),
        (b'{"reply": "The next train leaves at 9:15."}', "not made by"),
        (DATA[:4] + b"\2" + DATA[5:], "version 2"),
        (DATA[:-1], "cut short"),
        (DATA[:40], "cut short"),
        (DATA[:24] + b"\xff" * (len(DATA) - 24), "damaged"),
    ],
    ids=range(6),
)
def test_any_other_file_is_refused(data, words):
    with pytest.raises(UserError, match=words):
        NgramTable(data)


def test_the_noise_of_a_few_ids_is_the_verifiers():
    ids = [49_151, 0, 7, 6, 7, 30_000]
    assert noise_of(2**64 - 1, 3, ids).tolist() == noise(2**64 - 1, 3, 49_152)[ids].tolist()


@in_loop
async def test_the_drafter_copies_from_its_own_session_alone():
    class Bytes:
        def encode(self, prompt):
            return list(prompt.encode())

    drafter, answers = NgramDrafter(NgramTable(DATA), Bytes()), asyncio.Queue()

    async def first_guess(request, reply):
        drafter.guess(request, list(reply), [99], lambda _: answers.put_nowait([(0, 0)]))  # which is abandoned
        drafter.guess(request, list(reply), [], answers.put_nowait)
        return chr((await answers.get())[0][0])

    kenton, kew = Request("To Kenton?", 1, 99), Request("To Kew?", 1, 99)
    assert await first_guess(kenton, b"Ke") == "n"
    assert await first_guess(kew, b"Ke") == "w"
    assert await first_guess(kew, b"Key Key Key Ke") == "y"
    assert await first_guess(kew, b"Ke") == "w"  # the same request, asked again


def test_the_command_never_replaces_its_samples(tmp_path):
    (samples := tmp_path / "corpus.jsonl").write_text('{"reply": [1]}')
    with pytest.raises(UserError, match="its own samples"):
        ngrams(samples, samples, model="hash")


def test_the_command_replaces_an_earlier_table_and_no_other_file(tmp_path):
    (samples := tmp_path / "corpus.jsonl").write_text('{"reply": [1]}')
    (questions := tmp_path / "questions.txt").write_text("Next train?")
    with pytest.raises(UserError, match="no table"):
        ngrams(samples, questions, model="hash")
    assert questions.read_text() == "Next train?"
    ngrams(samples, table := tmp_path / "trip.ngrams", model="hash")
    first = table.read_bytes()
    samples.write_text('{"reply": [2, 3]}')
    ngrams(samples, table, model="hash")
    assert table.read_bytes() != first


@pytest.mark.cluster
@in_loop
async def test_a_built_table_drafts_for_a_real_cell(tmp_path):
    request, samples, table = Request("Next train?", 1, 300), tmp_path / "corpus.jsonl", tmp_path / "trip.ngrams"
    samples.write_text(json.dumps({"reply": target(request)}))
    subprocess.run([sys.executable, "-m", "draftcell", "ngrams", samples, table, "--model", "hash"], check=True)
    async with cell_in(tmp_path) as cluster, phone(cluster, "ada", drafter=load_drafter(str(table))) as client:
        reply = client.ask(request)
        assert [token async for token in reply] == target(request)
        assert 0 < reply.accepted < len(reply.tokens)
