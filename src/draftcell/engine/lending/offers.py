"""Offering the spare slots of this server's batches to packed neighbours.

The lender sets the pace: it offers room once a batch, timed so that the sequences arrive just before the batch is
planned.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from draftcell.control.estimates.cost import VerifierCost
from draftcell.ports import Clock
from draftcell.protocol.limits import MAX_DRAFT_TOKENS
from draftcell.protocol.peer import Offer, PeerMessage

NEED_KEPT_S = 0.6
OWN_SLOWDOWN = 0.04  # the most that guests may lengthen a batch that holds this server's own riders
MARGIN_S = 0.001


@dataclass
class Demand:
    until: float = 0.0
    round_trip_s: float = 0.0


class Offers:
    """Owns the neighbours' standing requests for slots, and the round trip to each."""

    def __init__(
        self, cost: VerifierCost, max_batch_tokens: int, clock: Clock, send: Callable[[str, PeerMessage], object]
    ) -> None:
        self._cost = cost
        self._max_batch_tokens = max_batch_tokens
        self._clock = clock
        self._send = send
        self._borrowers: dict[tuple[str, int], Demand] = {}
        self._offers = 0

    def needed(self, server: str, cell: int) -> None:
        self._borrowers.setdefault((server, cell), Demand()).until = self._clock.time() + NEED_KEPT_S

    def taken(self, server: str, cell: int, offered_at: float) -> None:
        if (borrower := self._borrowers.get((server, cell))) is not None:
            error_s = min(self._clock.time() - offered_at, NEED_KEPT_S) - borrower.round_trip_s
            borrower.round_trip_s += error_s * (0.2 if error_s > 0 else 0.03)

    def offer(self, planned_at: float, own: int, waiting: int) -> None:
        """Offer the room that `own` sessions and `waiting` guests leave in the next batch, or in a later one."""
        if not self._borrowers:
            return
        now, cost = self._clock.time(), self._cost
        self._borrowers = {key: borrower for key, borrower in self._borrowers.items() if borrower.until > now}
        slots, drafted = self.room(own)
        slots -= waiting
        if slots <= 0 or not self._borrowers:
            return
        self._offers += 1
        (server, cell), borrower = list(self._borrowers.items())[self._offers % len(self._borrowers)]
        batch_s = cost.predict(own + slots, min(drafted, 2 * slots))
        when = planned_at - borrower.round_trip_s - MARGIN_S
        if when < now:
            when = now + (when - now) % batch_s if planned_at > now else now
        within_s = borrower.round_trip_s + 2 * batch_s
        self._clock.call_at(when, partial(self._send_offer, server, cell, slots, drafted, within_s))

    def room(self, own: int) -> tuple[int, int]:
        """The slots and drafted tokens that guests may have beside `own` sequences."""
        cost = self._cost
        slots = max(0, cost.max_batch - own)
        drafted = float(slots * MAX_DRAFT_TOKENS)
        if own:
            spare_s = OWN_SLOWDOWN * cost.predict(own, 0)
            slots = min(slots, int(spare_s / max(cost.per_sequence_s + cost.per_token_s, 1e-9)))
            drafted = (spare_s - slots * cost.per_sequence_s) / max(cost.per_token_s, 1e-9)
        fitting = self._max_batch_tokens * slots // cost.max_batch - slots
        return slots, max(min(int(drafted), slots * MAX_DRAFT_TOKENS, fitting), 0)

    def _send_offer(self, server: str, cell: int, slots: int, drafted: int, within_s: float) -> None:
        self._send(server, Offer(cell, slots, drafted, within_s, self._clock.time()))
