"""`draftcell study`"""

import os
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import TypeVar

import matplotlib  # noqa: F401  # first, since its extra brings the lab's too
from rich.console import Console
from rich.progress import track

from draftcell.errors import UserError
from draftcell.lab.cluster.processes import interruptible
from draftcell.lab.sim.world import ViolationError
from draftcell.lab.study.cache import RunCache
from draftcell.lab.study.cells import FULL, QUICK
from draftcell.lab.study.page import write_page
from draftcell.lab.study.questions import QUESTIONS
from draftcell.lab.study.sweep import breaches, sweep

T = TypeVar("T")
LOGGED_STEPS = 20


# `quick` gains time, by how much was not recorded. It is off since one short seed gives only rough shapes. Turn it on
# to try a change before the whole study. See journal/study.md.
def study(*questions: str, quick: bool = False, out: Path = Path("study"), jobs: int | None = None) -> None:
    """Sweep the policies over many cells in the simulator, and write one HTML report with plots.

    All of it takes about five core-hours. Each run is kept, so the same command carries on after an interruption.
    Exits with 1 if any run broke a promise, other than a baseline by its waits.

    Examples: `draftcell study --quick`, `draftcell study floor shares --out results`

    Parameters
    ----------
    questions
        Any of lengths, stragglers, modes, verifiers, shares and floor. The default is all six.
    quick
        Use small cells, short runs and one seed, for the rough shapes in a few core-minutes.
    out
        A folder for report.html, the plots and the runs.
    jobs
        How many runs to make at once. The default is one for each core.
    """
    if unknown := [name for name in questions if name not in QUESTIONS]:
        raise UserError(f"{unknown[0]}: a question must be one of {', '.join(QUESTIONS)}")
    if jobs is not None and jobs < 1:
        raise UserError("--jobs: must be 1 or more")
    asked = {name: QUESTIONS[name] for name in questions or QUESTIONS}
    wanted = list(dict.fromkeys(job for question in asked.values() for job in question.jobs))
    effort = QUICK if quick else FULL
    interruptible()
    try:
        cache = RunCache(out / "runs")
        samples = sweep(wanted, effort, cache, min(jobs or os.cpu_count() or 1, len(wanted)))
        results = dict(_progress(samples, len(wanted)))
        print(f"The report is {write_page(asked, results, effort, cache.code, out)}")
    except OSError as error:
        raise UserError(f"{error.filename or out}: {error.strerror}") from error
    except ViolationError as error:
        sys.exit(f"draftcell: {error}")
    except KeyboardInterrupt:
        print("Stopped. The finished runs are kept, and the same command carries on from them.", file=sys.stderr)
        raise
    if broken := breaches(results):
        sys.exit(f"draftcell: {'; '.join(broken)}. The report marks where.")


def _progress(steps: Iterator[T], total: int) -> Iterator[T]:
    """A bar on a terminal, and now and then a line in a log."""
    console = Console(stderr=True)
    for done, step in enumerate(track(steps, "Sweeping", total, console=console, disable=not console.is_terminal), 1):
        if not console.is_terminal and done * LOGGED_STEPS % total < LOGGED_STEPS:
            print(f"{done} of {total} figures", file=sys.stderr)
        yield step
