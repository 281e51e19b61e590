"""The loop that every token goes through: plan, verify, commit, save, ack.

The next batch is planned just before the running one ends, so the verifier never waits for a save or an ack.
"""

from collections.abc import Callable
from functools import partial

from draftcell.engine.lending.lender import Lender
from draftcell.engine.planner import Batch, BatchPlanner
from draftcell.engine.runner import BatchRunner
from draftcell.engine.scheduler import CellScheduler, Turn
from draftcell.models.base import Verdict, Verified
from draftcell.ports import Clock, Timer

LEAST_LEAD_S, LEAD_MARGIN_S = 0.001, 0.0003
MOST_LEAD_S = 0.015
LEAD_FADE = 0.98
LONG_READ_S, READ_SMOOTHING = 0.001, 0.1  # what usually takes longer is read ahead, so that the lead need not cover it
BORROWING_S = 1.0  # after a loan, a turn may be given at any moment


class BatchLoop:
    """Owns the order of the steps on this server's one verifier, for all the cells that it leads."""

    def __init__(self, planner: BatchPlanner, runner: BatchRunner, lender: Lender, clock: Clock) -> None:
        self.schedulers: list[CellScheduler] = []
        self.runner = runner
        self.read_phones: Callable[[], object] = lambda: None  # for a process that lets their messages gather
        self._planner = planner
        self._lender = lender
        self._clock = clock
        self._lead_s = LEAST_LEAD_S  # how long before a batch's end the next must be planned
        self._timer: Timer | None = None
        self._held_until = self._timer_at = self._borrowing_until = 0.0
        self._read_s = 0.0  # how long it takes to read what has gathered during a batch
        self._catching_up = False

    def running(self) -> int:
        return sum(scheduler.running for scheduler in self.schedulers)

    def occupied(self) -> bool:
        """No batch will be planned before a timer fires, and there will be time then to take in what has come."""
        return (self._timer is not None or self.runner.batches > 1) and self.runner.last_s > MOST_LEAD_S

    def next_read_at(self) -> float:
        """No turn will be given before this. It is 0 if that cannot be said."""
        return self._timer_at if self._timer is not None and self._timer_at > self._borrowing_until else 0.0

    def catch_up(self) -> None:
        """Take in all that phones have said, before any turn is given. The caller wakes the loop if it must."""
        self._catching_up = True
        self.read_phones()
        self._catching_up = False

    def wake(self) -> None:
        """There may be work for an idle verifier."""
        if self._catching_up or not self.runner.idle:
            return
        now = self._clock.time()
        if (until := self._lender.offers.hold_until(now)) <= now:
            self._step()
        elif until != self._held_until:
            self._held_until = until
            self._clock.call_at(until, self.wake)

    def tick(self, now: float) -> None:
        self.wake()
        if self.runner.idle:
            self._lender.offer(now, self.running())

    def lent(self, scheduler: CellScheduler, turns: list[Turn], verdicts: list[Verdict]) -> None:
        """A neighbour's verifier has checked these turns."""
        self._borrowing_until = self._clock.time() + BORROWING_S
        self._commit([(scheduler, turns)], verdicts)
        scheduler.save(self._clock.time())

    def _step(self) -> None:
        """Plan, and verify."""
        now = self._clock.time()
        batch = self._planner.plan(now, max(self.runner.due_at, now), self.schedulers, bool(self.runner.batches))
        if batch is not None:
            self.runner.submit(batch.jobs, batch.reserved, partial(self._verified, batch))
            self._lender.offer(self.runner.due_at, self.running())
            if self.runner.batches == 1:
                self._step_ahead()

    def _verified(self, batch: Batch, verified: Verified) -> None:
        """Commit, and save. Each cell's outbox sends the acks once the standbys have that write."""
        if idle := self.runner.idle:
            self.catch_up()
        now = self._clock.time()
        for_guests = self._commit(batch.cells, verified.verdicts[batch.prefills :])
        self.wake()
        if not idle:
            self._step_ahead()  # before the save, in case it is overdue
        for scheduler in self.schedulers:
            scheduler.save(now)
        self._lender.answer(batch.guests, iter(for_guests))

    def _commit(self, cells: list[tuple[CellScheduler, list[Turn]]], verdicts: list[Verdict]) -> list[Verdict]:
        """Returns the verdicts that are left over."""
        now = self._clock.time()
        for scheduler, turns in cells:
            if scheduler in self.schedulers:
                scheduler.commit(now, turns, verdicts[: len(turns)])
            verdicts = verdicts[len(turns) :]
        return verdicts

    def _step_ahead(self) -> None:
        def read() -> None:
            began = self._clock.time()
            self.catch_up()
            self._read_s += READ_SMOOTHING * (min(self._clock.time() - began, MOST_LEAD_S) - self._read_s)

        def read_ahead(planned_at: float) -> None:
            if self.runner.batches == 1:
                read()
                self._call_at(step_at, partial(step, self.catch_up))

        def step(take_in: Callable[[], None], planned_at: float) -> None:
            if self.runner.batches == 1:
                take_in()
                self._step()
                took_s = self._clock.time() - planned_at
                self._lead_s = min(max(LEAST_LEAD_S, self._lead_s * LEAD_FADE, took_s + LEAD_MARGIN_S), MOST_LEAD_S)

        step_at = self.runner.due_at - self._lead_s
        if self._read_s > LONG_READ_S:
            self._call_at(step_at - self._read_s, read_ahead)
        else:
            self._call_at(step_at, partial(step, read))

    def _call_at(self, when: float, callback: Callable[[float], None]) -> None:
        """Replace the timer. The callback is given the time at which it was due, or now if that has passed."""

        def fire() -> None:
            self._timer = None
            callback(when)

        if self._timer is not None:
            self._timer.cancel()
        if when <= (now := self._clock.time()):
            when = now
            fire()
        else:
            self._timer, self._timer_at = self._clock.call_at(when, fire), when
