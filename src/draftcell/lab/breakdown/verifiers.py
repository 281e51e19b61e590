"""The verifiers' limit, what they did with their time, and how they recovered from each fault."""

from collections.abc import Iterator
from math import inf

from draftcell.lab.breakdown.markdown import seconds, spread, table
from draftcell.lab.breakdown.trace import USES, Period, Recovery, Trace
from draftcell.lab.scenario.limit import least_busy_s

PARTS = (0.5, 0.9, 1)
SHORTEST_PERIOD_S = 1.0


def limit(trace: Trace) -> str:
    """The work of the whole run, with its warm-up, beside the least time in which all verifiers could do it."""
    replies = [request.reply for request in trace.requests.values()]
    asked = sum(each.prompt_tokens for each in replies), sum(each.length for each in replies)
    answered = sum(each.prompt_tokens for each in replies if each.shown), sum(each.shown for each in replies)
    busy_s = trace.spent_s / len(trace.verifiers)
    rows = [
        [name, f"{prompts:,}", f"{tokens:,}", seconds(_least_s(trace, prompts, tokens)), took]
        for name, (prompts, tokens), took in [
            ("All that was asked for", asked, f"{seconds(trace.scenario.duration_s)}, the run's length"),
            ("All that was answered", answered, f"{seconds(busy_s)} of batches on each verifier"),
        ]
    ]
    return table(["", "Prompt tokens", "Reply tokens", "The limit", "It took"], rows)


def _least_s(trace: Trace, prompt_tokens: int, reply_tokens: int) -> float:
    """Each verifier takes a part of the work in proportion to its speed."""
    alone_s = [least_busy_s(costs, prompt_tokens, reply_tokens) for costs in trace.verifiers.values()]
    return 1 / sum(1 / time_s for time_s in alone_s) if all(alone_s) else 0.0


def uses(trace: Trace) -> str:
    headings = ["From", "To", "Verifiers up", *map(str.capitalize, USES), "Idle", "Busiest", "Idlest", "Mean batch"]
    periods = [each for each in trace.periods if each.end_s - each.start_s >= SHORTEST_PERIOD_S and each.batches]
    return table(headings, [_use(period, trace) for period in periods])


def _use(period: Period, trace: Trace) -> list[str]:
    up, length_s = trace.verifiers.keys() - period.down, period.end_s - period.start_s
    parts = [period.used_s[use] / (length_s * max(len(up), 1)) for use in USES]
    busy = [min(period.busy_s[server] / length_s, 1) for server in up] or [0]
    percents = [f"{part:.1%}" for part in (*parts, max(1 - sum(parts), 0), max(busy), min(busy))]
    batch = f"{period.sequences / period.batches:.1f}"
    return [f"{period.start_s:.0f} s", f"{period.end_s:.0f} s", str(len(up)), *percents, batch]


def recoveries(trace: Trace) -> str:
    rows = [row for recovery in trace.recoveries for row in _recovery(recovery)]
    if last_s := trace.last_batch_s:
        name, last = (
            f"Verifiers ({len(last_s)}) ended their last batch, from the start",
            max(last_s, key=last_s.__getitem__),
        )
        rows.append([name, *spread([*last_s.values()], PARTS), f"s{last}"])
    return table(["", "Half", "90%", "All", "The last"], rows)


def _recovery(recovery: Recovery) -> Iterator[list[str]]:
    fault = recovery.fault
    servers = ", ".join(f"s{number}" for number in fault.servers or [fault.server])
    resumed_s = [t - fault.t for t in recovery.resumed_s] + [inf] * len(recovery.waiting)
    name = f"**{fault.kind} of {servers} at {fault.t:.0f} s:** {len(resumed_s):,} replies had their next token"
    yield [name, *spread(resumed_s, PARTS), ""]
    if taken := recovery.taken_over_s:
        done_s = {server: max(times_s) - fault.t for server, times_s in taken.items()}
        last, replies = max(done_s, key=done_s.__getitem__), sum(map(len, taken.values()))
        why = f"s{last}, which took {len(taken[last]):,} of {replies:,}"
        yield [
            f"... other verifiers ({len(done_s)}) had taken up its replies",
            *spread([*done_s.values()], PARTS),
            why,
        ]
    if recovery.struck and recovery.repaired_s < inf:
        back_s = {server: recovery.back_s.get(server, inf) - recovery.repaired_s for server in recovery.struck}
        name = f"... its verifiers ({len(back_s)}) made tokens again, from the repair"
        yield [name, *spread([*back_s.values()], PARTS), f"s{max(back_s, key=back_s.__getitem__)}"]
