"""How a verifier's time divides between prefill and turns, from what its batches have cost."""

import numpy as np

from draftcell.control.estimates.cost import VerifierCost
from draftcell.control.estimates.crowd import Floats

SHORTEST_CHUNK_S, LONGEST_CHUNK_S = 0.12, 0.4
LONGEST_WAIT_S = 1.35  # from one turn to being picked for the next, while prefill takes the rest
DUE_AFTER_S = 0.75  # a session that has waited this long takes a slot that prefill has no use for
LATE_S = 1.45  # past this, the longest waits go first, whatever the policies would prefer
SAFE_WAIT_S, EARLIEST_LATE_S = 1.85, 0.3
OVERRUN = 1.3  # of a batch with a whole chunk, from top-ups and jitter
LEAST_PART = 0.1  # of the verifier's time, that prefill gets however many sessions are due
TOP_UP_PART = 0.25  # of a batch's time, that one check may spend on prefill


class PrefillPace:
    """Owns the sizes of prefill chunks, as tokens."""

    def __init__(self, cost: VerifierCost, max_batch_tokens: int) -> None:
        self._cost = cost
        self._max_batch_tokens = max_batch_tokens

    @property
    def batch_s(self) -> float:
        """A full batch with no drafts."""
        return self._cost.predict(self._cost.max_batch, 0)

    @property
    def chunk_s(self) -> float:
        """Long enough to spread a batch's fixed cost, and short enough that a check can wait for two."""
        return min(max(SHORTEST_CHUNK_S, 2 * self.batch_s), LONGEST_CHUNK_S)

    @property
    def late_s(self) -> float:
        """A session that is passed over waits for this batch and then for its own, which matters on a slow verifier."""
        return min(max(SAFE_WAIT_S - 2 * OVERRUN * (self.chunk_s + self.batch_s), EARLIEST_LATE_S), LATE_S)

    @property
    def due_s(self) -> float:
        return min(DUE_AFTER_S, self.late_s)

    @property
    def slot_tokens(self) -> float:
        """What a sequence costs, in prefilled tokens."""
        return self.batch_s / self._cost.max_batch / self._cost.prefill_token_s

    @property
    def top_up(self) -> int:
        """A text that lacks no more than this counts as cached."""
        return max(min(self.tokens(TOP_UP_PART * self.batch_s), self.with_checks // 2), 1)

    @property
    def with_checks(self) -> int:
        """The most that a cell's checks may prefill in one batch."""
        return max(min(self.tokens(self.chunk_s), self._max_batch_tokens // 4), 1)

    def most_drafted(self, tokens_left: int) -> int:
        """For the rest of a batch. Drafts seem free until some have been timed, so here they cost as prefill does."""
        return max(self.tokens(LONGEST_CHUNK_S) - (self._max_batch_tokens - tokens_left), 0)

    def tokens(self, seconds: float) -> int:
        return max(int(seconds / self._cost.prefill_token_s), 1)

    def tokens_s(self, sessions: int) -> float:
        """How fast this verifier prefills while it gives so many sessions only their turns."""
        prefill_s = self._cost.prefill_token_s
        chunk_s = min(self.chunk_s, max(self._max_batch_tokens - self._cost.max_batch, 1) * prefill_s)
        turns = sessions * self.batch_s / self._cost.max_batch / LONGEST_WAIT_S
        return max(min(chunk_s / (chunk_s + self.batch_s), 1 - turns), LEAST_PART) / prefill_s

    def spare_s(self, waits_s: Floats, slots: int) -> float:
        """The prefill that a batch can hold if it serves the `slots` longest waits, and full batches follow it."""
        batch_s = self.batch_s
        later = -np.sort(-waits_s)[slots:]
        turns_s = batch_s * (1 + np.arange(len(later)) // self._cost.max_batch)
        spare_s = LONGEST_WAIT_S - float((later + turns_s).max(initial=0.0))
        return min(max(spare_s, LEAST_PART * batch_s), self.chunk_s)
