"""How often a real drafter's guesses hold the target's token, and how well its confidence predicts that.

python benchmarks/model_agreement.py [--temperature 0.8]
"""

from itertools import pairwise

import cyclopts
import numpy as np
from model_prompts import QUESTIONS, REPLY_TOKENS, TARGET, guesses_along

from draftcell.models.base import Job
from draftcell.models.load import load_model
from draftcell.models.real.batches import run_batch
from draftcell.models.real.cache import KvCache
from draftcell.models.real.choice import Chooser
from draftcell.models.real.prompts import split_prompt
from draftcell.models.text import ChatMessage
from draftcell.protocol.phone import Request


def write_replies(model, requests: list[Request]) -> list[list[int]]:
    replies, cache = [[] for _ in requests], KvCache()
    chooser = Chooser(model.text, model.vocabulary, exact=True)
    going = {n: split_prompt(model.text, request) for n, request in enumerate(requests)}
    while going:
        jobs = [(Job(bytes([n]), requests[n], replies[n], len(replies[n]), []), prompt) for n, prompt in going.items()]
        for n, verdict in zip(list(going), run_batch(model, cache, chooser, jobs), strict=True):
            replies[n] += verdict.tokens
            if verdict.finish:
                del going[n]
    return replies


def main(*, temperature: float = 0.0) -> None:
    target = load_model(TARGET, 8, exact=True)
    prompts = [target.text.chat_prompt([ChatMessage("user", question)]) for question in QUESTIONS]
    requests = [Request(prompt, seed, REPLY_TOKENS, temperature) for seed, prompt in enumerate(prompts)]
    replies = target.call(lambda: write_replies(target, requests))
    guesses = np.concatenate(list(map(guesses_along, requests, replies)))
    matched, confidence = guesses[:, :, 0] == np.concatenate(replies)[:, None], guesses[:, 0, 1]
    among = ", ".join(f"{share:.1%}" for share in matched.mean(0).cumsum())
    print(f"{len(matched)} positions; the token is among the first 1, 2, 3 and 4 guesses: {among}")
    for low, high in pairwise((0, 0.2, 0.4, 0.6, 0.8, 0.95, 1)):
        inside = matched[(confidence > low) & (confidence <= high), 0]
        print(f"  confidence {low} to {high}: {len(inside) / len(matched):.0%} of tokens, {inside.mean():.0%} agree")


if __name__ == "__main__":
    cyclopts.run(main)
