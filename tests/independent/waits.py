"""How long a phone may wait for its next token."""

from typing import NamedTuple

from .record import Violation

PROGRESS_S = 2
RESUME_S = 5
# Tokens that were already on their way may arrive this long after a fault.
IN_FLIGHT_S = 0.5


class Wait(NamedTuple):
    start: float
    end: float
    limit_s: float
    cells: tuple
    who: str


class Allowance(NamedTuple):
    """Waits in `cell` that are under way between `start` and `until` may last to `deadline`."""

    cell: int
    start: float
    until: float
    deadline: float


def primary_fault(cell, t):
    return Allowance(cell, t, t + IN_FLIGHT_S, t + RESUME_S)


def outage(cell, t, repaired_at, prefill_s=0):
    return Allowance(cell, t, repaired_at + IN_FLIGHT_S, repaired_at + RESUME_S + prefill_s)


def judge_waits(waits, allowances):
    allowances = sorted(allowances, key=lambda allowance: allowance.start)
    for wait in waits:
        due, check = wait.start + wait.limit_s, "resume" if wait.limit_s > PROGRESS_S else "progress"
        if wait.end <= due:
            continue
        for allowance in allowances:
            if allowance.cell in wait.cells and allowance.start <= due and wait.start <= allowance.until:
                due, check = max(due, allowance.deadline), "resume"
        if wait.end > due:
            length_s, late_s = wait.end - wait.start, wait.end - due
            yield Violation(check, wait.start, f"{wait.who} waited {length_s:.2f} s, {late_s:.2f} s too long")
