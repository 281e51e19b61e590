"""The tables in order, each with how it was counted."""

from collections.abc import Iterator

from draftcell.lab.breakdown import processes, verifiers
from draftcell.lab.breakdown.requests import RequestPhases
from draftcell.lab.breakdown.trace import Trace
from draftcell.lab.report.report import Report

LIMIT = """The limit is the time that all verifiers together would need if each prompt were prefilled once, \
each token took one turn with no draft, and every batch were full. It has the mean jitter, and no faults."""
PHASES = """A request's limit is one round trip, its prompt on the whole uplink, \
and its batches alone on the quickest verifier, with no drafts. Phases start at the first attempt. \
A request that was cut short, by its phone leaving or the run ending, counts with the time that it had run."""
CAUSES = """The first three rows are medians. A prompt's time on the radio is worked out for a phone with no share, \
and the other causes are measured."""
USES = """Each batch's measured time is divided in the proportions of the verifier's costs. \
Busiest and idlest are the parts of the time that single verifiers worked."""
PROCESSES = """These are the kernel's counts for each process, summed over its threads, after the warm-up. \
Idle is what is left, so it is too low where threads overlap. \
Time in the kernel is mostly sending and receiving. Time on disk is sampled once a second. \
Cores used are over the whole run."""


def paragraphs(trace: Trace, report: Report) -> Iterator[str]:
    yield _headline(trace, report)
    yield from ("### The limit", verifiers.limit(trace), LIMIT)
    requests = RequestPhases(trace)
    if requests.counted:
        yield from ("### Requests", requests.phases(), PHASES)
        yield from ("### Why the slowest were slowest", requests.slowest(), CAUSES)
    yield from ("### Verifiers", verifiers.uses(trace), USES, verifiers.recoveries(trace))
    if report.processes:
        yield from ("### Processes", processes.uses(report.processes, trace), PROCESSES)


def _headline(trace: Trace, report: Report) -> str:
    scenario = trace.scenario
    broken = [promise for promise, verdict in report.promises.items() if not verdict.held]
    lines = [
        f"{scenario.servers} servers with {len(trace.verifiers)} verifiers took {len(trace.requests):,} requests "
        f"in {scenario.duration_s:g} s, and gave {report.goodput_tokens_s:,.0f} tokens/s.",
        f"{report.on_time:.1%} were on time and {report.whole:.1%} whole, "
        f"and prompts were prefilled {report.prefill_ratio:.2f} times.",
        f"These promises were broken: {', '.join(broken)}." if broken else "Every promise held.",
    ]
    if report.load_lateness_s and report.shaper_lateness_s:
        phones_ms, shapers_ms = 1000 * report.load_lateness_s.p99, 1000 * report.shaper_lateness_s.p99
        if cores := report.extra.get("cores"):  # a run on many machines has no one figure
            lines.append(f"The run had {cores} cores.")
        lines.append(f"At p99 the phones ran {phones_ms:,.0f} ms late, and the shapers {shapers_ms:,.0f} ms.")
    return "\n".join(lines)
