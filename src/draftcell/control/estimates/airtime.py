"""The shares that were lately in force, since a slow upload outlasts several."""

import numpy as np

from draftcell.control.estimates.crowd import FLOOR, Floats, Ints
from draftcell.protocol.limits import MAX_SEATS

KEPT = 192  # changes, which may come at every tick


class Airtime:
    """Owns the recent history of each seat's share."""

    def __init__(self) -> None:
        self._changes = 0
        self._at = np.zeros(KEPT)  # a ring, like the tables
        self._shares = np.full((KEPT, MAX_SEATS), FLOOR)
        self._total_s = np.zeros((KEPT, MAX_SEATS))  # each seat's airtime up to that change

    def shared(self, now: float, shares: Floats) -> None:
        last, row = (self._changes - 1) % KEPT, self._changes % KEPT
        if not self._changes:
            self._at[:] = now
        self._total_s[row] = self._total_s[last] + self._shares[last] * (now - self._at[last])
        self._at[row], self._shares[row] = now, shares
        self._changes += 1

    def between(self, seats: Ints, start: Floats, end: Floats) -> Floats:
        return self._until(seats, end) - self._until(seats, start)

    def _until(self, seats: Ints, when: Floats) -> Floats:
        oldest_first = (self._changes + np.arange(KEPT)) % KEPT
        rows = oldest_first[np.maximum(self._at[oldest_first].searchsorted(when, side="right") - 1, 0)]
        total_s: Floats = self._total_s[rows, seats] + self._shares[rows, seats] * (when - self._at[rows])
        return total_s
