"""The parts that together describe one verifier's cache, for those who need them all."""

from draftcell.control.estimates.cost import LONGEST_WAIT_S, VerifierCost
from draftcell.engine.prefill.ahead import Ahead
from draftcell.engine.prefill.budget import CacheBudget
from draftcell.engine.prefill.cache import Cache, Space
from draftcell.engine.prefill.pace import PrefillPace
from draftcell.engine.prefill.queue import PrefillQueue
from draftcell.engine.prefill.text import AT_ONCE, CachedText
from draftcell.models.base import Job, RequestReader, Verifier
from draftcell.pool.forecast import prefill_rate
from draftcell.protocol.engines import identity
from draftcell.protocol.lending import Rank

REFRESH_EVERY_S = 0.25
PRESSING = Rank.URGENT, Rank.NEW, Rank.NEEDED


def slots(verifier: Verifier) -> int:
    """The sequences that a batch can be counted on to hold. Each takes a token, and with a cache may prefill one."""
    return min(verifier.max_batch, verifier.max_batch_tokens // (2 if verifier.cache_tokens else 1))


class Prefill:
    """Owns this server's cache, its queue of texts, its budget and its pace."""

    def __init__(self, verifier: Verifier, cost: VerifierCost) -> None:
        self.needed = verifier.cache_tokens > 0  # otherwise any session can be checked at once
        self.engine = identity(verifier.fingerprint, verifier.tokenizer)
        self.max_batch = cost.max_batch
        self.reader: RequestReader = verifier
        self.cache = Cache(verifier)
        self.queue = PrefillQueue(self.cache)
        self.ahead = Ahead(verifier, self.cache, self.queue)
        self.budget = CacheBudget(self.cache)
        self.pace = PrefillPace(cost, verifier.max_batch_tokens, self.needed)
        self._refresh_at = 0.0

    def check(self, text: CachedText, job: Job, most_prefill: int, space: Space) -> bool:
        """Put a check in the batch. False if it does not fit."""
        return self.cache.check(text, job, most_prefill, space) if self.needed else space.add(job)

    def recovering(self) -> bool:
        """Phones are waiting for more prefill than can go beside the usual checks."""
        most = self.pace.tokens(self.pace.batch_s)
        return bool(self.queue.waiting[Rank.URGENT]) and self.queue.tokens(Rank.URGENT, most) > most

    def overdrawn(self) -> bool:
        """Some cell's budget waits for a copy. Replies would outgrow copies that were topped up one a batch."""
        return any(text.deadline == AT_ONCE for text in self.queue.waiting[Rank.NEW])

    def first_rank(self, now: float) -> Rank:
        """Hurried copies count as urgent, and those for a cell that waits to move here as new prompts."""
        if self.queue.waiting[Rank.URGENT] or self.overdrawn():
            return Rank.URGENT
        return Rank.NEW if self.queue.waiting[Rank.NEW] or now < self.queue.moving_until else Rank.NEEDED

    def backlog(self) -> tuple[int, float]:
        """How many texts cannot wait for an idle verifier, and the prefill that phones wait for, up to a wait."""
        waiting, most = self.queue.waiting, self.pace.tokens(LONGEST_WAIT_S)
        tokens = sum(self.queue.tokens(rank, most) for rank in (Rank.URGENT, Rank.NEW) if waiting[rank])
        return sum(len(waiting[rank]) for rank in PRESSING), tokens / self.pace.tokens(1)

    def close(self, text: CachedText, now: float) -> None:
        self.queue.remove(text)
        self.cache.close(text, now)

    def tick(self, now: float) -> None:
        self.ahead.tick(now)
        if now >= self._refresh_at:
            self._refresh_at = now + REFRESH_EVERY_S
            self.cache.sweep(now)
            if self.needed:
                self.budget.refresh(now)
                self.pace.review(REFRESH_EVERY_S)
                self.cache.token_s = 1 / prefill_rate(self.pace.speed, 0)
