"""The supply of slots that a cell really gets, and the prices at which its phones use that supply and the uplink."""

import numpy as np

from draftcell.control.cost import VerifierCost
from draftcell.control.crowd import FLOOR, Floats

PRICE_MEMORY_S = 1.0
LARGEST_RISE = 1.5
DEAREST_SLOT = 20.0
SMOOTHING = 0.3


class Market:
    """Supply is measured, since the verifier may be shared with other cells, or helped by lenders."""

    def __init__(self, cost: VerifierCost) -> None:
        self.slot_price = 1.0  # tokens for a turn: the worth of the last phone that gets into a batch
        self.second_price = 0.0  # tokens for a second of the verifier
        self.uplink_price = 100.0  # tokens a second for the whole uplink
        self.turn_s = self.beat_s = cost.predict(cost.max_batch, 0)  # the beat is the time between home batches
        self.slots_s = self.home_slots_s = cost.max_batch / self.turn_s
        self.lent_at = -np.inf
        self._cost = cost
        self._cutoffs = 0.0
        self._batches = self._home_batches = self._slots = self._home_slots = 0
        self._size = float(cost.max_batch)

    @property
    def token_price(self) -> float:
        return self.second_price * self._cost.per_token_s

    @property
    def least_price(self) -> float:
        """What a sequence costs in a batch that has room for it."""
        return min(self.second_price * self._cost.per_sequence_s, self.slot_price)

    def picked(self, now: float, slots: int, cutoff: float, home: bool) -> None:
        self._cutoffs += min(cutoff, self.slot_price + LARGEST_RISE)
        self._batches += 1
        self._slots += slots
        if home:
            self._home_batches += 1
            self._home_slots += slots
        else:
            self.lent_at = now

    def settle(self, elapsed_s: float, hurry: float) -> None:
        """`hurry` is the tokens a second that the phones lose to the length of a batch, apart from its slots."""
        if not self._batches:
            return
        cost = self._cost
        step = min(elapsed_s / PRICE_MEMORY_S, 0.7) * (self._cutoffs / self._batches - self.slot_price)
        self.slot_price = min(self.slot_price + step, DEAREST_SLOT)
        self.slots_s += SMOOTHING * (self._slots / elapsed_s - self.slots_s)
        self.home_slots_s += SMOOTHING * (self._home_slots / elapsed_s - self.home_slots_s)
        self.beat_s += SMOOTHING * (min(elapsed_s / max(self._home_batches, 1), 4 * self.turn_s) - self.beat_s)
        self._size += SMOOTHING * (self._slots / self._batches - self._size)
        self.second_price = (self.slot_price * self._size + hurry * self.turn_s) / cost.predict(round(self._size), 0)
        self._cutoffs = 0.0
        self._batches = self._home_batches = self._slots = self._home_slots = 0

    def price_uplink(self, wanted: Floats) -> None:
        floors = FLOOR * len(wanted)
        excess = (float(wanted.sum()) - floors + 1e-4) / (1 - floors + 1e-4)
        self.uplink_price = min(max(self.uplink_price * min(max(excess**0.3, 0.7), 1.4), 1e-3), 1e6)
