"""How long the verifiers that would inherit a cell would take to prefill it, beside all the turns that they owe."""

from collections.abc import Sequence

import numpy as np

from draftcell.control.estimates.crowd import Flags, Floats
from draftcell.engine.recovery.bounds import OWN_PART, prefill_s
from draftcell.engine.recovery.holdings import Holdings
from draftcell.models.base import NO_LIMIT


class Heirs:
    """Owns that estimate for some verifiers. With none, it is for one empty verifier.

    Only admitted sessions count, or a crowd that is waiting would keep itself out. An estimate that has to stay true
    allows for each copy to lag by some tokens, and for riders to come to the heirs that are `homes` of other cells.
    """

    def __init__(self, holdings: Holdings, rows: Flags, lag: int = 0, homes: Sequence[str] = ()) -> None:
        self.rows = rows
        self.prefixes = {key for row in np.flatnonzero(rows) for key in holdings.helpers[row - 1].stock.prefixes}
        self._refused, self._pace = NO_LIMIT, holdings.pace
        among = rows if rows.any() else np.arange(len(rows)) == 0
        cold = holdings.cold[rows] if rows.any() else holdings.whole[None]
        self._speeds = holdings.speeds[among]
        self._own, self._inherited = (holdings.running * rows)[among], int(holdings.running[0])
        self._homes = holdings.rows(homes)[among]
        self._prefixes = (holdings.prefixes * rows)[among]
        least, admitted = cold.min(axis=0), holdings.admitted
        self._tokens, self._longest = least[admitted].sum(), least[admitted].max(initial=0)
        self._lag, self._lagging = lag, int(np.count_nonzero(admitted & (holdings.host == 0)))
        self._waiting = dict(zip(holdings.seats[~admitted].tolist(), least[~admitted].tolist(), strict=True))
        # The rest of a text is quick to prefill only on the heir that has its beginning.
        begun = (least < holdings.whole) & admitted
        best = cold[:, begun].argmin(axis=0)
        self._rests, self._wholes = (np.bincount(best, tokens[begun], len(cold)) for tokens in (least, holdings.whole))
        self.warm: Floats = (self._wholes - self._rests).astype(float)

    def rates(self, more: int = 0) -> Floats:
        """Once they had also shared out the turns that the home verifier gives, and so many more sessions."""
        inherited = (self._inherited + more) / len(self._own)
        sessions: Floats = np.maximum(self._own, self._kept(inherited)) + inherited
        return self._pace.crowded_rates(sessions) * self._speeds

    def seconds(self, cold: int | None = None) -> float:
        """For the admitted sessions, and for one more if its cold tokens are given."""
        rates, more = self.rates(cold is not None), cold or 0
        tokens = max(self._tokens + more, self._lag * self._lagging)
        together_s = prefill_s(tokens, max(self._longest, more), rates, self._prefixes / rates)
        return max(together_s, float(np.minimum(self._rests / rates, self._wholes / rates.sum()).max()))

    def lag_s(self) -> float:
        """The part that no copying can lower, with one more session, if any of them has riders of its own."""
        return self._lag * (self._lagging + 1) / float(self.rates(1).sum()) if self._homes.any() else 0.0

    def admit(self, seat: int, whole: int, most_s: float) -> bool:
        """Count one more session, if the prefill then takes no longer than that. `whole` is its text's length."""
        cold = min(self._waiting.get(seat, whole), whole)
        if fits := cold < self._refused and self.seconds(cold) <= most_s:
            self._tokens, self._longest = self._tokens + cold, max(self._longest, cold)
            self._inherited, self._lagging = self._inherited + 1, self._lagging + 1
            self._waiting.pop(seat, None)
        else:
            self._refused = min(self._refused, cold)
        return fits

    def most_sessions(self, part: float) -> dict[int, int]:
        """By row, the sessions with which each would keep that part of its rate, if any number would be too many."""
        inherited = self._inherited / len(self._own)
        most = np.maximum(
            self._pace.most_sessions(part * self.rates() / self._speeds) - inherited, self._kept(inherited)
        )
        rows = zip(np.flatnonzero(self.rows).tolist(), most.tolist(), strict=False)
        return {row: int(sessions) for row, sessions in rows if sessions < np.inf}

    def _kept(self, inherited: float) -> Floats:
        """The turns that are set aside for each one's own riders."""
        kept: Floats = self._homes * np.ceil(OWN_PART * inherited)
        return kept
