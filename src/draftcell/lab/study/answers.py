"""What a question needs run, and the plot and tables that it makes of the results."""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from math import isnan, nan

from matplotlib.figure import Figure

from draftcell.lab.scenario.spec import Scenario
from draftcell.lab.study.runs import Arm, Ceiling
from draftcell.lab.study.sweep import FIXED_LENGTH, Job, Results, Sample


@dataclass(frozen=True)
class ResultTable:
    caption: str
    head: list[str]
    rows: list[list[str]]


@dataclass(frozen=True)
class Question:
    title: str
    method: str
    jobs: list[Job]
    plot: Callable[[Results], Figure]
    tables: Callable[[Results], list[ResultTable]]


def across(cells: Iterable[Scenario], arms: Mapping[str, Arm | Ceiling]) -> list[Job]:
    return [(cell, arm) for cell in cells for arm in arms.values()]


def ratio(part: float, whole: float) -> float:
    return part / whole if whole else nan


def shown(value: float, form: str) -> str:
    return "none" if isnan(value) else format(value, form)


def goodput_text(sample: Sample, arm: Arm | Ceiling) -> str:
    """With the settings that a search found, and a star if a promise was broken or a phone refused."""
    run, found = sample.runs[0], ""
    if isinstance(arm, Arm) and (arm.best or arm.best_length):
        found = str(run.draft_length) * (arm.control.policy in FIXED_LENGTH)
        found += f"x{run.tree_tokens}" * bool(run.tree_tokens) + "+fill" * run.fill_slots
    return shown(sample.goodput, ",.0f") + "*" * (not sample.served_all) + (found and f" ({found})")


def goodput_row(results: Results, cell: Scenario, arms: Mapping[str, Arm | Ceiling]) -> list[str]:
    return [goodput_text(results[cell, arm], arm) for arm in arms.values()]
