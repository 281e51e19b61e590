"""The verifiers that would inherit a cell's sessions, and how long they would take to prefill them."""

import numpy as np

from draftcell.control.estimates.crowd import Floats
from draftcell.engine.lending.helpers import Helper
from draftcell.engine.recovery.sizes import Sizes


class Heirs:
    """Owns one estimate. With no helper to ask, it reckons on an empty verifier that prefills `own_tokens_s`."""

    def __init__(self, helpers: list[Helper], sizes: Sizes, own_tokens_s: float) -> None:
        self.helpers = helpers
        cold = np.array([sizes.cold(helper) for helper in helpers] or [sizes.whole])
        least = cold.min(axis=0)  # of each text, on the heir that has most of it
        self.rates: Floats = np.array([helper.stock.tokens_s for helper in helpers] or [own_tokens_s])
        self._start_s: Floats = sizes.prefixes_missing([h.stock.prefixes for h in helpers] or [[]]) / self.rates
        self._tokens, self._longest = least[sizes.admitted].sum(), least[sizes.admitted].max(initial=0)
        self._waiting = dict(zip(sizes.seats[~sizes.admitted].tolist(), least[~sizes.admitted].tolist(), strict=True))
        # The rest of a text is quick to prefill only on the heir that has its beginning.
        begun = (least < sizes.whole) & sizes.admitted
        best = cold.argmin(axis=0)[begun]
        rests, wholes = (np.bincount(best, tokens[begun], len(cold)) for tokens in (least, sizes.whole))
        self._busiest_s = float(np.minimum(rests / self.rates, wholes / self.rates.sum()).max())
        self._warm = wholes - rests

    def tokens(self, seconds: float) -> float:
        """The cold text that they could prefill together in that time."""
        return float(np.maximum(seconds - self._start_s, 0) @ self.rates)

    def spare_one(self, seconds: float) -> float:
        """The most that `seconds()` may be, if they are to need only that time without any one heir and its text."""
        return float((seconds * (self.rates.sum() - self.rates) - self._warm).min() / self.rates.sum())

    def longest_text(self, seconds: float) -> float:
        """One text cannot be divided among them."""
        return float((np.maximum(seconds - self._start_s, 0) * self.rates).max())

    def admit(self, seat: int, whole: int, most_s: float) -> bool:
        """Count one more session, if the prefill then takes no longer than that. `whole` is its text's length."""
        cold = min(self._waiting.get(seat, whole), whole)
        if fits := self.seconds(cold) <= most_s:
            self._tokens, self._longest = self._tokens + cold, max(self._longest, cold)
            self._waiting.pop(seat, None)
        return fits

    def seconds(self, more: int = 0) -> float:
        """For the admitted sessions, and one more with so many cold tokens.

        An heir that must first prefill the prefixes joins in only if that makes it quicker.
        """
        tokens, longest = self._tokens + more, max(self._longest, more)
        if not tokens:
            return 0.0
        order = self._start_s.argsort()
        rates, start_s = self.rates[order], self._start_s[order]
        together_s = ((tokens + (start_s * rates).cumsum()) / rates.cumsum()).min()
        return float(max(together_s, (start_s + longest / rates).min(), self._busiest_s))
