"""Penalties, biases and `min_p` on a real model, against the `transformers` library."""

import numpy as np
import pytest
from model_tools import Session
from msgspec.structs import replace

from draftcell.client import Decoding, Request
from draftcell.models.conformance import ALONE, TRIALS, Examiner, NonconformingError, make_requests, with_rules
from draftcell.models.penalties import penalised

pytestmark = pytest.mark.models
SYSTEM, PROMPT, TOKENS = "I change at Baker Street. " * 3, "Next train?", 60
BIAS = {1: -100.0, 70: 6.0, 300: 9.0}
RULES = {
    "presence": Decoding(presence_penalty=2.0),
    "frequency": Decoding(frequency_penalty=1.5),
    "a reward": Decoding(presence_penalty=-1.0, frequency_penalty=-0.5),
    "repetition": Decoding(repetition_penalty=1.5),
    "a reward for repetition": Decoding(repetition_penalty=0.8),
    "bias": Decoding(logit_bias=BIAS),
    "all": Decoding(presence_penalty=0.5, frequency_penalty=0.25, repetition_penalty=1.3, logit_bias=BIAS),
}


def by_the_library(name, rules):
    """It has processors for biases and repetition. The other two are OpenAI's formula, a token at a time."""
    import transformers

    tokenizer = transformers.AutoTokenizer.from_pretrained(name)
    model = transformers.AutoModelForCausalLM.from_pretrained(name, dtype="float32")
    prompt = tokenizer(SYSTEM + PROMPT, return_tensors="pt").input_ids

    def as_openai(ids, scores):
        reply, scores = ids[0, prompt.shape[1] :].tolist(), scores.clone()
        for token in set(reply):
            scores[0, token] -= reply.count(token) * rules.frequency_penalty + rules.presence_penalty
        return scores

    biases = [[[token], bias] for token, bias in rules.logit_bias]
    processors = [transformers.SequenceBiasLogitsProcessor(biases)] if biases else []
    processors += [transformers.RepetitionPenaltyLogitsProcessor(rules.repetition_penalty), as_openai]
    whole = model.generate(prompt, max_new_tokens=TOKENS, do_sample=False, logits_processor=processors)
    return whole[0, prompt.shape[1] :].tolist()


@pytest.mark.parametrize("rules", RULES.values(), ids=RULES)
def test_a_greedy_reply_is_the_librarys_with_or_without_drafts(tiny, rules):
    request, expected = Request(PROMPT, 1, TOKENS, prefix=(SYSTEM,), decoding=rules), by_the_library(tiny.name, rules)
    assert tiny.alone(request).tokens == expected != tiny.alone(replace(request, decoding=None)).tokens
    (drafted,) = tiny.finish([Session(request)], lambda session: session.guess(expected, 9, right=6))
    assert drafted.tokens == expected


@pytest.mark.parametrize(("min_p", "top_p"), [(0.1, 1.0), (0.02, 0.7), (1.0, 1.0)])
def test_min_p_keeps_what_the_library_keeps_after_the_temperature_and_before_top_p(tiny, min_p, top_p):
    import torch
    from transformers import MinPLogitsWarper, TopPLogitsWarper

    from draftcell.models.real.choice import Chooser

    logits = np.random.default_rng(0).normal(0, 2, 420).astype(np.float32)
    kept = TopPLogitsWarper(top_p)(None, MinPLogitsWarper(min_p)(None, torch.tensor(logits)[None] / 1.7))[0].numpy()
    request = Request("", 1, 1, 1.7, decoding=Decoding(top_p, min_p=min_p))
    scores = Chooser(tiny.text, len(logits), exact=True).scores(b"", logits, request, [])
    assert (np.isfinite(scores) == np.isfinite(kept)).all()


def test_a_bias_for_a_token_that_the_model_lacks_is_refused_and_a_smaller_drafter_skips_it(tiny):
    rules = Decoding(repetition_penalty=2.0, presence_penalty=1.0, logit_bias={0: 2.0, 10**6: 1.0})
    assert tiny.vet(Request(PROMPT, 1, 9, decoding=rules)).startswith("logit_bias may name only")
    assert penalised(np.array([2.0, -2.0, 1.0]), rules, [1, 7], [0, 9]).tolist() == [1.0, -4.0, 1.0]


def test_conform_covers_the_rules_and_catches_penalties_that_miss_a_drafts_tokens(tiny, monkeypatch):
    from draftcell.models.real import batches, choice

    def examine(requests):
        replies = tiny.runner.run(Examiner(tiny.verifier, ALONE, requests, None, 1).run())
        tiny.runner.run(Examiner(tiny.verifier, TRIALS[-1], requests, replies, 1).run())

    def noting_the_position(chooser, job, *rest):
        committed.append(job.position)
        return from_logits(chooser, job, *rest)

    plain, committed, from_logits = make_requests(tiny.verifier, 1, 100, 100), [], batches.from_logits
    examine(with_rules(tiny.verifier, plain))
    monkeypatch.setattr(batches, "from_logits", noting_the_position)
    monkeypatch.setattr(choice, "penalised", lambda *given: penalised(*given[:3], given[3][: committed[-1]]))
    examine(plain)
    with pytest.raises(NonconformingError):
        examine(with_rules(tiny.verifier, plain))
