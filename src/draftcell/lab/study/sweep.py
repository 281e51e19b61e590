"""Runs every cell under every arm that the questions ask for, on all cores."""

import signal
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import cache, partial
from math import nan
from multiprocessing import Pool
from statistics import fmean

from msgspec.structs import replace

from draftcell.lab.check.checker import BASELINES
from draftcell.lab.scenario.spec import Scenario
from draftcell.lab.study.cache import RunCache
from draftcell.lab.study.cells import Effort
from draftcell.lab.study.runs import Arm, Ceiling, StudyRun
from draftcell.settings import ControlSettings

FIFO_LENGTHS = (1, 2, 3, 4, 5, 6, 7, 8, 10, 12, 14, 16, 20, 24, 32)  # at 0 it is verifier-only
TREE_TOKENS = (0, 1, 2, 3, 4, 6, 8, 12, 16, 20, 24, 32, 48, 64)
FIXED_LENGTH = ("fifo", "tetris")

Goodput = Callable[[ControlSettings], float]
Job = tuple[Scenario, Arm | Ceiling]


@dataclass(frozen=True)
class Sample:
    """One cell under one arm, once for each seed."""

    scenarios: list[Scenario]
    runs: list[StudyRun]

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


def sweep(jobs: Iterable[Job], effort: Effort, runs: RunCache, processes: int) -> Iterator[tuple[Job, Sample]]:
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


def climb(goodput: Callable[[int], float], start: int, among: Sequence[int] = FIFO_LENGTHS) -> int:
    """The value that beats its neighbours, found by steps from `start`."""
    goodput = cache(goodput)
    while True:
        at = among.index(start)
        best = max((start, *among[max(at - 1, 0) : at + 2]), key=goodput)
        if best == start:
            return best
        start = best


def best_length(goodput: Goodput, control: ControlSettings) -> ControlSettings:
    length = climb(lambda length: goodput(replace(control, draft_length=length)), control.draft_length)
    return replace(control, draft_length=length)


def best_settings(goodput: Goodput, control: ControlSettings, cell: Scenario) -> ControlSettings:
    """A rival at its best for this cell: its length, its tree's size and whether it fills empty slots."""
    goodput = cache(goodput)
    ranked, fixed = any(group.ranked for group in cell.phones), control.policy in FIXED_LENGTH

    def best_tree(control: ControlSettings) -> ControlSettings:
        tokens = climb(lambda tokens: goodput(replace(control, tree_tokens=tokens)), control.tree_tokens, TREE_TOKENS)
        return replace(control, tree_tokens=tokens)

    def improved(control: ControlSettings) -> ControlSettings:
        better = best_length(goodput, control) if fixed else control
        better = best_tree(better) if ranked else better
        return control if better == control else improved(better)

    if ranked:
        control = max((replace(control, tree_tokens=tokens) for tokens in (0, 4, 16)), key=goodput)
    control = improved(control)
    return max(control, improved(replace(control, fill_slots=True)), key=goodput) if fixed else control


def _sample(effort: Effort, runs: RunCache, job: Job) -> tuple[Job, Sample]:
    cell, arm = job
    scenarios = effort.repeats(cell)

    def goodput(control: ControlSettings) -> float:
        return runs.run(scenarios[0], Arm(control)).goodput_tokens_s or 0.0

    if isinstance(arm, Arm) and (arm.best or arm.best_length):
        start = replace(arm.control, draft_length=1) if cell.uplink.bytes_per_draft_token else arm.control
        arm = Arm(best_settings(goodput, start, cell) if arm.best else best_length(goodput, start))
    return job, Sample(scenarios, [runs.run(scenario, arm) for scenario in scenarios])


def _work(job: Job) -> float:
    cell, arm = job
    if isinstance(arm, Ceiling):
        return 0.0
    turns_s = min(cell.phones[0].count, cell.verifier.max_batch) / cell.verifier.fixed_ms
    return turns_s * {"fifo": 6, "tetris": 6, "flow": 3, "cohorts": 2}.get(arm.control.policy, 1)


def _leave_signals_to_parent() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
