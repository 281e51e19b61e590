"""Random crowds unlike the packaged ones, to show that one configuration suits them all.

`python -m draftcell.lab.scenario.crowds SEED > crowd.toml` writes one as a scenario file.
"""

import math
import random
import sys

import msgspec

from draftcell.lab.scenario.spec import Group, Scenario, UplinkSpec, VerifierSpec

REPLY_TOKENS = ((0, 16), (10, 54), (50, 129), (90, 424), (99, 601), (100, 1000))
MOST_ROUND_ROBIN_S = 0.6  # a verifier that takes longer to serve everyone once is overloaded, which is another test


def crowd(seed: int) -> Scenario:
    """One steady cell of two to four handset classes, on a verifier and an uplink that can keep its promises."""
    rng = random.Random(f"crowd/{seed}")
    phones = round(20 * 50 ** (rng.random() ** 0.6))
    weights = [rng.uniform(0.3, 1) for _ in range(rng.randint(2, 4))]
    drift = rng.choice((0.0, 0.0, 0.1, 0.2))
    farthest_ms = rng.choice((40, 40, 120, 300))
    counts = [max(int(phones * weight / sum(weights)), 1) for weight in weights]
    return Scenario(
        seed=seed,
        duration_s=45,
        warmup_s=15,
        verifier=_verifier(rng, phones),
        uplink=UplinkSpec(
            capacity_mbit_s=rng.choice((10.0, 40.0, 40.0, 100.0)),
            bytes_per_draft_token=rng.choice((0, 0, 0, 100, 500, 4000)),
        ),
        phones=tuple(_handsets(rng, count, drift, farthest_ms) for count in counts),
    )


def _verifier(rng: random.Random, phones: int) -> VerifierSpec:
    while True:
        spec = VerifierSpec(
            max_batch=rng.choice((8, 16, 32, 64, 64, 128, 256)),
            fixed_ms=rng.choice((8.0, 16.0, 30.0, 30.0, 60.0, 120.0)),
            per_sequence_ms=rng.choice((0.0, 0.0, 0.05, 0.3)),
            per_token_ms=rng.choice((0.0, 0.0, 0.02, 0.1, 0.3)),
        )
        ms = math.ceil(phones / spec.max_batch) * spec.fixed_ms + phones * (spec.per_sequence_ms + spec.per_token_ms)
        if ms <= 1000 * MOST_ROUND_ROBIN_S:
            return spec


def _handsets(rng: random.Random, count: int, drift: float, farthest_ms: float) -> Group:
    """Speed, agreement and signal go together: a better phone, or else a larger drafter that is slower but truer."""
    grade = rng.random()
    speed = 5 * 14**grade
    agreement = 0.35 + 0.52 * (grade if rng.random() < 0.7 else 1 - grade)
    channel = 0.25 + 0.7 * (grade if rng.random() < 0.7 else rng.random())
    round_trip_ms = rng.uniform(10, farthest_ms)
    return Group(
        count=count,
        join_s=(0, 5),
        draft_tokens_s=(round(0.75 * speed, 1), round(1.25 * speed, 1)),
        agreement=(round(agreement - 0.07, 2), round(agreement + 0.07, 2)),
        agreement_drift=min(drift, round(0.92 - agreement, 2)),
        channel=(round(0.6 * channel, 2), round(min(1.2 * channel, 1), 2)),
        round_trip_ms=(round(0.6 * round_trip_ms), round(round_trip_ms)),
        prompt_bytes=(30, 300),
        reply_tokens=REPLY_TOKENS,
    )


if __name__ == "__main__":
    sys.stdout.buffer.write(msgspec.toml.encode(crowd(int(sys.argv[1]))))
