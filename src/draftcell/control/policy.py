"""The bookkeeping of seats that every policy shares. A policy adds `ready`, `_choose` and `_orders`."""

from abc import ABC, abstractmethod
from collections.abc import Mapping

import numpy as np

from draftcell.control.base import Outcome, Room
from draftcell.control.cost import VerifierCost
from draftcell.control.crowd import FLOOR, Floats, Ints, Uplink
from draftcell.control.estimates import Estimates
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.phone import Draft, Order
from draftcell.settings import CellSettings, ControlSettings

NO_DRAFT = Order()
EQUALISE_EVERY_S = 0.25


class Policy(ABC):
    def __init__(self, settings: ControlSettings, cell: CellSettings, cost: VerifierCost) -> None:
        self.settings = settings
        self.cost = cost
        self.uplink = Uplink.of(cell)
        self.estimates = Estimates(self.uplink)
        self.seated = np.zeros(MAX_SEATS, dtype=bool)
        self.active = np.zeros(MAX_SEATS, dtype=bool)  # has a session under way
        self.waiting = np.zeros(MAX_SEATS, dtype=bool)  # active, and in no batch
        self.held = np.zeros(MAX_SEATS, dtype=np.int64)
        self.remaining = np.zeros(MAX_SEATS, dtype=np.int64)
        self.served_at = np.zeros(MAX_SEATS)
        self.share = np.full(MAX_SEATS, FLOOR)
        self._shares_changed = False
        self._equalised_at = -np.inf

    def seat(self, seat: int, phone: str, now: float) -> None:
        self.seated[seat] = True
        self.served_at[seat] = -np.inf
        self.share[seat] = FLOOR
        self.estimates.reset(seat)

    def unseat(self, seat: int, now: float) -> None:
        self.stop(seat, now)
        self.seated[seat] = False

    def start(self, seat: int, now: float, remaining: int, waited_s: float) -> Order:
        self.active[seat] = self.waiting[seat] = True
        self.held[seat] = 0
        self.remaining[seat] = remaining
        # The wait is the phone's word, so it cannot reach back beyond a turn that this server gave it.
        self.served_at[seat] = max(self.served_at[seat], now - waited_s)
        return self._first_order(seat, now)

    def stop(self, seat: int, now: float) -> None:
        self.active[seat] = self.waiting[seat] = False

    def drafted(self, seat: int, now: float, held: int, draft: Draft, size: int) -> None:
        self.held[seat] = held
        self.estimates.heard(seat, now, draft, size)

    @abstractmethod
    def ready(self, now: float) -> int: ...

    def pick(self, now: float, room: Room) -> list[tuple[int, int]]:
        seats, lengths = self._choose(now, room)
        if not len(seats):
            return []
        lengths = _trim(np.minimum(lengths, self.remaining[seats] - 1), room.drafted_tokens)
        self.waiting[seats] = False
        return list(zip(seats.tolist(), lengths.tolist(), strict=True))

    def verified(self, now: float, outcomes: list[Outcome]) -> list[Order]:
        if not outcomes:
            return []
        rows = [(each.seat, each.checked, each.gained, each.held, each.remaining) for each in outcomes]
        seats, checked, gained, held, remaining = np.array(rows).T
        self.estimates.checked(seats, checked, gained, remaining)
        self.held[seats] = held
        self.remaining[seats] = remaining
        self.served_at[seats] = now
        self.waiting[seats] = remaining > 0
        return self._orders(now, seats, gained)

    def returned(self, seats: list[int], now: float) -> None:
        self.waiting[seats] = self.active[seats]

    def orders(self, now: float) -> list[tuple[int, Order]]:
        return []

    def shares(self, now: float) -> Mapping[int, float] | None:
        self._tick(now)
        if not self._shares_changed:
            return None
        self._shares_changed = False
        seats = np.flatnonzero(self.seated)
        return dict(zip(seats.tolist(), self.share[seats].tolist(), strict=True))

    @abstractmethod
    def _choose(self, now: float, room: Room) -> tuple[Ints, Ints]:
        """Waiting seats for a batch, and how many of each one's held tokens to check."""

    @abstractmethod
    def _orders(self, now: float, seats: Ints, gained: Ints) -> list[Order]:
        """The orders for seats that have just had a turn."""

    @abstractmethod
    def _first_order(self, seat: int, now: float) -> Order: ...

    def _tick(self, now: float) -> None:
        """Shares are equal unless a policy plans its own."""
        if now >= self._equalised_at + EQUALISE_EVERY_S:
            self._equalised_at = now
            seats = self._refresh(now)
            self._set_shares(seats, np.full(len(seats), 1 / max(len(seats), 1)))

    def _refresh(self, now: float) -> Ints:
        """Bring the estimates up to date, and return the seats that are taken."""
        seats = np.flatnonzero(self.seated)
        self.estimates.refresh(now, seats, self.share)
        return seats

    def _set_shares(self, seats: Ints, shares: Floats) -> None:
        if (self.share[seats] != shares).any():
            self.share[seats] = shares
            self._shares_changed = True

    def _longest_waiting(self, seats: Ints, count: int) -> Ints:
        return seats[np.argsort(self.served_at[seats], kind="stable")[:count]]


def _trim(lengths: Ints, most: int) -> Ints:
    """Cut the longest drafts until at most this many tokens are left."""
    lengths = np.maximum(lengths, 0)
    while lengths.sum() > max(most, 0):
        lengths = np.minimum(lengths, lengths.max() - 1)
    return lengths
