"""The one owner of a verifier that workers share."""

from collections.abc import Callable
from functools import partial
from itertools import count
from math import inf

from msgspec.structs import replace

from draftcell.control.estimates.cost import VerifierCost
from draftcell.engine.prefill.state import Prefill, slots
from draftcell.engine.probe import PROBE
from draftcell.engine.run_ahead import MOST_AHEAD
from draftcell.engine.runner import BatchRunner, OnBatch
from draftcell.models.base import Job, Verified, Verifier
from draftcell.ports import Clock, Timer
from draftcell.protocol.lending import Rank
from draftcell.verifier.messages import Slice, WorkerDemand, WorkerTerms
from draftcell.verifier.packing import TAG, Packed, Packer, Tenant, untagged
from draftcell.verifier.shares import (
    MOST_EXCESS,
    ROUND_S,
    cache_shares,
    prefill_speedup,
    rest_s,
    round_batches,
    time_shares,
)

LINGER_PART = 0.25  # of a batch's fixed cost
LONGEST_LINGER_S = 0.01
VAIN_SMOOTHING, MOST_IN_VAIN = 0.05, 0.75
PACKING_S = 0.002  # for a slice to reach the verifier
EARLY_STEP_S = 0.002
SHORT_BATCHES = 0.01  # that may start late or not be full. Fewer would save less than the staler drafts cost.


def _untag(on_batch: OnBatch, jobs: list[Job], verified: Verified) -> None:
    """Report a batch of the workers' jobs, under their own names for them."""
    if not jobs[0].session.startswith(PROBE):
        on_batch([replace(job, session=untagged(job.session)) for job in jobs], verified)


