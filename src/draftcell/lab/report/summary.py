"""A report, as the few lines that a person wants after a run."""

from statistics import fmean

from rich.console import Console
from rich.table import Table
from rich.text import Text

from draftcell.lab.report.report import Report
from draftcell.lab.report.resumes import GOOD_CHANNEL
from draftcell.lab.report.times import Times

MOST_ROWS = 12
EXAMPLES_SHOWN = 3
LATE_LOAD_S = 0.1


def print_summary(report: Report, console: Console | None = None) -> None:
    console = console or Console(highlight=False)
    console.print(_figures(report))
    if len(report.cells) > 1:
        console.print(_cells(report))
    if report.faults:
        console.print(_faults(report))
    if len(report.faults) > 1:
        console.print(_worst_resumes(report))
    console.print()
    for promise, verdict in report.promises.items():
        name = "Bench rules" if promise == "bench" else promise.capitalize()
        outcome = ("held", "green") if verdict.held else (f"BROKEN (violations: {verdict.violations:,})", "bold red")
        console.print(Text.assemble(f"{name:<12} ", outcome))
        for example in verdict.examples[:EXAMPLES_SHOWN]:
            console.print(Text(f"    {example}"), soft_wrap=True)
    if report.baseline_waits_over_2_s:
        console.print(f"{report.policy} is a baseline, and missed the 2 s {report.baseline_waits_over_2_s:,} times.")
    if any(late.p99 > LATE_LOAD_S for late in _lateness(report).values()):
        console.print("\nThe phones or the shaper were short of CPU, so these figures are partly this machine's.")


def _figures(report: Report) -> Table:
    table = Table.grid(padding=(0, 2))
    table.add_row("Goodput", f"[bold]{report.goodput_tokens_s:,.0f} tokens/s[/] under {report.policy}")
    if report.faults and report.goodput_before_fault_tokens_s is not None:
        before = f"{report.goodput_before_fault_tokens_s:,.0f} tokens/s, {report.refusals_before_fault:,} refusals"
        slowest, first = report.slowest_5_percent_before_fault_tokens_s, report.first_token_before_fault_s
        table.add_row("Before any fault", f"{before}; slowest 5% {slowest:.2f}, first token p99 {first.p99:.2f} s")
    if report.counted_asks:
        _add_punctuality(table, report)
    if len(report.cells) > 1:
        worst, mean = report.worst_cell, report.goodput_tokens_s / len(report.cells)
        table.add_row("Worst cell", f"{worst.goodput_tokens_s:,.0f} tokens/s in cell {worst.cell}; mean {mean:,.0f}")
    table.add_row("Slowest 5%", f"{report.slowest_5_percent_tokens_s:.2f} tokens/s")
    table.add_row("Median phone", f"{report.median_tokens_s:.2f} tokens/s; {report.under_5_tokens_s:.0%} are under 5")
    calm = f" ({report.longest_wait_without_fault_s:.2f} s outside failovers)" if report.faults else ""
    table.add_row("Longest wait", f"{report.longest_wait_s:.2f} s{calm}")
    calm = f" ({report.first_token_outside_faults_s.p99:.2f} s outside faults)" if report.faults else ""
    table.add_row("First token", _times(report.first_token_s) + calm)
    if report.staff_first_token_s is not None:
        table.add_row("For staff", _times(report.staff_first_token_s))
    table.add_row("Whole reply", f"{_times(report.reply_s)}, counting {report.unfinished_replies:,} unfinished")
    seats = f"{report.seats_mean:,.0f} seated on average, {report.refused_phones:,} refused"
    table.add_row("Phones", f"{len(report.phones):,}; {seats}")
    for reason, count in report.refusals_by_reason.items():
        table.add_row("Refusals", f"{count:,}: {reason}")
    for reason, count in report.put_off.items():
        table.add_row("Put off", f"{count:,}: {reason}")
    table.add_row("New primaries", f"{report.takeovers:,} after a fault, {report.handovers:,} by handover")
    if used := [verifier for verifier in report.verifiers if verifier.batches]:
        loads = [verifier.busy for verifier in used]
        busy = f"{min(loads):.1%} to {max(loads):.1%}" if len(used) > 1 else f"{loads[0]:.1%}"
        fill = fmean([each.batch_fill for each in used], [each.batches for each in used])
        drafted = fmean([each.drafted_per_sequence for each in used], [each.batches * each.batch_fill for each in used])
        table.add_row(
            f"{len(used)} verifiers" if len(used) > 1 else "Verifier",
            f"{busy} busy, batches {fill:.1%} full, {drafted:.1f} drafted tokens a sequence",
        )
    if report.processes:
        hottest = max(report.processes, key=lambda process: process.cpu_percent)
        usage = f"{hottest.name}: {hottest.cpu_percent:.0f}% of a core, {hottest.peak_memory_mb:.0f} MB"
        table.add_row("Busiest process", Text(usage))
    for who, late in _lateness(report).items():
        table.add_row(f"{who} ran late", f"median {late.p50 * 1000:.1f} ms, p99 {late.p99 * 1000:.0f} ms")
    return table


