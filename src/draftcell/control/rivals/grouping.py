"""Which phones make up each cohort, and each cohort's length and window."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from draftcell.control.estimates.cost import VerifierCost
from draftcell.control.estimates.crowd import FLOOR, MOST_SHARES, Crowd, Floats, Ints, Uplink
from draftcell.control.rivals.windows import Round, bisect

LONGEST_CYCLE_S = 1.2
LENGTHS = np.array([0, 1, 2, 3, 4, 5, 6, 7, 8, 10, 12, 14, 16, 20])
WINDOWS_S = np.append(0, np.geomspace(0.04, 1.1, 19))
LOAD = 1.15  # planning for a little more than the verifier can do keeps a cohort ready for every batch


@dataclass(frozen=True)
class Timetable:
    cohorts: Ints  # for each phone, like the rest
    lengths: Ints  # 0 also for a phone that cannot keep up with its cohort
    windows_s: Floats
    shares: Floats
    goodput: float


def groupings(crowd: Crowd, uplink: Uplink, size: int) -> Iterator[Ints]:
    """Ways to cut the phones into cohorts of this size. The last, which may be short, has the poorest drafters."""
    token_s = crowd.pace_s + uplink.token_bytes * len(crowd) / (uplink.bytes_s * crowd.channel)
    for weight in (0.0, 0.5, 1.0):
        yield (np.log(token_s) + weight * np.log(1 - crowd.agreement)).argsort(kind="stable").argsort() // size
    # Bands of like speed, each cut by agreement.
    for band in (2 * size, 3 * size):
        bands = token_s.argsort(kind="stable").argsort() // band
        yield np.lexsort((-crowd.agreement, bands)).argsort() // size


class Timetabler:
    """Tables have a row for each pair of window and length, and a column for each phone or cohort."""

    def __init__(self, crowd: Crowd, uplink: Uplink, cost: VerifierCost, floor_tokens_s: float) -> None:
        problem = Round(crowd, uplink, 0.0, 0.0, 0.0, largest_share=max(MOST_SHARES / len(crowd), FLOOR))
        needed = np.concatenate([problem.needed(LENGTHS[:, None], window_s) for window_s in WINDOWS_S.tolist()])
        self._lengths = np.tile(LENGTHS, len(WINDOWS_S))[:, None] * (needed <= 1)
        self._shares = np.where(needed <= 1, needed, FLOOR)
        self._tokens = np.where(needed <= 1, np.tile(crowd.tokens(LENGTHS[:, None]), (len(WINDOWS_S), 1)), 1)
        self._windows_s = np.repeat(WINDOWS_S, len(LENGTHS))
        self._cost = cost
        self._floor_tokens_s = floor_tokens_s

    def solve(self, cohorts: Ints) -> Timetable:
        """The verifier and the uplink each get a price, raised until the cohorts' choices fit."""
        cost = self._cost
        _, column, sizes = np.unique(cohorts, return_inverse=True, return_counts=True)
        together, starts = column.argsort(kind="stable"), sizes.cumsum() - sizes
        tokens, shares, drafted = (
            np.add.reduceat(table[:, together], starts, axis=1) for table in (self._tokens, self._shares, self._lengths)
        )
        batch_s = cost.fixed_s + cost.per_sequence_s * sizes + cost.per_token_s * drafted
        cycle_s = self._windows_s[:, None] + batch_s
        rate, load = tokens / cycle_s, batch_s / cycle_s
        worth = rate - 10 * np.maximum(self._floor_tokens_s * sizes - rate, 0)
        worth[(cycle_s > LONGEST_CYCLE_S) & (self._windows_s[:, None] > 0)] = -np.inf
        columns = np.arange(len(sizes))

        def choose(log_price: float) -> Ints:
            net = worth - np.exp(log_price) * load

            def at(log_uplink_price: float) -> Ints:
                rows: Ints = (net - np.exp(log_uplink_price) * shares).argmax(axis=0)
                return rows

            return at(bisect(lambda price: shares[at(price), columns].sum() <= 1 + 1e-9, 0.0, 16.0, 8)[1])

        rows, fewer = map(choose, bisect(lambda price: load[choose(price), columns].sum() <= LOAD, 0.0, 13.0, 10))
        if batch_s[rows, columns].sum() > LONGEST_CYCLE_S:
            rows = fewer
        goodput = float(rate[rows, columns].sum() / max(load[rows, columns].sum(), 1))
        each = rows[column], np.arange(len(cohorts))
        return Timetable(cohorts, self._lengths[each], self._windows_s[each[0]], self._shares[each], goodput)
