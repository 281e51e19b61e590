"""How often a real drafter agrees with its target, how well its confidence predicts that, and how far batching moves
the target's logits.

    python benchmarks/model_agreement.py [--temperature 0.8]
"""

from itertools import pairwise
from pathlib import Path

import cyclopts
import numpy as np
from draftcell.models.real.context import CHUNK_TOKENS, Context
from scipy.special import softmax

from draftcell.models.base import Job
from draftcell.models.load import load_model
from draftcell.models.real.batches import Batches
from draftcell.models.real.choice import TIE_MARGIN, scores
from draftcell.models.text import ChatMessage
from draftcell.protocol.phone import Request

QUESTIONS = Path(__file__).with_name("questions.txt").read_text().splitlines()


def write_replies(batches: Batches, requests: list[Request]) -> list[list[int]]:
    replies: list[list[int]] = [[] for _ in requests]
    going = list(range(len(requests)))
    while going:
        verdicts = batches.verify([Job(bytes([n]), requests[n], replies[n], len(replies[n]), []) for n in going])
        for n, verdict in zip(going, verdicts, strict=True):
            replies[n] += verdict.tokens
        going = [n for n, verdict in zip(going, verdicts, strict=True) if not verdict.finish]
    return replies


def logits_in_one_pass(model, request: Request, reply: list[int]) -> np.ndarray:
    return model.run([Context(model.text.encode(request.prompt)).rest(reply[:-1])])[0]


def drift(model, request: Request, reply: list[int]) -> float:
    """The most that a logit differs between one long pass, token-by-token decoding and the fixed computation."""
    prompt = model.text.encode(request.prompt)
    whole, context, worst = logits_in_one_pass(model, request, reply), Context(prompt), 0.0
    for row, token in zip(whole, reply, strict=True):
        worst = max(worst, abs(model.run([context.rest()])[0][0] - row).max())
        context.extend([token])
    fixed = Context(prompt + reply[:-1])
    while fixed.unread > CHUNK_TOKENS:
        model.run([fixed.next_chunk()])
    return max(worst, abs(model.run([fixed.rest()])[0][0] - whole[-1]).max())


def main(
    target: str = "HuggingFaceTB/SmolLM2-360M-Instruct",
    drafter: str = "HuggingFaceTB/SmolLM2-135M-Instruct",
    temperature: float = 0.0,
    reply_tokens: int = 128,
    threads: int = 4,
) -> None:
    big = load_model(target, threads, exact=True)
    prompts = [big.text.chat_prompt([ChatMessage("user", question)]) for question in QUESTIONS]
    requests = [Request(prompt, seed, reply_tokens, temperature) for seed, prompt in enumerate(prompts)]
    batches = big.call(lambda: Batches(big, 1024, 2**30))
    replies = big.call(lambda: write_replies(batches, requests))
    print(f"{sum(map(len, replies))} positions, {batches.ties} near ties within {TIE_MARGIN}")
    worst = big.call(lambda: max(drift(big, *pair) for pair in zip(requests[:6], replies, strict=False)))
    print(f"batching moved a logit by at most {worst:.1e} in the first 6 replies")

    for exact in (True, False):
        small, matched, confidence = load_model(drafter, threads, exact=exact), [], []
        for request, reply in zip(requests, replies, strict=True):
            logits = small.thread.submit(logits_in_one_pass, small, request, reply).result()
            for position, (row, token) in enumerate(zip(logits, reply, strict=True)):
                scored = scores(row, request, position)
                matched.append(scored.argmax() == token)
                confidence.append(softmax(scored).max())
        print(f"agreement with {'fp32' if exact else 'the shipped'} drafter weights: {np.mean(matched):.1%}")
    for low, high in pairwise((0, 0.2, 0.4, 0.6, 0.8, 0.95, 1)):
        inside = np.array(matched)[(np.array(confidence) > low) & (np.array(confidence) <= high)]
        print(f"  confidence {low} to {high}: {len(inside) / len(matched):.0%} of tokens, {inside.mean():.0%} agree")


if __name__ == "__main__":
    cyclopts.run(main)
