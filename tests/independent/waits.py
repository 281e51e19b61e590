"""How long a phone may wait for its next token."""

from math import inf
from typing import NamedTuple

from .record import Violation

PROGRESS_S = 2
RESUME_S = 5
# Tokens that were already on their way may arrive this long after a fault.
IN_FLIGHT_S = 0.25


class Wait(NamedTuple):
    start: float
    end: float
    limit_s: float
    cells: tuple
    who: str
    epochs: tuple = (0, 0)  # of the session's new tokens before the wait, and of those that ended it


class Allowance(NamedTuple):
    """Waits in `cell` that are under way between `start` and `until` may last to `deadline`.

    So may the wait for a session's first new token from an epoch after `epoch`.
    """

    cell: int
    start: float
    until: float
    deadline: float
    epoch: float = inf


def primary_fault(cell, t, epoch=inf):
    return Allowance(cell, t, t + IN_FLIGHT_S, t + RESUME_S, epoch)


def outage(cell, t, repaired_at):
    return Allowance(cell, t, repaired_at + IN_FLIGHT_S, repaired_at + RESUME_S)


def overlap_s(spans, start, end):
    """Several processes may have been late at once, and that time counts once."""
    total_s = 0
    for low, high in sorted(spans):
        total_s += max(0, min(high, end) - max(low, start))
        start = max(start, high)
    return total_s


def judge_waits(waits, allowances, lags=()):
    """`lags` are the spans in which the check itself was held up. They are reported, and excuse nothing."""
    allowances = sorted(allowances, key=lambda allowance: allowance.start)
    for wait in waits:
        due, check = wait.start + wait.limit_s, "resume" if wait.limit_s > PROGRESS_S else "progress"
        if wait.end <= due:
            continue
        for allowance in allowances:
            resumes = wait.epochs[0] <= allowance.epoch < wait.epochs[1] and wait.start <= allowance.deadline
            covered = allowance.cell in wait.cells and (wait.start <= allowance.until or resumes)
            if covered and allowance.start <= wait.start + wait.limit_s:
                due, check = max(due, allowance.deadline), "resume"
        if wait.end > due:
            length_s, late_s = wait.end - wait.start, wait.end - due
            lag_s = overlap_s(lags, wait.start, wait.end)
            detail = f"{wait.who} waited {length_s:.2f} s, {late_s:.2f} s too long; the check lagged {lag_s:.2f} s"
            yield Violation(check, wait.start, detail)
