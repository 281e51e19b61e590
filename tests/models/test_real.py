import asyncio
import random

import numpy as np
import pytest
from model_tools import Bench, Session, generate, save_tiny_model

from draftcell.errors import UserError
from draftcell.models.load import load_text
from draftcell.models.text import ChatMessage
from draftcell.protocol.phone import Finish, Request

pytestmark = pytest.mark.models
FAMILIES = {
    "Llama": {},
    "Mistral": {"hidden_size": 72, "intermediate_size": 101},  # widths that fill no whole vector
    "Mixtral": {},
    "Qwen3": {},
    "Phi3": {},
    "Gemma2": {"head_dim": 16, "sliding_window": 20},
    "GPT2": {},
    "GPTNeoX": {},
}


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


@pytest.mark.parametrize("family", FAMILIES)
def test_other_architectures_and_prompts_of_any_length(runner, tmp_path, family):
    shape = {"tie_word_embeddings": False, **FAMILIES[family]}
    bench = Bench(runner, save_tiny_model(tmp_path, family=family, **shape))
    check_against_generate(bench, [("1234567" * 99)[:size] for size in (0, 14, 15, 16, 127, 128, 300, 600)], 12)


def test_sampling_follows_the_distribution_at_the_temperature():
    from draftcell.models.real.choice import scores

    logits = np.array([2.0, 1.0, 0.0, -1.0], dtype=np.float32)
    keys = [(seed, position) for seed in (*range(49), 2**64 - 1) for position in range(100)]
    draws = [scores(logits, Request("", seed, 1, 2.0), position).argmax() for seed, position in keys]
    assert np.bincount(draws) / len(keys) == pytest.approx(np.exp(logits / 2) / np.exp(logits / 2).sum(), abs=0.02)


def test_prompt_and_reply_must_fit_the_context(runner, tiny_model):
    bench = Bench(runner, tiny_model, context_tokens=32)
    assert "has 32 tokens, and prompt and reply must fit in 32" in bench.verifier.objection(Request("x" * 31, 0, 5))
    assert "must fit in 32" in bench.vet(Request("x" * 31, 0, 5))
    assert bench.vet(Request("x" * 31, 0, 5), context_tokens=64) == ""
    session = Session(Request("x" * 28, 0, 500))
    assert not bench.verifier.objection(session.request)
    bench.finish([session], lambda _: [5] * 64)
    assert (len(session.tokens), session.finish) == (3, Finish.LENGTH)


def test_a_model_that_is_still_moving_gets_longer_before_it_counts_as_hung(tiny):
    tiny.runner.run(asyncio.sleep(0.6))
    still_s = tiny.verifier.patience_s
    tiny.step(Session(Request("x", 0, 40)))
    assert tiny.verifier.patience_s > still_s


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
    with pytest.raises(UserError, match=rf"^{tmp_path}/tokenizer\.json: cannot read the file: .*$"):
        load_text(str(tmp_path))


def test_a_long_prompt_is_never_refused_for_speed_and_the_defaults_fit_it(runner, tmp_path):
    bench = Bench(runner, save_tiny_model(tmp_path, max_position_embeddings=8192))
    request = Request("and a conversation " * 100, 0, 4, prefix=("1234567 " * 500,))
    assert not bench.verifier.objection(request)
    assert [bench.alone(request).tokens] == generate(bench.name, [request.text], 4)


def test_a_token_that_has_no_embedding_is_refused_by_name(runner, tmp_path):
    bench = Bench(runner, save_tiny_model(tmp_path, added=["<pad>"], vocab_size=420))
    assert "has token 420" in bench.verifier.objection(Request("a <pad>", 0, 4))


@pytest.mark.parametrize(("family", "shape"), [("Qwen2", {}), ("Qwen3", {}), ("Llama", {"mlp_bias": True})])
def test_biases_and_norms_that_are_not_their_defaults_are_used(runner, tmp_path, family, shape):
    import torch
    from transformers import AutoModelForCausalLM

    network = AutoModelForCausalLM.from_pretrained(save_tiny_model(tmp_path, family=family, **shape))
    for weights in (each.data for each in network.parameters() if each.dim() == 1):
        weights += 0.3 * torch.randn_like(weights)
    network.save_pretrained(tmp_path)
    bench = Bench(runner, str(tmp_path))
    prompt = torch.tensor([bench.text.encode("<s></s><s>" * 9)])
    expected = network.generate(prompt, max_new_tokens=12, do_sample=False)[0, prompt.shape[1] :].tolist()
    assert bench.alone(Request("<s></s><s>" * 9, 0, 12)).tokens == expected
