"""All that a review knows of one cell's pool, as plain values."""

from collections.abc import Callable, Container, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import compress

import numpy as np

from draftcell.control.estimates.cost import RESERVE_S
from draftcell.control.estimates.crowd import Flags, Floats, Ints
from draftcell.pool.forecast import (
    LEAST_HOSTING_S,
    ROUND_S,
    SHUT_HOSTING_S,
    loan_s,
    may_host,
    prefill_rate,
    too_slow_to_lose,
    turn_s,
)
from draftcell.protocol.lending import Speed, Stock

HOME, NOWHERE = 0, -1


@dataclass
class Surroundings:
    """What a review needs to know of the cell and its server."""

    standbys: list[str]  # that could take it over. With none, it admits by its own capacity alone.
    lenders: list[str]  # the servers that may check its sessions, if any
    homes: Container[str]  # of the other cells
    others_s: list[float]  # the failovers of the other cells that this server leads, which would be lost with it
    own: Stock  # this server's verifier
    tokens_s: float  # that a reply usually gains
    most_sessions: int  # that this server's verifier has turns for
    reserve: bool  # the cell has one, so a single standby can take over
    on_site: bool  # it goes on if it is cut off, and so must be able to lose all of its helpers
    strained: bool = False  # its process nearly fills a core
    shut: bool = False  # for want of turns, it has long refused every newcomer
    losses: int = 1  # the zones for whose overlapping loss it keeps room
    zone_of: Callable[[str], str] = str  # a server's
    has_verifier: bool = True  # this server
    share: float = 1.0  # of its verifier, if this process is one of a hub's workers
    workers_of: Callable[[str], int] = lambda name: 1  # a server


