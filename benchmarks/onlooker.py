"""How often someone who sees only encrypted traffic can tell which of a file's questions was asked.

    python benchmarks/onlooker.py ASKED.jsonl [--corpus CORPUS.jsonl]

The files are recorded text, as a scenario's `replies` and `corpus`. The onlooker has asked each question a few times
on phones of other speeds, and names the one whose traffic was most like the rider's. The turns are modelled: a phone
grows a tree until it is ripe or its steps run out, and the server adds the corpus's commonest continuation.
"""

import json
import random
from collections import Counter, defaultdict
from itertools import accumulate
from pathlib import Path

import cyclopts
import numpy as np
from scipy.sparse import csr_array
from scipy.spatial.distance import cdist

from draftcell.protocol.padding import encode_ack
from draftcell.protocol.phone import Ack, Finish, Order, encode

LEAST_WORTH, RIPE_WORTH = 0.04, 0.25
LONGEST_NGRAM, SERVER_TOKENS = 4, 8
MOST_TURNS = 100


def read(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def continuations(corpus):
    counts = defaultdict(Counter)
    for reply in (line["reply"] for line in corpus):
        for end, token in enumerate(reply):
            for start in range(max(end - LONGEST_NGRAM, 0), end):
                counts[tuple(reply[start:end])][token] += 1
    return {text: tokens.most_common(1)[0][0] for text, tokens in counts.items()}


def server_guess(table, text):
    return next((table[key] for size in range(LONGEST_NGRAM, 0, -1) if (key := tuple(text[-size:])) in table), None)


def tree(line, position, most_steps):
    """The paths that the phone sends, and the steps that they took."""
    leaves, paths, steps = {(): 1.0}, set(), 0
    while steps < most_steps and leaves[path := max(leaves, key=leaves.get)] >= RIPE_WORTH:
        worth, at, steps = leaves.pop(path), (position + len(path)) % len(line["reply"]), steps + 1
        for rank, (token, confidence) in enumerate(zip(line["guesses"][at], line["confidences"][at], strict=True)):
            if not rank or worth * confidence > LEAST_WORTH:
                leaves[(*path, token)] = worth * confidence
                paths.add((*path, token))
    return paths, steps


def traffic(line, drafts, table, chance):
    """For each view, one number a turn."""
    reply, position, speed, views = line["reply"], 0, chance.uniform(1, 8), defaultdict(list)
    while position < len(reply):
        paths, steps = tree(line, position, round(speed * chance.uniform(0.7, 1.3)) if drafts else 0)
        end = position
        while end + 1 < len(reply) and (
            tuple(reply[position : end + 1]) in paths
            or (end - position < SERVER_TOKENS and server_guess(table, reply[:end]) == reply[end])
        ):
            end += 1
        ack = Ack(1, position, reply[position : end + 1], Finish.NOT_YET, chance.randrange(2**16), Order(1, 1, 8, 8))
        bare = len(encode(Ack(1, 0, [], Finish.NOT_YET, 2**15, ack.order)))
        views["sizes of acks"].append(len(encode(ack)) - bare)
        views["sizes of padded acks"].append(len(encode_ack(ack)) - bare)
        views["sizes of drafts"].append(len(paths) + 1)
        views["time between acks"].append(steps + 1)
        position = end + 1
    return views


def named(known, seen, questions):
    """The better of two ways to find the nearest trace: turn by turn, and by the running totals that they share."""
    traces = known + seen
    turns = np.array([(trace + [0] * MOST_TURNS)[:MOST_TURNS] for trace in traces], float)
    places = [(row, total) for row, trace in enumerate(traces) for total in {*accumulate(map(abs, trace))}]
    totals = csr_array((np.ones(len(places)), np.array(places).T))
    sizes, ends, split = totals.sum(axis=1), np.array(list(map(sum, traces))), len(known)
    shared = (totals[split:] @ totals[:split].T).toarray() / np.add.outer(sizes[split:], sizes[:split])
    scores = -cdist(turns[split:], turns[:split]), shared + np.equal.outer(ends[split:], ends[:split])
    return max(np.mean(score.argmax(axis=1) % questions == np.arange(len(seen)) % questions) for score in scores)


def main(asked: Path, *, corpus: Path | None = None, practice: int = 8, seed: int = 1) -> None:
    lines, chance = read(asked), random.Random(seed)
    cases = {"no drafts": (False, {}), "phone's trees": (True, {})}
    if corpus:
        table = continuations(read(corpus))
        cases |= {"server's guesses": (False, table), "both": (True, table)}
    print(f"{len(lines)} questions; a blind guess is right for {1 / len(lines):.1%}")
    print(f"the prompt's length in tokens: {len({len(line['prompt']) for line in lines}) / len(lines):.1%}")
    for name, case in cases.items():
        known, seen = ([traffic(line, *case, chance) for line in lines * times] for times in (practice, 2))
        rates = {view: named([t[view] for t in known], [t[view] for t in seen], len(lines)) for view in seen[0]}
        print(f"{name}: " + ", ".join(f"{view} {rate:.1%}" for view, rate in rates.items()), flush=True)


if __name__ == "__main__":
    cyclopts.run(main)
