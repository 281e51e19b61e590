import asyncio
import random

import numpy as np
import pytest
from model_tools import Bench, Session, generate, save_tiny_model

from draftcell.errors import UserError
from draftcell.models.load import load_drafter, load_text
from draftcell.models.text import ChatMessage
from draftcell.protocol.phone import Finish, Request

pytestmark = pytest.mark.models


@pytest.fixture
def one_chunk_a_batch(monkeypatch):
    """The tiny model would read any text within one batch."""
    monkeypatch.setattr("draftcell.models.real.batches.READING_S", 0)


def check_against_generate(bench, prompts, max_tokens):
    draw = random.Random(3).randrange
    expected = generate(bench.name, prompts, max_tokens)
    for _mix in range(2):
        replies = {Session(Request(p, 0, max_tokens)): reply for p, reply in zip(prompts, expected, strict=True)}
        while going := [session for session in replies if not session.finish]:
            bench.batch({s: s.guess(replies[s], draw(12), draw(12)) for s in going if draw(4) or s is going[0]})
            if not draw(4):
                bench.verifier.forget(going[0].id)
        assert [session.tokens for session in replies] == expected
    return expected


def test_greedy_replies_are_the_librarys_own_in_any_batch(smol):
    questions = ["What is the capital of France?", "Plan my trip. " + "I change at Baker Street. " * 18, "Hi"]
    prompts = [smol.text.chat_prompt([ChatMessage("user", question)]) for question in questions]
    replies = check_against_generate(smol, [*prompts, "def fare(zones):"], 16)
    assert {len(reply) < 16 for reply in replies} == {True, False}


@pytest.mark.parametrize("family", ["Llama", "Mistral", "Qwen3", "Phi3", "GPT2", "GPTNeoX"])
def test_other_architectures_and_prompts_around_a_chunks_end(runner, tmp_path, family):
    bench = Bench(runner, save_tiny_model(tmp_path, family=family))
    check_against_generate(bench, ["x" * size for size in (0, 126, 127, 128, 255, 256, 300)], 12)


def test_near_ties_fall_the_same_way_in_any_batch(runner, tmp_path, monkeypatch):
    bench = Bench(runner, save_tiny_model(tmp_path, twins=True))
    request, draw = Request("x" * 100, 0, 50), random.Random(4).randrange

    def replies():
        alone = bench.alone(request).tokens
        crowd = [Session(request) for _ in range(5)] + [Session(request, alone[:35])]
        bench.finish(crowd, lambda session: session.guess(alone, draw(9), draw(9)))
        return {tuple(alone), *(tuple(session.tokens) for session in crowd)}

    assert len(replies()) == 1
    monkeypatch.setattr("draftcell.models.real.batches.clear_winner", lambda scores: int(scores.argmax()))
    assert len(replies()) > 1, "these ties are not near enough to test anything"


def test_sampling_follows_the_distribution_at_the_temperature():
    from draftcell.models.real.choice import scores

    logits = np.array([2.0, 1.0, 0.0, -1.0], dtype=np.float32)
    keys = [(seed, position) for seed in (*range(49), 2**64 - 1) for position in range(100)]
    draws = [scores(logits, Request("", seed, 1, 2.0), position).argmax() for seed, position in keys]
    assert np.bincount(draws) / len(keys) == pytest.approx(np.exp(logits / 2) / np.exp(logits / 2).sum(), abs=0.02)


def test_a_long_prompt_is_read_while_the_others_advance(tiny, one_chunk_a_batch):
    running, long = Session(Request("x", 0, 100)), Session(Request("x" * 600, 0, 5))
    tiny.step(running)
    batches = 0
    while not long.tokens:
        newcomer = Session(Request("y", 0, 5))
        assert tiny.batch({long: [], running: [], newcomer: []})[1]
        batches += 1
    assert 601 // 128 < batches <= 601 // 128 + 2


def test_overdue_sessions_hold_reading_back_but_never_starve_it(tiny, monkeypatch):
    monkeypatch.setattr("draftcell.models.real.batches.OVERDUE_S", 0)
    running, newcomer = Session(Request("x", 0, 100)), Session(Request("y", 0, 100))
    tiny.step(running)
    gains = [list(map(len, tiny.batch({running: [], newcomer: []}))) for _ in range(2)]
    assert gains == [[1, 0], [1, 1]]


def test_a_session_that_was_left_out_of_the_batch_holds_reading_back_too(tiny, monkeypatch):
    monkeypatch.setattr("draftcell.models.real.batches.OVERDUE_S", 0)
    monkeypatch.setattr("draftcell.models.real.batches.ABSENT_S", 100)
    tiny.step(Session(Request("x", 0, 100)))
    newcomer = Session(Request("y", 0, 100))
    assert [len(tiny.batch({newcomer: []})[0]) for _ in range(2)] == [0, 1]


def test_a_new_primary_admits_nobody_ahead_of_the_sessions_that_will_resume(tiny):
    verifier = tiny.verifier
    verifier._reader.refresh()
    verifier._reader.tokens_s = 100
    old, new = Session(Request("x" * 29, 0, 60), [5] * 30), Session(Request("x" * 29, 1, 60))
    verifier.expect(old.id, old.request, 30)
    assert not verifier.reserve(new.id, new.request)
    tiny.step(old)
    assert verifier.reserve(new.id, new.request)


def test_the_cache_is_bounded_and_an_evicted_session_carries_on(runner, tiny):
    small = Bench(runner, tiny.name, cache_mb=1)
    sessions = [Session(Request(f"{n} " * 100, n, 3)) for n in range(30)]
    for session in sessions * 2:
        small.step(session)
        assert small.verifier._batches.size_bytes <= 2**20
    assert [s.tokens for s in small.finish(sessions)] == [tiny.alone(s.request).tokens for s in sessions]
    assert small.verifier._batches.size_bytes == 0


