"""Whether a standby has shown that it would do the work that holds a primary up more quickly.

A standby that is idle looks well, whatever ails the fleet. So a cell leaves a slow verifier or a slow disk only when
like has been compared with like: the standby's recent batches with the primary's, or its recent syncs with the
primary's. If all are slow, the cell stays, and admission refuses newcomers.
"""

from math import ceil

from draftcell.control.estimates.cost import LONGEST_WAIT_S
from draftcell.protocol.peer import Batches
from draftcell.replication.timing import ANSWER_S

CLEARLY = 2.0  # times as quick. Two machines that are alike can differ by nearly that for a moment.
MOST_SYNCS = 10  # that one write takes, when it also archives sessions or begins a new log


def batches_for(sessions: int, verifier: Batches) -> int:
    """To give each of those sessions a turn."""
    return ceil(max(sessions, 1) / verifier.slots)


def longest_round_s(sessions: int, verifier: Batches) -> float:
    return batches_for(sessions, verifier) * verifier.most_s


def seems_quicker(ours: Batches, theirs: Batches, sessions: int, times: float = CLEARLY) -> bool:
    """Their worst against our best, by the last batches of each, however long ago those ran."""
    return times * longest_round_s(sessions, theirs) < batches_for(sessions, ours) * ours.least_s


def quicker_batches(ours: Batches, theirs: Batches, sessions: int) -> bool:
    """Batches from before the primary's trouble began show nothing, since it may have struck both."""
    return theirs.recent and seems_quicker(ours, theirs, sessions)


def too_slow_to_return_to(ours: Batches, home: Batches, sessions: int) -> bool:
    """Its fit may date from before it slowed down. Its latest batches show that so many would have their turns late."""
    return batches_for(sessions, home) * home.least_s > LONGEST_WAIT_S and seems_quicker(home, ours, sessions)


def guests_had_better_leave(helper: Batches, primary_batch_s: float) -> bool:
    """For a helper that has become slow. If their primary is as slow, a second prefill would only add to their wait."""
    return CLEARLY * primary_batch_s < helper.most_s


def stuck(stalled_s: float, sync_s: float) -> bool:
    """Whether a write has waited for longer than any would on a disk with such syncs, and than a move takes."""
    return stalled_s > MOST_SYNCS * sync_s + ANSWER_S


def quicker_syncs(stalled_s: float, our_sync_s: float, their_sync_s: float) -> bool:
    """One long write proves nothing, unless no write would take so long there."""
    return CLEARLY * their_sync_s < our_sync_s or stuck(stalled_s, their_sync_s)
