"""A small made-up recording: replies from templates, with names and numbers that only the prompt gives away."""

import json
import random

import msgspec

from draftcell.lab.scenario.spec import Scenario

END = 2
TEMPLATES = [[random.Random(f"{number}/{at}").randrange(10, 60) for at in range(24)] for number in range(6)]


def exchange(rng):
    """A prompt and its reply. A third of the reply is news to the server."""
    name = [rng.randrange(1000, 40_000) for _ in range(5)]
    news = [rng.randrange(40_000, 49_152) for _ in range(12)]
    words = rng.choice(TEMPLATES)
    return [1, 7, *name, 8], [*words[:8], *name, *words[8:16], *news[: rng.randint(6, 12)], *words[16:], END]


def line(rng):
    prompt, reply = exchange(rng)
    guesses = [[rng.randrange(100, 1000) * 4 + rank for rank in range(4)] for _ in reply]
    for row, token in zip(guesses, reply, strict=True):
        if (rank := rng.choices(range(5), (65, 15, 5, 3, 12))[0]) < 4:
            row[rank] = token
    return {
        "prompt": prompt,
        "reply": reply,
        "guesses": guesses,
        "confidences": [[0.65, 0.15, 0.05, 0.03]] * len(reply),
    }


def write_lines(path, lines):
    path.write_text("".join(json.dumps(each) + "\n" for each in lines))
    return str(path)


def recorded_scenario(folder, corpus=True, ranked=4, count=40, **keys):
    rng = random.Random(1)
    replies = write_lines(folder / "asked.jsonl", [line(rng) for _ in range(60)])
    samples = write_lines(folder / "corpus.jsonl", [{"reply": exchange(rng)[1]} for _ in range(200)])
    group = {"count": count, "draft_tokens_s": [5, 40], "channel": [0.35, 1], "round_trip_ms": 20, "ranked": ranked}
    plan = {
        "seed": 1,
        "duration_s": 8,
        "warmup_s": 3,
        "replies": replies,
        "corpus": samples if corpus else None,
        "verifier": {"max_batch": 8, "fixed_ms": 50, "max_batch_tokens": 128},
        "uplink": {"capacity_mbit_s": 40},
        "phones": [group],
    }
    return msgspec.convert(plan | keys, Scenario)
