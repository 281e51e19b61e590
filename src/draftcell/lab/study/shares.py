"""Who gets the uplink: the two findings of Multi-SPIN, tested against the shares that the shaper applied."""

from math import nan
from statistics import fmean

import numpy as np
from matplotlib.figure import Figure
from scipy.stats import spearmanr

from draftcell.control.estimates.crowd import Floats
from draftcell.lab.scenario.spec import draw_phones
from draftcell.lab.study.answers import Question, ResultTable, across, goodput_text, ratio, shown
from draftcell.lab.study.cells import HEAVY_DRAFTS, MODES, RUSH_HOUR, policy, vary
from draftcell.lab.study.plots import COLOURS, panels
from draftcell.lab.study.sweep import Results, Sample

CELLS = {
    "20 phones, 4 kB, 200 ms": vary(HEAVY_DRAFTS, count=20, fixed_ms=200.0),  # on a faster verifier, few would draft
    "600 phones, ids": RUSH_HOUR,
    "600 phones, 250 B": vary(RUSH_HOUR, bytes_per_draft_token=250),
    "600 phones, 4 kB": HEAVY_DRAFTS,
}
PLANNED = {name: MODES[name] for name in ("lockstep", "loose", "flow")}
EQUAL = {name: policy(arm.control.policy, equal_shares=True) for name, arm in PLANNED.items()}
TRAITS = {"channel": "Channel", "draft_tokens_s": "Drafting speed", "agreement": "Agreement"}
PLOTTED = ("lockstep", "channel"), ("lockstep", "draft_tokens_s"), ("loose", "agreement"), ("flow", "agreement")


def trait(sample: Sample, name: str) -> Floats:
    """The true value for each phone of each run."""
    return np.array([getattr(phone, name) for scenario in sample.scenarios for phone in draw_phones(scenario)])


def shares(sample: Sample) -> Floats:
    """As multiples of an equal share."""
    return np.concatenate([np.array(run.shares) * len(run.shares) for run in sample.runs])


def correlation(sample: Sample, name: str) -> float:
    return float(spearmanr(trait(sample, name), shares(sample)).statistic) if np.ptp(shares(sample)) else nan


def plot(results: Results) -> Figure:
    figure, every = panels(len(CELLS), len(PLOTTED), 8.4)
    places = [(title, cell, mode, name) for title, cell in CELLS.items() for mode, name in PLOTTED]
    for axes, (title, cell, mode, name) in zip(every, places, strict=True):
        sample = results[cell, PLANNED[mode]]
        values = trait(sample, name)
        axes.scatter(values, shares(sample), s=2 + 700 / (len(values) + 10), color=COLOURS[mode], linewidths=0)
        axes.axhline(1, color="black", linewidth=0.6)
        axes.set_title(f"{mode}: rank correlation {shown(correlation(sample, name), '+.2f')}", fontsize=9)
        axes.set(xlabel=TRAITS[name], ylabel=title if (mode, name) == PLOTTED[0] else "")
        axes.set_yscale("log", base=2)
        axes.yaxis.set_major_formatter(lambda times, _: f"{times:g}" if times >= 1 else f"1/{1 / times:g}")
        low, high = axes.get_ylim()
        axes.set_ylim(min(low, 0.45), max(high, 2.2))
    figure.supylabel("Each phone's mean share, as a multiple of an equal one", fontsize="medium")
    return figure


def tables(results: Results) -> list[ResultTable]:
    rows = []
    for title, cell in CELLS.items():
        for mode, arm in PLANNED.items():
            planned, equal = results[cell, arm], results[cell, EQUAL[mode]]
            ranks = [shown(correlation(planned, name), "+.2f") for name in TRAITS]
            gain = shown(ratio(planned.goodput, equal.goodput) - 1, "+.0%")
            drafted = f"{fmean(run.drafted_per_sequence for run in planned.runs):.1f}"
            rows.append([title, mode, drafted, *ranks, goodput_text(planned, arm), goodput_text(equal, arm), gain])
    caption = "The rank correlation of a phone's share with its true parameters, and what planning shares gains"
    return [
        ResultTable(
            caption, ["", "Mode", "Drafted a turn", *TRAITS.values(), "Goodput", "With equal shares", "Gain"], rows
        )
    ]


QUESTION = Question(
    "Do the paper's two findings hold here?",
    "Multi-SPIN finds that with one length the best shares favour weak phones, and that with a length for each "
    "phone they favour those that agree more. Each dot is one phone of one run. The controller sees only its own "
    "estimates; the plots use the true parameters.",
    across(CELLS.values(), PLANNED) + across(CELLS.values(), EQUAL),
    plot,
    tables,
)
