"""What each phone is owed, whatever its drafts are worth: a turn before its wait is too long, and the floor rate."""

import numpy as np

from draftcell.control.crowd import Flags, Floats, Ints
from draftcell.protocol.limits import MAX_SEATS

LONGEST_WAIT_S = 1.3  # leaves room within the promised 2 s to replace a standby
CREDIT_S = DEBT_S = 2.0  # the floor is a mean over about this long
DEEP_DEBT_S = 0.6
FLOOR_SLOTS = 0.85  # the most of the slots that the floor may take
RESUMED_S = 0.3


def overdue(left_s: Floats, slots: int, slots_s: float) -> Flags:
    """Who must be in this batch, if each has `left_s` until it must be picked and later batches give `slots_s`.

    Phones that were served together fall due together, so some of a wave must go early.
    """
    late = left_s <= 0
    if len(left_s) > slots:
        ordered = np.sort(left_s)
        behind = int((np.arange(1, len(left_s) - slots + 1) - ordered[slots:] * slots_s).max())
        if behind > 0:
            late |= left_s <= ordered[min(behind, slots) - 1]
    return late


class Floor:
    """Each token pays for a stretch of time, and a phone is in debt once that has passed."""

    def __init__(self, tokens_s: float) -> None:
        self.tokens_s = self._wanted = tokens_s
        self._paid_until = np.zeros(MAX_SEATS)

    def reset(self, seat: int, now: float) -> None:
        self._paid_until[seat] = now

    def start(self, seat: int, now: float) -> None:
        """Time between replies earns nothing."""
        self._paid_until[seat] = max(self._paid_until[seat], now - DEEP_DEBT_S / 2)

    def pay(self, now: float, seats: Ints, tokens: Ints) -> None:
        paid = np.maximum(self._paid_until[seats], now - DEBT_S) + tokens / max(self.tokens_s, 1e-3)
        self._paid_until[seats] = np.minimum(paid, now + CREDIT_S)

    def debt_s(self, now: float, seats: Ints) -> Floats:
        return now - self._paid_until[seats]

    def afford(self, slots_s: float, tokens: Floats) -> None:
        """Lower the floor evenly if these slots cannot pay for it, when each phone's turn gives `tokens`."""
        most = FLOOR_SLOTS * slots_s / float(np.sum(1 / tokens))
        self.tokens_s += 0.3 * (min(self._wanted, most) - self.tokens_s)
