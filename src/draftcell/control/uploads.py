"""Slow uploads. All that a phone sends queues behind its draft, and a phone that is not heard loses its seat."""

import numpy as np

from draftcell.control.crowd import FLOOR, Flags, Floats, Ints
from draftcell.control.estimates import Estimates
from draftcell.protocol.limits import MAX_SEATS

LATE_S = 0.4
PROBE_SHARE = 8 * FLOOR  # gets 4 kB over the weakest channel in 2 s
GIVE_UP_S, GIVE_UP_PROBE_S = 1.0, 4.0
PROBE_AGAIN_S = 20.0  # the phone may have no drafter


class Uploads:
    """Keeps each seat to one slow draft at a time, and gives a late one the share to finish with."""

    def __init__(self, estimates: Estimates) -> None:
        self._estimates = estimates
        self._owed = np.zeros(MAX_SEATS, np.int64)  # tokens ordered and not yet heard
        self._due_at = np.zeros(MAX_SEATS)
        self._share = np.zeros(MAX_SEATS)

    def reset(self, seat: int) -> None:
        self._owed[seat] = 0

    def ordered(self, seats: Ints, lengths: Ints, due_at: Floats, shares: Floats) -> None:
        self._owed[seats] = lengths
        self._due_at[seats] = due_at
        self._share[seats] = np.where(self._estimates.timed[seats], shares, np.maximum(shares, PROBE_SHARE))

    def heard(self, seat: int, tokens: int) -> None:
        self._owed[seat] -= tokens

    def cut(self, seats: Ints, unsent: Ints) -> None:
        """An ack has reached these phones before they could draft their last `unsent` tokens."""
        self._owed[seats] -= unsent

    def busy(self, seats: Ints) -> Flags:
        return self._owed[seats] > 0

    def review(self, now: float, seats: Ints) -> Floats:
        """The least share that each seat needs. A timed phone whose draft never came must be timed afresh."""
        timed = self._estimates.timed[seats]
        late_s = np.where(self.busy(seats), now - self._due_at[seats], 0)
        lost = seats[late_s > np.where(timed, GIVE_UP_S, PROBE_AGAIN_S)]
        self._owed[lost] = 0
        self._estimates.timed[lost] = False
        return np.where((late_s > LATE_S * ~timed) & (late_s < GIVE_UP_PROBE_S), self._share[seats], FLOOR)
