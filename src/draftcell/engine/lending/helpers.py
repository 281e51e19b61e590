"""A primary's view of the other verifiers that may hold some of its cell's text.

It polls each with its orders, and the answer lists all that the helper holds of the cell. So a lost message, a restart
or a new primary needs no repair of its own. Helpers with nothing to do share a fixed number of polls.
Neighbours fail together, so when one falls silent all are polled, and a second loss is noticed with the first.
"""

from collections import Counter
from collections.abc import Callable, Mapping
from hashlib import blake2b
from math import inf

import numpy as np

from draftcell.control.estimates.crowd import one_by_one
from draftcell.control.flow.policy import FREE_SLOT
from draftcell.engine.lending.strained import Alternative, Use, is_needed, use_of
from draftcell.engine.prefill.state import REFRESH_EVERY_S
from draftcell.engine.prefill.text import CachedText
from draftcell.models.base import NO_LIMIT
from draftcell.pool.forecast import ROUND_S, loan_s, runs_on, turn_s
from draftcell.protocol.engines import NOBODY
from draftcell.protocol.lending import Excerpt, Rank, Speed, Stock, Strain, Warm
from draftcell.protocol.limits import MAX_SEATS, PROMISED_RESUME_S
from draftcell.protocol.wording import Wording
from draftcell.replication.context import Context
from draftcell.replication.timing import ANSWER_S, HEARTBEAT_S, LATE_S
from draftcell.sessions.running_hash import hash_of

POOL = 32  # verifiers
NARROW_POOL = 10  # of those, for a cell whose home has none. See journal/storm-on-many-machines.md.
SPENT_S = 900.0  # after a verifier's loss, for which it counts as present for the next one's 2 s
MISSED = 1 / 8
CALM_POLLS_S = 16
QUICK_POLL_S = HEARTBEAT_S / 2  # while many phones wait for prefill, or one for an answer about room
STEADY_POLL_S = 1.0  # at least, while the cell's plan holds
IDLE_POLL_S = 4.0  # and it has no sessions. What a poll tells a helper lasts for 5 s.
NOTHING = -NO_LIMIT
NO_STOCK = Stock(0, 0, {}, Speed(HEARTBEAT_S), working=False)


def pool(servers: list[str], home: str, has_verifier: Callable[[str], bool] = bool) -> list[str]:
    """The verifiers nearest to a cell's home in the ring. Whoever inherits the cell then finds what they hold."""
    at, found = servers.index(home), dict[str, None]()
    for step in range(len(servers)):
        for name in servers[(at + step) % len(servers)], servers[at - step]:
            if len(found) == POOL:
                return list(found)
            if has_verifier(name):
                found[name] = None
    return list(found)


def narrowed(verifiers: list[str], cell: int, zone_of: Callable[[str], str]) -> list[str]:
    """A cell's own few of these, from each zone in turn. They keep their order.

    Stations with no verifier may outnumber the verifiers many times, and each costs polls to all that it follows.
    The choice is by rendezvous hashing, so cells spread evenly, and an edit of the fleet changes little of it.
    """
    taken, turns = Counter[str](), {}
    for name in sorted(verifiers, key=lambda name: blake2b(f"{cell} {name}".encode()).digest()):
        turns[name] = taken[zone_of(name)]
        taken[zone_of(name)] += 1
    chosen = sorted(turns, key=turns.__getitem__)[:NARROW_POOL]
    return [name for name in verifiers if name in chosen]


