"""`draftcell chaos`"""

import os
import signal
import sys
from collections import Counter
from collections.abc import Iterator
from functools import partial
from multiprocessing import Pool
from pathlib import Path
from typing import Annotated, BinaryIO

import msgspec
from rich.console import Console
from rich.progress import track

from draftcell.cli.options import within
from draftcell.errors import UserError
from draftcell.lab.sim.chaos import CROWD, FLEETS, SeedOutcome, run_seed
from draftcell.lab.sim.findings import Excuse, Harm, most_excused

Seed = Annotated[int, within(0, 2**31 - 1)]
Count = Annotated[int, within(1, 2**31 - 1)]


def chaos(
    *,
    seeds: Count = 100,
    first: Seed = 0,
    jobs: Count | None = None,
    replay: Seed | None = None,
    only: str | None = None,
    out: Path | None = None,
) -> None:
    """Run simulated fleets through random faults, checking safety at every step and progress afterwards.

    Examples: `draftcell chaos --seeds 10000`, `draftcell chaos --replay 1234`

    Parameters
    ----------
    seeds
        How many runs to make.
    first
        The first run's seed.
    jobs
        How many to make at once. The default is one for each core.
    replay
        Make only the run with this seed, and print its faults and the servers' log.
    only
        Run just this one of each seed's fleets, such as `train`. A failure names its fleet.
    out
        A file for each seed's outcome, as a line of JSON, written as the seed ends.
    """
    if only not in (None, *FLEETS):
        raise UserError(f"--only: must be one of {', '.join(FLEETS)}")
    with Path(out or os.devnull).open("wb", buffering=0) as file:
        runs = _runs(range(first, first + seeds), jobs, only) if replay is None else [run_seed(replay, print, only)]
        outcomes = [_shown(outcome, file) for outcome in runs]
    failed = sum(bool(outcome.failure) for outcome in outcomes)
    faults = sum((outcome.faults for outcome in outcomes), Counter[str]())
    print(
        f"{len(outcomes):,} run, {failed:,} failed: {faults.total():,} faults of {len(faults)} kinds, "
        f"{sum(outcome.epochs for outcome in outcomes):,} epochs, "
        f"{sum(outcome.checks for outcome in outcomes):,} acks checked against the disks, "
        f"{sum(outcome.simulated_s for outcome in outcomes) / 3600:.2f} simulated hours"
    )
    judged = sum(outcome.waits_judged for outcome in outcomes) / len(outcomes)
    crowded = sum(outcome.most_seated >= CROWD for outcome in outcomes) / len(outcomes)
    print(
        f"{judged:.0%} of the seeds judged every wait, also during faults. {crowded:.1%} seated {CROWD} phones or more "
        f"in one cell, and the most was {max(outcome.most_seated for outcome in outcomes):,}."
    )
    _print_findings(outcomes)
    overused = list(_overused(outcomes))
    for sentence in overused:
        print(sentence)
    sys.exit(1 if failed or overused else 0)


def _overused(outcomes: list[SeedOutcome]) -> Iterator[str]:
    for excuse in Excuse:
        seeds, most = sum(bool(each.excused[excuse]) for each in outcomes), most_excused(excuse, len(outcomes))
        if seeds > most:
            yield f"Excused too often, in {seeds:,} seeds where chance explains {most:,}: {excuse}"


def _print_findings(outcomes: list[SeedOutcome]) -> None:
    kinds = Counter(failure.kind for outcome in outcomes for failure in outcome.failures)
    print("Failures of text: " + ", ".join(f"{kinds[harm]:,} {harm}" for harm in Harm))
    print(f"Others: {kinds['unsafe']:,} unsafe, {kinds['crash']:,} crashed, {kinds['late']:,} late")
    for excuse, sessions in sum((outcome.excused for outcome in outcomes), Counter[str]()).most_common():
        print(f"Excused for {sessions:,} sessions: {excuse}")


def _runs(seeds: range, jobs: int | None, only: str | None) -> Iterator[SeedOutcome]:
    with Pool(min(jobs or os.cpu_count() or 1, len(seeds)), signal.signal, (signal.SIGINT, signal.SIG_IGN)) as pool:
        runs, console = pool.imap_unordered(partial(run_seed, only=only), seeds), Console(stderr=True)
        yield from track(runs, "Seeds", len(seeds), console=console, transient=True, disable=not sys.stdout.isatty())


def _shown(outcome: SeedOutcome, file: BinaryIO) -> SeedOutcome:
    file.write(msgspec.json.encode(outcome) + b"\n")
    for failure in outcome.failures:
        kind = f"TEXT {failure.kind}" if failure.kind in list(Harm) else failure.kind
        print(f"seed {outcome.seed}, fleet {failure.fleet}: {kind}: {failure.what}", flush=True)
    return outcome
