"""Running batches on the verifier, and learning what they cost."""

from collections.abc import Callable

from draftcell.control.estimates.cost import VerifierCost
from draftcell.engine.meter import BatchMeter
from draftcell.models.base import Job, Verified, Verifier
from draftcell.ports import Clock
from draftcell.protocol.phone import Request

OnBatch = Callable[[float, float, int, int], object]  # start, end, sequences, drafted tokens


class BatchRunner:
    """Owns the batches that are running or queued, and knows when the last should end."""

    def __init__(self, verifier: Verifier, cost: VerifierCost, clock: Clock, on_batch: OnBatch | None) -> None:
        self.measured = False  # the verifier's cost is known, so admission can follow it
        self.batches = 0
        self.due_at = 0.0
        self.meter = BatchMeter()
        self._verifier = verifier
        self._cost = cost
        self._clock = clock
        self._on_batch = on_batch
        self._last_s = 0.0  # how long the last batch submitted should take
        self._probe([(1, 0), (1, 0), (verifier.max_batch, 0), (verifier.max_batch, 4)], cold=True)

    @property
    def idle(self) -> bool:
        return self.measured and not self.batches

    def hung(self, now: float) -> bool:
        return self.measured and self.batches > 0 and now > self.due_at + self._verifier.patience_s

    def submit(self, jobs: list[Job], then: Callable[[Verified], object], observe: bool = True) -> None:
        drafted = sum(len(job.draft) for job in jobs)

        def done(verified: Verified) -> None:
            self.batches -= 1
            self.due_at = verified.end + (self._last_s if self.batches else 0.0)
            if observe and verified.typical:
                self._cost.observe(len(jobs), drafted, verified.end - verified.start)
            if self.measured:
                self.meter.verified(len(jobs), drafted, verified.end - verified.start)
            if self._on_batch is not None:
                self._on_batch(verified.start, verified.end, len(jobs), drafted)
            then(verified)

        self._last_s = self._cost.predict(len(jobs), drafted)
        self.due_at = max(self.due_at, self._clock.time()) + self._last_s
        self.batches += 1
        self._verifier.submit(jobs, done)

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

        self.submit(jobs, next_shape, observe=not cold)
