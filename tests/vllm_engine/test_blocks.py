"""The server's account of vLLM's blocks, against a paged cache in which any wrong slot changes the reply."""

import asyncio
import random
import zlib
from contextlib import closing

import numpy as np
import pytest
from model_tools import Bench, Session

from draftcell.models.base import Job
from draftcell.models.conformance import ALONE, Examiner, make_requests, trials_of
from draftcell.models.plugin.child import ClosedError
from draftcell.models.vllm.blocks import KvBlocks
from draftcell.models.vllm.messages import TOKEN_TYPE, Loaded
from draftcell.protocol.phone import Request

pytestmark = pytest.mark.models
VOCABULARY = 400
SYSTEM = "Trains to Harrow leave from platform 4. " * 4


class Paged:
    """Stands in for vLLM's process. As there, a pass writes all of its slots before it reads any."""

    running = True

    def __init__(self, start, block_tokens):
        sizes = VOCABULARY, start.context_tokens, 8192 // block_tokens, block_tokens
        self.loaded = Loaded("hashes", "test", "config", *sizes)
        self.computed = 0
        self._start, self._slots = start, {}

    def close(self):
        pass

    def run(self, rows):
        size, texts = self.loaded.block_tokens, [np.frombuffer(row.text, TOKEN_TYPE) for row in rows]
        slots = [[(row.blocks[at // size], at % size) for at in range(len(row.text) // 4)] for row in rows]
        written = [slot for row, own in zip(rows, slots, strict=True) for slot in own[row.computed :]]
        assert len(set(written)) == len(written) <= self._start.pass_tokens and len(rows) <= self._start.max_batch
        assert all(0 < block < self.loaded.blocks for block, _ in written)
        self.computed += len(written)
        for row, text, own in zip(rows, texts, slots, strict=True):
            assert row.scored <= len(text) - row.computed > 0
            self._slots |= {own[at]: zlib.crc32(text[: at + 1]) for at in range(row.computed, len(text))}
        for text, own in zip(texts, slots, strict=True):
            assert [self._slots[slot] for slot in own] == [zlib.crc32(text[: at + 1]) for at in range(len(text))]
        return [
            [2 + self._slots[slot] % (VOCABULARY - 2) for slot in own[len(own) - row.scored :]]
            for row, own in zip(rows, slots, strict=True)
        ]


@pytest.fixture(params=[16, 64])
def paged(request, runner, tiny_model, monkeypatch):
    monkeypatch.setattr("draftcell.models.vllm.backend.VllmProcess", lambda _, start: Paged(start, request.param))
    monkeypatch.setattr("draftcell.models.vllm.backend.vllm_program", lambda *_: None)
    bench = Bench(runner, f"vllm:{tiny_model}", max_batch=6, max_batch_tokens=70)
    bench.process = bench.verifier._backend._process
    with closing(bench.verifier):
        yield bench


def held_blocks(bench):
    backend = bench.verifier._backend
    return backend.thread.submit(lambda: backend._loaded.blocks - 1 - len(backend._blocks._free)).result()


@pytest.mark.parametrize("seed", range(3))
def test_every_row_reads_its_own_text_and_all_blocks_come_back(paged, seed):
    requests = make_requests(paged.verifier, seed, 400, 30)
    replies = paged.runner.run(Examiner(paged.verifier, ALONE, requests, None, seed).run())
    for trial in trials_of(takes_trees=False):
        paged.runner.run(Examiner(paged.verifier, trial, requests, replies, seed).run())
    assert held_blocks(paged) == 0


def test_a_prefix_is_shared_only_within_its_salt(paged):
    def computed_for(owner):
        before = paged.process.computed
        paged.step(Session(Request("When?", 1, 5, prefix=(SYSTEM,), owner=owner)))
        return paged.process.computed - before

    first = computed_for("ada")
    assert first == paged.text.count(SYSTEM + "When?")
    assert computed_for("ada") <= first - 128
    assert computed_for("bea") == first


def test_texts_that_are_longer_than_a_pass_are_computed_in_several(paged):
    requests = [Request(f"{number} " + SYSTEM * 2, 1, 8, prefix=(SYSTEM,), owner=str(number)) for number in range(6)]
    replies = [paged.alone(request).tokens for request in requests]
    for request in requests:
        paged.verifier.forget(paged.verifier.parts(b"", request)[0].key)
    drafts = {Session(request): reply[:5] for request, reply in zip(requests, replies, strict=True)}
    assert paged.batch(drafts) == [reply[:6] for reply in replies]


def test_only_the_first_branch_of_a_tree_is_checked(paged):
    request = Request("When?", 1, 8)
    first, second, third = paged.alone(request).tokens[:3]
    right_first = Job(b"a", request, (), 0, [first, first ^ 1, second, second], [-1, -1, 1, 0])
    right_second = Job(b"b", request, (), 0, [first ^ 1, first, second], [-1, -1, 1])
    verdicts = paged.submit([right_first, right_second]).verdicts
    assert [verdict.tokens for verdict in verdicts] == [[first, second, third], [first]]


@pytest.mark.parametrize("block_tokens", [16, 32, 256])
def test_whatever_the_server_may_cache_fits(block_tokens):
    blocks, rng = KvBlocks(500, block_tokens), random.Random(1)
    # Each text begins in the last slot of a block, and ends in the first slot of one.
    lengths = [2] * blocks.keys
    for _ in range((blocks.tokens - sum(lengths)) // block_tokens):
        lengths[rng.randrange(blocks.keys)] += block_tokens
    start, taken = block_tokens - 1, []
    for key, length in enumerate(lengths):
        blocks.fit(holding := blocks.holding(b"%d" % key, start), start, start + length)
        taken += holding.blocks
    assert len(set(taken)) == len(taken) > 490


def test_a_batch_that_a_stop_cuts_short_is_no_error(paged):
    def cut_short(rows):
        raise ClosedError

    async def submit():
        loop = asyncio.get_running_loop()
        loop.set_exception_handler(lambda _, context: heard.append(context))
        paged.verifier.submit([Job(b"a", Request("When?", 1, 8), (), 0, [])], heard.append)
        await loop.run_in_executor(paged.verifier._backend.thread, bool)
        await asyncio.sleep(0)
        loop.set_exception_handler(None)

    heard, paged.process.run = [], cut_short
    paged.runner.run(submit())
    assert heard == []
