"""What a few slow phones cost naive rounds, and what each cure brings back."""

from matplotlib.figure import Figure
from msgspec.structs import replace

from draftcell.lab.scenario.spec import Scenario, Spread
from draftcell.lab.study.answers import Question, ResultTable, across, goodput_row, goodput_text
from draftcell.lab.study.cells import MODES, MODES_AND_CEILING, RUSH_HOUR, policy, vary
from draftcell.lab.study.plots import COLOURS, curves, key, panels
from draftcell.lab.study.runs import Arm, Ceiling
from draftcell.lab.study.sweep import Results

MEDIAN_TOKENS_S, MEDIAN_CHANNEL = 32.5, 0.8  # those of rush-hour
PAYLOAD_BYTES = 250  # with ids alone, no uplink is slow enough to matter
SLOWER = (1, 3, 10)
EVEN = vary(RUSH_HOUR, draft_tokens_s=MEDIAN_TOKENS_S, channel=MEDIAN_CHANNEL)


def tail(median: float, slower: float) -> Spread:
    """1% of phones are this much slower, the next 4% are between, and the rest are all alike."""
    return ((0, median / slower), (1, median / slower), (5, median), (100, median))


TAILS = {
    "Slow drafters": [vary(EVEN, draft_tokens_s=tail(MEDIAN_TOKENS_S, slower)) for slower in SLOWER],
    "Slow uplinks": [
        vary(EVEN, channel=tail(MEDIAN_CHANNEL, slower), bytes_per_draft_token=PAYLOAD_BYTES) for slower in SLOWER
    ],
}
WORST: dict[str, Scenario] = {name: cells[-1] for name, cells in TAILS.items()} | {"rush-hour": RUSH_HOUR}

NAIVE = policy("naive")
LINES: dict[str, Arm | Ceiling] = {"naive": NAIVE, **MODES_AND_CEILING}
ALONE = {
    "+ shares": replace(NAIVE, variant="shares"),
    "+ lengths": replace(policy("naive", equal_shares=True), variant="lengths"),
    "+ a deadline": replace(NAIVE, variant="deadline"),
    "+ no barrier (fifo, length 4)": policy("fifo"),
}
CURES = {
    "naive": NAIVE,
    **ALONE,
    "shares, lengths": replace(NAIVE, variant="lengths"),
    "shares, lengths, deadline (loose)": MODES["loose"],
    "fifo, best length": MODES["fifo"],
    "cohorts": MODES["cohorts"],
    "all four (flow)": MODES["flow"],
}


def plot(results: Results) -> Figure:
    figure, every = panels(2, 3, 7.0)
    for axes, (title, cells) in zip(every, TAILS.items(), strict=False):
        curves(axes, SLOWER, {name: [results[cell, arm] for cell in cells] for name, arm in LINES.items()})
        axes.set(title=title, xlabel="Times slower than the median, at p99")
    every[0].set_ylabel("Goodput, tokens/s")
    every[2].set_axis_off()
    every[2].legend(*key(every[0], hollow=True), loc="center left", frameon=False)
    colours = [COLOURS[arm.control.policy] for arm in CURES.values()]
    for axes, (title, cell) in zip(every[3:], WORST.items(), strict=True):
        goodputs = [results[cell, arm].goodput for arm in CURES.values()]
        labels = [goodput_text(results[cell, arm], arm) for arm in CURES.values()]
        axes.bar_label(axes.barh(list(CURES), goodputs, color=colours), labels, padding=3, fontsize=8)
        axes.set(title=title if cell is RUSH_HOUR else f"{title}, {SLOWER[-1]}x", xlabel="Goodput, tokens/s")
        axes.margins(x=0.3)
        axes.xaxis.set_major_formatter("{x:,.0f}")
        axes.invert_yaxis()
        axes.tick_params(labelleft=axes is every[3])
    return figure


def tables(results: Results) -> list[ResultTable]:
    losses = [
        ResultTable(
            f"{title}: times slower than the median, at p99",
            ["", *LINES],
            [[f"{slower}x", *goodput_row(results, cell, LINES)] for slower, cell in zip(SLOWER, cells, strict=True)],
        )
        for title, cells in TAILS.items()
    ]
    rows = [[name, *(goodput_text(results[cell, arm], arm) for cell in WORST.values())] for name, arm in CURES.items()]
    return [*losses, ResultTable(f"The cures, at {SLOWER[-1]}x and on rush-hour", ["", *WORST], rows)]


QUESTION = Question(
    "What do slow phones cost naive rounds, and what brings it back?",
    "95% of the phones have rush-hour's median speed and channel. The slowest 1% draft, or upload, up to ten times "
    "more slowly, and the other 4% are between. Naive rounds order four tokens from everyone, on equal shares, and "
    "wait for all. A row that starts with + adds that one cure alone. Where uplinks are slow, "
    f"a drafted token carries {PAYLOAD_BYTES} bytes.",
    across((cell for cells in TAILS.values() for cell in cells), LINES) + across(WORST.values(), CURES),
    plot,
    tables,
)
