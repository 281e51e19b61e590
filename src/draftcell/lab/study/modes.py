"""What lockstep recovers when it goes by cohorts, and which mode suits which cell."""

from matplotlib.figure import Figure

from draftcell.lab.scenario.spec import Scenario
from draftcell.lab.study.answers import Question, ResultTable, across, goodput_row, ratio, shown
from draftcell.lab.study.cells import BEST_MODES as MODES
from draftcell.lab.study.cells import PACKED, RUSH_HOUR, vary
from draftcell.lab.study.plots import grouped_bars, legend, panels, parts_of_ceiling
from draftcell.lab.study.runs import Arm, Ceiling
from draftcell.lab.study.sweep import Results

CELLS = PACKED | {
    "20 phones": vary(RUSH_HOUR, count=20),
    "150 phones": vary(RUSH_HOUR, count=150),
    "1,000 phones": vary(RUSH_HOUR, count=1000),
    "1 kB a token": vary(RUSH_HOUR, bytes_per_draft_token=1000),
    "300 ms round trip": vary(RUSH_HOUR, round_trip_ms=300.0),
}
MODES_AND_CEILING: dict[str, Arm | Ceiling] = {**MODES, "ceiling": Ceiling()}


def plot(results: Results) -> Figure:
    figure, (top, bottom) = panels(2, 1, 6.0)
    parts_of_ceiling(top, results, CELLS, MODES)
    slowest = {name: [results[cell, arm].slowest for cell in CELLS.values()] for name, arm in MODES.items()}
    grouped_bars(bottom, list(CELLS), slowest, lambda rate: f"{rate:.{int(rate < 10)}f}")
    top.set(ylabel="Goodput, % of the ceiling", ylim=(0, 105))
    bottom.set(ylabel="Slowest 5%, tokens/s (log scale)")
    bottom.set_yscale("symlog", linthresh=1, linscale=0.3)
    bottom.yaxis.set_major_formatter("{x:g}")
    legend(figure, top)
    return figure


def tables(results: Results) -> list[ResultTable]:
    def recovered(cell: Scenario) -> str:
        lockstep, cohorts, flow = (results[cell, MODES[name]].goodput for name in ("lockstep", "cohorts", "flow"))
        return shown(ratio(cohorts - lockstep, flow - lockstep), ".0%")

    def tails(cell: Scenario) -> list[str]:
        samples = (results[cell, arm] for arm in MODES.values())
        return [f"{sample.slowest:.1f}; {sample.longest_wait_s:.1f} s" for sample in samples]

    return [
        ResultTable(
            "Goodput, and how much of the way from lockstep to flow cohorts goes",
            ["", *MODES_AND_CEILING, "recovered"],
            [[name, *goodput_row(results, cell, MODES_AND_CEILING), recovered(cell)] for name, cell in CELLS.items()],
        ),
        ResultTable(
            "Tokens/s for the slowest 5% of phones; the longest wait in any run",
            ["", *MODES],
            [[name, *tails(cell)] for name, cell in CELLS.items()],
        ),
    ]


QUESTION = Question(
    "How much does lockstep recover in cohorts, and which mode suits which cell?",
    "Cohorts keeps one length and a barrier for each group of similar phones, and the groups take turns at the "
    "verifier. The cells after the first three are rush-hour with the change that is named.",
    across(CELLS.values(), MODES_AND_CEILING),
    plot,
    tables,
)
