"""The baseline with no barrier: one length, equal shares, drafting ahead, and turns in order of arrival."""

from itertools import islice

import numpy as np

from draftcell.control.base import Controller, Outcome, Room
from draftcell.control.estimates.crowd import Ints
from draftcell.protocol.limits import MAX_DRAFT_TOKENS
from draftcell.protocol.phone import NO_DRAFT, Draft, Order


class Fifo(Controller):
    """Owns the queue of drafts that are whole.

    A filler is served in batch after batch. Were each ack to order a heavy draft, they would queue on its uplink faster
    than they leave. So where drafts are padded, a filler is asked for none until it is passed over.
    """

    keeps_promise = False

    def _set_up(self) -> None:
        self._length = length = self.settings.draft_length
        self._order = Order(length, 0, length, min(2 * length + 1, MAX_DRAFT_TOKENS) if length else 0)
        self._queue: dict[int, None] = {}  # seats whose whole draft is in hand, in order of arrival
        self._fillers: set[int] = set()  # that were asked for no draft
        self._passed_over: set[int] = set()

    def stop(self, seat: int, now: float) -> None:
        super().stop(seat, now)
        self._fillers.discard(seat)
        self._queue.pop(seat, None)

    def drafted(self, seat: int, now: float, held: int, draft: Draft, size: int) -> None:
        self.held[seat] = held
        self.trust.ranked[seat] |= bool(draft.shape)
        self.uploads.heard(seat, now, len(draft.tokens), draft.stamp)
        self._offer(seat, whole=held > 0 and bool(draft.shape))

    def returned(self, seats: list[int], now: float) -> None:
        super().returned(seats, now)
        self._queue = dict.fromkeys(seat for seat in seats if self.waiting[seat]) | self._queue

    def ready(self, now: float) -> int:
        if not self.settings.fill_slots:
            return len(self._queue)
        # A batch that is short of drafts is not queued early, so that the running one's phones can fill it.
        return max(len(self._queue), min(int(np.count_nonzero(self.waiting)), self.cost.max_batch - 1))

    def orders(self, now: float) -> list[tuple[int, Order]]:
        seats, self._passed_over = sorted(self._passed_over & self._fillers), set()
        self._fillers.difference_update(seats)
        return [(seat, self._ask(seat, now)) for seat in seats]

    def _choose(self, now: float, room: Room) -> tuple[Ints, Ints]:
        first = list(islice(filter(self.waiting.item, self._queue), room.slots))
        for seat in first:
            del self._queue[seat]
        seats = np.array(first, dtype=np.int64)
        if self.settings.fill_slots and len(seats) < room.slots:
            others = np.setdiff1d(np.flatnonzero(self.waiting), seats)
            least_to_lose = np.argsort(-self.served_at[others], kind="stable")[: room.slots - len(seats)]
            seats = np.concatenate([seats, others[least_to_lose]])
        if self.uplink.padded:
            self._fillers = self._fillers.difference(first).union(seats[len(first) :].tolist())
            self._passed_over = {seat for seat in self._fillers if self.waiting[seat]}.difference(seats.tolist())
        return seats, np.minimum(self.held[seats], self._length)

    def _call(self, now: float, room: Room) -> tuple[Ints, Ints]:
        seats, lengths = super()._call(now, room)
        for seat in seats.tolist():
            self._queue.pop(seat, None)
        return seats, np.minimum(lengths, self._length)

    def _next_order(self, now: float, outcome: Outcome) -> Order:
        self._offer(outcome.seat)
        return NO_DRAFT if outcome.seat in self._fillers else self._ask(outcome.seat, now)

    def _first_order(self, seat: int, now: float, resumed: bool) -> Order:
        self._queue.pop(seat, None)
        self._fillers.discard(seat)
        self._offer(seat)
        return self._ask(seat, now)

    def _ask(self, seat: int, now: float) -> Order:
        """A phone is silent while a heavy draft goes up, and must keep its seat meanwhile."""
        if self.uplink.padded:
            earlier = self.uploads.pending.get(seat)
            self.uploads.ordered(seat, self._length + min(earlier.tokens if earlier else 0, self._length), now)
        return self._as_tree(seat, self._order)

    def _offer(self, seat: int, whole: bool = False) -> None:
        if self.waiting[seat] and (whole or self.held[seat] >= min(self._length, self.remaining[seat] - 1)):
            self._queue[seat] = None


class Tetris(Fifo):
    """The rule of TETRIS and DSpark: check a batch's most valuable tokens, as many as give the most tokens a second."""

    def _count_tokens(self, seats: Ints, lengths: Ints, most: int) -> Ints:
        return self._share_out(*self._worths(seats, lengths), most)
