"""A planned handover earns no extra time, so it waits until almost nothing is left to prefill."""

from math import inf

from draftcell.engine.recovery.heirs import Heirs

MOST_COLD_S = 0.55
KEPT_S = 1.0  # after it was last asked for
PROGRESS_S, STUCK_S = 0.1, 3.0
OVERDUE_S = 3.0


class PlannedMove:
    """Owns the choice of successor, and how near the caches are to being ready for it."""

    def __init__(self) -> None:
        self._successor = ""
        self._since = self._until = self._ready_at = -inf
        self._heirs: Heirs | None = None
        self._best = inf, 0.0  # the least prefill that it has needed, and when

    def successor(self, now: float) -> str:
        return self._successor if now < self._until else ""

    def want(self, successor: str, now: float) -> None:
        if successor != self.successor(now):
            self._heirs, self._best, self._since = None, (inf, now), now
        self._successor, self._until = successor, now + KEPT_S

    def assess(self, heirs: Heirs, now: float) -> None:
        self._heirs = heirs
        if self.ready(now):
            self._ready_at = now
        if heirs.seconds() < self._best[0] - PROGRESS_S:
            self._best = heirs.seconds(), now

    def ready(self, now: float) -> bool:
        return now < self._until and self._heirs is not None and self._heirs.seconds() <= MOST_COLD_S

    def overdue(self, now: float) -> bool:
        return self._since + OVERDUE_S < now < self._until

    def outrun(self, now: float) -> bool:
        """It has stopped getting nearer, since new text comes as fast as it is prefilled."""
        return self._best[1] + STUCK_S < now < self._until and not self.ready(now)

    def admits(self, seat: int, whole: int, now: float) -> bool:
        """A move that has just been ready may be under way, so it must still fit with each new session."""
        return self._heirs is None or now > self._ready_at + KEPT_S or self._heirs.admit(seat, whole, MOST_COLD_S)
