"""What the n-gram drafter gains across a radio's round trip, alone and in a crowd. It is simulated, on recorded text.

    python benchmarks/ngram_round_trips.py asked.jsonl corpus.jsonl [--phones 1 --phones 300] [--round-trips-ms 40]

`record_text.py` makes both files. The table is built from the corpus, and riders ask the other file's questions. The
n-gram guesses are the real ones, at 0.2 ms a step. The small model's are replayed, at 30 steps a second.
"""

import itertools
import statistics
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from pathlib import Path

import cyclopts
from msgspec.structs import replace

from draftcell.guess.samples import read_samples
from draftcell.lab.phones import asking
from draftcell.lab.phones.ranked_drafter import PacedRankedDrafter
from draftcell.lab.phones.recorded_drafters import RankedRecordedDrafter
from draftcell.lab.scenario.spec import load_scenario
from draftcell.lab.sim.run import simulate
from draftcell.models.ngrams.build import build_table
from draftcell.models.ngrams.drafter import Guesser, NgramDrafter
from draftcell.models.ngrams.table import NgramTable
from draftcell.models.standin.recording import Ids
from draftcell.settings import ControlSettings

STEPS_S = {"none": 0.001, "ngrams": 5000, "model": 30}


@cache
def table_of(corpus: Path) -> NgramTable:
    return NgramTable(build_table(read_samples(corpus, lambda replies: []), 0, 10**6))


class PacedNgrams(PacedRankedDrafter):
    cheap = NgramDrafter.cheap

    def __init__(self, clock, steps_s, table):
        super().__init__(clock, steps_s)
        self._table, self._request = table, None

    def _prepare(self, request, tokens, path):
        if request is not self._request:
            self._request, self._guesser = request, Guesser(self._table, Ids().encode(request.text))
        guesses = self._guesser.guesses(tokens, path)
        return lambda: guesses


def run(job):
    scenario, corpus, kind = job
    ngrams = kind == "ngrams" and (lambda clock, steps_s, *_: PacedNgrams(clock, steps_s, table_of(corpus)))
    asking.RankedRecordedDrafter = ngrams or RankedRecordedDrafter
    report = simulate(scenario, ControlSettings())
    if not report.held:
        raise SystemExit(f"a promise was broken with {kind}, seed {scenario.seed}")
    return report.goodput_tokens_s


def main(
    asked: Path,
    corpus: Path,
    *,
    scenario: str = "ranked",
    phones: tuple[int, ...] = (1, 300),
    round_trips_ms: tuple[float, ...] = (5, 20, 40, 80),
    drafters: tuple[str, ...] = tuple(STEPS_S),
    server_guesses: tuple[int, ...] = (0, 1),
    think_s: float = 0,
    seeds: int = 3,
) -> None:
    """Each figure is the median over the seeds, with its range, and its ratio to the first drafter's.

    Riders who think for over 0.2 s between questions take a new seat each time, so the cell must learn them afresh.
    """
    base = replace(load_scenario(scenario), replies=str(asked), warmup_s=6)
    with ProcessPoolExecutor(3) as pool:
        for count, guesses, trip_ms in itertools.product(phones, server_guesses, round_trips_ms):
            plan = replace(base, corpus=str(corpus) if guesses else None, duration_s=12 + (60 + 20 * think_s) / count)
            line, first = f"{count} phones, {trip_ms:g} ms{', the server guesses' * guesses}:", None
            for kind in drafters:
                group = replace(base.phones[0], count=count, round_trip_ms=trip_ms, think_s=think_s)
                group = replace(group, draft_tokens_s=STEPS_S[kind])
                jobs = [(replace(plan, phones=(group,), seed=seed + 1), corpus, kind) for seed in range(seeds)]
                median = statistics.median(rates := list(pool.map(run, jobs)))
                first = first or median
                line += f" {kind} {median:,.1f} ({min(rates):,.0f}-{max(rates):,.0f}) {median / first:.2f}x;"
            print(line, flush=True)


if __name__ == "__main__":
    cyclopts.run(main)
