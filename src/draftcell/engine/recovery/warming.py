"""Keeping enough of a cell's text warm on other verifiers that the rest could be prefilled in time.

An idle standby prefills everything, since that costs nobody. Busy verifiers are asked only for what the bound needs,
and for the sessions that will live longest, since a token prefilled once then stays warm for longest.
"""

import numpy as np

from draftcell.control.estimates.crowd import Flags, Floats, Ints
from draftcell.engine.lending.helpers import Helper
from draftcell.engine.prefill.pace import PrefillPace
from draftcell.engine.prefill.text import Rank
from draftcell.engine.recovery.heirs import Heirs
from draftcell.engine.recovery.placement import HOME, Placement
from draftcell.engine.recovery.sizes import Sizes
from draftcell.protocol.limits import MAX_SEATS

RATE_MEMORY_S = 8.0
LEAST_TOKENS_S = 0.5
QUEUED_S = 0.8  # of prefill that one helper is given at a time
IGNORED_S = 0.04  # the smallest gaps are left until together they are worth this much
CROWDED_S = 3.0  # a cache with room for less prefill than this keeps no second copies
TOP_UPS = 2  # each text is sent about this often more before it ends


class Warming:
    """Owns each seat's rate of tokens, from which it judges how long a session will live."""

    def __init__(self, pace: PrefillPace) -> None:
        self._pace = pace
        self._tokens_s = np.full(MAX_SEATS, 5.0)
        self._lengths = np.zeros(MAX_SEATS, dtype=np.int64)
        self._measured_at = -np.inf

    def measure(self, sizes: Sizes, now: float) -> None:
        elapsed_s, self._measured_at = max(now - self._measured_at, 1e-3), now
        seats = sizes.seats
        gained = sizes.reply - self._lengths[seats]
        rates = np.where(gained < 0, sizes.reply, gained) / elapsed_s
        self._tokens_s[seats] += (rates - self._tokens_s[seats]) * min(elapsed_s / RATE_MEMORY_S, 0.1)
        self._lengths[seats] = sizes.reply

    def everything(self, helper: Helper, sizes: Sizes, rank: Rank) -> None:
        cold = sizes.cold(helper)
        gaps = np.where(helper.rank[sizes.seats] <= rank, sizes.unordered(helper), cold)
        rate = helper.stock.tokens_s
        tokens = min(QUEUED_S * rate - (cold - gaps).sum(), gaps.sum() - IGNORED_S * rate)
        if helper.stock.free <= 0:
            gaps = np.where(cold < sizes.whole, gaps, 0)
        for column in self._best(gaps, sizes, tokens).tolist():
            self._order(helper, sizes, column, rank)

    def enough(self, inheriting: Heirs, sizes: Sizes, seconds: float) -> None:
        """Order what it takes for the heirs to prefill the rest in that time."""
        heirs, rates = inheriting.helpers, inheriting.rates
        cold = np.array([sizes.cold(helper) for helper in heirs])
        gaps = np.array([np.where(self._working(h, sizes), sizes.unordered(h), sizes.cold(h)) for h in heirs])
        least = gaps.min(axis=0)
        too_long = least > inheriting.longest_text(seconds)
        excess = least[~too_long].sum() - inheriting.tokens(seconds)
        if excess <= 0 and not too_long.any():
            return
        allowance = (QUEUED_S * rates - (cold - gaps).sum(axis=1)) * [helper.stock.free > 0 for helper in heirs]
        held = (sizes.whole - gaps).sum(axis=1).astype(float)
        free = np.array([helper.stock.free for helper in heirs], dtype=float)
        for column in (*np.flatnonzero(too_long).tolist(), *self._best(least * ~too_long, sizes, excess).tolist()):
            row = gaps[:, column].argmin()
            if least[column] == sizes.whole[column] or free[row] <= 0:
                row = (held / rates + 1e6 * ((allowance <= 0) | (free < sizes.whole[column]))).argmin()
            if allowance[row] > 0:
                self._order(heirs[row], sizes, column, Rank.NEEDED)
                allowance[row] -= gaps[row, column]
                free[row] -= gaps[row, column]
                held[row] += gaps[row, column]

    def release(self, inheriting: Heirs, sizes: Sizes, placement: Placement) -> None:
        """Free crowded caches of the texts that another heir has more of. Every handover leaves such copies."""
        cold = np.array([sizes.cold(helper) for helper in inheriting.helpers])
        surplus = (cold > cold.min(axis=0)) & (cold < sizes.whole) & (placement.host[sizes.seats] == HOME)
        for helper, columns in zip(inheriting.helpers, surplus, strict=True):
            if helper.stock.free < CROWDED_S * helper.stock.tokens_s and not helper.stock.idle:
                for seat in sizes.seats[columns & (helper.rank[sizes.seats] == Rank.NONE)].tolist():
                    placement.withdraw(helper, seat)

    def _working(self, helper: Helper, sizes: Sizes) -> Flags:
        """The seats for which it will do what it has been asked."""
        lowest = Rank.NEW if helper.stock.free <= 0 else Rank.SPARE if helper.idle else Rank.NEEDED
        working: Flags = helper.rank[sizes.seats] <= lowest
        return working

    def _best(self, gaps: Ints, sizes: Sizes, tokens: float) -> Ints:
        """The columns whose gaps stay warm longest for what they cost, up to just past so many tokens."""
        life_s: Floats = sizes.to_come / np.maximum(self._tokens_s[sizes.seats], LEAST_TOKENS_S)
        columns = np.argsort(-(life_s + 1) * gaps / (gaps + TOP_UPS * self._pace.slot_tokens))
        before = gaps[columns].cumsum() - gaps[columns]
        best: Ints = columns[(before < tokens) & (gaps[columns] > 0)]
        return best

    def _order(self, helper: Helper, sizes: Sizes, column: int, rank: Rank) -> None:
        seat = int(sizes.seats[column])
        if helper.rank[seat] > Rank.NEW:
            helper.order(seat, sizes.reply[column], rank)
