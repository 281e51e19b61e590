"""The look that all of the study's plots share."""

from collections.abc import Callable, Mapping, Sequence

import numpy as np
from matplotlib.artist import Artist
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.lines import Line2D

from draftcell.lab.scenario.spec import Scenario
from draftcell.lab.study.runs import Arm, Ceiling
from draftcell.lab.study.sweep import Results, Sample

COLOURS = {
    "flow": "#0072b2",
    "cohorts": "#009e73",
    "fifo": "#56b4e9",
    "tetris": "#7b5ea7",
    "loose": "#e69f00",
    "loose+ahead": "#f3cf80",
    "lockstep+ahead": "#eaae80",
    "lockstep": "#d55e00",
    "naive": "#cc79a7",
    "verifier-only": "#888888",
    "ceiling": "#000000",
}
LABELS = {"fifo": "fifo, best length"}
REFERENCES = {"ceiling": "--", "verifier-only": ":"}
WIDTH_INCHES = 11.0


def panels(rows: int, columns: int, height_inches: float) -> tuple[Figure, list[Axes]]:
    figure = Figure(figsize=(WIDTH_INCHES, height_inches), layout="constrained")
    every = list(figure.subplots(rows, columns, squeeze=False).flat)
    for axes in every:
        axes.spines[["top", "right"]].set_visible(False)
        axes.set_axisbelow(True)
        axes.grid(alpha=0.25)
    return figure, every


def grouped_bars(
    axes: Axes, groups: list[str], heights: Mapping[str, list[float]], label: Callable[[float], str]
) -> None:
    places, width = np.arange(len(groups)), 0.85 / len(heights)
    for index, (name, row) in enumerate(heights.items()):
        at = places + width * (index - (len(heights) - 1) / 2)
        axes.bar_label(
            axes.bar(at, row, width, color=COLOURS[name], label=LABELS.get(name, name)), fmt=label, fontsize=6
        )
    axes.set_xticks(places, groups)
    axes.grid(False, axis="x")


def parts_of_ceiling(axes: Axes, results: Results, cells: Mapping[str, Scenario], arms: Mapping[str, Arm]) -> None:
    parts = {
        name: [100 * results[cell, arm].goodput / results[cell, Ceiling()].goodput for cell in cells.values()]
        for name, arm in arms.items()
    }
    grouped_bars(axes, list(cells), parts, "{:.0f}".format)


def curves(axes: Axes, steps: Sequence[float], lines: Mapping[str, Sequence[Sample]]) -> None:
    """Goodput at evenly spaced steps. A band spans the seeds, and a hollow dot did not serve everyone as promised."""
    places = range(len(steps))
    for name, samples in lines.items():
        colour, means = COLOURS[name], [sample.goodput for sample in samples]
        axes.plot(places, means, REFERENCES.get(name, "-"), color=colour, label=LABELS.get(name, name))
        each = np.array([sample.goodputs for sample in samples])
        axes.fill_between(places, each.min(axis=1), each.max(axis=1), color=colour, alpha=0.12, linewidth=0)
        if name not in REFERENCES:
            faces = [colour if sample.served_all else "white" for sample in samples]
            axes.scatter(places, means, s=22, facecolors=faces, edgecolors=colour, zorder=3)
    axes.set_xticks(places, [f"{step:,g}" for step in steps])
    axes.set_ylim(bottom=0)
    axes.yaxis.set_major_formatter("{x:,.0f}")


def key(axes: Axes, hollow: bool) -> tuple[list[Artist], list[str]]:
    handles, labels = axes.get_legend_handles_labels()
    if hollow:
        handles.append(Line2D([], [], color="black", marker="o", markerfacecolor="white", linestyle=""))
        labels.append("broke a promise or refused")
    return handles, labels


def legend(figure: Figure, axes: Axes, hollow: bool = False) -> None:
    """One legend above all panels, of what this one shows."""
    handles, labels = key(axes, hollow)
    figure.legend(handles, labels, loc="outside upper center", ncols=4 if hollow else len(labels), frameon=False)
