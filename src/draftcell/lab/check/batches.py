"""The verifier's rules: a batch's size and cost, one at a time, and no token that did not come out of one."""

import heapq
from collections import Counter, deque
from collections.abc import Mapping
from math import inf, sqrt

from draftcell.lab.check.events import BatchEvent, BatchJob
from draftcell.lab.check.verdicts import Verdicts
from draftcell.lab.scenario.spec import VerifierSpec
from draftcell.sessions.texts import DIGEST_CHARS

ROUNDING_S = 1e-5
CLOCK_RATE, OVERLAP_S = 1.02, 0.2  # a successor's first batch may come before any other sign of it
JITTER_DEVIATIONS = 6  # by which the mean of the draws may fall short


class BatchRules:
    """Yield is added up over the fleet, since a lender's or an heir's batches serve several cells."""

    def __init__(self, verdicts: Verdicts, models: Mapping[int, VerifierSpec], clock_slack_s: float) -> None:
        self._verdicts = verdicts
        self._models = models
        self._slack_s = clock_slack_s
        self._busy_until_s: dict[int, float] = {}
        self._running: list[tuple[float, int]] = []  # each batch's end and the most that it can yield
        self._unspent = 0
        self._owed: deque[tuple[float, int]] = deque()  # tokens seen first, which a skewed clock may yet explain
        self._draws: list[float] = []  # with jitter, the part of it that each batch took
        self._checking_s = self._checked_until_s = 0.0
        self.most_tokens = 0

    def add(self, batch: BatchEvent) -> None:
        model, name = self._models[batch.server], f"a batch on server {batch.server}"
        tokens = batch.sequences + batch.drafted
        prefilled = batch.prefilled
        cost_ms = model.fixed_ms + model.per_sequence_ms * batch.sequences + model.per_token_ms * tokens
        cost_s = (cost_ms + model.prefill_token_ms * prefilled) / 1000
        if model.jitter and cost_s:
            self._draws.append(((batch.end - batch.t + ROUNDING_S) / cost_s - 1) / model.jitter)
        if model.max_batch_tokens is not None and tokens + prefilled > model.max_batch_tokens:
            self._verdicts.broken("bench", batch.t, f"{name} held {tokens + prefilled} tokens, over the limit")
        if not 1 <= batch.sequences <= model.max_batch or batch.drafted < 0:
            self._verdicts.broken("bench", batch.t, f"{name} held {batch.sequences} sequences, {batch.drafted} drafted")
        if batch.end - batch.t < cost_s - ROUNDING_S:
            self._verdicts.broken("bench", batch.t, f"{name} took {batch.end - batch.t:.5f} s, not {cost_s:.5f} s")
        if batch.t < self._busy_until_s.get(batch.server, batch.t) - ROUNDING_S:
            self._verdicts.broken("bench", batch.t, f"{name} began before the last one ended")
        self._busy_until_s[batch.server] = batch.end
        if batch.jobs is not None:
            tokens = sum(job.yielded for job in batch.jobs)
            if problem := _mismatch(batch, batch.jobs):
                self._verdicts.broken("bench", batch.t, f"{name} {problem}")
        heapq.heappush(self._running, (batch.end, tokens))
        self.most_tokens += tokens

    def at_home(self, batch: BatchEvent, homes: int) -> None:
        """With no lending, and before any cell has moved, only the cells' homes can have spent time on checks."""
        if batch.t >= 0 and (batch.jobs is None or any(job.position is not None for job in batch.jobs)):
            self._checking_s += batch.end - batch.t - ROUNDING_S
            self._checked_until_s = max(self._checked_until_s, batch.end)
            if self._checking_s > homes * (self._checked_until_s * CLOCK_RATE + OVERLAP_S):
                self._verdicts.broken("bench", batch.t, "more verifiers were at work than the cells have homes")

    def finish(self, t: float) -> None:
        self.settle(inf)
        count = len(self._draws)
        if count and (mean := sum(self._draws) / count) < 1 / 2 - JITTER_DEVIATIONS / sqrt(12 * count):
            self._verdicts.broken("bench", t, f"batches took {mean:.3f} of their extra time, too little for the jitter")

    def spend(self, t: float, tokens: int) -> None:
        """A phone was shown this many new tokens."""
        if tokens <= self._unspent and not self._owed:
            self._unspent -= tokens
        else:
            self._owed.append((t, tokens))
            self.settle(t)

    def settle(self, now_s: float) -> None:
        while self._owed and self._owed[0][0] + self._slack_s <= now_s:
            t, tokens = self._owed.popleft()
            while self._running and self._running[0][0] <= t + self._slack_s + ROUNDING_S:
                self._unspent += heapq.heappop(self._running)[1]
            if tokens > self._unspent:
                self._verdicts.broken("bench", t, "phones had been shown more tokens than the batches could yield")
            self._unspent = max(self._unspent - tokens, 0)


def _mismatch(batch: BatchEvent, jobs: list[BatchJob]) -> str:
    checked = [job for job in jobs if job.position is not None]
    # A notice goes by its digest, and is prefilled again after another prefix, or for a rider who brings it along.
    names = [job.name for job in jobs if job.position is not None or len(job.name) != DIGEST_CHARS]
    if len(jobs) != batch.sequences:
        return f"did not list {batch.sequences} different jobs: it listed {len(jobs)}"
    if len(set(names)) != len(names):
        ((name, count),) = Counter(names).most_common(1)
        return f"did not list {batch.sequences} different jobs: it had {name} {count} times"
    if any(job.yielded for job in jobs if job.position is None):
        return "yielded tokens for a job that it only prefilled"
    if sum(max(job.yielded - 1, 0) for job in checked) > batch.drafted:
        return "matched more tokens than were drafted"
    return ""
