"""What the real-model benchmarks ask, the library's own replies to it, and the drafter's guesses."""

import random
import zlib
from pathlib import Path

import msgspec
import numpy as np

from draftcell.models.base import Guesses
from draftcell.models.chats import chat_blocks
from draftcell.models.load import load_model, load_text
from draftcell.models.text import ChatMessage
from draftcell.protocol.phone import Request

TARGET, DRAFTER = "HuggingFaceTB/SmolLM2-360M-Instruct", "HuggingFaceTB/SmolLM2-135M-Instruct"
QUESTIONS = Path(__file__).with_name("questions.txt").read_text().splitlines()
STOPS = "Kenton", "Wembley Central", "Willesden Junction", "Queen's Park", "Euston", "Watford", "Baker Street"
RECORDED = Path.home() / ".cache" / "draftcell"
REPLY_TOKENS = 128


class Recording(msgspec.Struct):
    prefix: str
    prompt: str
    reply: list[int]
    guesses: list[list[tuple[int, float]]]  # the drafter's, after each beginning of the reply


def system_prompt(tokens: int) -> str:
    text, draw = load_text(TARGET), random.Random(tokens)
    prompt = "You help riders at Harrow station. Give full and friendly answers. This is today's timetable."
    while text.count(prompt) < tokens:
        leaves = f"{draw.randrange(5, 24):02}:{draw.randrange(60):02}"
        prompt += f"\nThe {leaves} calls at {' and '.join(draw.sample(STOPS, 2))}, from platform {draw.randint(1, 6)}."
    return prompt


def recordings(system_tokens: int, questions: list[str] = QUESTIONS, system: str = "") -> list[Recording]:
    """Each question after one system prompt, with the reply of `generate`. The first call takes minutes."""
    system = system or system_prompt(system_tokens)
    path = RECORDED / f"replies-{zlib.crc32(repr((system, questions)).encode()):08x}.json"
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(msgspec.json.encode(_record(system, questions)))
    return msgspec.json.decode(path.read_bytes(), type=list[Recording])


def guesses_along(request: Request, reply: list[int]) -> list[Guesses]:
    from draftcell.models.real.cache import NO_IDS, KvCache
    from draftcell.models.real.choice import scores
    from draftcell.models.real.drafter import ranked_guesses

    model, cache, spans = load_model(DRAFTER, 8, exact=False), KvCache(), []
    *opening, last = model.text.encode(request.text)
    context = cache.hold(b"prompt", np.array(opening, np.int32), NO_IDS, spans)
    spans.append(cache.branch(context, [last, *reply[:-1]], range(-1, len(reply) - 1)))
    [logits] = model.call(lambda: model.run(cache, spans))
    return [ranked_guesses(scores(row, request, position)) for position, row in enumerate(logits)]


def _record(system: str, questions: list[str]) -> list[Recording]:
    import torch
    from transformers import AutoModelForCausalLM

    text, asked = load_text(TARGET), []
    network = AutoModelForCausalLM.from_pretrained(TARGET, dtype="float32")
    for question in questions:
        prefix, prompt = chat_blocks(text, [ChatMessage("system", system), ChatMessage("user", question)])
        request = Request(prompt, 0, REPLY_TOKENS, prefix=prefix)
        ids = text.encode(request.text)
        reply = network.generate(torch.tensor([ids]), max_new_tokens=REPLY_TOKENS, do_sample=False)[0, len(ids) :]
        asked.append((request, reply.tolist()))
    return [
        Recording(*request.prefix, request.prompt, reply, guesses_along(request, reply)) for request, reply in asked
    ]
