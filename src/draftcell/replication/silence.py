"""How long a standby lets its primary be silent before it asks the others whether the primary is lost."""

from math import exp, inf

from draftcell.protocol.limits import PROMISED_RESUME_S
from draftcell.replication.timing import FRESH_S, HEARTBEAT_S, LATE_S

LEAST_S = LATE_S + HEARTBEAT_S
MARGIN = 3  # times the longest gap of late
MEMORY_S = 30.0


def limit_s(longest_gap_s: float, followed_s: float) -> float:
    """A lossy link or a busy host shows in shorter gaps long before it makes one that passes for a loss.

    A new primary is at its busiest while its phones resume, and nothing is known of it yet, so it gets twice the least.
    """
    least_s = LEAST_S if followed_s > PROMISED_RESUME_S else 2 * LEAST_S
    return min(max(least_s, MARGIN * longest_gap_s), FRESH_S)


class Silence:
    """Owns the time since a primary was last heard, and the longest such gap of late.

    Time is counted in ticks, so that this process's own pauses are left out.
    """

    def __init__(self) -> None:
        self.seconds = inf
        self._longest_s = self._followed_s = 0.0
        self._epoch = 0
        self.ticked_at = inf

    @property
    def limit_s(self) -> float:
        return limit_s(self._longest_s, self._followed_s)

    def exceeds(self, part: float = 1.0) -> bool:
        """Whether the silence is past that part of its limit. It is usually far from any limit, on one side."""
        if self.seconds <= part * LEAST_S:
            return False
        return self.seconds > part * FRESH_S or self.seconds > part * self.limit_s

    def tick(self, elapsed_s: float) -> None:
        self.seconds += elapsed_s
        self._followed_s += elapsed_s
        self._longest_s *= exp(-elapsed_s / MEMORY_S)

    def heard(self, epoch: int, streaming: bool = True, now: float = -inf) -> None:
        """Only gaps within a stream of writes count. One that no limit would have covered was a fault.

        The next tick will count all the time since the last, so the part that has passed is taken off now.
        """
        since_tick_s = min(max(now - self.ticked_at, 0.0), 2 * HEARTBEAT_S)
        if epoch != self._epoch:
            self._epoch, self._followed_s = epoch, 0.0
        elif streaming and self.seconds < FRESH_S:
            self._longest_s = max(self._longest_s, self.seconds + since_tick_s)
        self.seconds = -since_tick_s
