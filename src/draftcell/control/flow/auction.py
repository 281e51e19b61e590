"""The standing bids for a place in a batch.

A bid changes only when a draft or a verdict comes. In between it is the higher of two straight lines in time, so a
batch is picked with a few array operations however many phones wait.
"""

import numpy as np

from draftcell.control.estimates.crowd import Floats, Ints, one_by_one
from draftcell.protocol.limits import MAX_SEATS

RAMP = 2.0  # tokens a second
SURE = 1e6  # a bid that wins


class Auction:
    """Owns every seat's bid."""

    def __init__(self) -> None:
        self._sure_at: dict[int, float] = {}
        self._level = np.full(MAX_SEATS, -np.inf)
        self._slope = np.zeros(MAX_SEATS)
        self._ramp = np.full(MAX_SEATS, -np.inf)
        self._levels, self._slopes, self._ramps = map(one_by_one, (self._level, self._slope, self._ramp))

    def bid(self, seat: int, now: float, tokens: float, slope: float, due_at: float) -> None:
        """Bid `tokens` now and `slope` more each second. The bid also climbs through the going price at `due_at`."""
        self._levels[seat] = tokens - slope * now
        self._slopes[seat] = slope
        self._ramps[seat] = -RAMP * due_at

    def win_from(self, seat: int, when: float) -> None:
        """Outbid all others from that time on, whatever it bids until then."""
        self._sure_at[seat] = min(self._sure_at.get(seat, when), when)

    def withdraw(self, seats: Ints) -> None:
        self._level[seats] = self._ramp[seats] = -np.inf
        for seat in self._sure_at.keys() & seats.tolist() if self._sure_at else ():
            del self._sure_at[seat]

    def withdraw_one(self, seat: int) -> None:
        self._levels[seat] = self._ramps[seat] = -np.inf
        self._sure_at.pop(seat, None)

    def bids(self, now: float, price: float) -> Floats:
        bids: Floats = np.maximum(self._level + self._slope * now, self._ramp + (price + RAMP * now))
        for seat, when in self._sure_at.items():
            if when <= now:
                bids[seat] = SURE + now - when
        return bids
