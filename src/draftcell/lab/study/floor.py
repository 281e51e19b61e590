"""What each step of the rate floor costs."""

from matplotlib.figure import Figure

from draftcell.lab.scenario.spec import Scenario
from draftcell.lab.study.answers import Question, ResultTable, goodput_text, ratio, shown
from draftcell.lab.study.cells import PACKED, policy
from draftcell.lab.study.plots import COLOURS, legend, panels
from draftcell.lab.study.runs import Arm, Ceiling
from draftcell.lab.study.sweep import Results

FLOORS = (0.0, 1.0, 2.0, 3.0, 4.0, 5.0)
FLOWS = [policy("flow", floor_tokens_s=floor) for floor in FLOORS]
CEILINGS = [Ceiling(floor) for floor in FLOORS]


def costs(results: Results, cell: Scenario, arms: list[Arm] | list[Ceiling]) -> list[float]:
    """In percent of the goodput with no floor."""
    return [100 - 100 * ratio(results[cell, arm].goodput, results[cell, arms[0]].goodput) for arm in arms]


def plot(results: Results) -> Figure:
    figure, every = panels(2, len(PACKED), 5.6)
    for top, bottom, (title, cell) in zip(every, every[len(PACKED) :], PACKED.items(), strict=False):
        top.plot(FLOORS, costs(results, cell, FLOWS), "o-", color=COLOURS["flow"], label="flow")
        top.plot(FLOORS, costs(results, cell, CEILINGS), "--", color="black", label="the best schedule, if one exists")
        top.set(title=title)
        top.sharey(every[0])
        bottom.plot(FLOORS, [results[cell, arm].slowest for arm in FLOWS], "o-", color=COLOURS["flow"])
        bottom.plot(FLOORS, FLOORS, ":", color="black", label="the floor")
        bottom.set(xlabel="Floor, tokens/s")
    every[0].set_ylabel("Goodput lost, %")
    every[len(PACKED)].set_ylabel("Slowest 5% of phones, tokens/s")
    every[len(PACKED)].legend(frameon=False)
    legend(figure, every[0])
    return figure


def tables(results: Results) -> list[ResultTable]:
    def rows(cell: Scenario) -> list[list[str]]:
        steps = zip(FLOORS, FLOWS, costs(results, cell, FLOWS), costs(results, cell, CEILINGS), strict=True)
        return [
            [
                f"{floor:g}",
                goodput_text(results[cell, arm], arm),
                shown(cost / 100, "z.1%"),
                f"{results[cell, arm].slowest:.2f}",
                shown(least / 100, "z.1%"),
            ]
            for floor, arm, cost, least in steps
        ]

    head = ["Floor", "Goodput", "Lost", "Slowest 5%", "Lost by the best schedule"]
    return [ResultTable(title, head, rows(cell)) for title, cell in PACKED.items()]


QUESTION = Question(
    "What does each step of the rate floor cost?",
    "Flow under each floor, beside the linear program that gives the ceiling, with the same floor for every phone. "
    "Where no schedule can meet the floor the program has no answer, and flow lowers the floor evenly.",
    [(cell, arm) for cell in PACKED.values() for arms in (FLOWS, CEILINGS) for arm in arms],
    plot,
    tables,
)
