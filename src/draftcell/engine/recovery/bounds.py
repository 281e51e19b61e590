"""How much cold text the promises have time for. Text is cold for a set of verifiers if none of them has it cached."""

import numpy as np

from draftcell.control.estimates.crowd import Floats
from draftcell.control.estimates.forecast import Loss, Speed, most_prefill_s
from draftcell.engine.lending.overflow import ROUND_S
from draftcell.protocol.limits import PROMISED_RESUME_S
from draftcell.replication.timing import HEARTBEAT_S, LATE_S

PRIMARY_LOST = Loss(1.0, PROMISED_RESUME_S)  # to notice that, elect another, and share out its texts
HELPER_LOST = Loss(LATE_S + HEARTBEAT_S)
GROWTH = 0.1  # of a failover's prefill, kept for what replies gain before their copies catch up
HURRY = 0.8  # of a failover's prefill, past which copies go ahead of new prompts, and replies are slowed
OUTRUN = 0.5  # of the heirs' rate of prefill, at which replies may grow meanwhile
MOVE_S = 0.6  # of prefill, that a planned handover may leave to do
LEAST_HOSTING_S = 0.4  # with less, a helper could keep up with neither the turns nor the copies
COPY_S = 3.0  # that a copy may wait behind new prompts
LAG_TOKENS = 2  # by which a copy trails a reply that has only its due turns, so that no copying can close the gap
COPY_ROOM = 1.5  # times its length, that is kept for a copy, since replies grow unevenly and a copy cannot be divided
OWN_PART = 0.25  # of the sessions that an heir would inherit, which its own cell may always have


def most_cold_s(heir: Speed) -> float:
    """The prefill that a failover has time for, past which no session is admitted. Its own batch has a chunk too."""
    return max((1 - GROWTH) * most_prefill_s(heir, PRIMARY_LOST, heir.chunk_s), 0.0)


def _hosting_s(host: Speed, heir: Speed) -> float:
    """A helper's loss earns no time, and a turn may first have waited there for a running batch and its own."""
    return most_prefill_s(heir, HELPER_LOST, 2 * sum(host))


def may_host(host: Speed, heir: Speed) -> bool:
    """If not, a helper checks a session alone only because the session's own verifier is lost, leaving or full."""
    return _hosting_s(host, heir) >= LEAST_HOSTING_S


def hosting(host: Speed, heir: Speed, round_s: float = 0.0) -> tuple[float, float]:
    """For sessions that only a helper can check: the wait at which a turn is sent, and the prefill that they may need.

    The two share what the budget leaves. A full helper has no time for a quicker pace than its own round, so that
    takes from the prefill. A batch's time of it is left, since copies always trail their texts.
    """
    left_s = max(_hosting_s(host, heir), LEAST_HOSTING_S)
    after_s = max(0.45 * left_s, min(round_s, ROUND_S) - 2 * host.batch_s)
    return after_s, max(left_s - after_s, min(0.55 * left_s, host.batch_s))


def recoverable(rates: Floats, warm: Floats, most_s: float) -> float:
    """The cold tokens that a cell may have, given each heir's rate of prefill and the tokens that only it keeps warm.

    An heir may be lost with the primary. Its rate and its warm text then go, and its own cell needs half of the time.
    With no more than two heirs, nobody would be left to stand by, and a third of the time is planned for.
    """
    least = most_s / 3 * float(rates.sum())
    if len(rates) <= 2:
        return least
    return max(float((most_s / 2 * (rates.sum() - rates) - warm).min()), least * 3 / 4)


def most_peak(peaks: Floats, rooms: Floats, cold: float) -> float:
    """The cache that the first verifier's sessions may come to take, given what each one's in a pool take and leave.

    All but so many `cold` tokens of each verifier's text need a copy on another.
    """
    spare = rooms.sum() - COPY_ROOM * np.maximum(peaks - cold, 0).sum()
    return max(float(peaks[0] + spare / (1 + COPY_ROOM)), cold)


def prefill_s(tokens: float, longest: float, rates: Floats, start_s: Floats) -> float:
    """For verifiers that share the work, each from its own start. One text cannot be divided among them."""
    if not tokens:
        return 0.0
    order = start_s.argsort()
    together_s = ((tokens + (start_s * rates)[order].cumsum()) / rates[order].cumsum()).min()
    return float(np.maximum(together_s, (start_s + longest / rates).min()))


def slow_standbys(seconds: list[float], roomy: list[bool], lend: bool, most_s: float) -> list[bool]:
    """Those that should let another take over first, by how long each would take to prefill the cell alone.

    A lack of room counts against one only beside another that could prefill in time. With lending, the choice matters
    only if one of them has nearly everything.
    """
    in_time_s = max(most_s, min(seconds, default=0.0) + MOVE_S)
    costs = [s + most_s * (not room) if s <= in_time_s else np.inf for s, room in zip(seconds, roomy, strict=True)]
    least = min(costs, default=0.0)
    return [cost > least + MOVE_S and not (lend and least > MOVE_S) for cost in costs]
