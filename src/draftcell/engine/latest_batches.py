"""How quick a verifier is just now, for comparing it with another (`cell.handover.evidence`)."""

from collections import deque
from math import inf
from statistics import median

from draftcell.control.estimates.cost import VerifierCost
from draftcell.protocol.peer import Batches
from draftcell.replication.timing import ABSENT_S

KEPT_BATCHES = 5


class LatestBatches:
    """Owns the times of the last few batches, with and without their drafts and prefill."""

    def __init__(self, cost: VerifierCost) -> None:
        self._cost = cost
        self._took_s: deque[float] = deque(maxlen=KEPT_BATCHES)
        self._bare_s: deque[float] = deque(maxlen=2)
        self._full_s: deque[float] = deque(maxlen=KEPT_BATCHES)  # had each been full
        self._ended_at = -inf

    def ended(self, now: float, took_s: float, sequences: int, drafted: int, prefilled: int) -> None:
        cost = self._cost
        slowdown = took_s / cost.predict(sequences, drafted, prefilled)
        self._took_s.append(took_s)
        self._bare_s.append(slowdown * cost.predict(sequences, 0))
        self._full_s.append(slowdown * cost.predict(cost.max_batch, 0))
        self._ended_at = now

    def summary(self, now: float, running: float | None) -> Batches:
        """An overdue batch has been `running` for that many times its prediction.

        One slow batch raises the upper figure, and it takes two in a row to raise the lower. A fit can put a whole
        slowdown down to drafts and prefill, so the upper figure is never less than some batch has really taken.
        """
        cost = self._cost
        bare_s = self._bare_s or [cost.predict(1, 0)]
        full_s = self._full_s or [cost.predict(cost.max_batch, 0)]
        least_s = min(bare_s)
        most_s = max(median(full_s), full_s[-1], min(self._took_s, default=0.0))
        if running is not None:
            least_s = max(least_s, min(bare_s[-1], running * cost.predict(1, 0)))
            most_s = max(most_s, running * cost.predict(cost.max_batch, 0))
        return Batches(cost.max_batch, least_s, most_s, recent=now < self._ended_at + ABSENT_S)
