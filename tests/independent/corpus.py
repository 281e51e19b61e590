"""Replies that many riders ask for. The operator's samples hold the stock ones, and never the private ones."""

import json

from .target import END, VOCABULARY, reply

STOCK, PRIVATE = "stock", "private"
REPLIES = 12
LENGTH = 400


def common_request(rng):
    """Return (kind, request). The lengths differ, so that guesses often run past the reply's end."""
    kind = rng.choice([STOCK, STOCK, PRIVATE])
    return kind, [f"A {kind} question", rng.randrange(REPLIES), rng.randint(1, LENGTH)]


def samples(rng, model_seed):
    """Each stock reply, as it is and with wrong, missing, doubled and end tokens, among random ones."""
    lines = [[rng.randrange(VOCABULARY) for _ in range(100)] for _ in range(rng.choice([0, 3000]))]
    for seed in range(REPLIES):
        answer = reply(model_seed, f"A {STOCK} question", seed, LENGTH)
        lines += [answer] * rng.choice([0, 1, 3])
        for _ in range(4):
            slips = ([[token], [rng.randrange(VOCABULARY)], [], [token, token], [END]] for token in answer)
            lines.append([token for ways in slips for token in rng.choices(ways, [90, 4, 2, 2, 2])[0]])
    return "".join(json.dumps({"reply": line}) + "\n" for line in lines)