class Helper:
    """Owns what one other server has been sent, and what it last said that it holds. Arrays go by seat."""

    def __init__(self, name: str, number: int) -> None:
        self.name = name
        self.number = number  # from 1
        self.stock = NO_STOCK
        self.engine = NOBODY  # as it last said
        self.longest_text = self.context_tokens = 0  # likewise; see `Stock`
        self.other_model = False  # this server cannot read requests as that one's engine does
        self.kept = False  # see `Warm`
        self.warm = np.full(MAX_SEATS, NOTHING)  # the reply's length less the tokens that its cache lacks
        self.ordered = np.full(MAX_SEATS, NOTHING)  # the reply's length as it is in its queue
        self.rank = np.full(MAX_SEATS, int(Rank.NONE))
        self.lendable = np.zeros(MAX_SEATS, dtype=bool)  # at home, and warm enough to take the slots that it offers
        self.may_host = False  # another verifier could make up for its loss in time
        self.outrun = False  # see `Plan`
        self.orders: dict[int, tuple[Rank, float]] = {}  # for the next poll, with their deadlines
        self.newcomers: set[int] = set()  # of those, the seats that it may decline
        self.budget: int | None = None  # see `Warm`
        self.copied = 0
        self.worked: tuple[float, Speed] | None = None  # when it last said that it worked, unless it was leaving
        self.unwanted: dict[bytes, None] = {}
        self.cold = False  # another standby would make a much quicker primary
        self.claim = self.hope = 0  # see `Warm`
        self.brings: dict[str, int] = {}
        self.sessions = 0  # of the cell, that it checks
        self.most_sessions: int | None = None  # of all cells, with which it would still prefill this one in time
        self.offered_at = self.polled_at = self.poll_at = -inf
        self.stock_since = -inf  # when the poll that it last answered was sent
        self.awaited_until = -inf  # for its first answer
        self.round_trip_s = 0.0
        self.poll = 0  # the one that awaits an answer
        self.silent_s = 0.0
        self.known: dict[int, tuple[bytes, int]] = {}  # the session, and the length of the reply that it has

    @property
    def up(self) -> bool:
        return self.stock.working

    @property
    def staying(self) -> bool:
        """Its server answers and is not draining, though its engine may be starting again."""
        return self.stock is not NO_STOCK and not self.stock.leaving

    @property
    def idle(self) -> bool:
        """It has no riders, and checks none of this cell's."""
        return self.stock.idle and not self.sessions and self.offered_at < self.polled_at - LATE_S

    @property
    def round_s(self) -> float:
        """For one turn each, of the admitted sessions that it checks."""
        return (self.stock.sessions - self.stock.starting + self.sessions) / self.stock.speed.turns_s

    @property
    def spare_turns(self) -> float:
        """The further sessions that it has turns for."""
        return max(ROUND_S - self.round_s, 0.0) * self.stock.speed.turns_s

    @property
    def takes_more(self) -> bool:
        """One that stalls is a last resort for running replies, and could promise a newcomer nothing."""
        return self.round_s < ROUND_S and self.stock.strain is not Strain.STALLING

    @property
    def turn_s(self) -> float:
        speed, sessions = self.stock.speed, self.stock.sessions + self.sessions
        return turn_s(speed, sessions) + loan_s(speed, self.round_trip_s, self.sessions, sessions, self.round_s)

    @property
    def longest_loan_s(self) -> float:
        """A turn may wait there for the running batch, and then has its own."""
        speed = self.stock.speed
        return 2 * max(speed.batch_s + speed.chunk_s, self.stock.latest_batch_s) + self.round_trip_s + LATE_S

    @property
    def may_run(self) -> bool:
        """Its slots are free, it is quick enough for runs, and no reply of its must be kept slow."""
        return self.stock.price <= FREE_SLOT and runs_on(self.stock.speed) and not self.outrun

    def order(self, seat: int, length: int, rank: Rank, deadline: float) -> None:
        self.orders[seat], self.ordered[seat], self.rank[seat] = (rank, deadline), length, int(rank)

    def forget(self, text: CachedText, seat: int) -> None:
        """It is to drop the text, at once if it would otherwise prefill it for nothing."""
        self.unwanted[text.entry.key] = None
        if self.rank[seat] <= Rank.NEW:
            self.poll_at = -inf
        self.clear(seat)

    def clear(self, seat: int) -> None:
        self.warm[seat], self.rank[seat], self.lendable[seat] = NOTHING, Rank.NONE, False
        self.orders.pop(seat, None)
        self.newcomers.discard(seat)
        self.known.pop(seat, None)

    def excerpt(self, seat: int, text: CachedText) -> Excerpt:
        """What it lacks of a session, which it is then taken to have."""
        session, tokens, (had, start) = text.entry.key, text.tokens, self.known.get(seat, (b"", 0))
        self.known[seat] = session, len(tokens)
        if had != session:
            unvetted = self.other_model and not tokens
            return Excerpt(session, text.request, 0, tokens.tobytes(), hash_of(tokens), text.entry.owner, unvetted)
        return Excerpt(session, None, min(start, len(tokens)), tokens[start:].tobytes(), hash_of(tokens))

    def take_stock(self, stock: Stock, seats: Mapping[bytes, int]) -> None:
        self.stock, self.known, self.poll, self.silent_s, self.awaited_until = stock, {}, 0, 0.0, -inf
        self.engine, self.warm[:], self.rank[:] = stock.engine.identity, NOTHING, Rank.NONE
        self.longest_text, self.context_tokens = stock.longest_text, stock.engine.context_tokens
        warm, ranks, ordered = map(one_by_one, (self.warm, self.rank, self.ordered))
        for session, (length, missing, rank) in stock.texts.items():
            if (seat := seats.get(session)) is None or session in self.unwanted:
                self.unwanted[session] = None
            else:
                self.known[seat], warm[seat], ranks[seat] = (session, length), length - missing, rank
                ordered[seat] = max(length, ordered[seat]) if seat in self.orders else length
        for seat, (rank, _) in self.orders.items():
            ranks[seat] = rank


