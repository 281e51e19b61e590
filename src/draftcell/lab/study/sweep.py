"""Runs every cell under every arm that the questions ask for, on all cores."""

import signal
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import cache, partial
from math import nan
from multiprocessing import Pool
from statistics import fmean

from msgspec.structs import replace

from draftcell.lab.check.checker import BASELINES
from draftcell.lab.scenario.spec import Scenario
from draftcell.lab.study.cache import Cache
from draftcell.lab.study.cells import Effort
from draftcell.lab.study.runs import Arm, Ceiling, Run

FIFO_LENGTHS = (1, 2, 3, 4, 5, 6, 7, 8, 10, 12, 14, 16, 20, 24, 32)  # at 0 it is verifier-only
FIRST_FIFO_LENGTH = 4

Job = tuple[Scenario, Arm | Ceiling]


@dataclass(frozen=True)
class Sample:
    """One cell under one arm, once for each seed."""

    scenarios: list[Scenario]
    runs: list[Run]

    @property
    def goodputs(self) -> list[float]:
        return [nan if run.goodput_tokens_s is None else run.goodput_tokens_s for run in self.runs]

    @property
    def goodput(self) -> float:
        return fmean(self.goodputs)

    @property
    def slowest(self) -> float:
        return fmean(run.slowest_5_percent_tokens_s for run in self.runs)

    @property
    def longest_wait_s(self) -> float:
        return max(run.longest_wait_s for run in self.runs)

    @property
    def served_all(self) -> bool:
        return not any(run.broken or run.refused_phones for run in self.runs)


Results = dict[Job, Sample]


def sweep(jobs: Iterable[Job], effort: Effort, runs: Cache, processes: int) -> Iterator[tuple[Job, Sample]]:
    """The slowest jobs start first, so that no core is left with one at the end."""
    with Pool(processes, _leave_signals_to_parent) as pool:
        yield from pool.imap_unordered(partial(_sample, effort, runs), sorted(jobs, key=_work, reverse=True))


def breaches(results: Results) -> list[str]:
    """The broken promises. A baseline may starve its phones, but may do nothing worse."""
    counts = Counter(
        (arm.control.policy, promise)
        for (_, arm), sample in results.items()
        for run in sample.runs
        for promise in run.broken
        if isinstance(arm, Arm) and (promise != "fair" or arm.control.policy not in BASELINES)
    )
    return [
        f"{name} broke the promise {promise} in {runs} of its runs" for (name, promise), runs in sorted(counts.items())
    ]


def climb(goodput: Callable[[int], float], start: int) -> int:
    """The length that beats its neighbours, found by steps from `start`."""
    goodput = cache(goodput)
    while True:
        at = FIFO_LENGTHS.index(start)
        best = max((start, *FIFO_LENGTHS[max(at - 1, 0) : at + 2]), key=goodput)
        if best == start:
            return best
        start = best


def _sample(effort: Effort, runs: Cache, job: Job) -> tuple[Job, Sample]:
    cell, arm = job
    scenarios = effort.repeats(cell)
    if isinstance(arm, Arm) and arm.best_length:
        control = arm.control

        def at(length: int) -> Arm:
            return Arm(replace(control, draft_length=length))

        start = 1 if cell.uplink.bytes_per_draft_token else FIRST_FIFO_LENGTH
        arm = at(climb(lambda length: runs.run(scenarios[0], at(length)).goodput_tokens_s or 0.0, start))
    return job, Sample(scenarios, [runs.run(scenario, arm) for scenario in scenarios])


def _work(job: Job) -> float:
    cell, arm = job
    if isinstance(arm, Ceiling):
        return 0.0
    turns_s = min(cell.phones[0].count, cell.verifier.max_batch) / cell.verifier.fixed_ms
    return turns_s * {"fifo": 6, "flow": 3, "cohorts": 2}.get(arm.control.policy, 1)


def _leave_signals_to_parent() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
