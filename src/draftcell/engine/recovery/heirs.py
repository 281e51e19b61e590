"""The verifiers that would inherit a cell's sessions, and how long they would take to prefill them."""

import numpy as np

from draftcell.control.estimates.crowd import Floats, Ints
from draftcell.engine.lending.helpers import Helper
from draftcell.engine.recovery.sizes import Sizes


class Heirs:
    """Owns one estimate. With no helper to ask, it reckons on an empty verifier that prefills `own_tokens_s`."""

    def __init__(self, helpers: list[Helper], sizes: Sizes, own_tokens_s: float) -> None:
        self.helpers = helpers
        cold = np.array([sizes.cold(helper) for helper in helpers] or [sizes.whole])
        self.cold: Ints = cold.min(axis=0)  # of each text, on the heir that has most of it
        self.rates: Floats = np.array([helper.stock.tokens_s for helper in helpers] or [own_tokens_s])
        self._start_s: Floats = sizes.prefixes_missing(cold) / self.rates

    def tokens(self, seconds: float) -> float:
        """The cold text that they could prefill together in that time."""
        return float(np.maximum(seconds - self._start_s, 0) @ self.rates)

    def longest_text(self, seconds: float) -> float:
        """One text cannot be divided among them."""
        return float((np.maximum(seconds - self._start_s, 0) * self.rates).max())

    def seconds(self, tokens: float, longest: float) -> float:
        """An heir that must first prefill the prefixes joins in only if that makes it quicker."""
        if not tokens:
            return 0.0
        order = self._start_s.argsort()
        rates, start_s = self.rates[order], self._start_s[order]
        together_s = ((tokens + (start_s * rates).cumsum()) / rates.cumsum()).min()
        return float(max(together_s, (start_s + longest / rates).min()))

    def prefill_s(self) -> float:
        return self.seconds(self.cold.sum(), self.cold.max(initial=0))
