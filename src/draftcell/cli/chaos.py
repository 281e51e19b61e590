"""`draftcell chaos`"""

import os
import signal
import sys
from collections import Counter
from multiprocessing import Pool

from rich.console import Console
from rich.progress import track

from draftcell.errors import UserError
from draftcell.lab.sim.chaos import CROWD, Outcome, run_seed


def chaos(*, seeds: int = 100, first: int = 0, jobs: int | None = None, replay: int | None = None) -> None:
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
    """
    for flag, value, least in (("seeds", seeds, 1), ("first", first, 0), ("jobs", jobs, 1), ("replay", replay, 0)):
        if value is not None and not least <= value < 2**31:
            raise UserError(f"--{flag}: must be from {least} to {2**31 - 1}")
    if replay is not None:
        outcomes = [_shown(run_seed(replay, print))]
    else:
        with Pool(min(jobs or os.cpu_count() or 1, seeds), signal.signal, (signal.SIGINT, signal.SIG_IGN)) as pool:
            runs = pool.imap_unordered(run_seed, range(first, first + seeds))
            console = Console(stderr=True)
            shown = track(runs, "Seeds", seeds, console=console, transient=True, disable=not sys.stdout.isatty())
            outcomes = [_shown(outcome) for outcome in shown]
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
    sys.exit(1 if failed else 0)


def _shown(outcome: Outcome) -> Outcome:
    if outcome.failure:
        print(f"seed {outcome.seed}: {outcome.failure}", flush=True)
    return outcome
