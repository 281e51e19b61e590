"""The loop that every token goes through: plan, verify, commit, save, ack.

The next batch is planned just before the running one ends, so the verifier never waits for a save or an ack.
"""

from collections.abc import Callable
from functools import partial

from draftcell.control.estimates.cost import LONGEST_WAIT_S
from draftcell.control.estimates.cpu import CpuCost
from draftcell.engine.lending.lender import Lender
from draftcell.engine.lookahead import MOST_LEAD_S, Lookahead
from draftcell.engine.planner import Batch, BatchPlanner
from draftcell.engine.pulse import Pulse
from draftcell.engine.runner import BatchRunner
from draftcell.engine.scheduler import CellScheduler, Turn
from draftcell.models.base import Verdict, Verified
from draftcell.ports import Clock
from draftcell.replication.timing import TICK_S


class BatchLoop:
    """Owns the order of the steps on this server's one verifier, for all the cells that it leads."""

    def __init__(
        self, planner: BatchPlanner, runner: BatchRunner, lender: Lender, cpu: CpuCost, clock: Clock, pulse: Pulse
    ) -> None:
        self.pulse = pulse
        self.schedulers: list[CellScheduler] = []
        self.runner = runner
        self.absent = False  # this server has no verifier, so it plans no batches
        self.read_phones: Callable[[], object] = lambda: None  # for a process that lets their messages gather
        self._planner = planner
        self._lender = lender
        self._cpu = cpu
        self._clock = clock
        self._lookahead = Lookahead(clock, self._may_plan_ahead, self.catch_up, self._step)
        self._held_until = self._borrowing_until = self._saved_at = 0.0
        self._catching_up = False

    def running(self) -> int:
        return sum(scheduler.running for scheduler in self.schedulers)

    def has_work(self) -> bool:
        """Some phone may be waiting for this verifier."""
        return self._lender.has_guests or any(len(scheduler.seats) for scheduler in self.schedulers)

    @property
    def waiting(self) -> bool:
        """The verifier is idle beside work that time alone may make worth a batch."""
        return not self.absent and self.runner.idle and self._planner.may_have_work(self.schedulers)

    def paused(self, now: float) -> bool:
        """So that the turns of a cell that moves here find no batch running."""
        return self._lender.may_pause(now) and not self.has_work()

    def occupied(self) -> bool:
        """No batch will be planned before a timer fires, and there will be time then to take in what has come."""
        return (self._lookahead.at > 0 or self.runner.batches > 1) and self.runner.last_s > MOST_LEAD_S

    def pressed(self) -> bool:
        """The verifier has its work, and this process had better not be woken for little."""
        return self.occupied() or (self.runner.batches > 0 and self._lookahead.behind)

    def next_read_at(self) -> float:
        """No turn will be given before this. It is 0 if that cannot be said."""
        return self._lookahead.at if self._lookahead.at > self._borrowing_until else 0.0

    def catch_up(self) -> None:
        """Take in all that phones have said, before any turn is given. The caller wakes the loop if it must."""
        self._catching_up = True
        self.read_phones()
        self._catching_up = False

    def wake(self) -> None:
        """There may be work for an idle verifier."""
        if self.absent or self._catching_up or not self.runner.idle or self.paused(now := self._clock.time()):
            return
        if self._cpu.rest_s and now < self.runner.rested_at + TICK_S:
            return  # it has just looked, and its sessions are resting
        if (until := self._lender.offers.hold_until(now)) <= now:
            self._step()
        elif until != self._held_until:
            self._held_until = until
            self._clock.call_at(until, self.wake)

    def tick(self, now: float) -> None:
        self.wake()
        if self._lender.runs:
            self._lender.end_runs(now)
        if self.runner.idle and not self.paused(now):
            self._lender.offer(now, self.running())

    def lent(
        self, scheduler: CellScheduler, turns: list[Turn], verdicts: list[Verdict], engine: int, due: bool
    ) -> None:
        """Another verifier has checked these turns. Due ones come from many, so they share the next write."""
        self._commit([(scheduler, turns)], verdicts, engine)
        if not due:
            self._borrowing_until = self._clock.time() + LONGEST_WAIT_S  # an offer may now be taken at any moment
            scheduler.save(self._clock.time())
        elif scheduler.outbox.awaited:
            self.pulse.dispatch_soon()

    def _may_plan_ahead(self) -> bool:
        """A batch can end before the timer that was set for it, and trial batches may have begun since."""
        runner = self.runner
        return (runner.batches == 1 and not runner.probing_again) or (runner.idle and runner.wanted_at > 0)

    def _step(self) -> None:
        """Plan, and verify."""
        if self._lookahead.put_off(self.runner.wanted_at):
            return
        now = self._clock.time()
        batch = self._planner.plan(now, max(self.runner.due_at, now), self.schedulers, bool(self.runner.batches))
        if batch is None and self.runner.idle:
            self.runner.rested_at = now
            if self.waiting:
                self.pulse.dispatch_at(now + TICK_S)
        elif batch is not None:
            self.runner.run_ahead(not self._planner.behind)
            self.runner.submit(batch.jobs, batch.reserved, partial(self._verified, batch))
            self._lender.offer(self.runner.due_at, self.running())
            if self.runner.batches == 1:
                self._lookahead.before(self.runner.due_at)

    def _verified(self, batch: Batch, verified: Verified) -> None:
        """Commit, and save. Each cell's outbox sends the acks once the standbys have that write."""
        if idle := self.runner.idle:
            self.catch_up()
        now = self._clock.time()
        for_guests = self._commit(batch.cells, verified.verdicts[batch.prefills :], None)
        if batch.guests:
            self._lender.settle(batch.guests, iter(for_guests))
        self.wake()
        if self.waiting:
            self.pulse.dispatch_soon()
        if not idle:
            self._lookahead.before(self.runner.due_at)  # before the save, in case it is overdue
        if batch.prefills:
            self._lender.announce_prefills()
        if batch.guests:
            self._lender.send_answers()
        # A write costs a quarter of a short batch's work. So while that holds the verifier back, they share writes.
        if not (self._lookahead.behind and now < self.runner.ends_at < self._saved_at + MOST_LEAD_S):
            self._saved_at = now
            for scheduler in self.schedulers:
                scheduler.save(now)

    def _commit(
        self, cells: list[tuple[CellScheduler, list[Turn]]], verdicts: list[Verdict], lent_by: int | None
    ) -> list[Verdict]:
        """Returns the verdicts that are left over."""
        now = self._clock.time()
        self._cpu.turns += len(verdicts)
        for scheduler, turns in cells:
            if scheduler in self.schedulers:
                scheduler.commit(now, turns, verdicts[: len(turns)], lent_by)
            verdicts = verdicts[len(turns) :]
        return verdicts
