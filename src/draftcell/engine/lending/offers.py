"""Offering the spare slots of this server's batches to packed neighbours whose sessions it may not host.

The lender sets the pace: it offers room once a batch, timed so that the sequences arrive just before the batch is
planned.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from math import inf

from msgspec.structs import replace

from draftcell.control.estimates.cost import RESERVE_S, VerifierCost
from draftcell.ports import Clock
from draftcell.protocol.engines import NOBODY
from draftcell.protocol.lending import Offer
from draftcell.protocol.limits import MAX_DRAFT_TOKENS
from draftcell.protocol.peer import PeerMessage

OWN_SLOWDOWN = 0.04  # the most that guests may lengthen a batch that holds this server's own riders
MARGIN_S = 0.001
LONGEST_HOLD = 0.06  # of a batch's time, for guests that are a little late


@dataclass
class Demand:
    until: float = 0.0
    round_trip_s: float = 0.0
    took: int = 0  # slots, since the last offer was sent
    owed: int = 0


class Offers:
    """Owns the neighbours' standing requests for slots, and the round trip to each."""

    def __init__(
        self, cost: VerifierCost, max_batch_tokens: int, clock: Clock, send: Callable[[str, PeerMessage], object]
    ) -> None:
        self.engine = NOBODY
        self._cost = cost
        self._max_batch_tokens = max_batch_tokens
        self._clock = clock
        self._send = send
        self._borrowers: dict[tuple[str, int], Demand] = {}
        self._expected: dict[float, float] = {}  # when each open offer was sent, and until when it is waited for

    @property
    def wanted(self) -> bool:
        return bool(self._borrowers)

    def needed(self, server: str, cell: int) -> None:
        self._borrowers.setdefault((server, cell), Demand()).until = self._clock.time() + RESERVE_S

    def taken(self, server: str, cell: int, offered_at: float, slots: int) -> None:
        self._expected.pop(offered_at, None)
        if (borrower := self._borrowers.get((server, cell))) is not None:
            borrower.took = slots
            error_s = min(self._clock.time() - offered_at, RESERVE_S) - borrower.round_trip_s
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
        for each in self._borrowers.values():  # an offer that is hardly used wastes a batch, so they go by use
            each.owed += 1 + each.took
        (server, cell), borrower = max(self._borrowers.items(), key=lambda item: item[1].owed)
        borrower.owed = 0
        batch_s = cost.predict(own + slots, min(drafted, 2 * slots))
        when = planned_at - borrower.round_trip_s - MARGIN_S
        if when < now:
            when = now + (when - now) % batch_s if planned_at > now else now
        within_s = borrower.round_trip_s + 2 * batch_s
        offer = Offer(cell, slots, drafted, within_s, 0, self.engine)
        self._clock.call_at(when, partial(self._send_offer, server, borrower, offer))

    def hold_until(self, now: float) -> float:
        """An idle verifier waits for guests that are about to arrive, since they would otherwise miss a whole batch."""
        until = min((until for until in self._expected.values() if until > now), default=now)
        return until if until < now + self._hold_s() + MARGIN_S else now

    def room(self, own: int) -> tuple[int, int]:
        """The slots and drafted tokens that guests may have beside `own` sequences."""
        cost = self._cost
        slots = max(0, cost.max_batch - own)
        spare_s, turn_s = OWN_SLOWDOWN * cost.predict(own, 0), cost.per_sequence_s + cost.per_token_s
        if own and slots * turn_s > spare_s:
            slots = int(spare_s / turn_s)
        drafted = (spare_s - slots * cost.per_sequence_s) / cost.per_token_s if own and cost.per_token_s else inf
        fitting = self._max_batch_tokens * slots // cost.max_batch - slots
        return slots, max(int(min(drafted, slots * MAX_DRAFT_TOKENS, fitting)), 0)

    def _hold_s(self) -> float:
        return LONGEST_HOLD * self._cost.predict(self._cost.max_batch, 0)

    def _send_offer(self, server: str, borrower: Demand, offer: Offer) -> None:
        now = self._clock.time()
        self._expected = {sent_at: until for sent_at, until in self._expected.items() if until > now}
        if borrower.took:
            self._expected[now] = now + borrower.round_trip_s + self._hold_s()
        borrower.took = 0
        self._send(server, replace(offer, sent_at=now))
