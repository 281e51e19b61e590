"""Drives a verifier as a server would, from plain test code."""

import asyncio
import importlib.util
import itertools
import os

import pytest

from draftcell.models.base import Job
from draftcell.models.load import load_text, load_verifier
from draftcell.net.clock import RealClock
from draftcell.protocol.phone import Finish
from draftcell.settings import ModelSettings

SMOL = "HuggingFaceTB/SmolLM2-135M-Instruct"
TEMPLATE = "<s>{% for m in messages %}{{ m.role }}:{{ m.content | trim }}</s>{% endfor %}"
_numbers = itertools.count()


def need_models():
    if importlib.util.find_spec("transformers") is None:
        stop = pytest.fail if os.environ.get("REQUIRE_TOOLS") else pytest.skip
        stop("real models were NOT tested: run `make install-models` first")


class Session:
    def __init__(self, request, tokens=()):
        self.id = next(_numbers).to_bytes(12)
        self.request = request
        self.tokens = list(tokens)
        self.finish = Finish.NOT_YET

    def guess(self, reply, length, right=None):
        """The next `length` tokens of `reply`, of which only the first `right` are left as they are."""
        draft = reply[len(self.tokens) :][:length]
        return [token if right is None or place < right else token ^ 1 for place, token in enumerate(draft)]


class Bench:
    def __init__(self, runner, name, **settings):
        async def load():
            return load_verifier(ModelSettings(name=name, fixed_ms=0, **{"threads": 2} | settings), RealClock())

        self.runner = runner
        self.name = name
        self.verifier = runner.run(load())
        self.text = load_text(name)

    def submit(self, jobs):
        async def verify():
            done = asyncio.get_running_loop().create_future()
            self.verifier.submit(jobs, done.set_result)
            return await asyncio.wait_for(done, 60)

        return self.runner.run(verify())

    def vet(self, request, context_tokens=0):
        async def vet():
            done = asyncio.get_running_loop().create_future()
            self.verifier.vet(request, lambda reason, seconds: done.set_result(reason), context_tokens)
            return await done

        return self.runner.run(vet())

    def batch(self, drafts):
        """Verify a draft for each session, commit, and return the new tokens of each."""
        jobs = [Job(s.id, s.request, s.tokens, len(s.tokens), list(draft)) for s, draft in drafts.items()]
        verdicts = self.submit(jobs).verdicts
        for session, verdict in zip(drafts, verdicts, strict=True):
            session.tokens += verdict.tokens
            session.finish = verdict.finish
        return [verdict.tokens for verdict in verdicts]

    def step(self, session, draft=()):
        return self.batch({session: draft})[0]

    def finish(self, sessions, draft=lambda session: ()):
        while going := [session for session in sessions if not session.finish]:
            for session, tokens in zip(going, self.batch({each: draft(each) for each in going}), strict=True):
                assert tokens or not (reason := self.verifier.objection(session.request)), reason
        return sessions

    def alone(self, request):
        return self.finish([Session(request)])[0]


def save_tiny_model(folder, seed=0, twins=False, family="Llama", extra_word=None, added=(), template=TEMPLATE, **shape):
    """A random model that runs in a millisecond, with a SentencePiece-style vocabulary of bytes and short words.

    With `twins`, tokens come in pairs whose logits differ by less than rounding does, so every choice is a near tie.
    """
    import torch
    import transformers
    from tokenizers import Tokenizer, models, normalizers, processors

    words = [f"▁{first}{second}" for first in "abcdefghij" for second in "klmnopqrstuvwxyz"]
    spellings = ["<s>", "</s>", *(f"<0x{byte:02X}>" for byte in range(256)), "▁", extra_word or "▁zz", *words]
    core = Tokenizer(models.BPE({word: n for n, word in enumerate(spellings)}, [], byte_fallback=True))
    core.normalizer = normalizers.Replace(" ", "▁")
    core.post_processor = processors.TemplateProcessing(single="<s> $A", special_tokens=[("<s>", 0)])
    tokenizer = transformers.PreTrainedTokenizerFast(tokenizer_object=core, bos_token="<s>", eos_token="</s>")
    tokenizer.add_tokens(list(added))
    tokenizer.chat_template = template
    tokenizer.save_pretrained(folder)

    torch.manual_seed(seed)
    shape = {
        "vocab_size": len(tokenizer), "bos_token_id": 0, "eos_token_id": 1, "pad_token_id": None,
        "initializer_range": 0.2, "hidden_size": 64, "intermediate_size": 96, "num_hidden_layers": 2,
        "num_attention_heads": 4, "num_key_value_heads": 2,
    } | shape  # fmt: skip
    if family == "Gemma3":  # it also sees pictures, so the text model's settings are a level down
        vision = {"hidden_size": 12, "intermediate_size": 8, "num_hidden_layers": 1, "image_size": 32}
        shape = {"text_config": shape, "vision_config": vision, "mm_tokens_per_image": 1, "tie_word_embeddings": False}
    config = getattr(transformers, f"{family}Config")(**shape)
    model = transformers.AutoModelForCausalLM.from_config(config)
    head = model.get_output_embeddings().weight.data
    head *= 5  # as sure of itself as a trained model, so that near ties are rare
    if twins:
        head[:2] = 0  # and the reply never ends early
        head[1::2] = head[::2] * (1 + 1e-7 * torch.randn_like(head[::2]))
    model.save_pretrained(folder)
    return str(folder)


def generate(name, prompts, max_tokens):
    """The library's own greedy replies, each made alone."""
    import torch
    from transformers import AutoModelForCausalLM, AutoTokenizer

    torch.set_num_threads(2)
    tokenizer, model = AutoTokenizer.from_pretrained(name), AutoModelForCausalLM.from_pretrained(name, dtype="float32")
    inputs = [tokenizer(prompt, return_tensors="pt").input_ids for prompt in prompts]
    return [
        model.generate(ids, max_new_tokens=max_tokens, do_sample=False)[0, ids.shape[1] :].tolist() for ids in inputs
    ]
