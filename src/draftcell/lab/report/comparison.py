"""Several policies' runs of one scenario, set beside what that scenario's phones could get at best."""

from collections import Counter

from msgspec import Struct
from rich.console import Console
from rich.text import Text

from draftcell.errors import UserError
from draftcell.lab.report.report import Report
from draftcell.lab.report.summary import figure_table
from draftcell.lab.scenario import yardstick
from draftcell.lab.scenario.spec import Scenario, draw_phones, points

OWN_YARDSTICK = {"loose": "rounds_own_lengths", "lockstep": "rounds_one_length", "verifier-only": "verifier_only"}


class PolicyRow(Struct):
    run: str
    held: bool
    goodput_tokens_s: float
    of_ceiling: float | None
    of_own_yardstick: float | None  # the best that this kind of policy could do, where that is known
    slowest_5_percent_tokens_s: float
    longest_wait_s: float
    first_token_p99_s: float


class Comparison(Struct):
    yardstick_tokens_s: dict[str, float]  # over all cells; empty if there is no ceiling
    caveat: str
    rows: list[PolicyRow] = []

    @classmethod
    def of(cls, scenario: Scenario) -> "Comparison":
        if scenario.replies:
            return cls({}, "No ceiling is known for recorded text.")
        phones, totals = draw_phones(scenario), Counter[str]()
        try:
            for cell in {phone.cell for phone in phones}:
                totals.update(yardstick.figures(scenario, [phone for phone in phones if phone.cell == cell]))
        except UserError as error:
            return cls({}, f"{str(error).capitalize()}.")
        return cls({name: round(figure, 1) for name, figure in totals.items()}, _caveat(scenario))

    def add(self, run: str, report: Report) -> None:
        def share(name: str) -> float | None:
            figure = self.yardstick_tokens_s.get(name)
            return round(report.goodput_tokens_s / figure, 4) if figure else None

        shares = share("ceiling"), share(OWN_YARDSTICK.get(report.policy, ""))
        tails = report.slowest_5_percent_tokens_s, report.longest_wait_s, report.first_token_s.p99
        self.rows.append(PolicyRow(run, report.held, report.goodput_tokens_s, *shares, *tails))


def _caveat(scenario: Scenario) -> str:
    groups = scenario.phones
    unsteady = {
        "faults": scenario.faults,
        "lending": scenario.lend,
        "cells that share a server": len({scenario.homes[cell] for cell in scenario.cells}) < len(scenario.cells),
        "phones that pause": any(value for group in groups for _, value in points(group.think_s)),
        "phones that leave": any(group.stay_s is not None for group in groups),
        "late joiners": any(value > scenario.warmup_s for group in groups for _, value in points(group.join_s)),
        "agreement that drifts": any(group.agreement_drift for group in groups),
    }
    found = ", ".join(what for what, present in unsteady.items() if present)
    return f"The ceiling is for steady cells, and takes no account of this scenario's {found}." if found else ""


def print_comparison(comparison: Comparison) -> None:
    def percent(share: float | None) -> str:
        return "" if share is None else f"{share:.1%}"

    table = figure_table("", "policy", "tokens/s", "of\nceiling", "of own\nbest", "slowest\n5%", "longest\nwait")
    table.add_column("p99 first\ntoken", justify="right")
    table.add_column("promises")
    if ceiling := comparison.yardstick_tokens_s.get("ceiling"):
        table.add_row("ceiling", f"{ceiling:,.0f}", style="dim")
    for row in comparison.rows:
        table.add_row(
            row.run,
            f"{row.goodput_tokens_s:,.0f}",
            percent(row.of_ceiling),
            percent(row.of_own_yardstick),
            f"{row.slowest_5_percent_tokens_s:.2f}",
            f"{row.longest_wait_s:.2f} s",
            f"{row.first_token_p99_s:.2f} s",
            Text("held", "green") if row.held else Text("BROKEN", "bold red"),
        )
    console = Console(highlight=False)
    console.print(table)
    if comparison.caveat:
        console.print(f"\n{comparison.caveat}", soft_wrap=True)
