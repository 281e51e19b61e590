"""How long the verifiers that would inherit a cell would take to prefill it, beside all the turns that they owe."""

import numpy as np

from draftcell.control.estimates.crowd import Flags, Floats
from draftcell.engine.recovery.bounds import prefill_s
from draftcell.engine.recovery.holdings import Holdings
from draftcell.models.base import NO_LIMIT


class Heirs:
    """Owns that estimate for some verifiers. With none, it is for one empty verifier.

    Only admitted sessions count, or a crowd that is waiting would keep itself out.
    """

    def __init__(self, holdings: Holdings, rows: Flags) -> None:
        self.rows = rows
        self.prefixes = {key for row in np.flatnonzero(rows) for key in holdings.helpers[row - 1].stock.prefixes}
        self._refused, self._pace = NO_LIMIT, holdings.pace
        among = rows if rows.any() else np.arange(len(rows)) == 0
        cold = holdings.cold[rows] if rows.any() else holdings.whole[None]
        self._speeds = holdings.speeds[among]
        self._own, self._inherited = (holdings.running * rows)[among], int(holdings.running[0])
        self._prefixes = (holdings.prefixes * rows)[among]
        least, admitted = cold.min(axis=0), holdings.admitted
        self._tokens, self._longest = least[admitted].sum(), least[admitted].max(initial=0)
        self._waiting = dict(zip(holdings.seats[~admitted].tolist(), least[~admitted].tolist(), strict=True))
        # The rest of a text is quick to prefill only on the heir that has its beginning.
        begun = (least < holdings.whole) & admitted
        best = cold[:, begun].argmin(axis=0)
        self._rests, self._wholes = (np.bincount(best, tokens[begun], len(cold)) for tokens in (least, holdings.whole))
        self.warm: Floats = (self._wholes - self._rests).astype(float)

    def rates(self, more: int = 0) -> Floats:
        """Once they had also shared out the turns that the home verifier gives, and so many more sessions."""
        sessions: Floats = self._own + (self._inherited + more) / len(self._own)
        return self._pace.crowded_rates(sessions) * self._speeds

    def seconds(self, cold: int | None = None) -> float:
        """For the admitted sessions, and for one more if its cold tokens are given."""
        rates, more = self.rates(cold is not None), cold or 0
        together_s = prefill_s(self._tokens + more, max(self._longest, more), rates, self._prefixes / rates)
        return max(together_s, float(np.minimum(self._rests / rates, self._wholes / rates.sum()).max()))

    def admit(self, seat: int, whole: int, most_s: float) -> bool:
        """Count one more session, if the prefill then takes no longer than that. `whole` is its text's length."""
        cold = min(self._waiting.get(seat, whole), whole)
        if fits := cold < self._refused and self.seconds(cold) <= most_s:
            self._tokens, self._longest = self._tokens + cold, max(self._longest, cold)
            self._inherited += 1
            self._waiting.pop(seat, None)
        else:
            self._refused = min(self._refused, cold)
        return fits

    def most_sessions(self, part: float) -> dict[int, int]:
        """By row, the sessions with which each would keep that part of its rate, if any number would be too many."""
        most = self._pace.most_sessions(part * self.rates() / self._speeds) - self._inherited / len(self._own)
        rows = zip(np.flatnonzero(self.rows).tolist(), most.tolist(), strict=False)
        return {row: max(int(sessions), 0) for row, sessions in rows if sessions < np.inf}
