"""How much cold text the promises have time for. Text is cold for a set of verifiers if none of them has it cached."""

import numpy as np

from draftcell.control.estimates.crowd import Floats
from draftcell.protocol.limits import PROMISED_RESUME_S, PROMISED_WAIT_S
from draftcell.replication.timing import HEARTBEAT_S, LATE_S

# A resume is given one usual wait to notice the loss, elect a primary and have a turn. The rest is for prefill.
PREFILL_S = PROMISED_RESUME_S - PROMISED_WAIT_S
MOVE_S = 0.6  # of prefill, that a planned handover may leave to do
MOST_COLD_S = PREFILL_S - MOVE_S  # no session is admitted past this


def hosting(batch_s: float, chunk_s: float) -> tuple[float, float]:
    """For sessions that only a helper can check: the wait at which a turn is sent, and the prefill that they may need.

    A helper's loss earns no time. A turn may wait there for a running batch and its own before the loss, and nearly
    as long on the next verifier. The two figures share most of what those batches and the silence leave.
    """
    left_s = max(PROMISED_WAIT_S - LATE_S - HEARTBEAT_S - 3.5 * (batch_s + chunk_s), PROMISED_WAIT_S / 4)
    return 0.4 * left_s, 0.45 * left_s


def recoverable(rates: Floats, warm: Floats) -> float:
    """The cold tokens that a cell may have, given each heir's rate of prefill and the tokens that only it keeps warm.

    An heir may be lost with the primary. Its rate and its warm text then go, and its own cell needs half of the time.
    With no more than two heirs, nobody would be left to stand by, and a third of the time is planned for.
    """
    least = PREFILL_S / 3 * float(rates.sum())
    if len(rates) <= 2:
        return least
    return max(float((PREFILL_S / 2 * (rates.sum() - rates) - warm).min()), least * 3 / 4)


def prefill_s(tokens: float, longest: float, rates: Floats, start_s: Floats) -> float:
    """For verifiers that share the work, each from its own start. One text cannot be divided among them."""
    if not tokens:
        return 0.0
    order = start_s.argsort()
    together_s = ((tokens + (start_s * rates)[order].cumsum()) / rates[order].cumsum()).min()
    return float(np.maximum(together_s, (start_s + longest / rates).min()))


def slow_standbys(seconds: list[float], roomy: list[bool], lend: bool) -> list[bool]:
    """Those that should let another take over first, by how long each would take to prefill the cell alone.

    A lack of room counts against one only beside another that could prefill in time. With lending, the choice matters
    only if one of them has nearly everything.
    """
    in_time_s = max(MOST_COLD_S, min(seconds, default=0.0) + MOVE_S)
    costs = [s + MOST_COLD_S * (not room) if s <= in_time_s else np.inf for s, room in zip(seconds, roomy, strict=True)]
    least = min(costs, default=0.0)
    return [cost > least + MOVE_S and not (lend and least > MOVE_S) for cost in costs]
