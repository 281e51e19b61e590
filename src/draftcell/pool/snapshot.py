"""All that a review knows of one cell's pool, as plain values."""

from dataclasses import dataclass, field

import numpy as np

from draftcell.control.estimates.crowd import Flags, Floats, Ints
from draftcell.pool.forecast import ROUND_S, may_host, prefill_rate
from draftcell.protocol.lending import Stock

HOME, NOWHERE = 0, -1


@dataclass
class Snapshot:
    """Tables have a row for each working verifier, and a column for each text. Row 0 is the primary's own."""

    stocks: list[Stock]  # as each last said. Their `sessions` are those of other cells.
    trips_s: Floats
    prefixes: Floats  # the tokens that each lacks, of the parts that several texts share
    standbys: Flags  # that could take the cell over
    lenders: Flags
    homes: Flags  # of other cells
    idle: Flags
    claimed: Flags  # the last review counted on it for a failover
    successor: Flags  # of a planned move, if one is wanted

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

    most_at_home: float  # sessions that the primary's verifier has turns for, beside those of other cells
    with_checks: float  # tokens that its next batch could prefill beside its checks
    kept: float  # of any cache, for sessions that resume
    tokens_s: float  # that a reply usually gains
    others_s: list[float] = field(default_factory=list)  # the failovers of its other cells, which would come together
    whole_pool: bool = True  # no server of it is lost already
    inheritable: bool = True  # some standby could take the cell over. If not, it admits by its own capacity alone.
    survivable: bool = True  # enough servers would be left to go on without the primary
    on_site: bool = False  # the cell goes on if it is cut off, and so must be able to lose all of its helpers

    def __post_init__(self) -> None:
        stocks = self.stocks
        self.rows, self.columns = np.arange(len(stocks)), np.arange(len(self.host))
        self.speeds = [stock.speed for stock in stocks]
        numbers = [(s.urgent_tokens, s.room, s.free, s.top_up, s.sessions, s.starting, s.speed.turns_s) for s in stocks]
        self.urgent, self.room, self.free, self.top_ups, others, starting, self.turns_s = np.array(numbers, float).T
        self.leaving: Flags = np.array([stock.leaving for stock in stocks])
        self.staying: Flags = (self.lenders | (self.rows == HOME)) & ~self.leaving
        self.hosted: Ints = np.bincount(self.host[self.host >= 0], minlength=len(stocks))
        self.sessions: Floats = others + self.hosted
        self.running: Floats = self.sessions - starting  # since the rest are not yet admitted
        self.rates: Floats = np.array(list(map(prefill_rate, self.speeds, self.running.tolist())))

    def overload_s(self, sessions: Floats) -> Floats:
        """By how much each one's round of turns would be too long, with one more session than these."""
        overload_s: Floats = np.maximum((sessions + 1) / self.turns_s - ROUND_S, 0)
        return overload_s

    def may_host(self) -> Flags:
        """Some other verifier could make up for the loss of each in time."""
        speeds = self.speeds
        heirs = sorted(np.flatnonzero(self.staying).tolist(), key=lambda row: speeds[row].batch_s + speeds[row].late_s)
        return np.array([any(may_host(speeds[row], speeds[h]) for h in heirs[:2] if h != row) for row in self.rows])

    def least(self, table: Ints, rows: Flags) -> Ints:
        """What the best of these verifiers lacks of each text, by that table."""
        return table[rows].min(axis=0) if rows.any() else self.whole
