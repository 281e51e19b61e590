"""One cell's guessing, as its controller sees it: merged trees before a batch, and their lessons after it."""

from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from draftcell.sessions.drafts import HeldDraft
from draftcell.sessions.session import Session

if TYPE_CHECKING:
    from draftcell.guess.merger import Corpus, Merger

LEAST_WORTH = 0.02  # even where checks are free, since a guess takes the server's own time
PAYING_TOKENS = 0.02  # a turn
TRIAL_EVERY = 32  # batches, while guesses do not pay
MEMORY_TURNS = 500

Source = Callable[[], "Corpus | None"]  # the server's, which a reload may replace


def no_corpus() -> None:
    return None


class Guesses:
    """Owns whether guessing pays. While it does not, drafts go to the verifier as they came, apart from rare trials."""

    def __init__(self, drafts: list[HeldDraft]) -> None:
        self.corpus: Source = no_corpus
        self.chains = False  # the verifier takes no trees
        self.tokens = 0.0  # that the server would have matched alone, in a recent turn; 0 if that is too few to pay
        self.share = 0.0  # those, as a part of all that were matched
        self.checked = 0.0  # the same part of the tokens that were checked
        self._drafts = drafts
        self._merger: Merger | None = None
        self.checking: dict[int, Session] = {}  # the seats whose merged trees are being checked
        self._means = np.zeros(3)  # of a turn's tokens: those matched alone, all that were matched, and those checked
        self._least = LEAST_WORTH
        self._batches = self._turns = 0

    def merge(
        self, seats: list[int], trusts: Sequence[tuple[float, float]], least: float
    ) -> tuple[NDArray[np.float64], list[int]] | None:
        """The worths of the merged trees' tokens and each tree's size, or None if these drafts are left alone.

        No token is worth `least` or less. `trusts` is by seat.
        """
        if (corpus := self.corpus()) is not (self._merger and self._merger.corpus):
            self._merger = corpus.merger(self._drafts, self.chains) if corpus else None
            self.checking, self._turns = {}, 0
            self.tokens = self.share = self.checked = 0.0
        self._batches += 1
        paying = self.tokens or self._turns < MEMORY_TURNS
        if self._merger is None or least >= 1 or not (paying or self._batches % TRIAL_EVERY == 0):
            return None
        turns = [(seat, session) for seat in seats if (session := self._drafts[seat].session) is not None]
        self.checking.update(turns)
        self._least = max(least, LEAST_WORTH)
        return self._merger.merge(turns, [trusts[seat] for seat in seats], self._least)

    def forget(self, seat: int) -> None:
        """The seat's turn will have no verdict."""
        self.checking.pop(seat, None)

    def unseat(self, seat: int) -> None:
        if self._merger is not None:
            self._merger.drop(seat)

    def learn(self, seats: list[int], matched: int, checked: int) -> dict[int, int]:
        """These seats' verdicts are committed. Returns by seat how many tokens the server would have matched alone."""
        turns = [(seat, session) for seat in seats if (session := self.checking.pop(seat, None)) is not None]
        if self._merger is None or not turns:
            return {}
        unaided = self._merger.learn(turns, self._least)
        self._turns += len(turns)
        fresh = np.array([sum(unaided) / len(turns), matched / len(seats), checked / len(seats)])
        self._means += min(len(turns) / min(self._turns, MEMORY_TURNS), 1.0) * (fresh - self._means)
        alone, all_matched, all_checked = self._means.tolist()
        self.tokens = alone if alone > PAYING_TOKENS else 0.0
        self.share = min(self.tokens / all_matched, 1.0) if all_matched else 0.0
        self.checked = self.share * all_checked
        return {seat: count for (seat, _), count in zip(turns, unaided, strict=True)}
