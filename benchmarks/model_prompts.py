"""What the real-model benchmarks ask, and the library's own replies to it."""

import random
from pathlib import Path

import msgspec

from draftcell.models.load import load_text
from draftcell.models.text import ChatMessage

TARGET, DRAFTER = "HuggingFaceTB/SmolLM2-360M-Instruct", "HuggingFaceTB/SmolLM2-135M-Instruct"
QUESTIONS = Path(__file__).with_name("questions.txt").read_text().splitlines()
STOPS = "Kenton", "Wembley Central", "Willesden Junction", "Queen's Park", "Euston", "Watford", "Baker Street"
RECORDED = Path.home() / ".cache" / "draftcell"
REPLY_TOKENS = 128


class Recording(msgspec.Struct):
    prefix: str
    prompt: str
    reply: list[int]


def system_prompt(tokens: int) -> str:
    text, draw = load_text(TARGET), random.Random(tokens)
    prompt = "You help riders at Harrow station. Give full and friendly answers. This is today's timetable."
    while text.count(prompt) < tokens:
        leaves = f"{draw.randrange(5, 24):02}:{draw.randrange(60):02}"
        prompt += f"\nThe {leaves} calls at {' and '.join(draw.sample(STOPS, 2))}, from platform {draw.randint(1, 6)}."
    return prompt


def recordings(system_tokens: int) -> list[Recording]:
    """Each question after one system prompt, with the reply of `generate`. The first call takes minutes."""
    path = RECORDED / f"replies-{system_tokens}.json"
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(msgspec.json.encode(_record(system_prompt(system_tokens))))
    return msgspec.json.decode(path.read_bytes(), type=list[Recording])


def _record(system: str) -> list[Recording]:
    import torch
    from transformers import AutoModelForCausalLM

    text, recorded = load_text(TARGET), []
    network = AutoModelForCausalLM.from_pretrained(TARGET, dtype="float32")
    for question in QUESTIONS:
        whole = text.chat_prompt([ChatMessage("system", system), ChatMessage("user", question)])
        ids, cut = text.encode(whole), whole.rindex("<|im_start|>user")
        reply = network.generate(torch.tensor([ids]), max_new_tokens=REPLY_TOKENS, do_sample=False)[0, len(ids) :]
        recorded.append(Recording(whole[:cut], whole[cut:], reply.tolist()))
    return recorded
