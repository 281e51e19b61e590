"""Packing workers' slices into batches.

All that workers send takes effect in the order of its arrival. So the cache never holds more than the sum of what they
have counted, and a batch ends early wherever it could not keep that order.
"""

from array import array
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from draftcell.models.base import CHAIN, Job, Verdict, Verified, Verifier
from draftcell.protocol.phone import Finish, Request
from draftcell.sessions.session import TOKEN_TYPE
from draftcell.verifier.messages import JobRow, Slice

NOTHING = Verdict([], Finish.NOT_YET)
TAG = b" of tenant "


def untagged(key: bytes) -> bytes:
    """The name that a worker has for one of the verifier's keys."""
    return key.partition(TAG)[0]


@dataclass(slots=True, eq=False)
class SharedPart:
    """A prefix, which the verifier holds once for all the workers that count on it."""

    held: int = 0
    holders: int = 0


@dataclass(slots=True, eq=False)
class Tenant:
    """One life of one worker."""

    tag: bytes  # ends its sessions' keys, since two workers may have one session, and know nothing of each other
    answer: Callable[[Verified], object]
    invite: Callable[[float], object]  # to have its next slice here by that time, and no sooner than it must
    known: dict[bytes, tuple[bytes, SharedPart | None]] = field(default_factory=dict)
    requests: dict[bytes, Request] = field(default_factory=dict)  # that its next rows may leave out
    unanswered: "deque[PendingSlice]" = field(default_factory=deque)


@dataclass(slots=True, eq=False)
class PendingSlice:
    """A slice, which may run over more than one batch."""

    tenant: Tenant
    forgotten: list[bytes]
    rows: list[JobRow]
    verdicts: list[Verdict]
    taken: int = 0  # rows
    running: int = 0  # batches


@dataclass(slots=True)
class Packed:
    tokens: int  # that it still has room for
    jobs: dict[bytes, Job] = field(default_factory=dict)  # by their workers' keys
    spans: list[tuple[PendingSlice, list[int]]] = field(default_factory=list)  # the row of each job, in order


class Packer:
    """Owns the slices that wait, and who counts on each key in the verifier's cache."""

    def __init__(self, verifier: Verifier, forget: Callable[[bytes], None]) -> None:
        self.rows = 0  # that wait
        self._drop = forget
        self._verifier = verifier
        self._queue: deque[PendingSlice] = deque()
        self._parts: dict[bytes, SharedPart] = {}

    def add(self, tenant: Tenant, given: Slice) -> None:
        self._queue.append(pending := PendingSlice(tenant, given.forgotten, given.rows, [NOTHING] * len(given.rows)))
        self.rows += len(given.rows)
        if given.rows:
            tenant.unanswered.append(pending)

    def evict(self, tenant: Tenant) -> None:
        self._queue = deque(pending for pending in self._queue if pending.tenant is not tenant)
        self.rows = sum(len(pending.rows) - pending.taken for pending in self._queue)
        tenant.unanswered.clear()
        self._queue.appendleft(PendingSlice(tenant, list(tenant.known), [], []))  # others may count on its queued drops

    def pack(self) -> Packed:
        batch = Packed(self._verifier.max_batch_tokens)
        while self._queue and self._forget(self._queue[0], batch) and self._take(self._queue[0], batch):
            self._queue.popleft()
        return batch

    def _forget(self, pending: PendingSlice, batch: Packed) -> bool:
        """False if the batch may need one of those keys, since a drop would reach the verifier before it."""
        if batch.jobs and any(key in batch.jobs or key in self._parts for key in pending.forgotten):
            return False
        for name in pending.forgotten:
            pending.tenant.requests.pop(name, None)
        for key, part in filter(None, (pending.tenant.known.pop(name, None) for name in pending.forgotten)):
            if part is not None:
                part.holders -= 1
                if part.holders:
                    continue
                del self._parts[key]
            self._drop(key)
        pending.forgotten = []
        return True

    def _take(self, pending: PendingSlice, batch: Packed) -> bool:
        """False if some of its rows are left for the next batch."""
        tenant, jobs, places, slots = pending.tenant, batch.jobs, [], self._verifier.max_batch
        first = place = pending.taken
        for row in pending.rows[first:]:
            if row.request is not None:
                self._learn(tenant, row.session, row.request, row.shared)
            (key, part), request = tenant.known[row.session], tenant.requests[row.session]
            cached, prefill = row.cached, row.prefill
            if part is not None:
                cached, prefill = part.held, cached + prefill - part.held
            if part is None or prefill > 0:
                tokens = 1 + len(row.draft) + prefill
                if len(jobs) == slots or (jobs and tokens > batch.tokens) or row.session in jobs:
                    break
                reply, parents = array(TOKEN_TYPE, row.tokens), CHAIN if row.parents is None else row.parents
                of_cache = cached, prefill, row.check, 0, row.ahead
                jobs[row.session] = Job(key, request, reply, len(reply), row.draft, parents, *of_cache)
                batch.tokens -= tokens
                places.append(place)
                if part is not None:
                    part.held += prefill
            if not row.check:
                del tenant.requests[row.session]
            place += 1
        if places:
            batch.spans.append((pending, places))
            pending.running += 1
        self.rows -= place - first
        pending.taken = place
        return place == len(pending.rows)

    def _learn(self, tenant: Tenant, name: bytes, request: Request, shared: bool) -> None:
        tenant.requests[name] = request
        if name in tenant.known:
            return
        if shared:
            part = self._parts.setdefault(name, SharedPart())
            part.holders += 1
            tenant.known[name] = name, part
        else:
            tenant.known[name] = name + tenant.tag, None
