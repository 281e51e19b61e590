"""A worker's share of the verifier, which its batch loop takes for a whole one."""

from collections import deque
from collections.abc import Callable
from itertools import islice
from typing import Protocol

from msgspec import Struct
from msgspec.structs import replace

from draftcell.control.estimates.cost import DELAY_SMOOTHING, VerifierCost
from draftcell.engine.prefill.state import PRESSING, Prefill
from draftcell.engine.runner import BatchRunner
from draftcell.models.base import CHAIN, Job, RequestReader, Verified, Verifier
from draftcell.ports import Clock
from draftcell.protocol.lending import Rank
from draftcell.protocol.limits import MAX_SEATS
from draftcell.protocol.peer import Batches
from draftcell.protocol.phone import Request
from draftcell.replication.timing import LATE_S
from draftcell.sessions.session import TOKEN_BYTES
from draftcell.verifier.messages import JobRow, Slice, WorkerDemand, WorkerTerms

REVIEW_EVERY_S = 0.05
MOST_REQUESTS = 8 * MAX_SEATS  # that the owner keeps for a verifier with no cache, which need not be told to forget


class OwnerPort(Protocol):
    """It keeps their order. The answers go to `SharedVerifier.verified` and `SharedVerifier.adopt`."""

    def submit(self, given: Slice) -> None: ...

    def demand(self, demand: WorkerDemand) -> None: ...


class Facts(Struct, frozen=True):
    """Of the whole verifier."""

    max_batch_tokens: int
    cache_tokens: int
    cache_sequences: int
    context_tokens: int
    obeys: frozenset[str]
    fingerprint: str
    tokenizer: int

    @classmethod
    def of(cls, verifier: Verifier) -> "Facts":
        return cls(*(getattr(verifier, name) for name in cls.__struct_fields__))


class SliceCost(VerifierCost):
    """The owner fits the cost. This learns only how much longer slices take than the terms say."""

    def __init__(self, terms: WorkerTerms) -> None:
        super().__init__(terms.slots)
        self._overrun = 0.0
        self.adopt(terms)

    def adopt(self, terms: WorkerTerms) -> None:
        self.terms = terms
        self.max_batch = self.largest = terms.slots
        self.fixed_s, self.per_sequence_s, self.per_token_s, self.prefill_token_s = terms.costs_s
        self.share, self.prefill_speedup = terms.share, terms.prefill_speedup

    def observe(self, sequences: int, drafted: int, seconds: float, prefilled: int = 0) -> None:
        self.busy_s += seconds
        self.prefill_s += min(prefilled * self.prefill_token_s / self.prefill_speedup, seconds)
        overrun = seconds / self.predict(sequences, drafted, prefilled) - 1
        self._overrun += DELAY_SMOOTHING * (min(max(overrun, 0.0), 1.0) - self._overrun)

    @property
    def most_prefill(self) -> int:
        return self.terms.most_prefill

    def batch_s(self, drafted: float = 0, sequences: int = 0) -> float:
        return super().batch_s(drafted, sequences) * (1 + self._overrun)