@dataclass
class Snapshot:
    """Tables have a row for each working verifier, and a column for each text. Row 0 is the primary's own."""

    cell: Surroundings
    names: list[str]  # of the helpers
    stocks: list[Stock]  # as each last said. Their `sessions` are those of other cells.
    trips_s: Floats
    prefixes: Floats  # the tokens that each lacks, of the parts that several texts share
    idle: Flags
    claimed: Flags  # the last review counted on it for a failover
    successor: str  # of a planned move, if one is wanted

    host: Ints  # by column: its row, or NOWHERE
    whole: Ints  # its length
    to_come: Ints  # at most
    admitted: Flags
    served: Flags  # its host could check it now
    suspect: Flags  # it may crash any engine that prefills it
    moments: Floats  # from 0 to 1, spread evenly, and the same at each review
    waited_s: Floats  # for its turn, as far as the 2 s count that
    left_s: Floats  # until it should be cached

    cold: Ints  # the tokens that a verifier lacks of a text
    planned: Ints  # the same, once its queue is done
    rank: Ints  # in that queue
    barred: Flags  # it must not have the text

    with_checks: float  # tokens that the primary's next batch could prefill beside its checks
    kept: float  # of any cache, for sessions that resume
    caches: bool  # the verifiers have them
    least_room: float = 0.0  # that any text takes, if the engine limits its sequences
    me: str = ""  # the primary's name
    new_prefixes: Floats | float = 0.0  # of `prefixes`, the tokens that no admitted session begins with
    lately_lost: Sequence[tuple[str, Speed]] = ()  # the verifiers whose room for a loss is being spent

    def __post_init__(self) -> None:
        stocks = self.stocks
        self.rows, self.columns = np.arange(len(stocks)), np.arange(len(self.host))
        self.speeds = [stock.speed for stock in stocks]
        numbers = [(s.urgent_tokens, s.room, s.free, s.top_up, s.sessions, s.starting, s.speed.turns_s) for s in stocks]
        self.urgent, self.room, self.free, self.top_ups, others, starting, self.turns_s = np.array(numbers, float).T
        self._first_s: Floats = np.array([turn_s(speed, 0) for speed in self.speeds])
        self._stretch: Floats = np.array([speed.stretch for speed in self.speeds])
        self.leaving: Flags = np.array([stock.leaving for stock in stocks])
        # A loan waits for two batches, and a helper that has come to expect slow ones may be twice as slow again.
        least = self.turns_s[HOME] * min(1 / 2, self.speeds[HOME].batch_s / (RESERVE_S / 4))
        self.lenders: Flags = self.named(self.cell.lenders) & (self.turns_s >= least)
        self.standbys, self.most_at_home = self.named(self.cell.standbys), self.cell.most_sessions - others[HOME]
        self.survivable = len(stocks) > 2 or self.cell.reserve  # or the primary's loss would stop the cell anyway
        self.staying: Flags = (self.lenders | ((self.rows == HOME) & self.cell.has_verifier)) & ~self.leaving
        zones = [self.cell.zone_of(name) for name in (self.me, *self.names)]
        self.zones: Ints = np.array([zones.index(zone) for zone in zones])  # each is numbered by its first row
        self.hosted: Ints = np.bincount(self.host[self.host >= 0], minlength=len(stocks))
        self.sessions: Floats = others + self.hosted
        loans_s = map(loan_s, self.speeds, self.trips_s, self.hosted, self.sessions)
        self._loans_s: Floats = np.array(list(loans_s)) * (self.rows > HOME)
        self.running: Floats = self.sessions - starting  # since the rest are not yet admitted
        self.rates: Floats = np.array(list(map(prefill_rate, self.speeds, self.running.tolist())))

    @property
    def spreads(self) -> bool:
        """A failover may share out the sessions. Otherwise one standby must be ready for all of them.

        Only a cell that keeps room for a second loss need fear that of a helper. One of three servers outlives none.
        """
        exposed = self.caches and self.cell.losses > 1 and len(self.cell.lenders) > 2
        return any(not (exposed and too_slow_to_lose(speed)) for speed in compress(self.speeds, self.lenders))

    @cached_property
    def together(self) -> Flags:
        """For each row, the rows that may be lost with it, itself included.

        That is its zone. If no other zone has a verifier, nothing could make up for that loss, and it stands alone.
        """
        together: Flags = self.zones[:, None] == self.zones
        outlived = np.any(self.staying & ~together, axis=1, keepdims=True)
        return np.where(outlived, together, np.eye(len(self.rows), dtype=bool))

    @cached_property
    def heirs_parts(self) -> Floats:
        """Of each one's time, what this process's cells would have if their whole server were lost.

        A hub's workers cannot see each other's forecasts, so they divide an heir as they do their own verifier.
        An heir that has workers too has told of only one of those, which fewer of this hub's cells would share.
        """
        parts: Floats = np.minimum(self.cell.share * np.array([1, *map(self.cell.workers_of, self.names)]), 1.0)
        return parts

    @cached_property
    def token_s(self) -> Floats:
        """Between a session's turns on each verifier, if all of its sessions shared them equally."""
        token_s: Floats = np.maximum(self.running / self.turns_s, [speed.batch_s for speed in self.speeds])
        return token_s

    @cached_property
    def parts(self) -> Floats:
        """Each verifier's part of the room that is kept for its zone's loss. It goes by their rates of prefill."""
        zones_rates = self.together @ (self.rates * self.staying)
        return np.where(self.staying, self.rates / zones_rates.clip(1e-9), 1.0)

    def named(self, names: Container[str]) -> Flags:
        return np.array([False, *(name in names for name in self.names)])

    def overload_s(self, sessions: Floats) -> Floats:
        """By how much each one's round of turns would be too long, with one more session than these."""
        overload_s: Floats = np.maximum((sessions + 1) / self.turns_s - ROUND_S, 0)
        return overload_s

    @cached_property
    def load(self) -> float:
        """The part of the pool's turns that would be taken, with one more session on each verifier."""
        return self.load_with(1)

    def load_with(self, more: int) -> float:
        return float((self.sessions + more) @ self.staying / max(np.floor(ROUND_S * self.turns_s) @ self.staying, 1))

    @cached_property
    def least_hosting_s(self) -> float:
        """The slack that a helper's loss must leave."""
        needed = self.cell.shut and not self._hosts(LEAST_HOSTING_S).any() and self._hosts(SHUT_HOSTING_S).any()
        return SHUT_HOSTING_S if needed else LEAST_HOSTING_S

    @cached_property
    def may_host(self) -> Flags:
        """By choice: some other verifier could make up for its loss in time. With no caches, offered slots do more."""
        return self._hosts(self.least_hosting_s)

    def _hosts(self, least_s: float) -> Flags:
        speeds, staying = self.speeds, np.flatnonzero(self.staying & self.caches).tolist()
        heirs = sorted(staying, key=lambda row: speeds[row].batch_s + speeds[row].late_s)[:2]
        return np.array([any(may_host(speeds[n], speeds[h], least_s) for h in heirs if h != n) for n in self.rows])

    def turn_s(self, sessions: Floats) -> Floats:
        """With so many on each. A helper that may not host by choice counts as full, so it only relieves a fuller.

        On a full one, a loan travels while it would have waited anyway.
        """
        rounds_s, least_s = sessions / self.turns_s, ROUND_S * ((self.rows > HOME) & ~(self.may_host & self.staying))
        rounds_s = np.maximum(rounds_s, np.minimum(self._stretch * rounds_s, ROUND_S))
        each_s: Floats = self._first_s + np.maximum(rounds_s, self._loans_s + rounds_s.clip(least_s, ROUND_S))
        return each_s

    def least(self, table: Ints, rows: Flags) -> Ints:
        """What the best of these verifiers lacks of each text, by that table."""
        return table[rows].min(axis=0) if rows.any() else self.whole
