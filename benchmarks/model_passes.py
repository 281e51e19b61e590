"""What one pass of a model costs, by its shape. Start several on the same cores to see how they share them.

python benchmarks/model_passes.py [--drafter] [--threads 4]
"""

import copy
import time
from statistics import median

import cyclopts

from draftcell.models.load import load_model

TARGET, DRAFTER = "HuggingFaceTB/SmolLM2-360M-Instruct", "HuggingFaceTB/SmolLM2-135M-Instruct"
CONTEXT_TOKENS = 150
CHECKS = (1, 1), (1, 4), (4, 1), (4, 4), (16, 1), (16, 4)
READS = 64, 128, 256


def main(*, drafter: bool = False, threads: int = 4, repeats: int = 7, quick: bool = False) -> None:
    """`--quick` times one token and one chunk only."""
    model = load_model(DRAFTER if drafter else TARGET, threads, exact=not drafter)
    from draftcell.models.real.attention import KeysAndValues, Span

    filled = KeysAndValues()

    def time_pass(sessions: int, tokens: int, scored: int) -> None:
        spans = [Span(copy.deepcopy(filled), CONTEXT_TOKENS, [7] * tokens, scored) for _ in range(sessions)]
        times = []
        for _ in range(repeats):
            start = time.perf_counter()
            model.run(spans)
            times.append(time.perf_counter() - start)
        took_s, what = median(times), "check" if scored else "read"
        print(
            f"{what:5} {sessions:2} x {tokens:3}: {took_s * 1000:4.0f} ms, {sessions * tokens / took_s:3.0f} tokens/s"
        )

    def time_all() -> None:
        model.run([Span(filled, 0, [5] * CONTEXT_TOKENS, 0)])
        for sessions, tokens in CHECKS[:1] if quick else CHECKS:
            time_pass(sessions, tokens, tokens)
        for tokens in READS[1:2] if quick else READS:
            time_pass(1, tokens, 0)

    model.call(time_all)


if __name__ == "__main__":
    cyclopts.run(main)
