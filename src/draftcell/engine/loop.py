"""This server's one verifier, shared by the cells that it leads: plan, verify, commit, save."""

from collections.abc import Callable
from functools import partial

from draftcell.control.base import Room
from draftcell.control.estimates.cost import VerifierCost
from draftcell.engine.lending.lender import Guests, Lender
from draftcell.engine.meter import BatchMeter
from draftcell.engine.scheduler import CellScheduler, Turn
from draftcell.models.base import Job, Verified, Verifier
from draftcell.ports import Clock, Timer
from draftcell.protocol.phone import Request

LEAST_LEAD_S = 0.002
MOST_LEAD_S = 0.015
LEAD_FADE = 0.98
LEAVING_WEIGHT = 4  # how much more of a shared verifier a cell gets just before its handover

OnBatch = Callable[[float, float, int, int], object]  # start, end, sequences, drafted tokens


class BatchLoop:
    def __init__(
        self, verifier: Verifier, cost: VerifierCost, clock: Clock, lender: Lender, on_batch: OnBatch | None
    ) -> None:
        self.schedulers: list[CellScheduler] = []
        self.measured = False  # the verifier's cost is known, so admission can follow it
        self.batches = 0  # running or queued
        self.meter = BatchMeter()
        self._verifier = verifier
        self._cost = cost
        self._clock = clock
        self._lender = lender
        self._on_batch = on_batch
        self._due_at = 0.0  # when the last batch submitted should end
        self._last_s = 0.0  # how long it should take
        self._lead_s = LEAST_LEAD_S  # how long before that the next must be planned
        self._timer: Timer | None = None
        self._probe([(1, 0), (1, 0), (verifier.max_batch, 0), (verifier.max_batch, 4)], cold=True)

    def hung(self, now: float) -> bool:
        return self.measured and self.batches > 0 and now > self._due_at + self._verifier.patience_s

    def wake(self) -> None:
        """There may be work for an idle verifier."""
        if not self.batches and self.measured:
            self._plan(self._clock.time())

    def tick(self, now: float) -> None:
        self.wake()
        if not self.batches and self.measured:
            self._lender.offer(now, self.running())

    def running(self) -> int:
        return sum(scheduler.running for scheduler in self.schedulers)

    def _plan(self, now: float) -> None:
        """Fill a batch. Behind a running one it is queued only if it fills without that one's sessions."""
        room = self._verifier.max_batch
        ready = [(scheduler, count) for scheduler in self.schedulers if (count := scheduler.ready(now))]
        if self.batches and sum(count for _, count in ready) < room:
            return
        shares: list[tuple[CellScheduler, list[Turn]]] = []
        # Cells that share the verifier get turns in proportion to their sessions.
        least_due = min((scheduler.turns_due for scheduler, _ in ready), default=0.0)
        for scheduler, _ in sorted(ready, key=lambda pair: pair[0].turns_due):
            turns = scheduler.take(now, Room(room)) if room else []
            weight = LEAVING_WEIGHT if now < scheduler.leaving_until else 1
            scheduler.turns_due += len(turns) / (weight * scheduler.running) - least_due
            room -= len(turns)
            shares.append((scheduler, turns))
        jobs = [job for _, turns in shares for _, job in turns]
        guests = self._lender.take(now, jobs)
        jobs += [job for group in guests for job in group.jobs]
        if jobs:
            self._submit(jobs, partial(self._verified, shares, guests))
            self._lender.offer(self._due_at, self.running())
            if self.batches == 1:
                self._plan_ahead()

    def _plan_ahead(self) -> None:
        def plan(planned_at: float) -> None:
            self._timer = None
            if self.batches == 1:
                self._plan(self._clock.time())
                took_s = self._clock.time() - planned_at
                self._lead_s = min(max(LEAST_LEAD_S, self._lead_s * LEAD_FADE, took_s + 0.001), MOST_LEAD_S)

        if self._timer is not None:
            self._timer.cancel()
        when, now = self._due_at - self._lead_s, self._clock.time()
        if when <= now:
            plan(now)
        else:
            self._timer = self._clock.call_at(when, partial(plan, when))

    def _submit(self, jobs: list[Job], then: Callable[[Verified], object], observe: bool = True) -> None:
        drafted = sum(len(job.draft) for job in jobs)

        def done(verified: Verified) -> None:
            self.batches -= 1
            self._due_at = verified.end + (self._last_s if self.batches else 0.0)
            if observe and verified.typical:
                self._cost.observe(len(jobs), drafted, verified.end - verified.start)
            if self.measured:
                self.meter.verified(len(jobs), drafted, verified.end - verified.start)
            if self._on_batch is not None:
                self._on_batch(verified.start, verified.end, len(jobs), drafted)
            then(verified)

        self._last_s = self._cost.predict(len(jobs), drafted)
        self._due_at = max(self._due_at, self._clock.time()) + self._last_s
        self.batches += 1
        self._verifier.submit(jobs, done)

    def _verified(
        self, shares: list[tuple[CellScheduler, list[Turn]]], guests: list[Guests], verified: Verified
    ) -> None:
        now, verdicts, taken = self._clock.time(), verified.verdicts, 0
        for scheduler, turns in shares:
            if scheduler in self.schedulers:
                scheduler.commit(now, turns, verdicts[taken : taken + len(turns)])
            taken += len(turns)
        idle = not self.batches
        if idle:
            self._plan(now)
        for scheduler in self.schedulers:
            scheduler.save(now)
        self._lender.answer(guests, verdicts[taken:])
        if not idle:
            self._plan_ahead()

    def _probe(self, shapes: list[tuple[int, int]], cold: bool = False) -> None:
        """Run a few batches of different shapes. The first only warms the model up."""
        if not shapes:
            self.measured = True
            return
        sequences, drafted = shapes[0]
        jobs = [Job(b"probe %d" % n, Request("Hello", n, 16), [], 0, [1] * drafted) for n in range(sequences)]

        def next_shape(verified: Verified) -> None:
            if len(shapes) == 1:
                for job in jobs:
                    self._verifier.forget(job.session)
            self._probe(shapes[1:])

        self._submit(jobs, next_shape, observe=not cold)
