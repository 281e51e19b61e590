"""Whether the modes keep their order with ranked guesses, and on a verifier that must prefill."""

from matplotlib.figure import Figure

from draftcell.lab.study.answers import Question, ResultTable, across, goodput_row
from draftcell.lab.study.cells import BEST_MODES, RUSH_HOUR, TOKEN_COST, vary
from draftcell.lab.study.plots import legend, panels, parts_of_ceiling
from draftcell.lab.study.runs import Arm, Ceiling
from draftcell.lab.study.sweep import Results
from draftcell.settings import ControlSettings

RANKED = {"ranked": 4, "confidence_bias": (0.7, 1.5)}
PREFILL = {"prefill_token_ms": 0.1, "cache_tokens": 250_000}
CELLS = {
    "ranked": vary(RUSH_HOUR, max_batch_tokens=1024, **RANKED),
    "ranked-token-cost": vary(TOKEN_COST, **RANKED),
    "token-cost, prefill": vary(TOKEN_COST, **PREFILL),
    "ranked-token-cost, prefill": vary(TOKEN_COST, **RANKED, **PREFILL),
}
ARMS = {name: arm for name, arm in BEST_MODES.items() if name not in ("flow", "verifier-only")}
ARMS |= {"tetris": Arm(ControlSettings(policy="tetris"), best=True), "flow": BEST_MODES["flow"]}
ARMS_AND_CEILING: dict[str, Arm | Ceiling] = {**ARMS, "ceiling": Ceiling()}


def plot(results: Results) -> Figure:
    figure, (axes,) = panels(1, 1, 3.6)
    parts_of_ceiling(axes, results, CELLS, ARMS)
    axes.set(ylabel="Goodput, % of the ceiling for chains")
    legend(figure, axes)
    return figure


def tables(results: Results) -> list[ResultTable]:
    rows = [[name, *goodput_row(results, cell, ARMS_AND_CEILING)] for name, cell in CELLS.items()]
    return [ResultTable("Goodput", ["", *ARMS_AND_CEILING], rows)]


QUESTION = Question(
    "Do ranked guesses or prefill change which mode is best?",
    "Ranked phones give four guesses a step. Every policy but cohorts may order trees from them, of the size that "
    "suits it best. With prefill, each token of a prompt costs 0.1 ms. The ceiling is for plain chains.",
    across(CELLS.values(), ARMS_AND_CEILING),
    plot,
    tables,
)
