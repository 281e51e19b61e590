"""The standing bids for a place in a batch.

A bid changes only when a draft or a verdict comes. In between it is the higher of two straight lines in time, so a
batch is picked with a few array operations however many phones wait.
"""

import numpy as np

from draftcell.control.estimates.crowd import Flags, Floats, Ints, one_by_one
from draftcell.protocol.limits import MAX_SEATS

RAMP = 2.0  # tokens a second


class Auction:
    """Owns every seat's bid, and the time by which it must be picked."""

    def __init__(self) -> None:
        self.latest_at = np.full(MAX_SEATS, np.inf)  # when each seat must be picked, whatever it bids
        self._level = np.full(MAX_SEATS, -np.inf)
        self._slope = np.zeros(MAX_SEATS)
        self._ramp = np.full(MAX_SEATS, -np.inf)
        self._levels, self._slopes, self._ramps = map(one_by_one, (self._level, self._slope, self._ramp))
        self.deadlines = one_by_one(self.latest_at)

    def bid(self, seat: int, now: float, tokens: float, slope: float, due_at: float) -> None:
        """Bid `tokens` now and `slope` more each second. The bid also climbs through the going price at `due_at`."""
        self._levels[seat] = tokens - slope * now
        self._slopes[seat] = slope
        self._ramps[seat] = -RAMP * due_at

    def set_aside(self, seat: int, until: float) -> None:
        """Make no bid, but be picked by then."""
        self.deadlines[seat] = min(self.deadlines[seat], until)

    def withdraw(self, seats: Ints | int) -> None:
        self._level[seats] = self._ramp[seats] = -np.inf
        self.latest_at[seats] = np.inf

    def bids(self, now: float, price: float) -> Floats:
        bids: Floats = np.maximum(self._level + self._slope * now, self._ramp + (price + RAMP * now))
        return bids

    def overdue(self, now: float, slots: int, slots_s: float, among: Flags) -> Ints:
        """The seats that must be among these slots, if later batches give `slots_s`.

        Phones that were served together fall due together, so some of a wave must go early.
        """
        near = (among & (self.latest_at < now + MAX_SEATS / slots_s)).nonzero()[0]
        latest_at = self.latest_at[near]
        if not len(near) or len(near) <= (float(latest_at.min()) - now) * slots_s:
            return near[:0]
        near = near[latest_at.argsort(kind="stable")]
        left_s = self.latest_at[near] - now
        behind = np.arange(1, len(near) + 1) - np.where(left_s > 0, np.maximum(left_s * slots_s, slots), 0)
        return near[: min(max(int(behind.max()), 0), slots)]
