"""The baseline with no drafts: the phones that have waited longest each get the verifier's own token."""

import numpy as np

from draftcell.control.base import Outcome, Room
from draftcell.control.estimates.crowd import Ints
from draftcell.control.policy import Policy
from draftcell.protocol.phone import NO_DRAFT, Order


class VerifierOnly(Policy):
    """Orders no drafts, and serves in turn."""

    def ready(self, now: float) -> int:
        return int(np.count_nonzero(self.waiting))

    def _choose(self, now: float, room: Room) -> tuple[Ints, Ints]:
        seats = self._longest_waiting(np.flatnonzero(self.waiting), room.slots)
        return seats, np.zeros_like(seats)

    def _next_order(self, now: float, outcome: Outcome) -> Order:
        return NO_DRAFT

    def _first_order(self, seat: int, now: float, resumed: bool) -> Order:
        return NO_DRAFT
