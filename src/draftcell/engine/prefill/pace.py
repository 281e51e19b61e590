"""The sizes of prefill, from what a verifier's batches have cost."""

from math import inf

from draftcell.control.estimates.cost import LONGEST_WAIT_S, TURNS_PART, VerifierCost
from draftcell.protocol.lending import Speed

CHUNK_BATCHES = 2  # so that a chunk spreads a batch's fixed cost
LEAST_CHUNK, MOST_CHUNK = 0.09, 0.3  # of the longest wait
PART_SMOOTHING = 0.05
TOP_UP_PART = 0.25  # of a batch's time, that one check may spend on prefill


class PrefillPace:
    """Owns the sizes of prefill chunks, as tokens.

    Estimates choose a size, but never one that no batch could hold, and never nothing.
    """

    def __init__(self, cost: VerifierCost, max_batch_tokens: int, needed: bool = True) -> None:
        self.allowed_s = inf  # for prefill, that the deadlines left in the last batch
        self.spare_s = inf  # what the queue left of that
        self.brief_until = -inf  # a cell is about to move, and its turns must find no long batch running
        self.squeezed = False  # see `WorkerTerms`
        self.behind_until = -inf  # see `WorkerDemand`
        self._cost = cost
        self._part = self._spent_s = 0.0  # on prefill: of its time lately, and in all
        self._needed = needed
        self._max_batch_tokens = max_batch_tokens

    @property
    def batch_s(self) -> float:
        """A full batch with no drafts."""
        return self._cost.batch_s()

    @property
    def share(self) -> float:
        return self._cost.share

    @property
    def chunk_s(self) -> float:
        """The most prefill in one batch."""
        return min(max(LEAST_CHUNK * LONGEST_WAIT_S, CHUNK_BATCHES * self.batch_s), MOST_CHUNK * LONGEST_WAIT_S)

    @property
    def speed(self) -> Speed:
        cost, batch_s = self._cost, self.batch_s
        chunk_s = min(self.chunk_s, max(self._max_batch_tokens - cost.max_batch, 1) * cost.prefill_token_s)
        stretch = max(self._part / (1 - self._part), 1.0)
        turns_part = min(cost.per_sequence_s * cost.max_batch / batch_s, TURNS_PART)
        rates = cost.turns_s, 1 / cost.prefill_token_s
        return Speed(batch_s, chunk_s * self._needed, cost.late_s, *rates, stretch, turns_part)

    @property
    def slot_tokens(self) -> float:
        """What a sequence costs, in prefilled tokens."""
        return self.batch_s / self._cost.max_batch / self._cost.prefill_token_s

    @property
    def with_any_check(self) -> float:
        """What every check of a full batch may prefill. The queue would spend a slot on it, which costs as much."""
        slots = self._cost.max_batch
        return min(self.slot_tokens, min(self._max_batch_tokens - slots, self._cost.most_prefill) // slots)

    @property
    def top_up(self) -> int:
        """A text that lacks no more than this counts as cached."""
        return max(min(self.chunk(TOP_UP_PART * self.batch_s), self._max_batch_tokens // 8), 1)

    @property
    def with_checks(self) -> int:
        """The most that a cell's checks may prefill in one batch."""
        return max(min(self.chunk(min(self.spare_s, self.chunk_s)), self._max_batch_tokens // 4), self.top_up)

    def review(self, elapsed_s: float) -> None:
        part, self._spent_s = (self._cost.prefill_s - self._spent_s) / elapsed_s, self._cost.prefill_s
        self._part += PART_SMOOTHING * (min(part, TURNS_PART) - self._part)

    def be_brief(self, now: float) -> None:
        self.brief_until = now + LONGEST_WAIT_S

    def unhurried_s(self, now: float) -> float:
        """The longest chunk of the prefill that no admitted phone is waiting for."""
        return min(TOP_UP_PART * self.batch_s, self.chunk_s) if now < self.brief_until else self.chunk_s

    def chunk(self, seconds: float) -> int:
        """For one batch to prefill in that time."""
        return min(self.tokens(seconds), self._cost.most_prefill)

    def queued_chunk(self, seconds: float) -> int:
        """The same for the queue, which may use time that is only lent. Nothing else counts on that."""
        return max(int(self.chunk(seconds) * self._cost.prefill_speedup), 1)

    def queued_s(self, tokens: int) -> float:
        return tokens * self._cost.prefill_token_s / self._cost.prefill_speedup

    def tokens(self, seconds: float) -> int:
        return max(int(seconds / self._cost.prefill_token_s), 1)
