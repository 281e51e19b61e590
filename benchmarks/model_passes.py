"""The time of one pass of a real verifier, after a shared system prompt.

    python benchmarks/model_passes.py [--threads 8] [--full-width] [--library]

`--full-width` stores all 32 bits of each weight, as for a model that was published in fp32. `--library` runs the
library's modules, as for an architecture that has no pass of its own.
"""

import time

import cyclopts
import numpy as np
from model_prompts import TARGET

from draftcell.models.load import load_model
from draftcell.models.real import model as model_module
from draftcell.models.real.cache import NO_IDS, KvCache
from draftcell.models.real.kernels import matmul


def main(
    name: str = TARGET,
    *,
    threads: int = 8,
    system_tokens: int = 1500,
    own_tokens: int = 80,
    full_width: bool = False,
    library: bool = False,
) -> None:
    if full_width:
        matmul.fits_in_halves = lambda _: False
    if library:
        model_module.is_llama = lambda _: False
    started = time.perf_counter()
    model = load_model(name, threads, exact=True)
    print(f"loading: {time.perf_counter() - started:.1f} s")
    cache, draw = KvCache(system_tokens + 64 * own_tokens + 2048), np.random.default_rng(1)

    def text(length: int) -> np.ndarray:
        return draw.integers(model.vocabulary, size=length, dtype=np.int32)

    def run_ms(spans: list) -> float:
        started = time.perf_counter()
        model.call(lambda: model.run(cache, spans))
        cache.settle()
        return (time.perf_counter() - started) * 1000

    system, took_ms = text(system_tokens), 0.0
    for end in range(256, system_tokens + 256, 256):
        shared = cache.hold(b"system", system[:end], NO_IDS, spans := [])
        took_ms += run_ms(spans)
    print(f"prefill the system prompt, 256 tokens a pass: {took_ms:.0f} ms")
    contexts, times_ms = [], []
    for first in range(0, 64, 4):
        spans = []
        contexts += [cache.hold(bytes([n]), text(own_tokens), shared, spans) for n in range(first, first + 4)]
        times_ms.append(run_ms(spans))
    print(f"prefill {own_tokens} tokens each for 4 sessions: {np.median(times_ms):.0f} ms")
    for sessions in (1, 8, 64):
        for drafted in (0, 3):
            drafts = (
                [cache.branch(context, text(drafted + 1), range(-1, drafted)) for context in contexts[:sessions]]
                for _ in range(9)
            )
            print(f"check {sessions} sessions with {drafted} drafted: {np.median(list(map(run_ms, drafts))):.1f} ms")


if __name__ == "__main__":
    cyclopts.run(main)