def _add_punctuality(table: Table, report: Report) -> None:
    """The figures have the names that they have in report.json."""
    on_time = f"[bold]on_time {report.on_time:.1%}[/] of {report.counted_asks:,} asks"
    table.add_row("Riders", f"{on_time}, on_time_answers_s {report.on_time_answers_s:,.1f}")
    table.add_row("", f"calm_on_time {report.calm_on_time:.1%}, final_on_time {report.final_on_time:.1%}")
    table.add_row("", f"whole {report.whole:.1%}, parked {report.parked:.1%}, prefill_ratio {report.prefill_ratio:.2f}")


def _lateness(report: Report) -> dict[str, Times]:
    both = {"Phones": report.load_lateness_s, "Shaper": report.shaper_lateness_s}
    return {who: late for who, late in both.items() if late}


def _cells(report: Report) -> Table:
    cells = report.cells
    if len(cells) > MOST_ROWS:
        cells = sorted(cells, key=lambda cell: cell.goodput_tokens_s)[:MOST_ROWS]
    title = f"The {MOST_ROWS} cells with the least goodput" if len(cells) < len(report.cells) else ""
    table = figure_table(title, "cell", "phones", "tokens/s", "slowest 5%", "longest wait", "mean reply")
    for cell in cells:
        table.add_row(
            str(cell.cell),
            f"{cell.phones:,}",
            f"{cell.goodput_tokens_s:,.0f}",
            f"{cell.slowest_5_percent_tokens_s:.2f}",
            f"{cell.longest_wait_s:.2f} s",
            f"{cell.reply_s.mean:.2f} s",
        )
    return table


def _faults(report: Report) -> Table:
    faults = report.faults
    if len(faults) > MOST_ROWS:
        faults = sorted(faults, key=lambda fault: -fault.resume_s.max)[:MOST_ROWS]
    title = f"The {MOST_ROWS} faults that were slowest to resume" if len(faults) < len(report.faults) else ""
    table = figure_table(title, "at", "fault", "cell", "all resumed", f"channel >= {GOOD_CHANNEL}", "longest wait")
    for fault in faults:
        table.add_row(
            f"{fault.at_s:.0f} s",
            Text(f"{fault.kind} {fault.target or ' '.join(f's{server}' for server in fault.servers)}"),
            "" if fault.cell is None else str(fault.cell),
            f"{fault.resume_s.max:.2f} s",
            f"{fault.resume_good_channel_s.max:.2f} s",
            f"{fault.longest_wait_s:.2f} s",
        )
    return table


def _worst_resumes(report: Report) -> Table:
    table = figure_table("", "worst of", "faults", "all resumed", f"channel >= {GOOD_CHANNEL}", "longest wait")
    for group, worst in report.worst_resumes.items():
        times = worst.resume_s, worst.resume_good_channel_s, worst.longest_wait_s
        table.add_row(group.replace("_", " "), str(worst.faults), *(f"{time:.2f} s" for time in times))
    return table


def figure_table(title: str, *headings: str) -> Table:
    table = Table(title=f"\n{title}" if title else " ", title_justify="left", box=None, pad_edge=False)
    for heading in headings:
        table.add_column(heading, justify="right")
    return table


def _times(times: Times) -> str:
    return f"median {times.p50:.2f} s, p99 {times.p99:.2f} s" if times.count else "none"