class SharedVerifier:
    """Fills `Verifier`. It owns the slices that are with the owner, and knows which requests the owner has."""

    def __init__(self, port: OwnerPort, reader: RequestReader, facts: Facts, terms: WorkerTerms, clock: Clock) -> None:
        self.max_batch, self.max_batch_tokens = terms.slots, facts.max_batch_tokens
        self.cache_tokens, self.context_tokens = facts.cache_tokens, facts.context_tokens
        self.cache_sequences = facts.cache_sequences
        self.obeys, self.fingerprint, self.tokenizer = facts.obeys, facts.fingerprint, facts.tokenizer
        self.text, self.objection, self.vet, self.parts = reader.text, reader.objection, reader.vet, reader.parts
        self.at_hand, self.read_ahead = reader.at_hand, reader.read_ahead
        self.guests_objection = reader.guests_objection
        self.cost = SliceCost(terms)
        self.prefill = Prefill(self, self.cost)
        self.prefill.cache.limit = min(terms.room, facts.cache_tokens)
        self.wants_probe = False
        self.invited_at = 0.0  # when the owner wants the next slice
        self.asked_at: float | None = None  # for terms that have not come yet
        self._port = port
        self._clock = clock
        self._requests: dict[bytes, Request | None] = {}
        self._forgotten: list[bytes] = []
        self._waiting: deque[tuple[float, Callable[[Verified], object]]] = deque()
        self._ended_at = self._review_at = 0.0

    @property
    def patience_s(self) -> float:
        return self.cost.terms.patience_s

    def submit(self, jobs: list[Job], done: Callable[[Verified], object]) -> None:
        rows, sent = [], self._requests
        for job in jobs:
            request = None if sent.get(job.session) is job.request else job.request
            sent[job.session] = job.request if job.check else None  # a shared part outlasts the rider who brought it
            reply = bytes(job.tokens)[: job.position * TOKEN_BYTES]
            parents = None if job.parents is CHAIN else list(job.parents)
            shared = not job.check and self.prefill.cache.is_shared(job.session)
            of_cache = job.cached, job.prefill, job.check, shared, job.ahead
            rows.append(JobRow(job.session, request, reply, job.draft, parents, *of_cache))
        self._waiting.append((self._clock.time() - max(self.invited_at - self._ended_at, 0.0), done))
        self._send(rows)

    def forget(self, session: bytes) -> None:
        if session in self._requests:
            del self._requests[session]
            self._forgotten.append(session)

    def invite(self, at: float) -> None:
        self.invited_at = at

    def verified(self, verified: Verified) -> None:
        """A slice's time runs from the end of the one before, as if it had had a verifier to itself."""
        submitted_at, done = self._waiting.popleft()
        start, self._ended_at = max(submitted_at, self._ended_at), verified.end
        done(replace(verified, start=start))

    def review(self, now: float, sessions: int, guests: int, away: int = 0) -> None:
        """Call at each tick."""
        if self.asked_at is not None or now < self._review_at:
            return
        self.asked_at, self._review_at = now, now + REVIEW_EVERY_S
        if not self.cache_tokens:
            for session in list(islice(self._requests, max(len(self._requests) - MOST_REQUESTS, 0))):
                self.forget(session)
        if self._forgotten:  # before the room that they took is given up
            self._send([])
        cache, probe, self.wants_probe = self.prefill.cache, self.wants_probe, False
        room, budget, pace = max(cache.limit, cache.occupied), self.prefill.budget, self.prefill.pace
        chunk = pace.chunk(pace.chunk_s)
        prefill = min(sum(self.prefill.queue.tokens(rank, chunk) for rank in PRESSING) / chunk, 1.0)
        allowed = pace.spare_s / pace.chunk_s + prefill if prefill < 1 else pace.allowed_s / pace.chunk_s
        bears = min(max(allowed, 0.0), 1.0) if sessions + guests > 0 else 1.0
        coming = self.prefill.queue.moving_phones * (now < self.prefill.queue.moving_until)
        of_cache = room, budget.wanted_limits(now), probe, budget.refusals
        haste = self.prefill.first_rank(now) if prefill else Rank.NONE, now < pace.behind_until
        self._port.demand(WorkerDemand(max(sessions, 0), guests, *of_cache, prefill, bears, coming, away, *haste))

    def adopt(self, terms: WorkerTerms) -> None:
        """The room for sessions that it has admitted is never given up."""
        self.asked_at, self.max_batch, cache = None, terms.slots, self.prefill.cache
        self.cost.adopt(terms)
        self.prefill.pace.squeezed, cache.ahead = terms.squeezed, terms.ahead
        if self.cache_tokens:
            cache.limit = max(terms.room, min(cache.limit, self.prefill.budget.least_limit))
            cache.trim(self._clock.time())
            self.prefill.budget.most_limit = terms.most_room

    def _send(self, rows: list[JobRow]) -> None:
        forgotten, self._forgotten = self._forgotten, []
        self._port.submit(Slice(forgotten, rows))


class SliceRunner(BatchRunner):
    """The owner measures the verifier and says whether it is slow, so a worker that starts disturbs no other."""

    def __init__(self, verifier: SharedVerifier, clock: Clock) -> None:
        self._shared = verifier
        super().__init__(verifier, verifier.prefill, verifier.cost, clock, None)

    @property
    def wanted_at(self) -> float:
        return self._shared.invited_at

    @property
    def slow(self) -> bool:
        return self._shared.cost.terms.slow

    @property
    def unproven(self) -> bool:
        return False  # the owner's trial batches are no slices, and would never clear it

    def may_help(self, now: float, since: float) -> bool:
        """A slice may be late only because it waits for other workers' batches. The owner knows whether those are."""
        asked_at = self._shared.asked_at
        answers = asked_at is None or now <= max(asked_at, since) + LATE_S
        return self.measured and not self.hung(now, since) and answers and self._shared.cost.terms.may_help

    def run_ahead(self, wanted: bool) -> None:
        """The owner does that, for all its workers."""

    def latest_batches(self, now: float) -> Batches:
        return self._shared.cost.terms.batches

    def probe_again(self, now: float, needed_elsewhere: Callable[[], bool]) -> None:
        self._shared.wants_probe = True

    def _probe(self, last: Verified | None) -> None:
        self.measured = self._shared.cost.terms.measured
        if not self.measured:
            self._clock.call_at(self._clock.time() + REVIEW_EVERY_S, lambda: self._probe(None))
