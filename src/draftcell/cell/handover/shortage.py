"""What a process gives up when it is short of CPU, in order.

1. Its work for other servers. It says that it is *starved*, and they take their copies and their sessions elsewhere,
   if they have anywhere else (`engine/lending/strained.py`).
2. Its riders' turns that are not due, by rests (`control/estimates/cpu.py`).
3. Its cell, if it is still *swamped* and a standby would do better.
"""

from draftcell.cell.handover.lag import Stalls
from draftcell.control.estimates.cost import RESERVE_S
from draftcell.control.estimates.cpu import FULL_AT_S, FULL_REST_TO_S
from draftcell.pool.forecast import STEPS
from draftcell.protocol.lending import Strain
from draftcell.protocol.limits import PROMISED_WAIT_S
from draftcell.replication.probation import Probation
from draftcell.replication.timing import ANSWER_S, LATE_S

OVERLOADED_S = 60.0, 600.0  # the first term and the longest. Long stalls show in an idle process too, and need less.


class Shortage:
    """Owns how far down that list one process is."""

    def __init__(self, stalls: Stalls) -> None:
        self.starved = False
        self.swamped_s = 0.0  # for which its host has been to blame for that, or rests have not been enough
        self._stalls = stalls
        self._strain_s = 0.0  # for which it has had no time to spare, less the time since
        self._faltering, self._overloaded = Probation(), Probation(*OVERLOADED_S)

    def gave_up_a_cell(self, now: float) -> None:
        self._falter(now, loaded=True)
        self.swamped_s = -PROMISED_WAIT_S  # for its backlog to clear, before another goes

    def strain(self, now: float) -> Strain:
        """For the cells that it helps."""
        if self._stalls.stalling or STEPS * self._stalls.late_s > RESERVE_S:
            return Strain.STALLING
        if now < self._faltering.until:
            return Strain.SHORT
        return Strain.RESTING if self.starved else Strain.NONE

    def tick(self, now: float, elapsed_s: float, seats: int, guests: int) -> None:
        """A process that gives no turns may be far later, as when it takes several cells' archives."""
        stalls = self._stalls
        strain = min(stalls.late_s / (FULL_AT_S if seats or guests else 2 * FULL_REST_TO_S) - 1, 1)
        self._strain_s = min(max(self._strain_s + min(elapsed_s, LATE_S) * strain, 0.0), PROMISED_WAIT_S)
        strained = strain > 0 and self._strain_s > ANSWER_S
        if stalls.stalling or strained or (self.starved and stalls.lost_s > ANSWER_S):
            self._falter(now, loaded=seats > 0 and stalls.late_s > FULL_AT_S)
        self.starved = now < max(self._faltering.until, self._overloaded.until)
        swamped = (self.starved and stalls.lost_s > LATE_S) or stalls.late_s > FULL_REST_TO_S
        self.swamped_s = (self.swamped_s + elapsed_s) * swamped

    def _falter(self, now: float, loaded: bool) -> None:
        self._faltering.faltered(now)
        if loaded and self._stalls.longest_s < ANSWER_S:
            self._overloaded.faltered(now)
