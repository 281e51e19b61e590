"""Chains against trees of a real drafter's recorded guesses, on the real verifier alone.

    python benchmarks/model_trees.py [--sessions 1] [--nodes 8]

Drafts cost no time here, so this is the most that drafting could give. `model_goodput.py --drafts` has a whole cell.
"""

import asyncio
import heapq
import itertools
from collections import defaultdict

import cyclopts
import numpy as np
from model_prompts import REPLY_TOKENS, TARGET, Recording, recordings

from draftcell.models.base import Job, Verified, Verifier
from draftcell.models.load import load_verifier
from draftcell.net.clock import RealClock
from draftcell.protocol.phone import Request
from draftcell.settings import ModelSettings

TURNS = 64  # for each kind of draft, over all sessions


def best_first(recording: Recording, position: int, nodes: int, branches: int) -> tuple[list[int], list[int]]:
    """The nodes with the highest product of confidences on their paths."""
    draft, parents, open_nodes = [], [], []
    worth, depth = 1.0, 0
    while len(draft) < nodes:
        for token, confidence in recording.guesses[(position + depth) % len(recording.guesses)][:branches]:
            heapq.heappush(open_nodes, (-worth * confidence, depth + 1, len(draft) - 1, token))
        minus_worth, depth, parent, token = heapq.heappop(open_nodes)
        worth = -minus_worth
        draft.append(token)
        parents.append(parent)
    return draft, parents


def tokens_a_check(recorded: list[Recording], nodes: int, branches: int) -> float:
    checks = 0
    for recording in recorded:
        position = 0
        while position < len(recording.reply):
            draft, parents = best_first(recording, position, nodes, branches)
            children, node = {edge: child for child, edge in enumerate(zip(parents, draft, strict=True))}, -1
            while node is not None and position < len(recording.reply):
                node, position = children.get((node, recording.reply[position])), position + 1
            checks += 1
    return sum(len(recording.reply) for recording in recorded) / checks


async def check(verifier: Verifier, texts: list[Recording], position: int, nodes: int, branches: int) -> float:
    """The time of one batch, whose tokens must be the library's."""
    requests = (Request(each.prompt, 0, REPLY_TOKENS, prefix=(each.prefix,)) for each in texts)
    jobs = [
        Job(bytes([n]), request, each.reply, position, *best_first(each, position, nodes, branches))
        for n, (request, each) in enumerate(zip(requests, texts, strict=True))
    ]
    done: asyncio.Future[Verified] = asyncio.get_running_loop().create_future()
    verifier.submit(jobs, done.set_result)
    verified = await done
    for each, verdict in zip(texts, verified.verdicts, strict=True):
        if verdict.tokens != each.reply[position:][: len(verdict.tokens)]:
            raise SystemExit(f"not the library's reply to {each.prompt!r}")
    return verified.end - verified.start


async def main(*, sessions: tuple[int, ...] = (1, 8, 64), nodes: tuple[int, ...] = (2, 4, 8)) -> None:
    recorded, verifier = recordings(1500), load_verifier(ModelSettings(name=TARGET), RealClock())
    kinds = [(0, 1), *itertools.product(nodes, (1, 4))]
    long = [recording for recording in recorded if len(recording.reply) == REPLY_TOKENS]
    times_s = defaultdict(list)
    for count in sessions:
        texts = list(itertools.islice(itertools.cycle(long), count))
        for position in range(20, 20 + min(max(TURNS // count, 3), 20)):
            await check(verifier, texts, position, 0, 1)  # prefills
            for kind in kinds:  # in turn, so that other work on the machine slows them alike
                times_s[kind, count].append(await check(verifier, texts, position, *kind))
    for size, branches in kinds:
        gain = tokens_a_check(recorded, size, branches)
        rates = ", ".join(f"{count * gain / np.median(times_s[(size, branches), count]):.0f}" for count in sessions)
        print(f"{'tree' if branches > 1 else 'chain'} of {size}: {gain:.2f} tokens a check; tokens/s: {rates}")


if __name__ == "__main__":
    cyclopts.run(main)