class Helpers:
    """Owns one epoch's helpers, polls them, and notices those that fall silent."""

    def __init__(self, context: Context, epoch: int, has_verifier: Callable[[str], bool] = bool) -> None:
        self.me = context.me.name
        self.has_verifier = has_verifier  # by the fleet file
        self.own_engine = NOBODY  # of this server's verifier
        self.own_wording = Wording()  # of the model by which this server reads requests
        self.nearby: Callable[[], list[str]] = list  # the cell's pool
        self.all: dict[str, Helper] = {}
        self.numbered: dict[int, Helper] = {}
        self.changed = False  # one has come or gone
        self.hurried = False  # many phones wait for prefill, so every queue is watched
        self.leaving = False  # a planned move is about to add to every wait, so hosted turns go at once
        self.steady = False  # the cell's plan, so they are polled less often
        self.idle = False  # see `Plan`
        self.planned = False  # see `Warm`
        self.batch_s = 0.0  # likewise
        self._recovering_until = context.clock.time() + PROMISED_RESUME_S * (epoch > 1)
        self._took_over_at = context.clock.time() if epoch > 1 else -inf
        self._all_polled_at = -inf
        self._context = context
        self._polls = epoch << 32
        self._followed: dict[str, Helper] = {}
        self._wanted: list[str] = []
        self._sought: list[str] = []

    def named(self, name: str) -> Helper:
        if name not in self.all:
            number = len(self.all) + 1
            self.all[name] = self.numbered[number] = Helper(name, number)
        return self.all[name]

    def up(self) -> list[Helper]:
        return [helper for helper in self._followed.values() if helper.up]

    def of_engine(self, engine: int) -> list[Helper]:
        """Those that had it when they last answered, though they may be down just now."""
        return [helper for helper in self.all.values() if helper.engine == engine and helper.longest_text]

    def lately_lost(self, now: float) -> list[tuple[str, Speed]]:
        """The verifiers that have stopped without a drain, while the room that was kept for that may be spent."""
        stopped = ((helper.name, helper.worked) for helper in self._followed.values() if not helper.up)
        return [(name, worked[1]) for name, worked in stopped if worked and now < worked[0] + SPENT_S]

    def lately_short(self, now: float) -> bool:
        """Whether there is such a verifier. A new primary never heard from the one whose cell it has taken over."""
        unheard = any(helper.stock_since == -inf for helper in self._followed.values())
        return bool(self.lately_lost(now)) or (unheard and now < self._took_over_at + SPENT_S)

    def seek(self, names: list[str], now: float) -> None:
        """Follow these too, for their engines."""
        if (names := [name for name in names if name != self._context.me.name]) != self._sought:
            self._sought = names
            self.follow(self._wanted, now)

    def follow(self, names: list[str], now: float) -> None:
        self._wanted = names
        before, self._followed = self._followed, {name: self.named(name) for name in (*names, *self._sought)}
        for name in before.keys() - self._followed.keys():
            self.lost(name)
        for name in self.all.keys() - self._followed.keys():
            self.all[name].unwanted.clear()  # no poll will carry them, and it forgets the texts by itself
        for name, helper in self._followed.items():
            if name not in before:
                helper.awaited_until, helper.poll_at = now + HEARTBEAT_S + self._two_trips_s(helper), -inf

    def heard_all(self, now: float) -> bool:
        """They have had the time to answer their first polls. A wide pool does not wait for the few that were lost.

        One that already checks some of the cell's sessions, as after a handover, has as long as for any later poll.
        Giving it up would have their texts prefilled again elsewhere.
        """
        helpers = self._followed.values()
        if any(helper.sessions and now < helper.awaited_until + LATE_S - HEARTBEAT_S for helper in helpers):
            return False
        return sum(now < helper.awaited_until for helper in helpers) <= MISSED * len(helpers)

    def tick(self, now: float, elapsed_s: float, texts: Mapping[int, CachedText]) -> None:
        least_s = IDLE_POLL_S if self.idle else STEADY_POLL_S if self.steady else REFRESH_EVERY_S
        calm_s = max(len(self._followed) * (1 + self.steady) / CALM_POLLS_S, least_s)
        stale_at = max(now - (QUICK_POLL_S if self.hurried else calm_s), self._all_polled_at - HEARTBEAT_S)
        for helper in self._followed.values():
            if not helper.poll:
                if helper.orders or now >= helper.poll_at or helper.polled_at <= stale_at:
                    self._poll(helper, texts, now)
            elif helper.up:
                helper.silent_s += min(elapsed_s, now - helper.polled_at)
                if (late_s := helper.silent_s - self._two_trips_s(helper)) > LATE_S:
                    self.lost(helper.name)
                elif late_s > HEARTBEAT_S and helper.sessions and now > self._all_polled_at + calm_s:
                    self._all_polled_at = now
            elif now > helper.polled_at + ANSWER_S + self._two_trips_s(helper):
                self._poll(helper, texts, now)

    def next_at(self) -> float:
        """When a working helper must next be polled, or be looked at because its answer is late."""
        soonest = inf
        for helper in self._followed.values():
            if helper.up and helper.poll:
                soonest = min(soonest, helper.polled_at + HEARTBEAT_S + 2 * helper.round_trip_s)
            elif helper.up:
                soonest = min(soonest, -inf if helper.orders else helper.poll_at)
        return soonest

    def answered(self, name: str, stock: Stock, seats: Mapping[bytes, int]) -> Helper | None:
        if (helper := self._followed.get(name)) is None or stock.poll != helper.poll:
            return None
        if stock.last_resort:
            others = self._alternatives(helper, stock, slow_too=False)
            stock.working = is_needed(helper.sessions, stock.engine.identity == self.own_engine, others)
        if stock.strain and stock.working:
            self._spare(helper, stock)
        self.changed |= helper.up != stock.working
        helper.take_stock(stock, seats)
        helper.other_model = not Wording(self.own_wording.template, self.own_wording.name).fits(stock.engine.wording)
        helper.stock_since = helper.polled_at
        if stock.working:
            helper.worked = None if stock.leaving else (helper.polled_at, stock.speed)
        helper.round_trip_s = self._context.round_trip_s(name)
        if not helper.up or any(rank < Rank.NONE for _, _, rank in stock.texts.values()):
            helper.poll_at = min(helper.poll_at, helper.polled_at + REFRESH_EVERY_S)
        return helper

    def lost(self, name: str) -> None:
        if (helper := self.all.get(name)) is not None:
            self.changed |= helper.up
            for seat in [*helper.known, *helper.orders]:
                helper.clear(seat)
            helper.stock, helper.poll_at, helper.awaited_until = NO_STOCK, helper.polled_at + REFRESH_EVERY_S, -inf

    def _spare(self, helper: Helper, stock: Stock) -> None:
        """Take a helper that is short of CPU for one that is leaving or lost, if the cell can do without it."""
        engine, verifiers = stock.engine.identity, self._alternatives(helper, stock)
        recovering = self.hurried or helper.polled_at < self._recovering_until
        use = use_of(stock.strain, helper.sessions, engine == self.own_engine, verifiers, recovering)
        if use is not Use.STAYING:
            stock.leaving_s = 0.0
        stock.working = use is not Use.LOST

    def _alternatives(self, helper: Helper, stock: Stock, slow_too: bool = True) -> list[Alternative]:
        others = [each for each in self.up() if each is not helper and each.engine == stock.engine.identity]
        usable = [each for each in others if slow_too or not each.stock.last_resort]
        return [Alternative(each.stock.strain, each.stock.leaving, each.spare_turns) for each in usable]

    def _poll(self, helper: Helper, texts: Mapping[int, CachedText], now: float) -> None:
        orders = [(helper.excerpt(n, texts[n]), int(rank), at - now) for n, (rank, at) in helper.orders.items()]
        self._polls += 1
        brief = self.leaving and helper.sessions > 0
        nearby = helper.name in self.nearby()
        state = helper.claim, helper.cold, helper.sessions, helper.most_sessions, helper.kept, nearby, brief
        warm = Warm(self._context.cell, self._polls, orders, list(helper.unwanted), *state, helper.hope, helper.brings)
        warm.batch_s = self.batch_s
        warm.planned, warm.budget, warm.copied = self.planned, helper.budget, helper.copied
        warm.newcomers, helper.newcomers = [texts[seat].entry.key for seat in helper.newcomers], set()
        self._context.send(helper.name, warm)
        helper.poll, helper.polled_at, helper.poll_at, helper.orders, helper.unwanted = self._polls, now, inf, {}, {}

    def _two_trips_s(self, helper: Helper) -> float:
        return 2 * self._context.round_trip_s(helper.name)
