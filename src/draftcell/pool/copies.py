"""The one rule for moving text: it is prefilled elsewhere only if a promise needs that, or if the time is spare.

The texts that will live longest are copied first, since the others may end before anyone needs them.
"""

from itertools import compress

import numpy as np

from draftcell.control.estimates.crowd import Flags, Ints, one_by_one
from draftcell.pool.forecast import MOVE_S, slots
from draftcell.pool.risks import Risk
from draftcell.pool.snapshot import HOME, Snapshot
from draftcell.protocol.lending import Rank

COPY_S = 3.0  # that a copy may wait behind new prompts
LEAVE_WITHIN_S = 14.0  # for a draining server's text to move, of the 25 s that SIGTERM gives it


class Copies:
    """Owns one plan's orders. No verifier is given more at a time than fits its cache and a moment's work."""

    def __init__(self, pool: Snapshot) -> None:
        self.orders: dict[tuple[int, int], Rank] = {}  # by row and column
        self.hurried = np.zeros_like(pool.barred)  # these go ahead of new prompts
        self._pool, self._planned, self._by_moment = pool, pool.planned.copy(), np.argsort(-pool.moments)
        self._room, self._free, self._sessions = pool.room.copy(), pool.free.copy(), pool.sessions.copy()
        queued = pool.cold - pool.planned
        self._allowance = MOVE_S * pool.rates - queued.sum(axis=1)
        self._passed = (queued * (pool.rank > Rank.NEW)).sum(axis=1)  # by a text that is to be checked there

    def cover(self, risk: Risk, rank: Rank = Rank.NEEDED) -> None:
        """Bring it down to its aim. While it does not fit, newcomers' texts wait."""
        pool, heirs = self._pool, risk.heirs
        if not heirs.any():
            return
        gaps = pool.least(self._planned, heirs) * risk.weights * (pool.admitted | risk.fits)
        tokens = np.maximum(risk.own_aim_s * risk.rates - pool.prefixes, 0)[heirs]
        if gaps.sum() <= min(tokens.sum(), tokens.max()):
            return
        too_long = risk.worth & (gaps > max(tokens.max(), pool.top_ups[HOME]))  # since one text cannot be divided
        self._order(heirs, np.flatnonzero(too_long), rank)
        gaps[too_long] = 0
        if (excess := min(gaps.sum() - tokens.sum(), self._allowance[heirs].clip(0).sum())) > 0:
            gaps *= risk.worth
            best = np.argsort(-(pool.to_come + pool.cell.tokens_s) * gaps / (gaps + 2 * pool.top_ups[HOME]))
            self._order(heirs, best[(gaps[best].cumsum() - gaps[best] < excess) & (gaps[best] > 0)], rank)

    def hurry(self, risk: Risk, every: bool) -> None:
        """A gap that a check would prefill is not worth a slot, unless `every` text of a cell has one."""
        worth = ((pool := self._pool).cold > pool.top_ups[:, None]) & pool.admitted | every
        self.hurried |= risk.heirs[:, None] & risk.texts & (self._planned < pool.cold) & worth

    def drain(self, row: int, late: bool) -> None:
        """A verifier that is leaving finishes what it can, and the rest moves at a pace that falls to nothing.

        So the others prefill while it is still at work, and not while it runs dry and restarts. Each text has its own
        moment. All may move at once to idle verifiers, or if a primary is `late` in handing over.
        """
        pool, left_s = self._pool, max(self._pool.stocks[row].leaving_s or 0.0, 0.0)
        columns = self._by_moment[((pool.host == row) & (pool.least(self._planned, pool.staying) > 0))[self._by_moment]]
        lasting = pool.to_come[columns] > left_s * pool.cell.tokens_s
        due = lasting & (pool.moments[columns] > (left_s / LEAVE_WITHIN_S) ** 2) | late
        self._order(pool.staying, columns[due], Rank.NEW)
        self._order(pool.staying & pool.idle, columns[~due], Rank.NEW)

    def fill_home(self) -> None:
        """With under two batches of sessions it has empty slots. Texts that must move anyway are the first to come."""
        pool, home = self._pool, self._pool.speeds[HOME]
        if pool.staying[HOME] and (empty := 2 * slots(home) - int(pool.sessions[HOME])) > 0:
            if (leaving := pool.leaving[pool.host]).any():
                columns = self._by_moment[leaving[self._by_moment]]
            else:
                turn_s = pool.turn_s(pool.sessions + 2 * (pool.rows == HOME))
                away = np.flatnonzero((pool.host > HOME) & (turn_s[pool.host] > turn_s[HOME]))
                columns = away[np.argsort(self._planned[HOME, away] / (1 + pool.to_come[away]))]
            self._order(pool.rows == HOME, columns[:empty][self._planned[HOME, columns[:empty]] > 0], Rank.NEEDED)

    def _order(self, rows: Flags, columns: Ints, rank: Rank) -> None:
        """A review may order most of a cell's texts between two batches, so this keeps NumPy out of its loop."""
        pool, checked = self._pool, rank == Rank.NEW  # there, once it is copied, so it may displace warm text
        if not len(columns := columns[~pool.suspect[columns]]):
            return
        held, among = (pool.whole - self._planned).sum(axis=1).tolist(), np.flatnonzero(rows).tolist()
        room, free, allowance, rates = map(one_by_one, (self._room, self._free, self._allowance, pool.rates))
        passed, latest = (self._passed * checked).tolist(), max(rank, Rank.NEEDED)
        tables = pool.columns, pool.whole, self._planned.T, pool.rank.T, pool.barred.T
        for column, whole, gaps, ranks, barred in zip(*(table[columns].tolist() for table in tables), strict=True):
            roomy = [r for r in among if not barred[r] and (room[r] >= whole if checked else free[r] >= gaps[r])]
            if checked and roomy:
                overload_s = pool.overload_s(self._sessions)[roomy]
                roomy = list(compress(roomy, overload_s <= overload_s.min()))
            if not (allowed := [row for row in roomy if allowance[row] + passed[row] > 0]):
                continue
            if gaps[row := min(roomy, key=gaps.__getitem__)] == whole:
                row = min(allowed, key=lambda row: held[row] / rates[row])
            if row in allowed and ranks[row] >= latest:
                self.orders[row, column], self._planned[row, column] = rank, 0
                room[row] -= whole * checked
                self._sessions[row] += checked
                allowance[row] -= gaps[row]
                free[row] -= gaps[row]
                held[row] += gaps[row]