class VerifierOwner:
    """Owns the verifier's time, its measured cost, and the room that each worker has in its cache."""

    def __init__(self, verifier: Verifier, clock: Clock, workers: int, on_batch: OnBatch | None = None) -> None:
        self._verifier = verifier
        self._clock = clock
        self._tenants: dict[int, Tenant] = {}
        self._lives = count()
        self._demands = [WorkerDemand()] * workers
        self._rooms = [0] * workers  # the most that each may be filling
        self._excess = [1.0] * workers  # see `rest_s`
        self._running = self._cached = 0
        self._kept = 0  # of the cache, for tokens that run ahead
        self._invited: dict[Tenant, tuple[float, int]] = {}  # when each one's next slice is due, and its likely rows
        self._awaited: set[Tenant] = set()  # answered and due, so likely to send their next slices at once
        self._early_s, self._ended_at = ROUND_S, 0.0  # slices are asked for this much sooner than they are due
        self._drafted = 0  # in the last batch
        self._linger: Timer | None = None
        self._in_vain = 0.0  # the part of its recent waits for slices that ended without them
        self._last_call: Timer | None = None
        self._cost = VerifierCost(slots(verifier))
        self._probes = Prefill(verifier, self._cost)
        self.runner = BatchRunner(verifier, self._probes, self._cost, clock, on_batch and partial(_untag, on_batch))
        self.runner.ahead.session_of = untagged
        self._packer = Packer(verifier, self.runner.ahead.forget)

    def join(self, worker: int, answer: Callable[[Verified], object], invite: Callable[[float], object]) -> None:
        self._tenants[worker] = Tenant(TAG + b"%d" % next(self._lives), answer, invite)

    def leave(self, worker: int) -> None:
        """Its slices are dropped, and so is the text that only it counted on."""
        self._packer.evict(tenant := self._tenants.pop(worker))
        self._invited.pop(tenant, None)
        self._demands[worker], self._rooms[worker] = WorkerDemand(), 0
        self._feed()

    def submit(self, worker: int, given: Slice) -> None:
        self._packer.add(tenant := self._tenants[worker], given)
        if given.rows and tenant in self._awaited:
            self._awaited.remove(tenant)
            self._in_vain -= VAIN_SMOOTHING * self._in_vain * (not self._awaited)
        self._feed()
        if given.rows:
            excess, batch_s = self._excess[worker], self._cost.fixed_s
            self._invite(tenant, len(given.rows), rest_s(self._demands, worker, excess, batch_s))

    def terms(self, worker: int, demand: WorkerDemand) -> WorkerTerms:
        self._demands[worker], cost = demand, self._cost
        self._feed()  # in case slices have waited for a probe
        if demand.probe:
            cache, keys = self._probes.cache, {key for each in self._tenants.values() for key, _ in each.known.values()}
            cache.limit = max(cache.whole - self._kept - max(self._cached, cache.room_for_keys(len(keys))), 0)
            self.runner.probe_again(self._clock.time(), lambda: self._packer.rows > 0)
        self._kept = max(self._kept, self.runner.ahead.wanted_room if self.runner.measured else 0)
        shares = time_shares(self._demands)
        batches = round_batches(shares, cost.predict(cost.max_batch, 0))
        share = min(shares[worker], 1 / batches)
        by_size_s = cost.per_sequence_s / share, cost.per_token_s / share, cost.prefill_token_s / share
        size = max(round(due := cost.max_batch * batches * share), min(cost.max_batch, 2))
        self._excess[worker] = size / due
        return WorkerTerms(
            slots=size,
            costs_s=(cost.fixed_s * batches, *by_size_s),
            most_prefill=max(int(min(cost.most_prefill, self._verifier.max_batch_tokens * batches) * share), 1),
            share=share,
            prefill_speedup=prefill_speedup(self._demands, worker, [min(each, 1 / batches) for each in shares]),
            room=self._room(worker),
            slow=self.runner.slow,
            patience_s=self._verifier.patience_s,
            measured=self.runner.measured,
            batches=self.runner.latest_batches(self._clock.time()),
            squeezed=max(self._excess) > MOST_EXCESS,
            may_help=self.runner.may_help(self._clock.time(), -inf),
            ahead=MOST_AHEAD if self._kept else 0,
            most_room=self._shared_tokens - sum(each.wants[0] for each in self._demands) + demand.wants[0],
        )

    @property
    def _shared_tokens(self) -> int:
        return max(self._verifier.cache_tokens - self._kept - len(self._rooms), 0)

    def _room(self, worker: int) -> int:
        """Room goes to one worker only once another has said that it has given it up. Each keeps a token at least."""
        tokens = self._shared_tokens
        free = tokens - sum(self._rooms) + self._rooms[worker]
        room = max(min(cache_shares(self._demands, tokens)[worker], free), 1)
        self._rooms[worker] = max(room, self._demands[worker].room)
        return room

    def _invite(self, tenant: Tenant, rows: int, least_s: float) -> None:
        """Its next slice follows all that are here or invited. If it came before its batch, it would only go stale."""
        now, full = self._clock.time(), self._verifier.max_batch
        self._invited.pop(tenant, None)
        invited = {each: due for each, due in self._invited.items() if each.unanswered or due[0] > now - ROUND_S}
        batches = (self._packer.rows + sum([due[1] for due in invited.values()])) // full
        at = max(self.runner.due_at, now) + batches * self._cost.predict(full, self._drafted) - PACKING_S
        rested_at = now + least_s if least_s else -inf
        self._invited = invited | {tenant: (at := max(min(at, now + 2 * ROUND_S), rested_at), rows)}
        tenant.invite(at - self._early_s)

    def _feed(self, last_call: bool = False) -> None:
        """A batch that is not full waits for the running one, and then a little for the slices that are due.

        If those seldom come in time, it waits only for a `last_call`, just before the running one ends.
        """
        runner, packer, full = self.runner, self._packer, self._verifier.max_batch
        lingers = bool(self._awaited) and self._in_vain <= MOST_IN_VAIN
        while runner.batches == self._running < (2 if packer.rows >= full or last_call else not lingers):
            if not (batch := packer.pack()).jobs:
                break
            self._running += 1
            self._drafted = sum([len(job.draft) for job in batch.jobs.values()])
            runner.ahead.room = self._room_ahead()
            runner.submit(list(batch.jobs.values()), 0, partial(self._verified, batch))
        if (
            self._in_vain > MOST_IN_VAIN
            and runner.batches == self._running == 1
            and packer.rows
            and not self._last_call
        ):
            self._last_call = self._clock.call_at(runner.due_at - PACKING_S, self._call_last)
        self._answer(typical=True)  # a slice may have had only prefixes that were cached already

    def _call_last(self) -> None:
        self._last_call = None
        self._feed(last_call=True)

    def _room_ahead(self) -> int:
        """Nothing runs ahead while any worker has a turn or prefill that should go first."""
        behind = any(each.behind or each.prefill >= 1 or each.rank == Rank.URGENT for each in self._demands)
        if behind or self._packer.rows:
            return 0
        return min(self._verifier.cache_tokens - sum(self._rooms), self._kept, self.runner.ahead.wanted_room)

    def _verified(self, batch: Packed, verified: Verified) -> None:
        self._running, self._cached, verdicts = self._running - 1, verified.cached, iter(verified.verdicts)
        for pending, places in batch.spans:
            pending.running -= 1
            for place, verdict in zip(places, verdicts, strict=False):
                pending.verdicts[place] = verdict
        self._answer(verified.typical)
        short = len(batch.jobs) < self._verifier.max_batch or verified.start > self._ended_at + EARLY_STEP_S / 10
        self._early_s = min(max(self._early_s + EARLY_STEP_S * (short - SHORT_BATCHES), 0.0), ROUND_S)
        self._ended_at = verified.end
        self._awaited = {each for each, due in self._invited.items() if due[0] <= verified.end and not each.unanswered}
        for timer in self._linger, self._last_call:
            if timer is not None:
                timer.cancel()
        self._last_call = None
        if self._awaited:
            linger_s = min(LINGER_PART * self._cost.fixed_s, LONGEST_LINGER_S)
            self._linger = self._clock.call_at(self._clock.time() + linger_s, self._stop_lingering)
        self._feed()

    def _stop_lingering(self) -> None:
        self._in_vain += VAIN_SMOOTHING * (1 - self._in_vain) * bool(self._awaited)
        while self._awaited:
            self._invited.pop(self._awaited.pop(), None)
        self._feed()

    def _answer(self, typical: bool) -> None:
        now = self._clock.time()
        for tenant in self._tenants.values():
            waiting = tenant.unanswered
            while waiting and not waiting[0].running and waiting[0].taken == len(waiting[0].rows):
                tenant.answer(Verified(waiting.popleft().verdicts, now, now, typical))
