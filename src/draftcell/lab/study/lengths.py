"""One length against a length for each phone, as the cell changes."""

from dataclasses import dataclass

from matplotlib.figure import Figure

from draftcell.lab.scenario.spec import Scenario
from draftcell.lab.study.answers import Question, ResultTable, across, goodput_row, ratio, shown
from draftcell.lab.study.cells import HEAVY_DRAFTS, MODES_AND_CEILING, RUSH_HOUR, vary
from draftcell.lab.study.plots import curves, legend, panels
from draftcell.lab.study.sweep import Results


@dataclass(frozen=True)
class Axis:
    label: str
    base: Scenario
    key: str
    steps: tuple[float, ...]

    @property
    def cells(self) -> list[Scenario]:
        return [vary(self.base, **{self.key: step}) for step in self.steps]


AXES = (
    Axis("Phones, sending token ids", RUSH_HOUR, "count", (20, 60, 150, 300, 600, 1000)),
    Axis("Phones, sending 4 kB a token", HEAVY_DRAFTS, "count", (20, 60, 150, 300, 600, 1000)),
    Axis("Payload, bytes a drafted token", RUSH_HOUR, "bytes_per_draft_token", (0, 250, 1000, 4000, 16_000)),
    Axis("Uplink Mbit/s, token ids", RUSH_HOUR, "capacity_mbit_s", (5.0, 10.0, 40.0)),
    Axis("Uplink Mbit/s, 4 kB a token", HEAVY_DRAFTS, "capacity_mbit_s", (10.0, 40.0, 160.0, 640.0)),
    Axis("Verifier, ms a batch", RUSH_HOUR, "fixed_ms", (15.0, 30.0, 60.0)),
    Axis("Verifier, ms a token", RUSH_HOUR, "per_token_ms", (0.0, 0.1, 0.3, 0.8)),
    Axis("Round trip, ms", RUSH_HOUR, "round_trip_ms", (25.0, 100.0, 300.0)),
)
CELLS = list(dict.fromkeys(cell for axis in AXES for cell in axis.cells))


def plot(results: Results) -> Figure:
    figure, every = panels(2, 4, 6.6)
    for axes, axis in zip(every, AXES, strict=True):
        lines = {name: [results[cell, arm] for cell in axis.cells] for name, arm in MODES_AND_CEILING.items()}
        curves(axes, axis.steps, lines)
        axes.set_xlabel(axis.label)
        axes.tick_params(labelsize=8)
    figure.supylabel("Goodput, tokens/s", fontsize="medium")
    legend(figure, every[0], hollow=True)
    return figure


def tables(results: Results) -> list[ResultTable]:
    def gain(cell: Scenario, name: str, over: str) -> str:
        new, old = (results[cell, MODES_AND_CEILING[each]].goodput for each in (name, over))
        return shown(ratio(new, old), ".2f")

    return [
        ResultTable(
            axis.label,
            ["", *MODES_AND_CEILING, "loose / lockstep", "flow / verifier-only"],
            [
                [
                    f"{step:,g}",
                    *goodput_row(results, cell, MODES_AND_CEILING),
                    gain(cell, "loose", "lockstep"),
                    gain(cell, "flow", "verifier-only"),
                ]
                for step, cell in zip(axis.steps, axis.cells, strict=True)
            ],
        )
        for axis in AXES
    ]


QUESTION = Question(
    "How do one length and per-phone lengths compare, and when is drafting not worth it?",
    "Each panel changes one thing in rush-hour. In cell-wide rounds, lockstep has one length and loose has one for "
    "each phone. Without the barrier, fifo has one length and flow has one for each phone. Drafting pays only where "
    "a line is above verifier-only.",
    across(CELLS, MODES_AND_CEILING),
    plot,
    tables,
)
