"""How many phones a cell may seat, and when a new one may start."""

from collections.abc import Callable

from draftcell.control.base import Controller
from draftcell.control.estimates.cost import VerifierCost
from draftcell.engine.runner import BatchRunner
from draftcell.protocol.limits import MAX_ADMITTED, MAX_SEATS

KEPT_BACK = 50  # one seat in this many, for riders who come from other cells
OVERFULL_ROUND_S = 1.45  # serving every seat once may take this long while resumes overfill the cell
FIRST_TOKEN_S = 1.5
BATCH_ENDING_S = 0.1


class Capacity:
    """Owns the limits. The usual one is only for new sessions: one that resumes has been promised its tokens."""

    def __init__(
        self,
        controller: Controller,
        cost: VerifierCost,
        runner: BatchRunner,
        elsewhere: Callable[[], int],
        in_fleet: Callable[[], bool],
    ) -> None:
        """`elsewhere` counts the seats of the other cells that share the verifier."""
        self._controller = controller
        self._cost = cost
        self._runner = runner
        self._elsewhere = elsewhere
        self._in_fleet = in_fleet

    def for_new(self) -> int:
        seats = min(self._controller.most_seats(), self._cost.seats() - self._elsewhere())
        return seats - seats // KEPT_BACK if self._in_fleet() else seats

    def for_resumes(self) -> int:
        """Tokens need no uplink, so this may be more than the uplink has shares for."""
        by_uplink = self._controller.most_seats() * MAX_SEATS // MAX_ADMITTED
        return min(by_uplink, self._cost.seats(OVERFULL_ROUND_S) - self._elsewhere())

    def in_time(self, now: float) -> bool:
        """A new session waits for the running batch and then its own. If both are slow, admit it as the first ends.

        A batch that is overdue may have hung.
        """
        if self._runner.batches and now > self._runner.ends_at + BATCH_ENDING_S:
            return False
        left_s = self._runner.due_at - now
        return left_s < BATCH_ENDING_S or left_s + self._cost.predict(self._cost.max_batch, 0) < FIRST_TOKEN_S