def test_prompt_and_reply_must_fit_the_context(runner, tiny_model):
    bench = Bench(runner, tiny_model, context_tokens=32)
    assert "has 32 tokens, and prompt and reply must fit in 32" in bench.verifier.objection(Request("x" * 31, 0, 5))
    session = Session(Request("x" * 28, 0, 500))
    assert not bench.verifier.objection(session.request)
    bench.finish([session], lambda _: [5] * 64)
    assert (len(session.tokens), session.finish) == (3, Finish.LENGTH)


def test_admission_follows_reading_speed(tiny):
    verifier = tiny.verifier
    verifier._reader.refresh()
    verifier._reader.tokens_s = verifier._reader.best_tokens_s = 100  # 70 tokens of new prompts, and 200 to rebuild
    assert "reads only 140" in verifier.objection(Request("x" * 140, 0, 5))
    first, second, third = (Session(Request("x" * 29, n, 60)) for n in range(3))
    assert [verifier.reserve(s.id, s.request) for s in (first, second, third, first)] == [True, True, False, True]
    tiny.step(first), tiny.step(second)
    assert verifier.rebuild_s([first.id, second.id, third.id]) == pytest.approx(2 * 31 / 100)
    assert verifier.rebuild_s([first.id]) == pytest.approx(31 / 100)
    assert not verifier.reserve(third.id, third.request)
    assert verifier.reserve(b"brief", Request("x" * 9, 0, 10))
    verifier.forget(b"brief")
    tiny.finish([first])
    assert verifier.reserve(third.id, third.request)


def test_a_speed_from_a_busy_start_is_measured_again_before_a_prompt_is_turned_away(tiny):
    verifier, long = tiny.verifier, Session(Request("x" * 140, 0, 5))
    verifier._reader.tokens_s = verifier._reader.best_tokens_s = 10
    assert not verifier.objection(long.request)
    assert not verifier.reserve(long.id, long.request)
    tiny.batch({})
    assert verifier.reserve(long.id, long.request)


def test_a_slow_verifier_is_not_timed_while_a_session_would_wait_for_it(tiny):
    verifier, long = tiny.verifier, Session(Request("x" * 140, 0, 5))
    tiny.step(Session(Request("x", 0, 40)))
    verifier._reader.tokens_s = 100
    assert not verifier.reserve(long.id, long.request)
    tiny.batch({})
    assert not verifier._reader.fresh


def test_a_model_that_is_still_moving_gets_longer_before_it_counts_as_hung(tiny):
    tiny.runner.run(asyncio.sleep(0.6))
    still_s = tiny.verifier.patience_s
    tiny.step(Session(Request("x", 0, 40)))
    assert tiny.verifier.patience_s > still_s


def test_a_new_primary_learns_its_speed_from_the_first_text_that_it_reads(tiny):
    tiny.verifier._reader.tokens_s = 10
    resumed = {Session(Request("x" * 50, n, 40), [5] * 20): [] for n in range(4)}
    assert [sum(map(bool, tiny.batch(resumed))) for _ in range(2)] == [1, 4]


def test_drafts_are_cut_so_that_a_batch_stays_short(tiny):
    request = Request("x", 0, 40)
    reply = tiny.alone(request).tokens
    tiny.verifier._reader.refresh()
    tiny.verifier._reader.tokens_s = 40  # ten drafted tokens a batch
    assert tiny.batch({Session(request): reply[:30], Session(request): reply[:30]}) == [reply[:6]] * 2


def test_the_fingerprint_covers_weights_tokenizer_and_settings(runner, tiny, tmp_path):
    def load(folder, **changes):
        return Bench(runner, save_tiny_model(tmp_path / folder, **changes)).verifier

    same, weights, words = load("same"), load("weights", seed=1), load("words", extra_word="▁yy")
    shorter = Bench(runner, tiny.name, context_tokens=512).verifier
    assert same.fingerprint == tiny.verifier.fingerprint
    assert len({verifier.fingerprint for verifier in (same, weights, words, shorter)}) == 4
    assert same.tokenizer == weights.tokenizer != words.tokenizer


def test_an_architecture_with_other_memory_than_attention_is_refused(runner, tmp_path):
    with pytest.raises(UserError, match=r"architecture \(bloom\) is not supported"):
        Bench(runner, save_tiny_model(tmp_path, family="Bloom"))


def test_a_folder_with_no_model_gets_one_line(tmp_path):
    with pytest.raises(UserError, match=r"^model .* cannot be loaded: .*$"):
        load_text(str(tmp_path))


@pytest.mark.parametrize("temperature", [0.0, 1.0])
def test_a_drafter_of_the_same_model_shares_its_noise_and_drops_abandoned_chains(tiny, temperature):
    request = Request("The next train to Harrow", 7, 12, temperature)
    reply = tiny.alone(request).tokens

    async def guesses():
        drafter, emitted, abandoned, found = load_drafter(tiny.name), asyncio.Queue(), [], []
        assert drafter.tokenizer == tiny.verifier.tokenizer
        for position in range(len(reply)):
            drafter.begin(request, [*reply[:position], 99], abandoned.append)
            drafter.run_to(50)
            drafter.begin(request, reply[:position], emitted.put_nowait)
            drafter.run_to(position + 1)
            found.append(await emitted.get())
        await asyncio.sleep(0.3)
        assert emitted.empty() and not abandoned
        return found

    # The drafter's weights are rounded, so it may miss a close call.
    assert sum(np.equal(tiny.runner.run(guesses()), reply)) >= len(reply) - 2
