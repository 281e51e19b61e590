"""Running batches on the verifier, and learning what they cost."""

from collections import deque
from collections.abc import Callable
from functools import partial
from math import inf
from statistics import median

from draftcell.control.estimates.cost import VerifierCost
from draftcell.engine.latest_batches import LatestBatches
from draftcell.engine.meter import BatchMeter
from draftcell.engine.prefill.state import Prefill
from draftcell.engine.probe import probes
from draftcell.engine.run_ahead import MOST_AHEAD, Ended, RunAhead
from draftcell.models.base import Job, Verified, Verifier
from draftcell.pool.forecast import LEG_S
from draftcell.ports import Clock
from draftcell.protocol.limits import PROMISED_WAIT_S
from draftcell.protocol.peer import Batches
from draftcell.replication.timing import LATE_S

SLOW = 2.0  # times as long as was predicted, for most of the last few batches
RECENT_BATCHES = 5
PROBE_AGAIN_S = 2.0

OnBatch = Callable[[list[Job], Verified], object]


class BatchRunner:
    """Owns the batches that are running or queued, and knows when the last should end."""

    def __init__(
        self, verifier: Verifier, prefill: Prefill, cost: VerifierCost, clock: Clock, on_batch: OnBatch | None
    ) -> None:
        self.measured = False  # the verifier's cost is known, so admission can follow it
        self.batches = 0
        self.due_at = 0.0
        self.rested_at = 0.0  # when it last had nothing to run. Idle time up to then is no delay of this process.
        self.meter = BatchMeter()
        self._verifier = verifier
        self._prefill = prefill
        self._cost = cost
        self._clock = clock
        self._on_batch = on_batch
        self.last_s = 0.0  # how long the last batch submitted should take
        self._probes = probes(verifier, prefill, clock.time())
        self._warmed_up, self._overran_s = False, 0.0
        self._recent = deque([1.0] * RECENT_BATCHES, maxlen=RECENT_BATCHES)  # times taken over times predicted
        self._latest = LatestBatches(cost)
        self.probing_again = False  # a batch that was queued meanwhile would run with the trial text still cached
        self._unproven = 0  # batches, until those since it last hung are most of the recent ones
        self._probed_at = self._late_at = self._slow_at = self._ended_at = -inf
        self._started_s = 0.0  # how long the batch that was last given to the verifier should take
        self.ahead = RunAhead(verifier, cost, self._start)
        prefill.cache.forget = self.ahead.forget
        self._probe(None)

    @property
    def idle(self) -> bool:
        return self.measured and not self.batches

    @property
    def wanted_at(self) -> float:
        """A verifier that others share may have no use for the next batch until some time."""
        return -inf

    @property
    def slow(self) -> bool:
        return median(self._recent) > SLOW

    @property
    def unproven(self) -> bool:
        """It has hung, and has run too few batches since to show whether it is slow."""
        return self._unproven > 0

    def latest_batches(self, now: float) -> Batches:
        """The fit takes hundreds of batches to follow a change of speed, so other servers are told this."""
        running = None
        if self.batches and now > self.ends_at:
            running = 1 + (now - self.ends_at) / self.last_s
        return self._latest.summary(now, running)

    def probe_again(self, now: float, needed_elsewhere: Callable[[], bool]) -> None:
        """Measure an idle verifier again. Slow batches among these leave the fit alone, or slow would become usual."""
        if self.idle and now > self._probed_at + PROBE_AGAIN_S:
            self.ahead.room = 0
            self._probes, self.probing_again = probes(self._verifier, self._prefill, now, needed_elsewhere), True
            self._probe(None)

    @property
    def ends_at(self) -> float:
        """When the running batch should end."""
        return self.due_at - self.last_s * (self.batches > 1)

    def hung(self, now: float, since: float = -inf) -> bool:
        """Time before `since` is not counted."""
        due_at = max(self.due_at, since + self.last_s)
        return self.measured and self.batches > 0 and now > due_at + self._verifier.patience_s

    def overrun_s(self, now: float) -> float:
        """By how much the last batch and the running one are late, if both are far too late.

        The forecast of a failover has a second for noticing a loss, and waiting for a third would take two.
        """
        late_s = (now - self.ends_at) * (self.batches > 0)
        return self._overran_s + late_s if self._overran_s and late_s > max(LATE_S, self.last_s) else 0.0

    def may_help(self, now: float, since: float) -> bool:
        """Whether other cells may count on it. They have time to make up for a late verifier only if they hear of it
        as soon as of a silent server. Time before `since` is not counted."""
        if self.batches and now > max(self.ends_at, since + self.last_s) + max(LATE_S, self.last_s):
            self._late_at = now
        return self.measured and not self.hung(now, since) and now > self._late_at + PROMISED_WAIT_S

    def slowed(self, now: float) -> bool:
        """Whether its batches have lately taken far longer than it told other cells to expect."""
        return now <= self._slow_at + PROMISED_WAIT_S

    def run_ahead(self, wanted: bool) -> None:
        """Before each batch is submitted: whether extra ones may follow it. Their tokens need room in the cache."""
        cache, ahead = self._prefill.cache, self.ahead
        room = ahead.wanted_room if wanted and ahead.waits else 0
        cache.limit = min(cache.limit, max(cache.whole - room, self._prefill.budget.least_limit))
        ahead.room = min(cache.whole - max(cache.limit, cache.promised), room)
        cache.ahead = MOST_AHEAD if ahead.room > 0 else 0

    def submit(self, jobs: list[Job], reserved: int, then: Callable[[Verified], object]) -> None:
        """`reserved` is the cache that was set aside for what the batch yields."""
        now = self._clock.time()
        if len(jobs) == self._cost.max_batch and self.measured:
            self._cost.delayed(now - max(self.due_at, self.rested_at, self.wanted_at))
        if [job for job in jobs if job.ran or job.ahead]:  # so it follows the last without any idle spell
            self.ahead.waited(0.0 if self.batches else now - self._ended_at)
        if not self.batches and now > self._ended_at + LEG_S:
            self.ahead.idled()
        self.last_s = self._cost.predict(len(jobs), *self._drafted_and_prefilled(jobs))
        self.due_at = max(self.due_at, now) + self.last_s
        self.batches += 1
        self.ahead.submit(jobs, partial(self._answered, jobs, reserved, then))

    def _drafted_and_prefilled(self, jobs: list[Job]) -> tuple[int, int]:
        return sum([len(job.draft) for job in jobs]), sum([job.prefill for job in jobs]) if self._prefill.needed else 0

    def _start(self, jobs: list[Job], ended: Ended) -> None:
        """Run a batch, which may be an extra one, or a planned one with extra jobs."""
        sizes = self._drafted_and_prefilled(jobs)
        predicted_s = self._started_s = self._cost.predict(len(jobs), *sizes)
        self._verifier.submit(jobs, partial(self._ended, jobs, sizes, predicted_s, ended))

    def _ended(
        self, jobs: list[Job], sizes: tuple[int, int], predicted_s: float, ended: Ended, verified: Verified
    ) -> None:
        self._started_s = 0.0  # unless this starts another
        if (answer := ended(verified)) is not None:
            self.batches, self._ended_at = self.batches - 1, verified.end
        queued = self.batches > (self._started_s > 0)
        self.due_at = verified.end + self._started_s + (self.last_s if queued else 0.0)
        self._measure(len(jobs), *sizes, predicted_s, verified)
        if self._on_batch is not None:
            self._on_batch(jobs, verified)
        if answer is not None:
            answer()

    def _answered(self, jobs: list[Job], reserved: int, then: Callable[[Verified], object], verified: Verified) -> None:
        if self._prefill.needed:
            self._prefill.cache.verified(jobs, verified.verdicts, reserved)
        then(verified)

    def _measure(self, sequences: int, drafted: int, prefilled: int, predicted_s: float, verified: Verified) -> None:
        took_s = verified.end - verified.start
        if self.measured and verified.typical:
            hung = took_s > predicted_s + self._verifier.patience_s
            self._unproven = RECENT_BATCHES // 2 + 1 if hung and not self.probing_again else self._unproven - 1
            late_s = took_s - predicted_s
            self._overran_s = late_s * (late_s > max(LATE_S, predicted_s))
            self._recent.append(took_s / predicted_s)
            if took_s <= max(SLOW * predicted_s, predicted_s + LATE_S / RECENT_BATCHES):
                self._late_at = self._slow_at = -inf
            elif self.slow:
                self._slow_at = verified.end
        if self._warmed_up and verified.typical:
            self._latest.ended(self._clock.time(), took_s, sequences, drafted, prefilled)
            if not (self.probing_again and took_s > SLOW * predicted_s):
                self._cost.observe(sequences, drafted, took_s, prefilled)
        self._warmed_up = True
        if self.measured:
            self.meter.verified(sequences, drafted, prefilled, took_s)

    def _probe(self, last: Verified | None) -> None:
        if (batch := next(self._probes, None)) is None:
            self.measured, self.probing_again, self._probed_at = True, False, self._clock.time()
        else:
            self.submit(*batch, self._probe)
