"""Slow uploads. All that a phone sends queues behind its draft, and a phone that is not heard loses its seat."""

from dataclasses import dataclass

import numpy as np

from draftcell.control.crowd import FLOOR, Floats
from draftcell.control.estimates import Estimates
from draftcell.protocol.limits import MAX_SEATS

LATE_S = 0.4
PROBE_SHARE = 8 * FLOOR  # gets 4 kB over the weakest channel in 2 s
GIVE_UP_S, GIVE_UP_PROBE_S = 1.0, 4.0
PROBE_AGAIN_S = 20.0  # the phone may have no drafter


@dataclass(slots=True)
class Upload:
    tokens: int  # ordered, and not yet heard
    due_at: float
    share: float


class Uploads:
    """Keeps each seat to one slow draft at a time, and gives a late one the share to finish with."""

    def __init__(self, estimates: Estimates) -> None:
        self.pending: dict[int, Upload] = {}
        self._timed = estimates.timed

    def ordered(self, seat: int, tokens: int, due_at: float, share: float) -> None:
        if tokens > 0:
            self.pending[seat] = Upload(tokens, due_at, share if self._timed[seat] else max(share, PROBE_SHARE))

    def settle(self, seat: int, tokens: int) -> None:
        """This many of the seat's tokens have been heard, or will never be sent."""
        upload = self.pending[seat]
        upload.tokens -= tokens
        if upload.tokens <= 0:
            del self.pending[seat]

    def review(self, now: float) -> Floats:
        """The least share that each seat needs. A timed phone whose draft never came must be timed afresh."""
        least = np.full(MAX_SEATS, FLOOR)
        for seat, upload in [item for item in self.pending.items() if item[1].due_at < now]:
            timed, late_s = self._timed[seat], now - upload.due_at
            if late_s > (GIVE_UP_S if timed else PROBE_AGAIN_S):
                del self.pending[seat]
                self._timed[seat] = False
            elif timed or LATE_S < late_s < GIVE_UP_PROBE_S:
                least[seat] = upload.share
        return least
