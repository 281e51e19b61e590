"""Runs `plan`'s simulations in other processes, and shows how far each has got."""

import signal
from collections.abc import Callable, Generator, Sequence
from contextlib import nullcontext, suppress
from multiprocessing import TimeoutError as NotYet
from multiprocessing import get_context
from multiprocessing.pool import IMapIterator
from multiprocessing.queues import SimpleQueue
from typing import NamedTuple, TypeVar

from rich.console import Console
from rich.progress import BarColumn, Progress, TaskID, TaskProgressColumn, TextColumn, TimeRemainingColumn

from draftcell.lab.report.report import Report
from draftcell.lab.scenario.spec import Scenario
from draftcell.lab.sim.run import simulate
from draftcell.settings import ControlSettings

REFRESH_S = 0.2

Job = TypeVar("Job")
Answer = TypeVar("Answer")


class PlanProgress(NamedTuple):
    what: str
    part: float  # of the simulation's time that has passed


_steps: "SimpleQueue[PlanProgress] | None" = None  # in a worker, the way to its parent


def simulate_in_view(what: str, scenario: Scenario, control: ControlSettings) -> Report:
    """Simulate, with a bar of that name if this process is one of the workers."""

    def tell(t: float) -> None:
        if _steps is not None:
            _steps.put(PlanProgress(what, t / scenario.duration_s))

    return simulate(scenario, control, progress=tell)


def answers(work: Callable[[Job], Answer], jobs: Sequence[Job], processes: int) -> Generator[Answer, None, None]:
    """In the order of the jobs. The bars are off the screen while the caller has an answer, so that it may print."""
    context, bars = get_context("spawn"), _Bars()
    steps: SimpleQueue[PlanProgress] = context.SimpleQueue()
    with context.Pool(min(processes, len(jobs)), _start_worker, (steps,)) as pool:
        pending = pool.imap(work, jobs)
        for _ in jobs:
            yield bars.show_until(pending, steps)


def _start_worker(steps: "SimpleQueue[PlanProgress]") -> None:
    global _steps
    _steps = steps
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the parent ends its workers


class _Bars:
    """One bar for each running simulation on a terminal, and a line as each begins anywhere else."""

    def __init__(self) -> None:
        self._console = Console(stderr=True, highlight=False)
        self._running: list[str] = []

    def show_until(self, pending: "IMapIterator[Answer]", steps: "SimpleQueue[PlanProgress]") -> Answer:
        columns = TextColumn("{task.description}"), BarColumn(20), TaskProgressColumn(), TimeRemainingColumn()
        progress = Progress(*columns, console=self._console, transient=True, redirect_stdout=False)
        tasks = {what: progress.add_task(what, total=1) for what in self._running}
        with progress if self._console.is_interactive else nullcontext():
            while True:
                with suppress(NotYet):
                    return pending.next(REFRESH_S)
                while not steps.empty():
                    self._take(steps.get(), progress, tasks)

    def _take(self, step: PlanProgress, progress: Progress, tasks: dict[str, TaskID]) -> None:
        if step.what not in tasks:
            self._running.append(step.what)
            tasks[step.what] = progress.add_task(step.what, total=1)
            if not self._console.is_interactive:
                self._console.print(f"Simulating {step.what}", soft_wrap=True)
        progress.update(tasks[step.what], completed=step.part)
        if step.part >= 1:
            self._running.remove(step.what)
            progress.remove_task(tasks.pop(step.what))
