"""A primary's view of the other verifiers that hold some of its cell's text.

It polls each with its orders, and the answer lists all that the helper holds of the cell. So a lost message, a restart
or a new primary needs no repair of its own.
"""

from array import array
from collections.abc import Mapping
from typing import cast

import numpy as np

from draftcell.engine.prefill.text import Rank, Text
from draftcell.models.base import NO_LIMIT, Job
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.peer import Excerpt, Loan, Stock, Warm
from draftcell.protocol.phone import Request
from draftcell.replication.context import Context
from draftcell.sessions.running_hash import hash_of

SILENT_S = 0.3  # besides two round trips
FIRST_ANSWER_S = 0.12  # that a new primary waits for every helper, before it places its sessions
POLL_AGAIN_S = 0.5
NOTHING = -NO_LIMIT
NO_STOCK = Stock(0, 0, {})


class Helper:
    """Owns what one other server has been sent, and what it last said that it holds. Arrays go by seat."""

    def __init__(self, name: str, number: int) -> None:
        self.name = name
        self.number = number  # from 1
        self.stock = NO_STOCK
        self.warm = np.full(MAX_SEATS, NOTHING)  # the reply's length less the tokens that its cache lacks
        self.ordered = np.full(MAX_SEATS, NOTHING)  # the same, once its queue has been prefilled
        self.rank = np.full(MAX_SEATS, int(Rank.NONE))
        self.orders: dict[int, tuple[Rank, float]] = {}  # for the next poll, with their deadlines
        self.unwanted: list[bytes] = []
        self.cold = False  # another standby would make a much quicker primary
        self.claim = 0  # the cache that the cell counts on there
        self.offered_at = -np.inf
        self.polled_at = -np.inf
        self.poll = 0  # the one that awaits an answer
        self.silent_s = 0.0
        self.known: dict[int, tuple[bytes, int]] = {}  # the session, and the length of the reply that it has

    @property
    def up(self) -> bool:
        return self.stock.tokens_s > 0

    @property
    def idle(self) -> bool:
        """It has no riders, and is not filling its batches with this cell's turns."""
        return self.stock.idle and self.offered_at < self.polled_at - POLL_AGAIN_S

    def order(self, seat: int, length: int, rank: Rank, deadline: float = 0.0) -> None:
        self.orders[seat] = rank, deadline
        self.ordered[seat], self.rank[seat] = length, rank

    def clear(self, seat: int) -> None:
        self.warm[seat] = self.ordered[seat] = NOTHING
        self.rank[seat] = Rank.NONE
        self.orders.pop(seat, None)
        self.known.pop(seat, None)

    def excerpt(self, seat: int, session: bytes, request: Request, tokens: "array[int]") -> Excerpt:
        """What it lacks of a session, which it is then taken to have."""
        had, start = self.known.get(seat, (b"", 0))
        self.known[seat] = session, len(tokens)
        if had != session:
            return Excerpt(session, request, 0, tokens.tobytes(), hash_of(tokens))
        return Excerpt(session, None, min(start, len(tokens)), tokens[start:].tobytes(), hash_of(tokens))

    def loan(self, seat: int, job: Job, hosted: bool) -> Loan:
        excerpt = self.excerpt(seat, job.session, job.request, cast("array[int]", job.tokens))
        return Loan(excerpt, job.draft, job.parents[: len(job.draft)], hosted)

    def take_stock(self, stock: Stock, seats: Mapping[bytes, int]) -> None:
        self.stock, self.known, self.unwanted = stock, {}, []
        rows = []
        for session, (length, missing, rank) in stock.texts.items():
            if (seat := seats.get(session)) is None:
                self.unwanted.append(session)
            else:
                self.known[seat] = session, length
                rows.append((seat, length - missing, length if rank < Rank.NONE else length - missing, rank))
        unsent = list(self.orders)
        kept = self.ordered[unsent], self.rank[unsent]
        self.warm[:], self.ordered[:], self.rank[:] = NOTHING, NOTHING, Rank.NONE
        if rows:
            held, *columns = np.array(rows).T
            self.warm[held], self.ordered[held], self.rank[held] = columns
        self.ordered[unsent], self.rank[unsent] = kept


class Helpers:
    """Owns one epoch's helpers, polls them, and notices those that fall silent."""

    def __init__(self, context: Context, epoch: int) -> None:
        self.all: dict[str, Helper] = {}
        self.changed = False  # one has come or gone
        self._context = context
        self._polls = epoch << 32
        self._first_at = np.inf

    def named(self, name: str) -> Helper:
        if name not in self.all:
            self.all[name] = Helper(name, len(self.all) + 1)
        return self.all[name]

    def heard_all(self, now: float) -> bool:
        """Every helper has had the time to answer its first poll."""
        waited_s = now - self._first_at
        late = [helper for helper in self.all.values() if helper.poll and not helper.up]
        return waited_s >= 0 and all(waited_s > FIRST_ANSWER_S + self._two_trips_s(helper) for helper in late)

    def poll(self, names: list[str], texts: Mapping[int, Text], now: float) -> None:
        self._first_at = min(self._first_at, now)
        for name in self.all.keys() - names:
            self.lost(name)
        for helper in map(self.named, names):
            if helper.poll and now < helper.polled_at + POLL_AGAIN_S + self._two_trips_s(helper):
                continue
            orders = []
            for seat, (rank, deadline) in helper.orders.items():
                text = texts[seat]
                excerpt = helper.excerpt(seat, text.entry.key, text.request, text.tokens)
                orders.append((excerpt, int(rank), deadline - now))
            self._polls += 1
            warm = Warm(self._context.cell, self._polls, orders, helper.unwanted, helper.claim, helper.cold)
            helper.poll, helper.polled_at, helper.orders, helper.unwanted = self._polls, now, {}, []
            self._context.send(helper.name, warm)

    def answered(self, name: str, stock: Stock, seats: Mapping[bytes, int]) -> None:
        if (helper := self.all.get(name)) is not None and stock.poll == helper.poll:
            self.changed |= helper.up != (stock.tokens_s > 0)
            helper.poll, helper.silent_s = 0, 0.0
            helper.take_stock(stock, seats)

    def tick(self, elapsed_s: float) -> None:
        for helper in self.all.values():
            if helper.poll and helper.up:
                helper.silent_s += elapsed_s
                if helper.silent_s > SILENT_S + self._two_trips_s(helper):
                    self.lost(helper.name)

    def lost(self, name: str) -> None:
        if (helper := self.all.get(name)) is not None and helper.up:
            self.changed, helper.orders = True, {}
            helper.take_stock(NO_STOCK, {})

    def _two_trips_s(self, helper: Helper) -> float:
        return 2 * self._context.round_trip_s(helper.name)
